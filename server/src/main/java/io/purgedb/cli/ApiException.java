package io.purgedb.cli;

import java.io.IOException;

/** A node answered with an error status. The message holds the node's error and reason. */
final class ApiException extends IOException {
  private static final long serialVersionUID = 1L;

  private final int status;

  ApiException(int status, String message) {
    super(message);
    this.status = status;
  }

  int getStatus() {
    return status;
  }
}
