package io.purgedb.transport;

/**
 * A remote procedure with request type {@code Q} and response type {@code R}. A call to the local
 * node passes the objects without encoding, so they must be immutable.
 *
 * @param id unique, from 0 to 255: replication uses 0 to 31, queries 32 to 63, the rest 64 and up
 * @param isSheddable whether an overloaded node may refuse a request, and drop an expired one,
 *     before the handler runs; see {@link Rpc#isShed}
 */
public record Method<Q, R>(
    int id, Codec<Q> requestCodec, Codec<R> responseCodec, boolean isSheddable) {
  public Method(int id, Codec<Q> requestCodec, Codec<R> responseCodec) {
    this(id, requestCodec, responseCodec, false);
  }

  public Method<Q, R> asSheddable() {
    return new Method<>(id, requestCodec, responseCodec, true);
  }
}
