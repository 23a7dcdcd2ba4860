package io.purgedb.replication;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.replication.SyncProtocol.FetchRequest;
import io.purgedb.replication.SyncProtocol.IncarnationRequest;
import io.purgedb.replication.SyncProtocol.Page;
import io.purgedb.replication.SyncProtocol.Position;
import io.purgedb.replication.SyncProtocol.PullRequest;
import io.purgedb.replication.SyncProtocol.PullResult;
import io.purgedb.runtime.Futures;
import io.purgedb.storage.PurgeLog;
import io.purgedb.storage.PurgeRecord;
import io.purgedb.storage.ShardStore;
import io.purgedb.transport.Rpc;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.IntPredicate;
import java.util.function.Supplier;

/** Serves the {@link SyncProtocol} from the local copies, including those that refuse service. */
final class SyncSource {
  /** How far a scan of the changes got, and an upper bound of what it left out. */
  private record ScanResult(long cursor, long pendingCount) {}

  private static final int MAX_FETCH_BYTES = 512 << 10;

  /** A reseed page examines at most this many keys for each entry that it may return. */
  private static final int REGISTRY_SCAN_FACTOR = 16;

  /**
   * A catch-up page holds this many changes for each purge that it may hold. Checking a change is
   * cheap, and must outpace a bulk load, or no barrier would pass.
   */
  private static final int CATCH_UP_CHANGE_FACTOR = 16;

  private static final byte[] NO_ID = {};
  private static final long[] NO_CHANGES = {};

  private final LocalCopies copies;
  private final CopyWriter writer;
  private final CatchUpBudget budget;
  private final DigestStatistics statistics = new DigestStatistics();

  SyncSource(LocalCopies copies, CopyWriter writer, CatchUpBudget budget) {
    this.copies = copies;
    this.writer = writer;
    this.budget = budget;
  }

  void registerMethods(Rpc rpc) {
    rpc.register(
        SyncProtocol.PULL,
        (nodeId, request, _) -> runInBudget(request.isCatchUp(), () -> pull(nodeId, request)));
    rpc.register(
        SyncProtocol.FETCH, request -> runInBudget(request.isCatchUp(), () -> fetch(request)));
    rpc.register(SyncProtocol.GET_INCARNATION, this::getIncarnation);
  }

  private <R> CompletableFuture<R> runInBudget(
      boolean isCatchUp, Supplier<CompletableFuture<R>> handler) {
    return isCatchUp ? budget.acquire().thenCompose(_ -> handler.get()) : handler.get();
  }

  private CompletableFuture<Integer> getIncarnation(IncarnationRequest request) {
    ShardCopy copy = copies.findCopy(request.shard());
    PeerLink link =
        copy != null && copy.role.isMember() && copy.role.getGeneration() == request.generation()
            ? copy.findLink(request.copyIndex())
            : null;
    if (link == null) {
      throw copies.createRefusal(request.shard());
    }
    // Once the placement is durable, the former holder of the position cannot raise this number.
    return link.copy.store.awaitSync().thenApply(_ -> link.incarnation);
  }

  private CompletableFuture<List<PullResult>> pull(int targetNodeId, PullRequest request) {
    List<CompletableFuture<PullResult>> results = new ArrayList<>(request.positions().size());
    for (Position position : request.positions()) {
      ShardCopy copy = copies.findCopy(position.shard());
      PeerLink link =
          copy != null && copy.isActive()
              ? copy.role.findPullingLink(targetNodeId, position.copyIndex(), position.generation())
              : null;
      if (link == null || position.incarnation().number() < link.incarnation) {

        results.add(completedFuture(SyncProtocol.UNAVAILABLE));
      } else {
        // From here on, every vote of this copy voids the votes of the target's former disk.
        if (link.copy.links.contains(link)) {
          link.copy.observeIncarnation(link, position.incarnation());
        }
        results.add(
            readResult(link, position, request)
                .thenCompose(result -> link.copy.store.awaitSync().thenApply(_ -> result))
                .exceptionally(SyncSource::toUnavailable));
      }
    }
    return Futures.collectAll(results);
  }

  private CompletableFuture<PullResult> readResult(
      PeerLink link, Position position, PullRequest request) {
    ShardCopy copy = link.copy;
    PurgeLog log = copy.store.getPurgeLog();
    if (position.registryCursor() != PeerLink.NO_RESEED) {
      return readRegistry(link, position.registryCursor(), request.maxCount());
    }
    if (position.purgeCursor() < log.getFloor()
        || !log.advanceCheckpoint(link.consumer, position.checkpoint())) {
      return completedFuture(new SyncProtocol.ReseedRequired(copy.getIncarnation()));
    }
    link.acknowledgedPurgeSequence = position.checkpoint();
    return readPage(copy, skipCommonState(copy, position), request);
  }

  /** Advances {@code position} past the latest state that the target has had too. */
  private Position skipCommonState(ShardCopy copy, Position position) {
    long changeCount = copy.store.getUpdateSequence() - position.updateCursor();
    if (changeCount <= 0) {
      statistics.recordIdlePull();
      return position;
    }
    StateDigests.State state = copy.digests.findLatestState(position.stateDigests());
    Position advanced = state == null ? position : position.advanceTo(state);
    statistics.recordPull(changeCount, advanced.updateCursor() - position.updateCursor());
    return advanced;
  }

  private CompletableFuture<PullResult> readPage(
      ShardCopy copy, Position position, PullRequest request) {
    PurgeLog log = copy.store.getPurgeLog();
    if (position.purgeCursor() >= log.getSequence()) {
      return completedFuture(createPage(copy, position, List.of(), request));
    }
    Incarnation incarnation = copy.getIncarnation();
    return log.read(position.purgeCursor(), request.maxCount())
        .thenApply(
            purges ->
                copy.isActive() && copy.getIncarnation().equals(incarnation)
                    ? createPage(copy, position, purges, request)
                    : SyncProtocol.UNAVAILABLE);
  }

  private PullResult createPage(
      ShardCopy copy, Position position, List<PurgeRecord> purges, PullRequest request) {
    ShardStore store = copy.store;
    long purgeCursor = purges.isEmpty() ? position.purgeCursor() : purges.getLast().sequence();
    long pendingPurgeCount =
        purges.size() < request.maxCount() ? 0 : store.getPurgeLog().getRecordCount(purgeCursor);
    long[] changes = NO_CHANGES;
    ScanResult scan;
    if (pendingPurgeCount > 0) {
      scan =
          new ScanResult(
              position.updateCursor(), store.estimateChangeCount(position.updateCursor()));
    } else if (position.updateCursor() >= store.getUpdateSequence()) {
      scan = new ScanResult(position.updateCursor(), 0);
    } else {
      LongArrayList words = new LongArrayList();
      int maxChangeCount = request.maxCount() * (request.isCatchUp() ? CATCH_UP_CHANGE_FACTOR : 1);
      int maxWordCount = maxChangeCount * SyncProtocol.WORDS_PER_CHANGE;
      scan =
          scanChanges(
              store,
              position.updateCursor(),
              ordinal -> {
                if (ChunkTable.isChunk(store, ordinal)) {
                  return true;
                }
                DocumentKey key = store.getKey(ordinal);
                words.add(key.high());
                words.add(key.low());
                words.add(store.getDigest(ordinal));
                return words.size() < maxWordCount;
              });
      changes = words.toLongArray();
    }
    if (request.isCatchUp()) {
      budget.chargePage(purges.size(), changes.length / SyncProtocol.WORDS_PER_CHANGE);
    }
    return new Page(
        copy.getIncarnation(),
        copy.isServing(),
        copy.isCatchingUp(),
        purges,
        changes,
        scan.cursor(),
        purgeCursor,
        pendingPurgeCount + scan.pendingCount());
  }

  /** Reads a page of a reseed. The first one revives the checkpoint, before anything is read. */
  private CompletableFuture<PullResult> readRegistry(PeerLink link, long cursor, int maxCount) {
    ShardStore store = link.copy.store;
    Incarnation incarnation = link.copy.getIncarnation();
    long resumeSequence = store.getPurgeLog().getSequence();
    if (cursor == 0) {
      store.getPurgeLog().registerCheckpoint(link.consumer, resumeSequence);
    }
    link.isPeerReseeding = true;
    List<DocumentKey> keys = new ArrayList<>();
    int[] scannedCount = {0};
    ScanResult scan =
        scanChanges(
            store,
            cursor,
            ordinal -> {
              if ((store.getFlags(ordinal) & ShardStore.HAS_COVERS) != 0) {
                keys.add(store.getKey(ordinal));
              }
              return keys.size() < maxCount && ++scannedCount[0] < maxCount * REGISTRY_SCAN_FACTOR;
            });
    budget.chargePage(keys.size(), scannedCount[0]);
    List<CompletableFuture<PurgeRecord>> records = new ArrayList<>(keys.size());
    for (DocumentKey key : keys) {
      records.add(
          store
              .load(key, false)
              .thenApply(document -> new PurgeRecord(0, NO_ID, document.toRegistryEntry())));
    }
    return Futures.collectAll(records)
        .thenApply(
            entries ->
                new Page(
                    incarnation,
                    false,
                    false,
                    entries,
                    NO_CHANGES,
                    scan.cursor(),
                    resumeSequence,
                    scan.pendingCount()));
  }

  /** Passes each changed ordinal to {@code visitor} until that returns false. */
  private static ScanResult scanChanges(
      ShardStore store, long afterSequence, IntPredicate visitor) {
    long[] cursor = {afterSequence};
    store.scanChanges(
        afterSequence,
        (sequence, ordinal) -> {
          cursor[0] = sequence;
          return visitor.test(ordinal);
        });
    boolean isComplete = cursor[0] == afterSequence || cursor[0] >= store.getUpdateSequence();
    return new ScanResult(
        cursor[0], isComplete ? 0 : Math.max(1, store.estimateChangeCount(cursor[0])));
  }

  private CompletableFuture<List<Document>> fetch(FetchRequest request) {
    ShardCopy copy = copies.findCopy(request.shard());
    if (copy == null || !copy.isActive()) {
      throw copies.createRefusal(request.shard());
    }
    return loadDocuments(copy, request, new ArrayList<>(), 0)
        .thenCompose(documents -> copy.store.awaitSync().thenApply(_ -> documents));
  }

  /** Loads the requested documents after those in {@code documents}, up to the size limit. */
  private CompletableFuture<List<Document>> loadDocuments(
      ShardCopy copy, FetchRequest request, List<Document> documents, int sizeBytes) {
    if (documents.size() == request.registryEntries().size() || sizeBytes >= MAX_FETCH_BYTES) {
      if (request.isCatchUp()) {
        budget.chargeDocuments(documents);
      }
      return completedFuture(documents);
    }
    Document entry = request.registryEntries().get(documents.size());
    CompletableFuture<?> pulledPurges =
        entry.covers().isEmpty() ? completedFuture(null) : writer.merge(copy, entry, NO_ID);
    return pulledPurges
        .thenCompose(_ -> copy.store.load(entry.key(), true))
        .thenCompose(
            document -> {
              documents.add(document);
              return loadDocuments(
                  copy, request, documents, sizeBytes + document.getContentSizeBytes());
            });
  }

  /** One copy's damaged record or truncated log must not fail the other shards of a pull. */
  private static PullResult toUnavailable(Throwable failure) {
    if (DatabaseException.unwrap(failure) instanceof DatabaseException) {
      return SyncProtocol.UNAVAILABLE;
    }
    throw new CompletionException(failure);
  }
}
