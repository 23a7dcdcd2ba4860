package io.purgedb.index.feed;

import io.purgedb.cluster.IndexDefinition;
import io.purgedb.index.postings.Bytes;
import io.purgedb.index.segment.IndexConsumer.Commit;
import io.purgedb.index.segment.IndexConsumer.Origin;
import io.purgedb.index.segment.IndexConsumer.Position;
import io.purgedb.storage.PurgeCheckpoint;
import io.purgedb.storage.PurgeLog;
import io.purgedb.storage.ReleaseBounds;
import io.purgedb.storage.ShardStore;
import java.util.Arrays;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a copy records about one of its indexes: the purge checkpoint, and an attribute of the same
 * name. The attribute rolls back with the copy's files, so it exposes an index that is newer than
 * them even after the copy has moved on to a later incarnation.
 *
 * <p>The attribute also commits purges without a new manifest. That is possible because an index
 * writes no removals: the same segments and a replay yield every later state of the copy.
 */
public final class IndexCheckpoint {
  /** The id of the index in id order, which has no definition. */
  public static final long ID_INDEX = -1;

  /** The id of the index of the fields that erasure orders use, which has no definition. */
  public static final long FIELD_INDEX = -3;

  /**
   * The attribute: six little-endian numbers of eight bytes, these five and the {@link
   * Analyzer#getTermVersion}. One with another term version counts as absent. Version 0.1.0 wrote
   * the first four.
   *
   * @param copySequence that of the last attempt to write a manifest; see {@link #recordOrigin}
   * @param baseSequence commits with at least this copy sequence include {@code purgeSequence}
   * @param minSequence commits with a lower copy sequence may hold ordinals that were reused
   */
  private record Attribute(
      long buildId, long copySequence, long baseSequence, long purgeSequence, long minSequence) {}

  private static final int ATTRIBUTE_BYTES = 48;

  private final ShardStore copy;
  private final PurgeLog purgeLog;
  private final String name;
  private final long integrityId;
  private final long termVersion;

  /** The purge log's revocation count when the checkpoint was last seen live. */
  private int liveRevocationCount = -1;

  public IndexCheckpoint(ShardStore copy, long indexId, long termVersion) {
    this.termVersion = termVersion;
    this.copy = copy;
    this.purgeLog = copy.getPurgeLog();
    this.name = PurgeCheckpoint.INDEX_PREFIX + formatIndexId(indexId);
    this.integrityId = copy.getIntegrityId();
  }

  public static String formatIndexId(long indexId) {
    if (indexId == IndexDefinition.TOMBSTONES.id()) {
      return IndexDefinition.TOMBSTONES.name();
    }
    return indexId == ID_INDEX ? "ids" : indexId == FIELD_INDEX ? "fields" : Long.toString(indexId);
  }

  /**
   * Returns whether the text index of a first copy is in the directory of the first copies. One
   * that release 0.1.0 built stays with the other copies until it is rebuilt.
   */
  public static boolean trySeparate(ShardStore copy, long indexId, boolean isRebuild) {
    String name = PurgeCheckpoint.INDEX_PREFIX + formatIndexId(indexId);
    String markerName = name + "/first";
    if (copy.getAttribute(markerName) == null && (isRebuild || copy.getAttribute(name) == null)) {
      copy.setAttribute(markerName, new byte[] {1});
    }
    return copy.getAttribute(markerName) != null;
  }

  /** Removes the checkpoints of all indexes but those with the formatted ids {@code keptIds}. */
  public static void removeOthers(ShardStore copy, Set<String> keptIds) {
    for (PurgeCheckpoint checkpoint : copy.getPurgeLog().getCheckpoints()) {
      String consumer = checkpoint.consumer();
      if (consumer.startsWith(PurgeCheckpoint.INDEX_PREFIX)
          && !keptIds.contains(consumer.substring(PurgeCheckpoint.INDEX_PREFIX.length()))) {
        copy.getPurgeLog().removeCheckpoint(consumer);
      }
    }
  }

  /** Voids all commits, registers the checkpoint at the end of the purge log, and returns that. */
  public long register(long buildId) {
    writeAttribute(new Attribute(buildId, -1, 0, 0, 0));
    long sequence = purgeLog.getSequence();
    purgeLog.registerCheckpoint(name, sequence);
    return sequence;
  }

  void advanceTo(long purgeSequence) {
    if (isBehind(purgeSequence)) {
      purgeLog.advanceCheckpoint(name, purgeSequence);
    }
  }

  /** Adds the purges up to {@code purgeSequence} to the durable commit of {@code origin}. */
  void extendCommit(Origin origin, long purgeSequence) {
    if (isBehind(purgeSequence)) {
      Attribute old = readAttribute();
      // The log keeps this order, so the checkpoint is never durable without the attribute.
      writeAttribute(
          new Attribute(
              old.buildId,
              old.copySequence,
              origin.copySequence(),
              purgeSequence,
              old.minSequence));
      advanceTo(purgeSequence);
    }
  }

  /**
   * Describes the copy for a commit, which must wait for the copy's next sync. Its copy sequence is
   * the update sequence, raised above that of every earlier commit of the build.
   */
  public Origin recordOrigin(boolean isBuilt) {
    Attribute old = readAttribute();
    long copySequence = Math.max(copy.getUpdateSequence(), old.copySequence + 1);
    writeAttribute(
        new Attribute(
            old.buildId, copySequence, old.baseSequence, old.purgeSequence, old.minSequence));
    return new Origin(old.buildId, integrityId, copySequence, isBuilt);
  }

  /**
   * Lets the copy reuse the ordinals of the keys that have had no leaves since {@code
   * updateSequence}, and voids the commits before {@code origin}, which may hold them.
   */
  void raiseReleaseBound(long updateSequence, @Nullable Origin origin) {
    if (updateSequence > ReleaseBounds.getBound(copy, name)) {
      Attribute old = readAttribute();
      long minSequence = origin == null ? old.minSequence : origin.copySequence();
      writeAttribute(
          new Attribute(
              old.buildId, old.copySequence, old.baseSequence, old.purgeSequence, minSequence));
      ReleaseBounds.setBound(copy, name, updateSequence);
    }
  }

  /** Returns {@code commit} with its extension, or nothing if an index may not resume from it. */
  public Optional<Commit> validateCommit(Commit commit) {
    Attribute attribute = readAttribute();
    Origin origin = commit.origin();
    long purgeSequence =
        Math.max(
            commit.position().purgeSequence(),
            origin.copySequence() >= attribute.baseSequence ? attribute.purgeSequence : 0);
    boolean isValid =
        origin.buildId() == attribute.buildId
            && origin.integrityId() == copy.getIntegrityId()
            && origin.copySequence() <= attribute.copySequence
            && origin.copySequence() >= attribute.minSequence
            && purgeSequence >= purgeLog.getFloor()
            && purgeSequence <= purgeLog.getSequence()
            && isLive();
    return isValid
        ? Optional.of(
            new Commit(origin, new Position(commit.position().updateSequence(), purgeSequence)))
        : Optional.empty();
  }

  boolean hasReleaseBound() {
    return ReleaseBounds.getBound(copy, name) > 0;
  }

  boolean hasSameIntegrity() {
    return copy.getIntegrityId() == integrityId;
  }

  boolean isLive() {
    if (liveRevocationCount != purgeLog.getRevocationCount()) {
      PurgeCheckpoint checkpoint = purgeLog.findCheckpoint(name);
      if (checkpoint == null || checkpoint.isExpired()) {
        return false;
      }
      liveRevocationCount = purgeLog.getRevocationCount();
    }
    return true;
  }

  boolean isExpired() {
    PurgeCheckpoint checkpoint = purgeLog.findCheckpoint(name);
    return checkpoint != null && checkpoint.isExpired();
  }

  boolean isBehind(long purgeSequence) {
    PurgeCheckpoint checkpoint = purgeLog.findCheckpoint(name);
    return checkpoint != null && checkpoint.sequence() < purgeSequence;
  }

  private Attribute readAttribute() {
    byte[] stored = copy.getAttribute(name);
    byte[] value = stored == null ? null : Arrays.copyOf(stored, ATTRIBUTE_BYTES);
    if (value == null || Bytes.getLong(value, 40) != termVersion) {
      return new Attribute(0, -1, 0, 0, 0);
    }
    return new Attribute(
        Bytes.getLong(value, 0),
        Bytes.getLong(value, 8),
        Bytes.getLong(value, 16),
        Bytes.getLong(value, 24),
        Bytes.getLong(value, 32));
  }

  private void writeAttribute(Attribute attribute) {
    byte[] value = new byte[ATTRIBUTE_BYTES];
    Bytes.setLong(value, 0, attribute.buildId);
    Bytes.setLong(value, 8, attribute.copySequence);
    Bytes.setLong(value, 16, attribute.baseSequence);
    Bytes.setLong(value, 24, attribute.purgeSequence);
    Bytes.setLong(value, 32, attribute.minSequence);
    Bytes.setLong(value, 40, termVersion);
    copy.setAttribute(name, value);
  }

  @Override
  public String toString() {
    return name + " of shard " + copy.getShard();
  }
}
