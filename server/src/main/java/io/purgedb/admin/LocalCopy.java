package io.purgedb.admin;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.IndexDefinition;
import io.purgedb.cluster.MetadataLimits;
import io.purgedb.index.IndexManager;
import io.purgedb.index.analysis.PartitionEntryAnalyzer;
import io.purgedb.index.feed.IndexCheckpoint;
import io.purgedb.replication.copy.CopyStatus;
import io.purgedb.storage.PurgeCheckpoint;
import io.purgedb.storage.ShardStore;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A copy of one worker, joined with its database's metadata. Valid within one event loop task. */
record LocalCopy(DatabaseInfo database, ShardStore store, CopyStatus status) {

  int getShardIndex() {
    return status.shard().index();
  }

  /** Returns the display name of each index by its id. */
  Map<Long, String> getIndexNames() {
    Map<Long, String> names = new LinkedHashMap<>();
    names.put(IndexManager.ID_INDEX, "ids");
    String fieldIndexName = IndexCheckpoint.formatIndexId(IndexManager.FIELD_INDEX);
    if (store.getPurgeLog().findCheckpoint(PurgeCheckpoint.INDEX_PREFIX + fieldIndexName) != null) {
      names.put(IndexManager.FIELD_INDEX, fieldIndexName);
    }
    if (database.isPartitioned()) {
      names.put(IndexDefinition.TOMBSTONES.id(), IndexDefinition.TOMBSTONES.name());
    }
    for (IndexDefinition index : database.indexes()) {
      String name =
          truncateName(index.designDocumentId() + "/" + index.name())
              + (index.isCurrent() ? "" : " (former)");
      if (!index.isValidation()) {
        names.put(index.id(), name);
      }
      if (database.isPartitioned() && PartitionEntryAnalyzer.appliesTo(index)) {
        names.put(PartitionEntryAnalyzer.getIndexId(index.id()), name + " (by partition)");
      }
    }
    return names;
  }

  /** Reports repeat a name for each copy, and one from a release up to 0.3.0 can have 16 KiB. */
  private static String truncateName(String name) {
    return name.substring(0, Math.min(name.length(), MetadataLimits.MAX_INDEX_NAME_BYTES + 1));
  }

  /** Returns the node of a {@code peer/<copy index>} consumer, or null for any other. */
  @Nullable Integer findConsumerNode(String consumer) {
    List<Integer> nodeIds = database.placement().get(getShardIndex());
    for (int copyIndex = 0; copyIndex < nodeIds.size(); copyIndex++) {
      if (consumer.equals(PurgeCheckpoint.PEER_PREFIX + copyIndex)) {
        return nodeIds.get(copyIndex);
      }
    }
    return null;
  }

  /** Returns why the copy is not serving, or null. */
  @Nullable String findReason() {
    String awaited = status.describeWait();
    return switch (status.state()) {
      case SERVING -> null;
      case CATCHING_UP -> "lacks many changes of its peers";
      case RESEEDING -> "its purge checkpoint expired; " + awaited;
      case RECOVERING ->
          status.hasUnacceptedLoss()
              ? CopyStatus.LOSS_REASON
              : (status.hasLostState()
                      ? "it lost saved changes; "
                      : "its disk is not provably current; ")
                  + awaited;
    };
  }
}
