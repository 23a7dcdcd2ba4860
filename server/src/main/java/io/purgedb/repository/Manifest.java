package io.purgedb.repository;

import io.purgedb.shard.ShardPosition;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The root of one version of a repository, stored as encrypted JSON. Each backup adds a version.
 *
 * @param version never reused, even after a failed backup
 * @param keyDirectoryCount the number of directories that hold this version's key
 * @param sourceId identifies the instance of the database to which the shards' positions refer
 * @param ruleDigest identifies the erasure rules that no resolved version violates
 * @param preamble the latest header, erasure records and rules, as a backup file
 * @param status null without a backup, and after one of release 0.5.0
 */
public record Manifest(
    int version,
    int keyDirectoryCount,
    String sourceId,
    long ruleDigest,
    @Nullable StoredObject preamble,
    List<Backup> backups,
    List<Shard> shards,
    @Nullable Status status) {
  /** An object that is one encrypted block. */
  public record StoredObject(String name, byte[] key) {
    public StoredObject {
      if (name.contains("/")) {
        throw new IllegalArgumentException("the name of an object must have no slash");
      }
    }
  }

  /**
   * One restorable state of the database.
   *
   * @param header that of a backup file
   * @param lostCount the number of its versions that were dropped as unreadable, or null for 0
   */
  public record Backup(
      int number, byte[] header, long documentCount, long changedCount, @Nullable Long lostCount) {
    public long getLostCount() {
      return Objects.requireNonNullElse(lostCount, 0L);
    }

    public Backup addLostVersions(long count) {
      return new Backup(number, header, documentCount, changedCount, getLostCount() + count);
    }
  }

  /** A {@link KeyTable} that holds every change through {@code sequences}, by copy index. */
  public record Shard(StoredObject table, int issuer, long[] sequences) {
    public ShardPosition toPosition() {
      return new ShardPosition(issuer, sequences);
    }
  }

  /**
   * The source and the result of the latest backup.
   *
   * @param linkId the source's link to a standby, which may replace it without a confirmation
   * @param linkTerm the number of promotions that the source knew, or null without a link
   * @param purgedThrough no version holds a revision that was purged before this epoch second
   * @param hasUnresolvedVersions whether the next backup must test every version again
   * @param keptVersions the operator's decisions, or null for none
   */
  public record Status(
      String clusterId,
      @Nullable String linkId,
      @Nullable Long linkTerm,
      long purgedThrough,
      boolean hasUnresolvedVersions,
      @Nullable List<KeptVersion> keptVersions) {}

  /**
   * The decision to retain a version to which a purge may apply. A later purge needs a new one.
   *
   * @param digest of the document's key and of the covers that the decision was made for
   * @param endBackup the first backup without that version
   */
  public record KeptVersion(long digest, int endBackup) {}

  public int computeNextBackupNumber() {
    return backups.isEmpty() ? 1 : backups.getLast().number() + 1;
  }
}
