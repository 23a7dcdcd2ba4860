package io.purgedb.repository;

import java.io.IOException;

/** An object is missing or fails its authentication. Unlike other failures, that lasts. */
public final class DamagedObjectException extends IOException {
  private static final long serialVersionUID = 1;

  DamagedObjectException(String message) {
    super(message);
  }

  static DamagedObjectException createMissing(String name) {
    return new DamagedObjectException(name + " in the repository is missing");
  }
}
