package io.purgedb.runtime.io;

import java.io.IOException;
import java.nio.file.Path;

/** A write failed because the file system has no free space. */
public final class DiskFullException extends IOException {
  private static final long serialVersionUID = 1L;

  public DiskFullException(Path path) {
    super("no space left on the device of " + path);
  }
}
