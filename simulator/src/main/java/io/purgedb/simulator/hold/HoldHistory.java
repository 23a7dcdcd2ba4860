package io.purgedb.simulator.hold;

import static io.purgedb.simulator.history.History.NEVER;

import io.purgedb.simulator.history.InvariantViolation;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * The requests of a {@link HoldSimulation}, and the checks of their responses. Times are logical.
 */
final class HoldHistory {
  static final class Hold {
    final String name;
    final List<String> ids;
    final boolean blocksReads;
    long savedTime = NEVER;
    long releaseStartTime = NEVER;
    long releaseEndTime = NEVER;

    /** Whether the response to the release said that the retained targets are purged. */
    boolean hasPurgedTargets;

    Hold(String name, List<String> ids, boolean blocksReads) {
      this.name = name;
      this.ids = ids;
      this.blocksReads = blocksReads;
    }
  }

  /**
   * A purge, an order or an update. {@code marker} is in the update's body or the order's
   * reference.
   */
  static final class Change {
    final String marker;
    final List<String> ids;
    final long startTime;
    boolean isRefused;
    long savedTime = NEVER;

    Change(String marker, List<String> ids, long startTime) {
      this.marker = marker;
      this.ids = ids;
      this.startTime = startTime;
    }
  }

  final List<Hold> holds = new ArrayList<>();
  final List<Change> writes = new ArrayList<>();

  /** The purges and the orders. */
  final List<Change> removals = new ArrayList<>();

  private long time;

  long advanceTime() {
    return ++time;
  }

  Change addChange(List<Change> changes, String marker, List<String> ids) {
    changes.add(new Change(marker, ids, advanceTime()));
    return changes.getLast();
  }

  /** Returns since when some saved hold has covered {@code id} without a gap, or {@code NEVER}. */
  private long findProtectionStart(String id) {
    long startTime = NEVER;
    for (Hold hold :
        listHolds(id).sorted(Comparator.comparingLong(each -> -each.savedTime)).toList()) {
      if (hold.releaseStartTime >= startTime) {
        startTime = hold.savedTime;
      }
    }
    return startTime;
  }

  private Stream<Hold> listHolds(String id) {
    return holds.stream().filter(hold -> hold.ids.contains(id));
  }

  private Stream<Change> listRemovals(String id) {
    return removals.stream().filter(removal -> removal.ids.contains(id) && !removal.isRefused);
  }

  /** Checks a response which shows that {@code change} has altered the document {@code id}. */
  void checkEffect(Change change, String id) {
    if (change.isRefused || change.startTime > findProtectionStart(id)) {
      throw new InvariantViolation("I22", id, "is held, and was changed by " + change.marker);
    }
  }

  void checkAbsent(String id) {
    long protectionStart = findProtectionStart(id);
    if (listRemovals(id).noneMatch(removal -> removal.startTime < protectionStart)) {
      throw new InvariantViolation("I22", id, "is gone, but no purge preceded its hold");
    }
  }

  /**
   * Checks that a request which started at {@code startTime} may return the document {@code id}.
   */
  void checkPresent(String id, long startTime) {
    for (Change removal : listRemovals(id).filter(each -> each.savedTime < startTime).toList()) {
      if (listHolds(id)
          .allMatch(
              hold ->
                  hold.releaseEndTime < removal.startTime
                      || (hold.hasPurgedTargets
                          && removal.savedTime < hold.releaseStartTime
                          && hold.releaseEndTime < startTime))) {
        throw new InvariantViolation("I18", id, "has no hold, and outlived " + removal.marker);
      }
    }
  }

  void checkListed(String id, long startTime) {
    if (listHolds(id)
        .anyMatch(
            hold ->
                hold.blocksReads && hold.savedTime < startTime && hold.releaseStartTime == NEVER)) {
      throw new InvariantViolation("I22", id, "is in a query's result, but its reads are blocked");
    }
  }

  void checkRefusal(String holdName, String id, long startTime) {
    if (listHolds(id)
        .noneMatch(hold -> hold.name.equals(holdName) && hold.releaseEndTime > startTime)) {
      throw new InvariantViolation("I22", id, "is not under the refusing hold " + holdName);
    }
  }
}
