package io.purgedb.runtime;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Queue;
import java.util.function.Supplier;

/** Spreads the passes over a large collection across the periods of a task. */
public final class RoundRobin<T> {
  private final Supplier<? extends Collection<T>> source;
  private Queue<T> remainingElements = new ArrayDeque<>();

  /**
   * Each pass visits the elements that {@code source} has at its start, even if they are removed.
   */
  public RoundRobin(Supplier<? extends Collection<T>> source) {
    this.source = source;
  }

  /** Returns up to {@code maxCount} elements of the current pass, or else of a new one. */
  public List<T> takeElements(int maxCount) {
    if (remainingElements.isEmpty()) {
      remainingElements = new ArrayDeque<>(source.get());
    }
    List<T> elements = new ArrayList<>();
    while (elements.size() < maxCount && !remainingElements.isEmpty()) {
      elements.add(remainingElements.remove());
    }
    return elements;
  }
}
