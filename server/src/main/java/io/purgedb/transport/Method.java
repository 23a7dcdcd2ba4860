package io.purgedb.transport;

import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A remote procedure with request type {@code Q} and response type {@code R}. A call to the local
 * node passes the objects without encoding, so they must be immutable.
 *
 * @param isSheddable whether an overloaded node may refuse a request, and drop an expired one,
 *     before the handler runs; see {@link Rpc#isShed}
 * @param isCancellable whether it supports {@link Rpc#cancelCall} and {@link
 *     Rpc#getBackloggedNodes}. Its handler must return a future that no other call shares
 * @param routing every method of the workers needs one
 */
public record Method<Q, R>(
    MethodId methodId,
    Codec<Q> requestCodec,
    Codec<R> responseCodec,
    Predicate<Q> isSheddable,
    boolean isCancellable,
    @Nullable WorkerRouting<Q, R> routing) {
  public Method(MethodId methodId, Codec<Q> requestCodec, Codec<R> responseCodec) {
    this(methodId, requestCodec, responseCodec, _ -> false, false, null);
  }

  /** Returns the id in the header of a request. */
  public int id() {
    return methodId.getCode();
  }

  public Method<Q, R> asSheddable() {
    return asSheddableIf(_ -> true);
  }

  public Method<Q, R> asSheddableIf(Predicate<Q> condition) {
    return new Method<>(methodId, requestCodec, responseCodec, condition, isCancellable, routing);
  }

  public Method<Q, R> asCancellable() {
    return new Method<>(methodId, requestCodec, responseCodec, isSheddable, true, routing);
  }

  public Method<Q, R> withRouting(WorkerRouting<Q, R> newRouting) {
    return new Method<>(
        methodId, requestCodec, responseCodec, isSheddable, isCancellable, newRouting);
  }
}
