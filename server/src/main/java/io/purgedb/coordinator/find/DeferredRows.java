package io.purgedb.coordinator.find;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.coordinator.changes.ChangeFeed;
import io.purgedb.coordinator.fanout.FanOut;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.shard.FindEvaluator.Match;
import io.purgedb.shard.ShardQuery;
import io.purgedb.shard.UnchangedKeysEvaluator;
import io.purgedb.shard.UnchangedKeysEvaluator.KeyDigest;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * The rows that a sorted query will return in one batch, if they fit. It keeps the keys of all, and
 * for a few batches the documents, which need no second read unless their digests change.
 */
final class DeferredRows {
  private static final int MAX_BATCH_BYTES = 4 << 20;

  /** The size that a smaller document counts as, which limits a batch to 8,192 rows. */
  private static final int MIN_ROW_BYTES = 512;

  /** The interval at which the retained documents are dropped, so that the caller can pause. */
  private static final int MAX_RETENTION_BATCH_COUNT = 16;

  private final List<DocumentKey> keys = new ArrayList<>();
  private final Map<DocumentKey, Match> retainedMatches = new HashMap<>();
  private long sizeBytes;
  private int batchCount;

  void addBatch(List<Match> matches) {
    for (Match match : matches) {
      keys.add(match.document().key());
      sizeBytes += getRowBytes(match.document());
      retainedMatches.put(match.document().key(), match);
    }
    if (!fitsInBatch() || ++batchCount % MAX_RETENTION_BATCH_COUNT == 0) {
      retainedMatches.clear();
    }
  }

  List<DocumentKey> getKeys() {
    return keys;
  }

  boolean fitsInBatch() {
    return sizeBytes <= MAX_BATCH_BYTES;
  }

  boolean retainsDocuments() {
    return !retainedMatches.isEmpty();
  }

  /** Drops the retained documents that were changed or purged, and returns the others. */
  CompletableFuture<Collection<Match>> readUnchanged(FanOut fanOut, DatabaseInfo database) {
    if (retainedMatches.isEmpty()) {
      return CompletableFuture.completedFuture(List.of());
    }
    List<KeyDigest> states =
        retainedMatches.values().stream()
            .map(match -> new KeyDigest(match.document().key(), match.digest()))
            .toList();
    int shardCount = database.getShardCount();
    BitSet shards = new BitSet();
    states.forEach(state -> shards.set(state.key().getShardIndex(shardCount)));
    return fanOut
        .run(
            new ShardQuery<>(
                database,
                UnchangedKeysEvaluator.METHOD,
                shards,
                subset ->
                    states.stream()
                        .filter(state -> subset.get(state.key().getShardIndex(shardCount)))
                        .toList()))
        .thenApply(
            answers -> {
              Set<DocumentKey> unchangedKeys = new HashSet<>();
              answers.forEach(answer -> unchangedKeys.addAll(answer.result()));
              retainedMatches.keySet().retainAll(unchangedKeys);
              return retainedMatches.values();
            });
  }

  /** Returns the keys without a retained document, in ascending order. */
  List<DocumentKey> listUnretainedKeys() {
    return keys.stream().filter(key -> !retainedMatches.containsKey(key)).sorted().toList();
  }

  /**
   * Returns the latest row of each document of {@code feed}, or empty if they exceed a batch
   * together with the retained ones.
   */
  CompletableFuture<Optional<Collection<Document>>> readDocuments(ChangeFeed feed) {
    long retainedBytes =
        retainedMatches.values().stream().mapToLong(match -> getRowBytes(match.document())).sum();
    return readRemaining(feed, new HashMap<>(), MAX_BATCH_BYTES - retainedBytes);
  }

  private static CompletableFuture<Optional<Collection<Document>>> readRemaining(
      ChangeFeed feed, Map<DocumentKey, Document> documents, long maxBytes) {
    if (documents.values().stream().mapToLong(DeferredRows::getRowBytes).sum() > maxBytes) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    if (feed.isFinished()) {
      return CompletableFuture.completedFuture(Optional.of(documents.values()));
    }
    return feed.readBatch()
        .thenCompose(
            rows -> {
              rows.forEach(row -> documents.put(row.document().key(), row.document()));
              return readRemaining(feed, documents, maxBytes);
            });
  }

  static long getRowBytes(Document document) {
    return Math.max(MIN_ROW_BYTES, document.id().length + document.getContentSizeBytes());
  }
}
