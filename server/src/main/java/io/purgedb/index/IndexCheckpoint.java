package io.purgedb.index;

import io.purgedb.index.IndexConsumer.Commit;
import io.purgedb.index.IndexConsumer.Origin;
import io.purgedb.storage.PurgeCheckpoint;
import io.purgedb.storage.PurgeLog;
import io.purgedb.storage.ShardStore;
import java.util.Set;

/**
 * What a copy records about one of its indexes: the purge checkpoint, and an attribute of the same
 * name with the copy's update sequence at the index's last commit. The attribute rolls back with
 * the copy's files, so it exposes an index that is newer than them even after the copy has moved on
 * to a later incarnation.
 */
final class IndexCheckpoint {
  private static final String PREFIX = "index/";

  private final ShardStore copy;
  private final PurgeLog purgeLog;
  private final String name;
  private final long integrityId;

  IndexCheckpoint(ShardStore copy, long indexId) {
    this.copy = copy;
    this.purgeLog = copy.getPurgeLog();
    this.name = PREFIX + formatIndexId(indexId);
    this.integrityId = copy.getIntegrityId();
  }

  static String formatIndexId(long indexId) {
    return indexId == IndexManager.ID_INDEX ? "ids" : Long.toString(indexId);
  }

  /** Removes the checkpoints of all indexes but those with the formatted ids {@code keptIds}. */
  static void removeOthers(ShardStore copy, Set<String> keptIds) {
    for (PurgeCheckpoint checkpoint : copy.getPurgeLog().getCheckpoints()) {
      String consumer = checkpoint.consumer();
      if (consumer.startsWith(PREFIX) && !keptIds.contains(consumer.substring(PREFIX.length()))) {
        copy.getPurgeLog().removeCheckpoint(consumer);
      }
    }
  }

  /** Registers the checkpoint at the end of the purge log, and returns that sequence. */
  long register() {
    long sequence = purgeLog.getSequence();
    purgeLog.registerCheckpoint(name, sequence);
    return sequence;
  }

  void advanceTo(long purgeSequence) {
    if (isBehind(purgeSequence)) {
      purgeLog.advanceCheckpoint(name, purgeSequence);
    }
  }

  /** Describes the copy for a commit, which must wait for the copy's next sync. */
  Origin recordOrigin(boolean isBuilt) {
    long copySequence = copy.getUpdateSequence();
    if (copySequence != getRecordedSequence()) {
      byte[] value = new byte[Long.BYTES];
      Bytes.setLong(value, 0, copySequence);
      copy.setAttribute(name, value);
    }
    return new Origin(integrityId, copySequence, isBuilt);
  }

  /** Returns whether an index may resume from {@code commit}. */
  boolean isValid(Commit commit) {
    long purgeSequence = commit.position().purgeSequence();
    return commit.origin().integrityId() == copy.getIntegrityId()
        && commit.origin().copySequence() <= getRecordedSequence()
        && purgeSequence >= purgeLog.getFloor()
        && purgeSequence <= purgeLog.getSequence()
        && isLive();
  }

  boolean hasSameIntegrity() {
    return copy.getIntegrityId() == integrityId;
  }

  boolean isLive() {
    PurgeCheckpoint checkpoint = purgeLog.findCheckpoint(name);
    return checkpoint != null && !checkpoint.isExpired();
  }

  boolean isExpired() {
    PurgeCheckpoint checkpoint = purgeLog.findCheckpoint(name);
    return checkpoint != null && checkpoint.isExpired();
  }

  boolean isBehind(long purgeSequence) {
    PurgeCheckpoint checkpoint = purgeLog.findCheckpoint(name);
    return checkpoint != null && checkpoint.sequence() < purgeSequence;
  }

  private long getRecordedSequence() {
    byte[] value = copy.getAttribute(name);
    return value == null ? -1 : Bytes.getLong(value, 0);
  }

  @Override
  public String toString() {
    return name + " of shard " + copy.getShard();
  }
}
