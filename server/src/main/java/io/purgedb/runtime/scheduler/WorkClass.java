package io.purgedb.runtime.scheduler;

import io.netty.util.concurrent.FastThreadLocal;
import java.util.Locale;
import java.util.concurrent.TimeUnit;

/**
 * The kinds of work that share a node, from the highest priority to the lowest. Each thread has a
 * current class, which the tasks, timers and remote calls that it starts inherit.
 */
public enum WorkClass {
  /** Metadata, health checks, administration, and all work that names no other class. */
  CONTROL(64, Long.MAX_VALUE),
  /** Reads of one document. */
  READ(64, 1000),
  /** Writes of one document, and purges. */
  WRITE(32, 1000),
  /** Searches and other queries. */
  QUERY(32, 1500),
  /** The requests of replication: bulk reads and writes, and change feeds. */
  BULK(8, 1500),
  /** The batches of an index, while a query waits for it. */
  BACKLOG(32, Long.MAX_VALUE),
  /** Catch-up, reseed and moves. */
  CATCH_UP(2, Long.MAX_VALUE),
  /** Compaction, erasure, and indexing that no query waits for. */
  MAINTENANCE(3, Long.MAX_VALUE);

  private static final WorkClass[] VALUES = values();
  private static final FastThreadLocal<WorkClass> CURRENT =
      new FastThreadLocal<>() {
        @Override
        protected WorkClass initialValue() {
          return CONTROL;
        }
      };

  /** The relative share of a saturated loop. */
  final int weight;

  /** Above this standing queue delay, new requests of the class are refused. */
  final long maxQueueDelayNanos;

  WorkClass(int weight, long maxQueueDelayMillis) {
    this.weight = weight;
    this.maxQueueDelayNanos = TimeUnit.MILLISECONDS.toNanos(maxQueueDelayMillis);
  }

  public static WorkClass getCurrent() {
    return CURRENT.get();
  }

  public static WorkClass fromIndex(int index) {
    return VALUES[index];
  }

  /** Makes this the class of the calling thread, and returns the class to restore. */
  public WorkClass makeCurrent() {
    WorkClass previous = CURRENT.get();
    if (previous != this) {
      CURRENT.set(this);
    }
    return previous;
  }

  /** Returns the position in priority order, from 0. */
  @SuppressWarnings("EnumOrdinal") // The declaration order is the priority.
  public int getIndex() {
    return ordinal();
  }

  /** Returns the value of a metric's {@code class} label. */
  public String getLabel() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Returns whether a received request or response of this class runs without being queued. */
  public boolean runsOnArrival() {
    return this == CONTROL || this == READ;
  }
}
