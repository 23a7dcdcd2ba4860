package io.purgedb.replication.sync;

import io.purgedb.model.DatabaseException;
import io.purgedb.model.ShardId;
import io.purgedb.replication.copy.LocalCopies;
import io.purgedb.replication.copy.PeerLink;
import io.purgedb.replication.copy.ReplicationConfig;
import io.purgedb.replication.copy.ShardCopy;
import io.purgedb.replication.copy.TransferredRecords;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.scheduler.WorkClass;
import io.purgedb.storage.PurgeCheckpoint;
import io.purgedb.storage.PurgeLog;
import io.purgedb.storage.ShardStore;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Expires purge checkpoints, by policy or on an operator's command. The policy expires a consumer
 * that pins more than the {@link PinnedBytesLimit} or pins records for too long, unless it is
 * reseeding, gaining on the log, or an index whose build is gaining on its copy. The eraser never
 * expires, and neither do both peers of a copy.
 */
public final class CheckpointExpiry {
  /** Tells how far the index builds are, whose checkpoints advance only at their end. */
  @FunctionalInterface
  public interface BuildProgress {
    /** Returns the changes that the index {@code consumer} has left to build, or 0. */
    long countPendingChanges(ShardStore copy, String consumer);
  }

  private record Consumer(ShardId shard, String name) {}

  /**
   * A consumer at the previous check.
   *
   * @param stalledSinceNanos when it last advanced or pinned nothing
   * @param pendingBuildCount see {@link BuildProgress}
   */
  private record Observation(
      long sequence,
      long logSequence,
      long lagCount,
      long stalledSinceNanos,
      long pendingBuildCount) {}

  private static final Logger LOGGER = LoggerFactory.getLogger(CheckpointExpiry.class);

  /** A stall is stored this often within the maximum silence, so a restart loses one such step. */
  private static final int STALL_STEP_COUNT = 32;

  private final EventLoop loop;
  private final LocalCopies copies;
  private final ReplicationConfig.Expiry config;
  private BuildProgress builds = (_, _) -> 0;
  private Map<Consumer, Observation> observations = new HashMap<>();

  public CheckpointExpiry(EventLoop loop, LocalCopies copies, ReplicationConfig.Expiry config) {
    this.loop = loop;
    this.copies = copies;
    this.config = config;
    loop.runAs(
        WorkClass.MAINTENANCE,
        () -> loop.scheduleRepeatedly(config.checkPeriod().toNanos(), this::applyPolicy));
  }

  public void setBuildProgress(BuildProgress builds) {
    this.builds = builds;
  }

  /** Expires the checkpoint, or throws a {@link DatabaseException} that says why it must stay. */
  public void expire(ShardCopy copy, String consumer) {
    if (copy.store.getPurgeLog().findCheckpoint(consumer) == null) {
      throw DatabaseException.createNotFound(
          "Shard " + copy.getShard() + " has no checkpoint " + consumer + ".");
    }
    String refusalReason = findRefusalReason(copy, consumer);
    if (refusalReason != null) {
      throw DatabaseException.createConflict(refusalReason);
    }
    copy.store.getPurgeLog().expireCheckpoint(consumer);
    copy.recordChange();
    LOGGER.warn("Expired the purge checkpoint {} of shard {}", consumer, copy.getShard());
  }

  private static @Nullable String findRefusalReason(ShardCopy copy, String consumer) {
    if (consumer.equals(PurgeCheckpoint.ERASER)) {
      return "The eraser's checkpoint cannot expire.";
    }
    if (findLink(copy, consumer) != null) {
      for (PeerLink other : copy.links) {
        PurgeCheckpoint checkpoint = copy.store.getPurgeLog().findCheckpoint(other.consumer);
        if (!other.consumer.equals(consumer) && checkpoint != null && checkpoint.isExpired()) {
          return "The other peer of shard " + copy.getShard() + " is already expired.";
        }
      }
    }
    return null;
  }

  private void applyPolicy() {
    Map<Consumer, Observation> nextObservations = new HashMap<>();
    long stepNanos = config.maxSilence().toNanos() / STALL_STEP_COUNT;
    List<ShardCopy> busyCopies = List.copyOf(copies.activity.listBusyCopies());
    long limitBytes =
        PinnedBytesLimit.computeLimit(
            config.maxPinnedBytes(),
            busyCopies.stream().mapToLong(CheckpointExpiry::computeMaxPinnedBytes).toArray());
    for (ShardCopy copy : busyCopies) {
      List<CheckpointStall> stalls = new ArrayList<>();
      for (PurgeCheckpoint checkpoint : copy.store.getPurgeLog().getCheckpoints()) {
        if (!checkpoint.isExpired()) {
          Consumer consumer = new Consumer(copy.getShard(), checkpoint.consumer());
          Observation observation =
              checkConsumer(copy, checkpoint, observations.get(consumer), limitBytes);
          nextObservations.put(consumer, observation);
          long stepCount = (loop.getNanos() - observation.stalledSinceNanos()) / stepNanos;
          if (stepCount > 0) {
            stalls.add(
                new CheckpointStall(consumer.name(), checkpoint.sequence(), stepCount * stepNanos));
          }
        }
      }
      CheckpointStall.saveStallsIfChanged(copy.store, stalls);
      copy.links.forEach(link -> link.setPeerReseeding(false));
      copy.role.targetLink.setPeerReseeding(false);
    }
    observations = nextObservations;
  }

  private Observation checkConsumer(
      ShardCopy copy, PurgeCheckpoint checkpoint, @Nullable Observation previous, long limitBytes) {
    PurgeLog log = copy.store.getPurgeLog();
    long nowNanos = loop.getNanos();
    long lagCount = log.getRecordCount(checkpoint.sequence());
    PeerLink link =
        checkpoint.consumer().equals(copy.role.targetLink.consumer)
            ? copy.role.targetLink
            : findLink(copy, checkpoint.consumer());
    long pendingBuildCount = builds.countPendingChanges(copy.store, checkpoint.consumer());
    // The period in which a build ends also counts, because its commit follows later.
    boolean isBuildGaining = previous != null && pendingBuildCount < previous.pendingBuildCount();
    if (lagCount == 0 || isBuildGaining || (link != null && link.isPeerReseeding())) {
      return new Observation(
          checkpoint.sequence(), log.getSequence(), lagCount, nowNanos, pendingBuildCount);
    }
    if (previous == null) {
      long stalledNanos = CheckpointStall.readDurationNanos(copy.store, checkpoint);
      return new Observation(
          checkpoint.sequence(),
          log.getSequence(),
          lagCount,
          nowNanos - stalledNanos,
          pendingBuildCount);
    }
    boolean hasAdvanced = checkpoint.sequence() > previous.sequence();
    boolean isGaining =
        checkpoint.sequence() >= previous.logSequence()
            || (hasAdvanced && lagCount <= previous.lagCount());
    long stalledSinceNanos = hasAdvanced ? nowNanos : previous.stalledSinceNanos();
    boolean isOverLimit =
        computePinnedBytes(copy, checkpoint) > limitBytes
            || nowNanos - stalledSinceNanos > config.maxSilence().toNanos();
    if (isOverLimit && !isGaining && findRefusalReason(copy, checkpoint.consumer()) == null) {
      expire(copy, checkpoint.consumer());
    }
    return new Observation(
        checkpoint.sequence(), log.getSequence(), lagCount, stalledSinceNanos, pendingBuildCount);
  }

  private static long computeMaxPinnedBytes(ShardCopy copy) {
    return copy.store.getPurgeLog().getCheckpoints().stream()
        .filter(checkpoint -> !checkpoint.isExpired())
        .mapToLong(checkpoint -> computePinnedBytes(copy, checkpoint))
        .reduce(0, Math::max);
  }

  private static long computePinnedBytes(ShardCopy copy, PurgeCheckpoint checkpoint) {
    // The records of a reseed or of a backlog transfer do not count as pinned bytes.
    long exemptSequence =
        Math.max(copy.reseed.getLastPurgeSequence(), TransferredRecords.getEndSequence(copy.store));
    return copy.store.getPurgeLog().getSizeBytes(Math.max(checkpoint.sequence(), exemptSequence));
  }

  private static @Nullable PeerLink findLink(ShardCopy copy, String consumer) {
    return copy.links.stream()
        .filter(link -> link.consumer.equals(consumer))
        .findFirst()
        .orElse(null);
  }
}
