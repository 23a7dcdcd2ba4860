package io.purgedb.repository;

import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.ShardSplit;
import io.purgedb.repository.KeyTable.Version;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** Converts key tables after a reshard, so that later purges find the versions in earlier packs. */
public final class TableSplitter {
  private TableSplitter() {}

  /**
   * Stores the tables of the children of one shard, and returns them in order. It decrypts every
   * version of the remaining backups, because only the id selects a child.
   */
  public static List<Manifest.StoredObject> splitTable(
      Repository repository,
      int shardIndex,
      ShardSplit split,
      int oldestBackupNumber,
      PurgeReport report)
      throws IOException {
    int childCount = split.newShardCount() / split.shardCount();
    List<KeyTable> children = new ArrayList<>();
    for (int index = 0; index < childCount; index++) {
      children.add(new KeyTable(new ArrayList<>(), new ArrayList<>()));
    }
    Function<DocumentKey, KeyTable> selectChild =
        key -> children.get(key.getShardIndex(split.newShardCount()) - shardIndex * childCount);

    KeyTable table = repository.readTable(shardIndex);
    for (Document entry : split.convertStates(table.registry())) {
      selectChild.apply(entry.key()).registry().add(entry);
    }
    int nextBackupNumber = repository.getManifest().computeNextBackupNumber();
    try (Packs packs = new Packs(repository.store)) {
      for (Version version : table.versions()) {
        if (Math.min(version.endBackup(), nextBackupNumber) <= oldestBackupNumber) {
          continue;
        }
        try {
          DocumentKey key = split.convertState(packs.readState(version)).getFirst().key();
          selectChild
              .apply(key)
              .versions()
              .add(
                  new Version(
                      key,
                      version.firstBackup(),
                      version.endBackup(),
                      version.key(),
                      version.extents()));
        } catch (DamagedObjectException damage) {
          // The backup after a reshard is full, so it does not need the version.
          if (!report.resolveDamage(
              version.withEnd(Math.min(version.endBackup(), nextBackupNumber)), damage)) {
            throw new IOException(
                damage.getMessage()
                    + ", and the new shard count needs the ids of its versions; replace it from a copy, or add --drop-unresolved to destroy them",
                damage);
          }
        }
      }
    }
    List<Manifest.StoredObject> objects = new ArrayList<>();
    for (KeyTable child : children) {
      objects.add(repository.getObjects().writeObject(child.encodeTable()));
    }
    return objects;
  }
}
