package io.purgedb.coordinator.document;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentSizes;
import io.purgedb.runtime.Futures;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.Function;

/**
 * Reads many ids in concurrent groups that are bounded in bytes. The size of a document is unknown
 * until it arrives, so one that exceeds the bound is dropped and read again in a smaller group. A
 * caller has at most one read pending.
 */
public final class ReadWindow {
  private static final int FIRST_GROUP_SIZE = 16;
  private static final int MAX_GROUP_SIZE = 256;
  private static final int GROUP_SIZE_BYTES = 2 << 20;
  private static final int MAX_RETAINED_BYTES = 2 * GROUP_SIZE_BYTES;

  private final Function<byte[], CompletableFuture<Document>> readDocument;
  private int groupSize = FIRST_GROUP_SIZE;

  public ReadWindow(Function<byte[], CompletableFuture<Document>> readDocument) {
    this.readDocument = readDocument;
  }

  /** Returns the result of {@code mapper} for the index and the document of each of {@code ids}. */
  public static <T> CompletableFuture<List<T>> mapDocuments(
      DocumentService documents,
      DatabaseInfo database,
      List<byte[]> ids,
      boolean needsFullHistory,
      BiFunction<Integer, Document, T> mapper) {
    return new ReadWindow(id -> documents.read(database, id, needsFullHistory))
        .mapRemainingIds(ids, mapper, new ArrayList<>(ids.size()));
  }

  /** Returns the documents of a prefix of {@code ids}, at least the first. */
  public CompletableFuture<List<Document>> readPrefix(List<byte[]> ids) {
    // A replicator names a document once for each of its leaves.
    Map<ByteBuffer, CompletableFuture<Document>> readsById = new HashMap<>();
    List<CompletableFuture<Optional<Document>>> reads = new ArrayList<>();
    AtomicLong receivedBytes = new AtomicLong();
    for (byte[] id : ids.subList(0, Math.min(ids.size(), groupSize))) {
      boolean isFirst = reads.isEmpty();
      reads.add(
          readsById
              .computeIfAbsent(ByteBuffer.wrap(id), _ -> readDocument.apply(id))
              .thenApply(
                  document ->
                      receivedBytes.addAndGet(DocumentSizes.estimateEncodedBytes(document))
                                  <= MAX_RETAINED_BYTES
                              || isFirst
                          ? Optional.of(document)
                          : Optional.empty()));
    }
    return Futures.collectAll(reads)
        .thenApply(
            group -> {
              long fittingCount =
                  (long) GROUP_SIZE_BYTES * group.size() / (receivedBytes.get() + 1);
              groupSize = Math.clamp(fittingCount, 1, MAX_GROUP_SIZE);
              return group.stream()
                  .takeWhile(Optional::isPresent)
                  .map(Optional::orElseThrow)
                  .toList();
            });
  }

  private <T> CompletableFuture<List<T>> mapRemainingIds(
      List<byte[]> ids, BiFunction<Integer, Document, T> mapper, List<T> results) {
    if (results.size() == ids.size()) {
      return CompletableFuture.completedFuture(results);
    }
    return readPrefix(ids.subList(results.size(), ids.size()))
        .thenCompose(
            group -> {
              group.forEach(document -> results.add(mapper.apply(results.size(), document)));
              return mapRemainingIds(ids, mapper, results);
            });
  }
}
