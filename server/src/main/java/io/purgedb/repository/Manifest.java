package io.purgedb.repository;

import io.purgedb.shard.ShardPosition;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The root of one version of a repository, stored as encrypted JSON. Each backup adds a version.
 *
 * @param keyDirectoryCount the number of directories that hold this version's key
 * @param sourceId identifies the instance of the database to which the shards' positions refer
 * @param ruleDigest identifies the erasure rules that no stored version violates
 * @param preamble the latest header, erasure records and rules, as a backup file
 */
public record Manifest(
    int version,
    int keyDirectoryCount,
    String sourceId,
    long ruleDigest,
    @Nullable StoredObject preamble,
    List<Backup> backups,
    List<Shard> shards) {
  /** An object that is one encrypted block. */
  public record StoredObject(String name, byte[] key) {}

  /** {@code number} is the version that added it, and {@code header} that of a backup file. */
  public record Backup(int number, byte[] header, long documentCount, long changedCount) {}

  /** A {@link KeyTable} that holds every change through {@code sequences}, by copy index. */
  public record Shard(StoredObject table, int issuer, long[] sequences) {
    public ShardPosition toPosition() {
      return new ShardPosition(issuer, sequences);
    }
  }
}
