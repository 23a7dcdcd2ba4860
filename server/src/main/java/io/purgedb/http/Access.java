package io.purgedb.http;

/** The privilege that a route requires. Each level includes the preceding ones. */
public enum Access {
  /** No credentials. */
  PUBLIC,
  /** Any authenticated user. A route of a database also needs membership. */
  USER,
  /** A member of the route's database. */
  MEMBER,
  /** An administrator of the route's database. */
  DATABASE_ADMIN,
  /** An administrator of the cluster. */
  SERVER_ADMIN
}
