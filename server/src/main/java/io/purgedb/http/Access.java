package io.purgedb.http;

/** The privilege that a route requires. The server administrator has all of them. */
public enum Access {
  /** No credentials. */
  PUBLIC,
  /** No credentials, but those that the request has are checked. */
  OPTIONAL_CREDENTIALS,
  /** Any authenticated user. A route of a database also needs membership. */
  USER,
  /** A member of the route's database. */
  MEMBER,
  /** An administrator of the route's database. */
  DATABASE_ADMIN,
  /** A user with the role {@code _metrics}, which grants nothing else. */
  METRICS,
  /** An administrator of the cluster. */
  SERVER_ADMIN;

  boolean admitsEveryCaller() {
    return this == PUBLIC || this == OPTIONAL_CREDENTIALS;
  }
}
