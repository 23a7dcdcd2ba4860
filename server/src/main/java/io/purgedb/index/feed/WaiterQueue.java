package io.purgedb.index.feed;

import io.purgedb.model.DatabaseException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The requests that wait for one copy's index, in the order of their update sequences. */
final class WaiterQueue {
  /** Receives null when the index is current, or else the refusal. It must not throw. */
  @FunctionalInterface
  public interface WaitListener {
    void finishWait(@Nullable DatabaseException refusal);
  }

  record Waiter(long updateSequence, boolean isQuery, long startNanos, WaitListener listener) {}

  static final int MAX_COUNT = 10_000;

  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();

  /** Returns false if the queue is full. */
  boolean tryAdd(Waiter waiter) {
    return waiters.size() < MAX_COUNT && waiters.add(waiter);
  }

  boolean isEmpty() {
    return waiters.isEmpty();
  }

  boolean hasQuery() {
    return !isEmpty()
        && (waiters.element().isQuery() || waiters.stream().anyMatch(Waiter::isQuery));
  }

  void completeThrough(long updateSequence) {
    while (!waiters.isEmpty() && waiters.element().updateSequence() <= updateSequence) {
      waiters.remove().listener().finishWait(null);
    }
  }

  void failAll(DatabaseException error) {
    failMatching(_ -> true, error);
  }

  /** Fails the queries that started at or before {@code latestStartNanos}. */
  void failQueries(long latestStartNanos, DatabaseException error) {
    failMatching(waiter -> waiter.isQuery() && latestStartNanos - waiter.startNanos() >= 0, error);
  }

  private void failMatching(Predicate<Waiter> isFailed, DatabaseException error) {
    List<Waiter> failed = new ArrayList<>();
    waiters.removeIf(waiter -> isFailed.test(waiter) && failed.add(waiter));
    failed.forEach(waiter -> waiter.listener().finishWait(error));
  }
}
