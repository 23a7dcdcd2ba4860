package io.purgedb.http;

/** The privilege that a route requires. The server administrator has all of them. */
public enum Access {
  /** No credentials. */
  PUBLIC,
  /** No credentials, but those that the request has are checked. */
  OPTIONAL_CREDENTIALS,
  /** Any authenticated user. */
  USER,
  /** A caller with the permission to read or write that {@link RoutePermissions} derives. */
  MEMBER,
  /** An administrator of the route's database, or an eraser of the partition in its path. */
  ERASER,
  /**
   * An administrator of the route's database, or one of its consumers with the name in the path.
   */
  CONSUMER,
  /** An administrator of the route's database. */
  DATABASE_ADMIN,
  /** A user with the role {@code _metrics}, which grants nothing else. */
  METRICS,
  /** A user with the role {@code _backup}, which grants nothing else. */
  BACKUP,
  /** An administrator of the cluster. */
  SERVER_ADMIN;

  boolean admitsEveryCaller() {
    return this == PUBLIC || this == OPTIONAL_CREDENTIALS;
  }
}
