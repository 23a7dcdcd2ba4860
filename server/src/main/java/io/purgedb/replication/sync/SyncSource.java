package io.purgedb.replication.sync;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.model.Chunks;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.DocumentSizes;
import io.purgedb.model.ShardId;
import io.purgedb.replication.copy.CopyProgress;
import io.purgedb.replication.copy.CopyRole;
import io.purgedb.replication.copy.CopyWriter;
import io.purgedb.replication.copy.Incarnation;
import io.purgedb.replication.copy.LocalCopies;
import io.purgedb.replication.copy.PeerLink;
import io.purgedb.replication.copy.Refusals;
import io.purgedb.replication.copy.ShardCopy;
import io.purgedb.replication.copy.SyncProtocol;
import io.purgedb.replication.copy.SyncProtocol.FetchRequest;
import io.purgedb.replication.copy.SyncProtocol.IncarnationRequest;
import io.purgedb.replication.copy.SyncProtocol.Page;
import io.purgedb.replication.copy.SyncProtocol.Position;
import io.purgedb.replication.copy.SyncProtocol.PullRequest;
import io.purgedb.replication.copy.SyncProtocol.PullResult;
import io.purgedb.replication.copy.SyncedState;
import io.purgedb.replication.quorum.QuorumProtocol;
import io.purgedb.replication.sync.ChangeMerger.ScanResult;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.Futures;
import io.purgedb.runtime.scheduler.WorkClass;
import io.purgedb.storage.ColdPage;
import io.purgedb.storage.PurgeLog;
import io.purgedb.storage.PurgeRecord;
import io.purgedb.storage.ShardStore;
import io.purgedb.storage.Store;
import io.purgedb.transport.Rpc;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Serves the {@link SyncProtocol} from the local copies, including those that refuse service. A
 * page describes the {@link SyncedState}, which has every saved change, so it does not wait for the
 * disk.
 */
public final class SyncSource {
  private static final int MAX_FETCH_BYTES = 512 << 10;
  private static final int MAX_CONCURRENT_LOAD_COUNT = 16;

  /** The least share of one position in a response, which holds hundreds of usual records. */
  private static final int MIN_PAGE_BYTES = 32 << 10;

  /** A reseed page examines at most this many keys for each entry that it may return. */
  private static final int REGISTRY_SCAN_FACTOR = 16;

  private static final byte[] NO_ID = {};
  private static final long[] NO_CHANGES = {};

  private final EventLoop loop;
  private final Store store;
  private final LocalCopies copies;
  private final CopyWriter writer;
  private final SyncDelayMonitor syncDelay;
  private final AntiEntropy antiEntropy;

  public SyncSource(
      EventLoop loop,
      Store store,
      LocalCopies copies,
      CopyWriter writer,
      SyncDelayMonitor syncDelay,
      AntiEntropy antiEntropy) {
    this.antiEntropy = antiEntropy;
    this.loop = loop;
    this.store = store;
    this.copies = copies;
    this.writer = writer;
    this.syncDelay = syncDelay;
  }

  public void registerMethods(Rpc rpc) {
    rpc.register(SyncProtocol.PULL, (nodeId, request, _) -> pull(nodeId, request));
    rpc.register(SyncProtocol.FETCH, (nodeId, request, _) -> fetch(nodeId, request));
    RuleTransfer.registerMethods(rpc, copies);
    rpc.register(SyncProtocol.GET_INCARNATION, this::getIncarnation);
    rpc.register(
        SyncProtocol.CHECK_UNSTARTED_HANDOVER, request -> checkUnstartedHandover(rpc, request));
  }

  /**
   * The target of a move votes only after it has pulled from the source, and both holders have
   * recorded an incarnation above the source's. A rebooted source may have forgotten the first, so
   * an intact holder must deny the second.
   */
  private CompletableFuture<Boolean> checkUnstartedHandover(Rpc rpc, IncarnationRequest request) {
    ShardCopy copy = copies.findCopy(request.shard());
    if (copy == null
        || copy.role.getGeneration() != request.generation()
        || !copy.role.isHandoverUnstarted()) {
      return completedFuture(false);
    }
    if (!copy.isRecovering()) {
      return completedFuture(true);
    }
    int incarnation = copy.getIncarnation().number();
    return Futures.collectAll(
            copy.links.stream()
                .filter(link -> rpc.isResponsive(link.getNodeId()))
                .map(
                    link ->
                        rpc.call(
                                link.getNodeId(),
                                SyncProtocol.GET_INCARNATION,
                                request,
                                QuorumProtocol.TIMEOUT_NANOS / 2)
                            .thenApply(
                                holder ->
                                    holder.isActive()
                                        && !holder.hasLostState()
                                        && holder.observed().incarnation() == incarnation)
                            .exceptionally(_ -> false))
                .toList())
        .thenApply(denials -> denials.contains(true));
  }

  private CompletableFuture<SyncProtocol.IncarnationResponse> getIncarnation(
      IncarnationRequest request) {
    ShardCopy copy = copies.findCopy(request.shard());
    PeerLink link =
        copy != null && copy.role.isMember() && copy.role.getGeneration() == request.generation()
            ? copy.findLink(request.copyIndex())
            : null;
    if (link == null) {
      throw copies.createRefusal(request.shard());
    }
    if (store.isAwaitingStartPermit()) {
      throw Refusals.createUnreadable();
    }
    // The end of this copy's recovery counts only once it is durable.
    boolean hadLostState = link.copy.lossGuard.hasLostState();
    // Once the placement is durable, the former holder of the position cannot raise this number.
    return link.copy
        .store
        .awaitSync()
        .thenApply(
            _ ->
                new SyncProtocol.IncarnationResponse(
                    link.getObservedProgress(),
                    link.copy.isActive(),
                    hadLostState || link.copy.lossGuard.hasLostState(),
                    copies.getAppliedVersion()));
  }

  private CompletableFuture<SyncProtocol.PullResponse> pull(int targetNodeId, PullRequest request) {
    List<ShardId> changedShards =
        request.isCatchUp()
            ? List.of()
            : copies.activity.listChangedShards(request.changeVersion());
    long changeVersion = copies.activity.startVersion();
    List<CompletableFuture<PullResult>> results = new ArrayList<>(request.positions().size());
    for (Position position : request.positions()) {
      ShardCopy copy = copies.findCopy(position.shard());
      PeerLink link =
          copy != null && copy.isActive()
              ? copy.role.findPullingLink(targetNodeId, position.copyIndex(), position.generation())
              : null;
      if (link != null
          && (link.copy.links.contains(link)
              || link.copy.role.getKind() == CopyRole.Kind.OUTGOING)) {
        link.copy.checkObservedProgress(
            new CopyProgress(
                position.sourceIncarnation(), position.updateCursor(), position.purgeCursor()));
      }
      if (link == null
          || !link.copy.isActive()
          || position.incarnation().number() < link.getIncarnation()) {

        results.add(completedFuture(SyncProtocol.UNAVAILABLE));
      } else {
        results.add(
            readDurableResult(link, position, request).exceptionally(SyncSource::toUnavailable));
      }
    }
    return Futures.collectAll(results)
        .thenApply(
            values ->
                new SyncProtocol.PullResponse(
                    values, changeVersion, changedShards, syncDelay.getAverageNanos()));
  }

  private CompletableFuture<PullResult> readDurableResult(
      PeerLink link, Position position, PullRequest request) {
    ShardCopy copy = link.copy;
    copy.role.recordPull();
    boolean isPeer = copy.links.contains(link);
    if (isPeer) {
      // From here on, every vote of this copy voids the votes of the target's former disk.
      copy.observeIncarnation(link, position.incarnation());
    }
    // The page must include the changes with earlier votes, and all of an outgoing copy.
    return (isPeer ? copy.awaitStateSync() : copy.store.awaitSync())
        .thenCompose(_ -> readResult(link, position, request))
        .thenCompose(
            result -> {
              boolean isSynced =
                  result instanceof Page && position.registryCursor() == PeerLink.NO_RESEED;
              return (isSynced ? copy.awaitStateSync() : copy.store.awaitSync())
                  .thenApply(_ -> result);
            });
  }

  private CompletableFuture<PullResult> readResult(
      PeerLink link, Position position, PullRequest request) {
    ShardCopy copy = link.copy;
    PurgeLog log = copy.store.getPurgeLog();
    if (!copy.isActive()) {
      return completedFuture(SyncProtocol.UNAVAILABLE);
    }
    if (position.registryCursor() != PeerLink.NO_RESEED) {
      return readRegistry(link, position.registryCursor(), request.maxPurgeCount());
    }
    if (position.purgeCursor() < log.getFloor()
        || !log.advanceCheckpoint(link.consumer, position.checkpoint())) {
      return completedFuture(new SyncProtocol.ReseedRequired(copy.getIncarnation()));
    }
    link.recordAcknowledgement(position);
    Incarnation incarnation = copy.getIncarnation();
    boolean isAtHead = position.purgeCursor() >= log.getSequence();
    int maxBytes =
        Math.max(MIN_PAGE_BYTES, SyncProtocol.MAX_PAGE_BYTES / request.positions().size());
    int maxPurgeCount =
        isAtHead
            ? request.maxPurgeCount()
            : log.limitRecordCount(position.purgeCursor(), request.maxPurgeCount(), maxBytes);
    CompletableFuture<List<PurgeRecord>> purgeRead =
        isAtHead ? completedFuture(List.of()) : log.read(position.purgeCursor(), maxPurgeCount);
    return purgeRead.thenCompose(
        records -> {
          List<PurgeRecord> purges = selectSyncedRecords(copy, records);
          long pendingPurgeCount =
              purges.size() < maxPurgeCount ? 0 : log.getRecordCount(purges.getLast().sequence());
          CompletableFuture<ColdPage> coldRead =
              pendingPurgeCount > 0
                  ? completedFuture(ColdPage.EMPTY)
                  : ChangeMerger.readColdPage(
                      copy.store, position.updateCursor(), request.maxChangeCount());
          return coldRead.thenApply(
              coldPage ->
                  copy.isActive() && copy.getIncarnation().equals(incarnation)
                      ? createPage(copy, position, purges, pendingPurgeCount, coldPage, request)
                      : SyncProtocol.UNAVAILABLE);
        });
  }

  private static List<PurgeRecord> selectSyncedRecords(ShardCopy copy, List<PurgeRecord> records) {
    if (records.isEmpty()) {
      return records;
    }
    long syncedSequence = copy.unsyncedChanges.getSyncedState().purgeSequence();
    return records.stream().filter(record -> record.sequence() <= syncedSequence).toList();
  }

  private PullResult createPage(
      ShardCopy copy,
      Position position,
      List<PurgeRecord> purges,
      long pendingPurgeCount,
      ColdPage coldPage,
      PullRequest request) {
    ShardStore store = copy.store;
    long purgeCursor = purges.isEmpty() ? position.purgeCursor() : purges.getLast().sequence();
    SyncedState synced = copy.unsyncedChanges.getSyncedState();
    long[] changes = NO_CHANGES;
    ScanResult scan;
    if (pendingPurgeCount > 0) {
      scan =
          new ScanResult(
              position.updateCursor(), ChangeMerger.estimateCount(store, position.updateCursor()));
    } else if (position.updateCursor() >= synced.updateSequence()) {
      scan = new ScanResult(position.updateCursor(), 0);
    } else {
      LongArrayList words = new LongArrayList();
      scan =
          ChangeMerger.listSyncedDigests(
              store, position.updateCursor(), synced, coldPage, words, request.maxChangeCount());
      changes = words.toLongArray();
    }

    return new Page(
        copy.getIncarnation(),
        copy.isServing() && copy.awaitStateSync().isDone(),
        copy.isCatchingUp(),
        copy.isRecovering(),
        hasRules(copy),
        copy.lossGuard.hasLostState(),
        synced.updateSequence() == store.getUpdateSequence(),
        purges,
        changes,
        scan.cursor(),
        purgeCursor,
        pendingPurgeCount + scan.pendingCount());
  }

  private static boolean hasRules(ShardCopy copy) {
    return copy.rules.getRuleSet().getStateDigest() != 0;
  }

  /** Reads a page of a reseed. The first one revives the checkpoint, before anything is read. */
  private CompletableFuture<PullResult> readRegistry(PeerLink link, long cursor, int maxCount) {
    ShardStore store = link.copy.store;
    Incarnation incarnation = link.copy.getIncarnation();
    long resumeSequence = store.getPurgeLog().getSequence();
    if (cursor == 0) {
      store.getPurgeLog().registerCheckpoint(link.consumer, resumeSequence);
    }
    link.setPeerReseeding(true);
    return store
        .readColdEntries(cursor, maxCount)
        .thenCompose(
            coldPage -> {
              List<CompletableFuture<Document>> states = new ArrayList<>();
              ScanResult scan = scanRegistry(store, cursor, coldPage, maxCount, states);
              return Futures.collectAll(states)
                  .thenApply(
                      loaded ->
                          new Page(
                              incarnation,
                              false,
                              false,
                              link.copy.isRecovering(),
                              hasRules(link.copy),
                              link.copy.lossGuard.hasLostState(),
                              false,
                              loaded.stream()
                                  .map(state -> new PurgeRecord(0, NO_ID, state))
                                  .toList(),
                              NO_CHANGES,
                              scan.cursor(),
                              resumeSequence,
                              scan.pendingCount()));
            });
  }

  /**
   * Adds the registry entries after {@code cursor} to {@code states}, up to {@code maxCount} and
   * until their records fill a page.
   */
  private ScanResult scanRegistry(
      ShardStore store,
      long cursor,
      ColdPage coldPage,
      int maxCount,
      List<CompletableFuture<Document>> states) {
    List<DocumentKey> keys = new ArrayList<>();
    int[] scannedCount = {0};
    long[] recordBytes = {0};
    BooleanSupplier hasCapacity =
        () ->
            keys.size() + states.size() < maxCount
                && recordBytes[0] < SyncProtocol.MAX_PAGE_BYTES
                && ++scannedCount[0] < maxCount * REGISTRY_SCAN_FACTOR;
    ScanResult scan =
        new ChangeMerger(store, cursor, store.getUpdateSequence(), coldPage)
            .scanChanges(
                ordinal -> {
                  if ((store.getFlags(ordinal) & ShardStore.HAS_COVERS) != 0) {
                    keys.add(store.getKey(ordinal));
                    recordBytes[0] += store.getRecordSizeBytes(keys.getLast());
                  }
                  return hasCapacity.getAsBoolean();
                },
                state -> {
                  states.add(completedFuture(state));
                  recordBytes[0] += DocumentSizes.estimateEncodedBytes(state);
                  return hasCapacity.getAsBoolean();
                });
    keys.forEach(key -> states.add(store.load(key, false).thenApply(Document::toRegistryEntry)));

    return scan;
  }

  private CompletableFuture<List<Document>> fetch(int targetNodeId, FetchRequest request) {
    ShardCopy copy = copies.findCopy(request.shard());
    if (copy == null || !copy.isActive()) {
      throw copies.createRefusal(request.shard());
    }
    if (!hasEqualRuleIds(copy, request)) {
      copy.links.stream()
          .filter(link -> link.getNodeId() == targetNodeId)
          .forEach(antiEntropy::requestRound);
      return completedFuture(List.of());
    }
    return loadDocuments(copy, request, new ArrayList<>(), 0, loop.getWorkClass())
        .thenApply(documents -> hasEqualRuleIds(copy, request) ? documents : List.<Document>of())
        .thenCompose(
            documents ->
                Futures.collectAll(
                        documents.stream()
                            .map(document -> copy.store.awaitSync(document.key()))
                            .toList())
                    .thenApply(_ -> documents));
  }

  /** An outgoing copy learns no rule, and answers no query for which a cursor could be proof. */
  private static boolean hasEqualRuleIds(ShardCopy copy, FetchRequest request) {
    return copy.rules.getRuleSet().getIdDigest() == request.ruleIdDigest()
        || copy.role.getKind() == CopyRole.Kind.OUTGOING;
  }

  /** Loads the requested documents after those in {@code documents}, up to the size limit. */
  private CompletableFuture<List<Document>> loadDocuments(
      ShardCopy copy,
      FetchRequest request,
      List<Document> documents,
      long sizeBytes,
      WorkClass workClass) {
    List<Document> entries = request.registryEntries();
    if (documents.size() == entries.size() || sizeBytes >= MAX_FETCH_BYTES) {
      return completedFuture(documents);
    }
    List<CompletableFuture<Document>> loads = new ArrayList<>();
    int endIndex = Math.min(entries.size(), documents.size() + MAX_CONCURRENT_LOAD_COUNT);
    long recordBytes = 0;
    for (int index = documents.size();
        index < endIndex && recordBytes < ShardStore.LARGE_RECORD_BYTES;
        index++) {
      long entryBytes = copy.store.getRecordSizeBytes(entries.get(index).key());
      // The size of a cold key is unknown.
      recordBytes += entryBytes == 0 ? ShardStore.LARGE_RECORD_BYTES : entryBytes;
      loads.add(loadDocument(copy, entries.get(index)));
    }
    return Futures.collectAll(loads)
        .thenComposeAsync(
            loaded -> {
              documents.addAll(loaded);
              long loadedBytes =
                  loaded.stream().mapToLong(DocumentSizes::estimateEncodedBytes).sum();
              return loadDocuments(copy, request, documents, sizeBytes + loadedBytes, workClass);
            },
            loop.shouldYield() ? task -> loop.execute(workClass, task) : Runnable::run);
  }

  private CompletableFuture<Document> loadDocument(ShardCopy copy, Document entry) {
    CompletableFuture<?> pulledPurges =
        entry.covers().isEmpty() && !copy.rules.getRuleSet().hasSelector()
            ? completedFuture(null)
            : writer.merge(copy, entry, NO_ID);
    return pulledPurges
        .thenCompose(_ -> copy.store.load(entry.key(), true))
        // A chunk is no document: only the fetch of its owner may store it.
        .thenApply(
            document ->
                Chunks.isChunkDocumentId(document.id())
                    ? Document.createAbsent(entry.key())
                    : document);
  }

  /** One copy's damaged record or truncated log must not fail the other shards of a pull. */
  private static PullResult toUnavailable(Throwable failure) {
    return ConfirmationReplica.replaceRefusal(failure, SyncProtocol.UNAVAILABLE);
  }
}
