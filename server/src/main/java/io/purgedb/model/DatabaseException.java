package io.purgedb.model;

import java.util.concurrent.CompletionException;

/** An expected failure of a request, with CouchDB's status code and error name. */
public final class DatabaseException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final int status;
  private final String error;

  public DatabaseException(int status, String error, String reason) {
    super(reason, null, false, false);
    this.status = status;
    this.error = error;
  }

  public static DatabaseException createBadRequest(String reason) {
    return new DatabaseException(400, "bad_request", reason);
  }

  public static DatabaseException createForbidden(String reason) {
    return new DatabaseException(403, "forbidden", reason);
  }

  public static DatabaseException createNotFound(String reason) {
    return new DatabaseException(404, "not_found", reason);
  }

  public static DatabaseException createDatabaseNotFound() {
    return createNotFound("Database does not exist.");
  }

  public static DatabaseException createTooLarge(String reason) {
    return new DatabaseException(413, "too_large", reason);
  }

  public static DatabaseException createConflict() {
    return createConflict("Document update conflict.");
  }

  public static DatabaseException createConflict(String reason) {
    return new DatabaseException(409, "conflict", reason);
  }

  public static DatabaseException createUnavailable(String reason) {
    return new DatabaseException(503, "service_unavailable", reason);
  }

  /** Returns the cause that a {@link CompletionException} wraps, or {@code failure} itself. */
  public static Throwable unwrap(Throwable failure) {
    Throwable cause = failure.getCause();
    return failure instanceof CompletionException && cause != null ? cause : failure;
  }

  /** Returns whether {@code failure} is, or wraps, a DatabaseException with {@code status}. */
  public static boolean hasStatus(Throwable failure, int status) {
    return unwrap(failure) instanceof DatabaseException exception && exception.status == status;
  }

  /** Rethrows {@code failure} unless it has {@code status}. */
  public static void requireStatus(Throwable failure, int status) {
    if (!hasStatus(failure, status)) {
      throw new CompletionException(unwrap(failure));
    }
  }

  public int getStatus() {
    return status;
  }

  public String getError() {
    return error;
  }

  public String getReason() {
    return String.valueOf(getMessage());
  }
}
