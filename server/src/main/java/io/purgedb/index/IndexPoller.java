package io.purgedb.index;

import io.purgedb.index.feed.ManagedIndex;
import io.purgedb.index.segment.IndexConfig;
import io.purgedb.index.segment.IndexResources;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.RoundRobin;
import io.purgedb.runtime.scheduler.WorkClass;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Set;

/** Lets each index start its due work: the active ones at every poll, and the idle ones in turn. */
final class IndexPoller {
  private static final int MIN_IDLE_POLL_COUNT = 1024;

  private final IndexResources resources;
  private final IndexTable table;
  private final RoundRobin<ManagedIndex> allIndexes;

  /** The new and the changing indexes, which every poll includes. */
  private Set<ManagedIndex> activeIndexes = new LinkedHashSet<>();

  private long nextIdlePollNanos;
  private boolean isClosed;

  IndexPoller(IndexResources resources, IndexTable table) {
    this.resources = resources;
    this.table = table;
    allIndexes = new RoundRobin<>(table.indexesByPath::values);
    nextIdlePollNanos = resources.loop.getNanos();
  }

  void start() {
    resources.loop.execute(WorkClass.MAINTENANCE, this::pollIndexes);
  }

  void markActive(ManagedIndex index) {
    activeIndexes.add(index);
  }

  void close() {
    isClosed = true;
  }

  private void pollIndexes() {
    long nowNanos = resources.loop.getNanos();
    Set<ManagedIndex> indexes = activeIndexes;
    activeIndexes = new LinkedHashSet<>();
    if (nowNanos - nextIdlePollNanos >= 0) {
      IndexConfig config = resources.config;
      nextIdlePollNanos = nowNanos + config.batchIntervalNanos();
      // A pass over all indexes takes at most a sixtieth of the erasure deadline.
      long pollCount =
          Math.max(1, config.erasureDeadlineNanos() / 60 / config.batchIntervalNanos());
      indexes.addAll(
          allIndexes.takeElements(
              (int)
                  Math.max(
                      MIN_IDLE_POLL_COUNT, Math.ceilDiv(table.indexesByPath.size(), pollCount))));
    }
    pollRemaining(indexes.iterator());
  }

  private void pollRemaining(Iterator<ManagedIndex> indexes) {
    EventLoop loop = resources.loop;
    long nowNanos = loop.getNanos();
    while (!isClosed && indexes.hasNext()) {
      ManagedIndex index = indexes.next();
      if (index.pollWork(nowNanos)) {
        activeIndexes.add(index);
      }
      if (loop.shouldYield()) {
        loop.execute(() -> pollRemaining(indexes));
        return;
      }
    }
    if (!isClosed) {
      loop.schedule(resources.config.pollIntervalNanos(), this::pollIndexes);
    }
  }
}
