package io.purgedb.transfer;

import java.io.IOException;

/** A node answered with an error status. The message holds the node's error and reason. */
public final class ApiException extends IOException {
  private static final long serialVersionUID = 1L;

  private final int status;
  private final String error;

  public ApiException(int status, String error, String message) {
    super(message);
    this.status = status;
    this.error = error;
  }

  /** Returns the member {@code error} of the response, or an empty string. */
  public String getError() {
    return error;
  }

  public int getStatus() {
    return status;
  }
}
