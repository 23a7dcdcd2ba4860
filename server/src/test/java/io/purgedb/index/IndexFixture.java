package io.purgedb.index;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.purgedb.cluster.IndexDefinition;
import io.purgedb.index.analysis.Query;
import io.purgedb.index.analysis.TextAnalyzer;
import io.purgedb.index.feed.IndexStatus;
import io.purgedb.index.search.IdRange;
import io.purgedb.index.search.SearchRequest;
import io.purgedb.index.search.SearchResult;
import io.purgedb.index.search.SortOrder;
import io.purgedb.index.search.TextSearch;
import io.purgedb.index.segment.IndexAudit;
import io.purgedb.index.segment.IndexConfig;
import io.purgedb.index.view.ViewPage;
import io.purgedb.index.view.ViewRange;
import io.purgedb.index.view.ViewRequest;
import io.purgedb.model.Content;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Edit;
import io.purgedb.model.EditRules;
import io.purgedb.model.Revision;
import io.purgedb.model.ShardId;
import io.purgedb.model.Verdict;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.encryption.DirectoryEncryption;
import io.purgedb.runtime.scheduler.QueryTicket;
import io.purgedb.storage.ShardStore;
import io.purgedb.storage.Store;
import io.purgedb.storage.StoreConfig;
import io.purgedb.storage.segment.SegmentStore;
import io.purgedb.testing.Scheduler;
import io.purgedb.testing.SimulatedEncryption;
import io.purgedb.testing.SimulatedFileSystem;
import io.purgedb.testing.SimulatedProcess;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Copies and their indexes, on separate simulated disks so that faults can select either. */
final class IndexFixture {
  static final ShardId SHARD = new ShardId(1, 0);
  static final long TEXT_INDEX = 7;
  static final IndexDefinition DEFINITION = createDefinition(TEXT_INDEX, "*");
  static final Duration ERASURE_DEADLINE = Duration.ofSeconds(20);
  static final Duration COMMIT_INTERVAL = Duration.ofMillis(50);
  private static final StoreConfig STORE_CONFIG =
      new StoreConfig(4096, 65_536, 1_000_000, 20_000_000, 1 << 20, 4096, 1 << 20, 64 << 20, 1);

  final Scheduler scheduler;
  final SimulatedFileSystem storeDisk;
  final SimulatedFileSystem indexDisk;
  final IndexConfig config;
  List<IndexDefinition> definitions = List.of(DEFINITION);
  List<ShardId> shards = List.of(SHARD);
  List<ShardId> firstShards = List.of(SHARD);
  SimulatedProcess process;
  Store store;

  /** The copy that the methods for one copy use. */
  ShardStore copy;

  IndexManager manager;
  final SimulatedEncryption encryption;
  private EventLoop loop;

  IndexFixture(long seed, IndexConfig config) {
    this(seed, config, new SimulatedEncryption(seed, 0));
  }

  IndexFixture(long seed, IndexConfig config, SimulatedEncryption encryption) {
    this.encryption = encryption;
    this.scheduler = new Scheduler(seed);
    this.storeDisk = new SimulatedFileSystem(scheduler.createRandom());
    this.indexDisk = new SimulatedFileSystem(scheduler.createRandom());
    this.config = config;
    open();
  }

  /** Without a cache, every search reads the disk, and so meets the faults that a test injects. */
  static IndexConfig createConfig(int bufferCount, int maxInlineBytes, int maxAwaitedBuildCount) {
    return createConfig(bufferCount, maxInlineBytes, maxAwaitedBuildCount, 0);
  }

  static IndexConfig createConfig(
      int bufferCount, int maxInlineBytes, int maxAwaitedBuildCount, long cacheBytes) {
    return new IndexConfig(
        ERASURE_DEADLINE.toNanos(),
        20_000_000,
        COMMIT_INTERVAL.toNanos(),
        20_000_000,
        1 << 20,
        bufferCount,
        4,
        maxInlineBytes,
        3,
        64,
        maxAwaitedBuildCount,
        128,
        cacheBytes);
  }

  static IndexDefinition createDefinition(long indexId, String... fields) {
    return new IndexDefinition(
        indexId, "_design/search", "text", IndexDefinition.Type.TEXT, List.of(fields));
  }

  static DocumentKey toKey(String id) {
    return DocumentKey.compute(new byte[16], id.getBytes(UTF_8));
  }

  static Document applyEdit(Document document, Edit edit) {
    return EditRules.evaluate(document, edit, 1000) instanceof Verdict.Admitted admitted
        ? admitted.mutation().applyTo(document)
        : document;
  }

  static boolean matchesDocument(TextAnalyzer analyzer, String query, Document document) {
    return TextSearch.matchDocument(
            analyzer, Query.parse(query, analyzer), SortOrder.RELEVANCE, document)
        != null;
  }

  static Content createContent(String json) {
    return new Content(false, json.getBytes(UTF_8), new byte[0]);
  }

  /** Returns {@code document} with a new revision, which no copy stores. */
  static Document replaceContent(Document document, String json) {
    return applyEdit(
        document,
        new Edit.Update(document.id(), document.getWinner().revision(), createContent(json)));
  }

  void open() {
    openStore();
    openIndexes();
  }

  void openStore() {
    process = scheduler.createProcess("worker");
    loop = process.createLoop();
    try {
      store = SegmentStore.open(loop, storeDisk, Path.of("/store"), STORE_CONFIG);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    copy = openCopy(SHARD);
  }

  ShardStore openCopy(ShardId shard) {
    return store.findShard(shard) == null ? store.createShard(shard) : store.findShard(shard);
  }

  void openIndexes() {
    try {
      DirectoryEncryption directory = encryption.openDirectory(indexDisk, Path.of("/"));
      directory.setPermit(() -> true);
      directory.storeKey();
      manager =
          new IndexManager(loop, directory.wrapFileSystem(indexDisk), Path.of("/indexes"), config);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    setDefinitions(definitions);
  }

  void setDefinitions(List<IndexDefinition> newDefinitions) {
    definitions = newDefinitions;
    Map<ShardStore, List<IndexDefinition>> copies = new LinkedHashMap<>();
    shards.forEach(shard -> copies.put(openCopy(shard), definitions));
    manager.setCopies(copies, next -> firstShards.contains(next.getShard()));
  }

  void crash(boolean losesPower) {
    process.crash();
    for (SimulatedFileSystem disk : List.of(storeDisk, indexDisk)) {
      if (losesPower) {
        disk.losePower();
      } else {
        disk.crashProcess();
      }
    }
  }

  /** Waits for {@code future}, or returns null if the process crashes first. */
  <T> T await(CompletableFuture<T> future) {
    scheduler.runUntil(() -> future.isDone() || process.isCrashed());
    return process.isCrashed() ? null : scheduler.await(future);
  }

  /** Applies all changes, and waits until the commits and merges that follow have finished. */
  void waitUntilIdle() {
    scheduler.runFor(COMMIT_INTERVAL.multipliedBy(20));
  }

  Document load(String id) {
    return await(copy.load(toKey(id), true));
  }

  void write(String id, String text) {
    write(id, createContent("{\"text\":\"" + text + "\"}"));
  }

  void write(String id, Content content) {
    Document previous = load(id);
    if (previous != null) {
      boolean hasParent = previous.getWinner() != null && !previous.getWinner().isDeleted();
      Revision parent = hasParent ? previous.getWinner().revision() : null;
      put(previous, new Edit.Update(id.getBytes(UTF_8), parent, content));
    }
  }

  void purge(String id) {
    edit(id, new Edit.PurgeAll(id.getBytes(UTF_8)));
  }

  void edit(String id, Edit edit) {
    Document previous = load(id);
    if (previous != null) {
      put(previous, edit);
    }
  }

  CompletableFuture<SearchResult> startSearch(String query) {
    return startSearch(Query.parse(query), null, 1000);
  }

  /** Fails with status 503 if the copy declines. */
  CompletableFuture<SearchResult> startSearch(Query query, DocumentKey afterKey, int limit) {
    return manager
        .getQueries()
        .search(List.of(copy), SearchRequest.createInKeyOrder(TEXT_INDEX, query, afterKey, limit))
        .thenApply(
            results -> {
              if (results.isEmpty()) {
                throw DatabaseException.createUnavailable("the copy declined the search");
              }
              return results.getFirst();
            });
  }

  CompletableFuture<ViewPage> startViewScan(long indexId, int groupLevel) {
    ViewRequest request =
        new ViewRequest(
            indexId,
            null,
            List.of(ViewRange.ALL),
            false,
            groupLevel,
            10_000,
            1 << 20,
            false,
            false,
            0);
    return manager
        .getQueries()
        .scanView(
            copy, request, QueryTicket.DEFAULT, _ -> CompletableFuture.completedFuture(false));
  }

  CompletableFuture<Void> compactIndexes() {
    return manager.getErasure().compact(SHARD.databaseId());
  }

  /** Returns the number of {@code documents} that differ from their entries in an index. */
  long countAuditDifferences(long indexId, List<Document> documents) {
    IndexAudit audit = await(manager.getQueries().startAudit(copy, indexId, 0, 100_000, 0));
    for (Document document : documents) {
      await(audit.checkDocuments(copy.findOrdinal(document.key()), List.of(document)));
    }
    return audit.getDifferenceCount() + audit.getChangedCount();
  }

  long countHits(String query) {
    return await(startSearch(query)).totalHitCount();
  }

  List<String> listIds(IdRange range) {
    return await(manager.getQueries().scanIds(copy, range, 1000)).rows().stream()
        .map(row -> new String(row.id(), UTF_8))
        .toList();
  }

  IndexStatus getStatus(long indexId) {
    return manager.findStatus(copy, indexId);
  }

  private void put(Document previous, Edit edit) {
    Document next = applyEdit(previous, edit);
    if (next.computeDigest() != previous.computeDigest()) {
      copy.put(previous, next, edit.id());
    }
  }
}
