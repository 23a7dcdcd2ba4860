package io.purgedb.simulator.cluster;

import io.purgedb.cluster.IndexDefinition;
import io.purgedb.index.IndexManager;
import io.purgedb.index.feed.IndexCheckpoint;
import io.purgedb.index.feed.IndexStatus;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.ShardId;
import io.purgedb.node.Worker;
import io.purgedb.replication.copy.ChunkTable;
import io.purgedb.replication.copy.CopyRules;
import io.purgedb.replication.copy.CopyStatus;
import io.purgedb.storage.PurgeCheckpoint;
import io.purgedb.storage.ShardStore;
import io.purgedb.storage.segment.RegistryFiles;
import java.io.IOException;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** One copy of a running node at one time. */
public record SimulatedCopy(
    SimulatedNode node, Worker worker, ShardStore store, CopyStatus status) {

  public ShardId getShard() {
    return status.shard();
  }

  public boolean isServing() {
    return status.state() == CopyStatus.State.SERVING
        || status.state() == CopyStatus.State.CATCHING_UP;
  }

  /** Returns the status of the index whose checkpoint is named {@code consumer}, or null. */
  public @Nullable IndexStatus findIndexStatus(String consumer) {
    if (!consumer.startsWith(PurgeCheckpoint.INDEX_PREFIX)) {
      return null;
    }
    String name = consumer.substring(PurgeCheckpoint.INDEX_PREFIX.length());
    long indexId =
        LongStream.of(
                IndexManager.ID_INDEX, IndexManager.FIELD_INDEX, IndexDefinition.TOMBSTONES.id())
            .filter(id -> IndexCheckpoint.formatIndexId(id).equals(name))
            .findFirst()
            .orElseGet(() -> Long.parseLong(name));
    return worker.getIndexManager().findStatus(store, indexId);
  }

  public CopyRules getRules() {
    return Objects.requireNonNull(worker.getReplication().findRules(getShard()));
  }

  public Map<DocumentKey, Long> getDigests() {
    Map<DocumentKey, Long> digests = new TreeMap<>();
    try {
      RegistryFiles.readEntries(store).stream()
          .filter(entry -> store.findOrdinal(entry.state().key()) < 0)
          .forEach(entry -> digests.put(entry.state().key(), entry.state().computeDigest()));
    } catch (IOException _) {
      // The copy finds the damage as a verification would, and differs until it has repaired it.
      node.startRegistryRead(store);
    }
    store.scanChanges(
        0,
        (_, ordinal) -> {
          // Copies may differ in chunks that no leaf uses.
          if (!ChunkTable.isChunk(store, ordinal)) {
            digests.put(store.getKey(ordinal), store.getDigest(ordinal));
          }
          return true;
        });
    digests.values().removeIf(digest -> digest == Document.ABSENT_DIGEST);
    return digests;
  }

  @Override
  public String toString() {
    return "shard " + getShard() + " on node " + node.id;
  }
}
