package io.purgedb.runtime.memory;

import io.purgedb.runtime.scheduler.WorkClass;
import java.util.Locale;

/**
 * The stages of work that reserve memory. The declaration order is a lock order: the holder of a
 * reservation may wait only for a later pool, on any node, so reservations cannot deadlock.
 */
public enum MemoryPool {
  /** Request bodies and their parsed form. */
  REQUEST,
  /** Results that a coordinator collects and renders, until the client has received them. */
  RESULT,
  /** Batches that a copy holds while it evaluates, analyzes or sends them. */
  BATCH,
  /** Large records that storage reads and decodes. */
  LOAD;

  /** Returns the value of a metric's {@code pool} label. */
  public String getLabel() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Returns the share of the maximum heap. See journal/memory-budget.md. */
  int getHeapPercent(WorkClass workClass) {
    return switch (workClass) {
      case CONTROL, CATCH_UP -> 1;
      case READ -> this == RESULT ? 6 : 1;
      case WRITE -> this == REQUEST ? 5 : 2;
      case QUERY ->
          switch (this) {
            case REQUEST -> 12;
            case RESULT -> 8;
            case BATCH -> 4;
            case LOAD -> 2;
          };
      case MAINTENANCE -> this == BATCH ? 3 : 1;
    };
  }
}
