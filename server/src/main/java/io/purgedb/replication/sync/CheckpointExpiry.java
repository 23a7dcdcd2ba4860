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
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Expires purge checkpoints, by policy or on an operator's command. The policy expires a consumer
 * that pins too many bytes or pins records for too long, unless it is reseeding or gaining on the
 * log. The eraser never expires, and neither do both peers of a copy.
 */
public final class CheckpointExpiry {
  private record Consumer(ShardId shard, String name) {}

  /**
   * A consumer at the previous check.
   *
   * @param stalledSinceNanos when it last advanced or pinned nothing
   */
  private record Observation(
      long sequence, long logSequence, long lagCount, long stalledSinceNanos) {}

  private static final Logger LOGGER = LoggerFactory.getLogger(CheckpointExpiry.class);

  /** A stall is stored this often within the maximum silence, so a restart loses one such step. */
  private static final int STALL_STEP_COUNT = 32;

  private final EventLoop loop;
  private final LocalCopies copies;
  private final ReplicationConfig.Expiry config;
  private Map<Consumer, Observation> observations = new HashMap<>();

  public CheckpointExpiry(EventLoop loop, LocalCopies copies, ReplicationConfig.Expiry config) {
    this.loop = loop;
    this.copies = copies;
    this.config = config;
    loop.runAs(
        WorkClass.MAINTENANCE,
        () -> loop.scheduleRepeatedly(config.checkPeriod().toNanos(), this::applyPolicy));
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
    for (ShardCopy copy : copies.activity.listBusyCopies()) {
      List<CheckpointStall> stalls = new ArrayList<>();
      for (PurgeCheckpoint checkpoint : copy.store.getPurgeLog().getCheckpoints()) {
        if (!checkpoint.isExpired()) {
          Consumer consumer = new Consumer(copy.getShard(), checkpoint.consumer());
          Observation observation = checkConsumer(copy, checkpoint, observations.get(consumer));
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
      ShardCopy copy, PurgeCheckpoint checkpoint, @Nullable Observation previous) {
    PurgeLog log = copy.store.getPurgeLog();
    long nowNanos = loop.getNanos();
    long lagCount = log.getRecordCount(checkpoint.sequence());
    PeerLink link =
        checkpoint.consumer().equals(copy.role.targetLink.consumer)
            ? copy.role.targetLink
            : findLink(copy, checkpoint.consumer());
    if (lagCount == 0 || (link != null && link.isPeerReseeding())) {
      return new Observation(checkpoint.sequence(), log.getSequence(), lagCount, nowNanos);
    }
    if (previous == null) {
      long stalledNanos = CheckpointStall.readDurationNanos(copy.store, checkpoint);
      return new Observation(
          checkpoint.sequence(), log.getSequence(), lagCount, nowNanos - stalledNanos);
    }
    boolean hasAdvanced = checkpoint.sequence() > previous.sequence();
    boolean isGaining =
        checkpoint.sequence() >= previous.logSequence()
            || (hasAdvanced && lagCount <= previous.lagCount());
    long stalledSinceNanos = hasAdvanced ? nowNanos : previous.stalledSinceNanos();
    // The records of a reseed or of a backlog transfer do not count as pinned bytes.
    long exemptSequence =
        Math.max(copy.reseed.getLastPurgeSequence(), TransferredRecords.getEndSequence(copy.store));
    long pinnedBytes = log.getSizeBytes(Math.max(checkpoint.sequence(), exemptSequence));
    boolean isOverLimit =
        pinnedBytes > config.maxPinnedBytes() / copies.getCopies().size()
            || nowNanos - stalledSinceNanos > config.maxSilence().toNanos();
    if (isOverLimit && !isGaining && findRefusalReason(copy, checkpoint.consumer()) == null) {
      expire(copy, checkpoint.consumer());
    }
    return new Observation(checkpoint.sequence(), log.getSequence(), lagCount, stalledSinceNanos);
  }

  private static @Nullable PeerLink findLink(ShardCopy copy, String consumer) {
    return copy.links.stream()
        .filter(link -> link.consumer.equals(consumer))
        .findFirst()
        .orElse(null);
  }
}
