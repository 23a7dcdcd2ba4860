package io.purgedb.replication.quorum;

import io.purgedb.model.DocumentKey;
import io.purgedb.storage.ShardStore;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * The erasure of a document's earlier records gives its state a new update sequence. This remembers
 * the former one while a database awaits a handover, which would otherwise list such a document.
 */
final class PromotedRewrites {
  /** By the id of each promoted database, and then by the digest of a state. */
  private final Map<Long, Map<Long, Long>> sequencesByDatabase = new HashMap<>();

  void setPromotedIds(Set<Long> databaseIds) {
    sequencesByDatabase.keySet().retainAll(databaseIds);
    databaseIds.forEach(id -> sequencesByDatabase.putIfAbsent(id, new HashMap<>()));
  }

  /** Call it before the rewrite. */
  void recordRewrite(ShardStore copy, DocumentKey key) {
    Map<Long, Long> sequences = sequencesByDatabase.get(copy.getShard().databaseId());
    int ordinal = copy.findOrdinal(key);
    if (sequences != null && ordinal >= 0) {
      sequences.putIfAbsent(copy.getDigest(ordinal), copy.getUpdateSequence(ordinal));
    }
  }

  /** Returns an upper bound of the sequence at which the state of {@code ordinal} last changed. */
  long getChangeSequence(ShardStore copy, int ordinal) {
    return sequencesByDatabase
        .getOrDefault(copy.getShard().databaseId(), Map.of())
        .getOrDefault(copy.getDigest(ordinal), copy.getUpdateSequence(ordinal));
  }
}
