package io.purgedb.transport;

import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A remote procedure with request type {@code Q} and response type {@code R}. A call to the local
 * node passes the objects without encoding, so they must be immutable.
 *
 * @param id unique, from 0 to 255: replication uses 0 to 31, queries 32 to 63, the rest 64 and up
 * @param isSheddable whether an overloaded node may refuse a request, and drop an expired one,
 *     before the handler runs; see {@link Rpc#isShed}
 * @param isCancellable whether it supports {@link Rpc#cancelCall} and {@link
 *     Rpc#getBackloggedNodes}. Its handler must return a future that no other call shares
 * @param routing every method of the workers needs one
 */
public record Method<Q, R>(
    int id,
    Codec<Q> requestCodec,
    Codec<R> responseCodec,
    Predicate<Q> isSheddable,
    boolean isCancellable,
    @Nullable WorkerRouting<Q, R> routing) {
  public Method(int id, Codec<Q> requestCodec, Codec<R> responseCodec) {
    this(id, requestCodec, responseCodec, _ -> false, false, null);
  }

  public Method<Q, R> asSheddable() {
    return asSheddableIf(_ -> true);
  }

  public Method<Q, R> asSheddableIf(Predicate<Q> condition) {
    return new Method<>(id, requestCodec, responseCodec, condition, isCancellable, routing);
  }

  public Method<Q, R> asCancellable() {
    return new Method<>(id, requestCodec, responseCodec, isSheddable, true, routing);
  }

  public Method<Q, R> withRouting(WorkerRouting<Q, R> newRouting) {
    return new Method<>(id, requestCodec, responseCodec, isSheddable, isCancellable, newRouting);
  }
}
