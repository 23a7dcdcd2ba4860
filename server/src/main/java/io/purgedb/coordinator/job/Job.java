package io.purgedb.coordinator.job;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A state machine. The runner stores each new state before it starts that step's effect.
 *
 * <p>A former owner may still run the effect of an earlier state. So every effect must either be
 * harmless however late it is repeated, or be conditional on the fencing token.
 *
 * @param <S> the stored state, which is compared with {@code equals}
 * @param <F> the effects
 * @param <E> the events, which are the results of effects
 */
public interface Job<S, F, E> {
  /** The next state and its effect. Without an effect the run ends. */
  record Step<S, F>(S state, @Nullable F effect) {}

  /** A pure function. {@code event} is null when an owner starts from a stored state. */
  Step<S, F> step(S state, @Nullable E event);

  /** A failure that changes the state must be returned as an event. Any other ends the attempt. */
  CompletableFuture<E> runEffect(F effect, long fencingToken);
}
