package io.purgedb.runtime.encryption;

import java.io.IOException;

/** The key of encrypted data is unavailable. Unlike damage, this must never discard the data. */
public final class MissingKeyException extends IOException {
  private static final long serialVersionUID = 1L;

  public MissingKeyException(String message) {
    super(message);
  }
}
