package io.purgedb.cluster;

import io.netty.buffer.ByteBuf;
import io.purgedb.model.Encoding;
import io.purgedb.transport.Codec;
import java.util.List;
import java.util.stream.Stream;

/**
 * The ancestry of one metadata state. Voters on former directories can give one version to two
 * states, but never in the same timeline.
 *
 * @param timelines oldest first, and never empty; the last one includes {@code version}
 */
public record MetadataHistory(long version, List<Timeline> timelines) {
  /**
   * The consecutive versions that one leader created in one term, or the one version that {@code
   * accept-loss} created.
   *
   * @param id random, because two histories use the same terms
   * @param baseVersion the version of the preceding state
   * @param abandonedIds the timelines of the diverged histories that {@code accept-loss} saw
   */
  public record Timeline(long id, long baseVersion, long firstVersion, List<Long> abandonedIds) {
    /** Only {@code accept-loss} skips versions. */
    boolean isAcceptedLoss() {
      return firstVersion > baseVersion + 1;
    }
  }

  /** Identifies one state of a cluster. */
  record StateId(long version, long timelineId) {
    static final Codec<StateId> CODEC =
        new Codec<>(
            (buffer, id) -> buffer.writeLong(id.version).writeLong(id.timelineId),
            buffer -> new StateId(buffer.readLong(), buffer.readLong()));
  }

  /** The timelines of a cluster until its first command. */
  public static final List<Timeline> INITIAL_TIMELINES = List.of(new Timeline(0, 0, 0, List.of()));

  /** The result of {@link #findCommonVersion} for histories that share no retained timeline. */
  public static final long NO_COMMON_VERSION = -1;

  static final int MAX_TIMELINE_COUNT = 1024;

  /**
   * Returns whether {@code other} is this state or an ancestor. A state from before the retained
   * timelines counts as an ancestor.
   */
  public boolean includesState(MetadataHistory other) {
    return other.version < timelines.getFirst().firstVersion()
        || findCommonVersion(other) == other.version;
  }

  /** Returns whether {@code other} is no ancestor, and {@code accept-loss} has given it up. */
  public boolean abandonsState(MetadataHistory other) {
    if (includesState(other)) {
      return false;
    }
    long commonVersion = findCommonVersion(other);
    // The timelines on absent disks are unknown, so the command gives up every continuation of its
    // base. One with an accepted loss of its own may be the operator's later decision.
    boolean hasOwnAcceptance = other.findLastAcceptedVersion() > commonVersion;
    return listTimelinesAfter(other.version)
        .filter(Timeline::isAcceptedLoss)
        .anyMatch(
            timeline ->
                timeline.abandonedIds().contains(other.getStateId().timelineId())
                    || (timeline.baseVersion() == commonVersion && !hasOwnAcceptance));
  }

  /** Returns the version of the newest state of both histories, or {@link #NO_COMMON_VERSION}. */
  public long findCommonVersion(MetadataHistory other) {
    for (int index = timelines.size() - 1; index >= 0; index--) {
      int otherIndex = other.timelines.lastIndexOf(timelines.get(index));
      if (otherIndex >= 0) {
        return Math.min(getLastVersion(index), other.getLastVersion(otherIndex));
      }
    }
    return NO_COMMON_VERSION;
  }

  /** Returns the version that the last {@code accept-loss} created, or 0. */
  public long findLastAcceptedVersion() {
    return timelines.stream()
        .filter(Timeline::isAcceptedLoss)
        .mapToLong(Timeline::firstVersion)
        .max()
        .orElse(0);
  }

  /** Returns this history with at most the last {@code timelineCount} timelines. */
  public MetadataHistory retainTimelines(int timelineCount) {
    int size = timelines.size();
    return new MetadataHistory(
        version, List.copyOf(timelines.subList(Math.max(0, size - timelineCount), size)));
  }

  public String describeState() {
    return "version %d of timeline %016x".formatted(version, timelines.getLast().id());
  }

  public static void writeTimelines(ByteBuf buffer, List<Timeline> timelines) {
    Encoding.writeList(
        buffer,
        timelines,
        (_, timeline) -> {
          Encoding.writeVarLong(buffer.writeLong(timeline.id()), timeline.baseVersion());
          Encoding.writeVarLong(buffer, timeline.firstVersion());
          Encoding.writeList(buffer, timeline.abandonedIds(), ByteBuf::writeLong);
        });
  }

  public static List<Timeline> readTimelines(ByteBuf buffer) {
    return List.copyOf(
        Encoding.readList(
            buffer,
            _ ->
                new Timeline(
                    buffer.readLong(),
                    Encoding.readVarLong(buffer),
                    Encoding.readVarLong(buffer),
                    List.copyOf(Encoding.readList(buffer, ByteBuf::readLong)))));
  }

  /** Returns whether a node that has {@code other} may replace it with this state. */
  boolean supersedesState(MetadataHistory other) {
    return includesState(other) || abandonsState(other);
  }

  boolean hasDivergedFrom(MetadataHistory other) {
    return !supersedesState(other) && !other.supersedesState(this);
  }

  StateId getStateId() {
    return new StateId(version, timelines.getLast().id());
  }

  /** Returns the history of the first state of {@code timeline}. */
  MetadataHistory appendTimeline(Timeline timeline) {
    return new MetadataHistory(
            timeline.firstVersion(),
            Stream.concat(timelines.stream(), Stream.of(timeline)).toList())
        .retainTimelines(MAX_TIMELINE_COUNT);
  }

  /** Returns the timelines that have a version above {@code lowerVersion}. */
  Stream<Timeline> listTimelinesAfter(long lowerVersion) {
    int index = timelines.size();
    while (index > 0 && getLastVersion(index - 1) > lowerVersion) {
      index--;
    }
    return timelines.stream().skip(index);
  }

  private long getLastVersion(int index) {
    return index + 1 < timelines.size() ? timelines.get(index + 1).baseVersion() : version;
  }
}
