package io.purgedb.replication.sync;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.DocumentSizes;
import io.purgedb.replication.copy.CopyWriter;
import io.purgedb.replication.copy.MergePolicy;
import io.purgedb.replication.copy.PeerLink;
import io.purgedb.replication.copy.QuorumContext;
import io.purgedb.replication.copy.Refusals;
import io.purgedb.replication.copy.ShardCopy;
import io.purgedb.replication.copy.SyncProtocol;
import io.purgedb.runtime.Futures;
import io.purgedb.runtime.scheduler.WorkClass;
import io.purgedb.storage.ShardStore;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/** Fetches documents from a peer in batches of bounded size, and merges them into a local copy. */
final class DocumentPuller {
  private static final int MAX_FETCH_COUNT = 256;
  private static final byte[] NO_ID = {};

  private final QuorumContext context;
  private final CopyWriter writer;
  private final BiConsumer<Document, Document> mergeListener;

  DocumentPuller(QuorumContext context, CopyWriter writer) {
    this(context, writer, (_, _) -> {});
  }

  private DocumentPuller(
      QuorumContext context, CopyWriter writer, BiConsumer<Document, Document> mergeListener) {
    this.context = context;
    this.writer = writer;
    this.mergeListener = mergeListener;
  }

  /** {@code listener} receives the local state before each merge, and the fetched one. */
  DocumentPuller withMergeListener(BiConsumer<Document, Document> listener) {
    return new DocumentPuller(context, writer, listener);
  }

  /**
   * Returns whether it merged all of {@code keys}. It stops if the copies have different rule ids,
   * or if those of the local copy change before a fetched document is merged.
   */
  CompletableFuture<Boolean> pullDocuments(
      PeerLink link, List<DocumentKey> keys, MergePolicy policy) {
    if (keys.isEmpty()) {
      return completedFuture(true);
    }
    List<DocumentKey> batch = selectBatch(link.copy.store, keys);
    return policy
        .acquirePermits(link.copy, batch.size())
        .thenCompose(_ -> loadRegistryEntries(link.copy.store, batch))
        .thenCompose(entries -> pullBatch(link, entries, policy))
        .thenCompose(
            count ->
                count == 0
                    ? completedFuture(false)
                    : pullDocuments(link, keys.subList(count, keys.size()), policy));
  }

  /** Returns the number of {@code entries} whose documents were merged under the source's rules. */
  private CompletableFuture<Integer> pullBatch(
      PeerLink link, List<Document> entries, MergePolicy policy) {
    ShardCopy copy = link.copy;
    int sourceIncarnation = link.getIncarnation();
    long ruleIdDigest = copy.rules.getRuleSet().getIdDigest();
    BooleanSupplier hasSameRuleIds = () -> copy.rules.getRuleSet().getIdDigest() == ruleIdDigest;
    return context
        .rpc()
        .call(
            link.getNodeId(),
            SyncProtocol.FETCH,
            new SyncProtocol.FetchRequest(copy.getShard(), ruleIdDigest, entries),
            SyncProtocol.TIMEOUT_NANOS)
        .thenCompose(
            documents -> {
              // A lost disk may have held an unsaved write that no erasure order can find.
              if (link.getIncarnation() != sourceIncarnation) {
                throw Refusals.createCopyUnavailable(
                    "The source took a new incarnation during a fetch.");
              }
              int documentCount = hasSameRuleIds.getAsBoolean() ? documents.size() : 0;
              return mergeInSlices(
                      documents.subList(0, documentCount),
                      document ->
                          writer
                              .merge(copy, document, NO_ID, policy)
                              .thenAccept(previous -> mergeListener.accept(previous, document)),
                      context.loop().getWorkClass())
                  .thenApply(_ -> hasSameRuleIds.getAsBoolean() ? documentCount : 0);
            });
  }

  /** Applies {@code merge} to {@code items}, in as many tasks as its duration requires. */
  <T> CompletableFuture<Void> mergeInSlices(
      List<T> items, Function<T, CompletableFuture<?>> merge, WorkClass workClass) {
    List<CompletableFuture<?>> merges = new ArrayList<>();
    for (T item : items) {
      if (!merges.isEmpty() && context.loop().shouldYield()) {
        merges.add(
            completedFuture(items.subList(merges.size(), items.size()))
                .thenComposeAsync(
                    remaining -> mergeInSlices(remaining, merge, workClass),
                    task -> context.loop().execute(workClass, task)));
        break;
      }
      // The result is the replaced state, which must not stay in memory until the last merge ends.
      merges.add(merge.apply(item).thenRun(() -> {}));
    }
    return Futures.awaitAll(merges);
  }

  /** Returns a non-empty prefix of {@code keys} whose records with covers fit in a page. */
  private static List<DocumentKey> selectBatch(ShardStore store, List<DocumentKey> keys) {
    return selectPrefix(
        keys.subList(0, Math.min(keys.size(), MAX_FETCH_COUNT)),
        key -> mayHaveCovers(store, key) ? store.getRecordSizeBytes(key) : 0);
  }

  private static <T> List<T> selectPrefix(List<T> items, ToLongFunction<T> getSizeBytes) {
    int count = 0;
    for (long sizeBytes = 0;
        count < items.size() && sizeBytes < SyncProtocol.MAX_PAGE_BYTES;
        count++) {
      sizeBytes += getSizeBytes.applyAsLong(items.get(count));
    }
    return List.copyOf(items.subList(0, count));
  }

  private static boolean mayHaveCovers(ShardStore store, DocumentKey key) {
    int ordinal = store.findOrdinal(key);
    return ordinal < 0 || (store.getFlags(ordinal) & ShardStore.HAS_COVERS) != 0;
  }

  /**
   * Returns the entries of a non-empty prefix of {@code keys}. A cold key's size is unknown before.
   */
  private static CompletableFuture<List<Document>> loadRegistryEntries(
      ShardStore store, List<DocumentKey> keys) {
    List<CompletableFuture<Document>> entries = new ArrayList<>();
    for (DocumentKey key : keys) {
      entries.add(
          mayHaveCovers(store, key)
              ? store.load(key, false).thenApply(Document::toRegistryEntry)
              : completedFuture(Document.createAbsent(key)));
    }
    // A peer must not get covers by key alone whose record, with the id, a crash can still remove.
    return Futures.collectAll(entries)
        .thenApply(loaded -> selectPrefix(loaded, DocumentSizes::estimateEncodedBytes))
        .thenCompose(
            loaded ->
                Futures.awaitAll(
                        loaded.stream()
                            .filter(entry -> !entry.covers().isEmpty())
                            .map(entry -> store.awaitSync(entry.key()))
                            .toList())
                    .thenApply(_ -> loaded));
  }
}
