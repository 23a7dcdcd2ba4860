package io.purgedb.transport;

/**
 * A remote procedure with request type {@code Q} and response type {@code R}. A call to the local
 * node passes the objects without encoding, so they must be immutable.
 *
 * @param id unique, from 0 to 255: replication uses 0 to 31, queries 32 to 63, the rest 64 and up
 */
public record Method<Q, R>(int id, Codec<Q> requestCodec, Codec<R> responseCodec) {}
