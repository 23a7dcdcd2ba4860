package io.purgedb.index.view;

import io.purgedb.model.DatabaseException;

/** A scan has found the failure term of the document {@code id}, and would lack its rows. */
final class MapFailureException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  final String id;

  /** The error for the client. */
  final DatabaseException error;

  MapFailureException(String id, DatabaseException error) {
    super(error.getReason(), null, false, false);
    this.id = id;
    this.error = error;
  }
}
