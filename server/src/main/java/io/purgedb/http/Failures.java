package io.purgedb.http;

import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.handler.codec.http.TooLongHttpLineException;
import io.purgedb.model.DatabaseException;
import io.purgedb.replication.copy.Refusals;
import io.purgedb.transport.Rpc;
import java.util.Arrays;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Maps exceptions to the errors that clients see. */
public final class Failures {
  private static final Logger LOGGER = LoggerFactory.getLogger(Failures.class);

  private Failures() {}

  /**
   * Returns the {@link DatabaseException} in {@code failure}. Any other exception is a defect: it
   * is logged, and becomes status 500.
   */
  public static DatabaseException toError(Throwable failure) {
    Throwable cause = DatabaseException.unwrap(failure);
    if (cause instanceof DatabaseException error) {
      // These names only steer the retries between nodes.
      return Rpc.isShed(error) || Refusals.isFinal(error)
          ? DatabaseException.createUnavailable(error.getReason())
          : error;
    }
    logDefect(cause);
    return new DatabaseException(
        500, "internal_server_error", "The request failed with " + cause.getClass().getName());
  }

  /** Logs the class and stack trace. The message could hold a document id or content. */
  static void logDefect(Throwable cause) {
    LOGGER.error(
        "request failed with {}{}",
        cause.getClass().getName(),
        Arrays.stream(cause.getStackTrace())
            .map(frame -> "\n\tat " + frame)
            .collect(Collectors.joining()));
  }

  /** Returns the error for a failure of Netty's request decoder. */
  static DatabaseException toProtocolError(Throwable cause) {
    int status =
        switch (cause) {
          case TooLongHttpLineException _ -> 414;
          case TooLongHttpHeaderException _ -> 431;
          default -> 400;
        };
    return new DatabaseException(
        status,
        status == 400 ? "bad_request" : "too_large",
        "Invalid HTTP request: " + cause.getMessage());
  }

  static DatabaseException createOverloadError() {
    return DatabaseException.createUnavailable("The node is overloaded. Nothing was stored.");
  }

  /** A 4xx status would promise that the request has stored nothing. */
  static DatabaseException createLostAccessError() {
    return DatabaseException.createUnavailable(
        "The caller's rights could not be confirmed at the end of the request.");
  }
}
