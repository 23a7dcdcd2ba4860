package io.purgedb.http.auth;

/** What a request does with the documents of a database or partition. */
public enum Permission {
  READ,
  WRITE,
  /** Submitting, reading and releasing erasure orders. */
  ERASE
}
