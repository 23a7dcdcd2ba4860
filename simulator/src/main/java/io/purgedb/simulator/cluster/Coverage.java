package io.purgedb.simulator.cluster;

import java.util.EnumMap;
import java.util.Map;

/** Counts the events that show which paths a run exercised. */
public final class Coverage {
  /** A batch of seeds fails unless each event of its workload occurs. */
  public enum Event {
    SAVED_WRITE,
    SAVED_PURGE,
    REFUSED_EDIT,
    UNKNOWN_OUTCOME,
    READ,
    QUERY,
    CONFLICT,
    STEMMING,
    PEER_EXPIRY,
    INDEX_EXPIRY,
    RESEED,
    REFUSAL_DURING_RESEED,
    RECOVERY,
    MOVE,
    LOST_NODE,
    STALE_METADATA,
    PURGE_LOG_TRUNCATION,
    SEGMENT_COMPACTION,
    SEGMENT_STRIPPING,
    REGISTRY_FLUSH,
    REGISTRY_MERGE,
    COLD_KEY_CHANGE,
    PARTITION,
    DELAYED_EDIT,
    DELAYED_SECOND_PHASE,
    INTERRUPTED_EDIT,
    PAUSE,
    PROCESS_CRASH,
    POWER_LOSS,
    OLD_DISK,
    EMPTY_DISK,
    DISK_LOSS_DURING_MOVE,
    UNMOUNTED_DIRECTORY,
    FORMER_MACHINE,
    WRONG_DECLARATION,
    REFUSAL_AFTER_LOSS,
    CONVERGED_STATUS,
    SAFE_STOP,
    BIT_FLIP,
    TORN_BLOCK,
    FULL_DISK,
    IO_ERROR,
    CLOCK_JUMP,
    ERASED_ORDER,
    CANCELLED_ORDER,
    RELEASED_ORDER,
    UNSAVED_MATCH_AFTER_ORDER,
    PENDING_LEAF,
    ORDER_WITH_COMPLETE_FIELD,
    EXEMPTION,
    PLACED_HOLD,
    RELEASED_HOLD,
    EDIT_UNDER_HOLD,
    HELD_ORDER,
    RECORD_REQUEST,
    IMPORTED_SEGMENT,
    APPENDED_RECORD
  }

  private final Map<Event, Long> counts = new EnumMap<>(Event.class);

  public void record(Event event) {
    counts.merge(event, 1L, Long::sum);
  }

  public long getCount(Event event) {
    return counts.getOrDefault(event, 0L);
  }

  public void add(Coverage other) {
    other.counts.forEach((event, count) -> counts.merge(event, count, Long::sum));
  }
}
