package io.purgedb.replication.copy;

import io.purgedb.model.Chunks;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.FilteredMerge;
import io.purgedb.model.HiddenIds;
import io.purgedb.model.Leaf;
import io.purgedb.model.Mutation;
import io.purgedb.model.PurgeRules;
import io.purgedb.model.Revision;
import io.purgedb.model.RuleRecords;
import io.purgedb.rule.Rule;
import io.purgedb.rule.RuleCodec;
import io.purgedb.rule.Term;
import io.purgedb.runtime.Futures;
import io.purgedb.storage.RecordBatch;
import io.purgedb.storage.Store;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The only path by which documents enter the local copies. */
public final class CopyWriter {
  private static final int FORMER_DIGEST_COUNT = 1 << 15;

  /** The approximate size of a stored leaf without its content and its ancestors. */
  private static final int LEAF_OVERHEAD_BYTES = 64;

  /** Order records up to this size do not wait for an allocation, which queues behind writes. */
  private static final int MAX_EXEMPT_BYTES = 64 << 10;

  /** The id in the purge record of a dropped leaf. It is hidden, because no cover was added. */
  private static final byte[] DROPPED_LEAF_ID = HiddenIds.createId("dropped");

  /**
   * Such a record costs as much as a purge, so a field that changes more often is no longer
   * tracked.
   */
  private static final long NANOS_PER_HISTORY_ERASURE = TimeUnit.MILLISECONDS.toNanos(1);

  public final UnwitnessedPurges unwitnessedPurges;

  private final Store store;
  private final RetryBudget historyErasures;

  private final int localNodeId;
  private final LongSupplier clock;
  private final ChunkFetcher chunkFetcher;
  private final DiskReserve reserve;
  private final StampNegotiation stampNegotiation;

  /** A direct-mapped cache of recently replaced states, which anti-entropy need not fetch. */
  private final long[] formerDigests = new long[FORMER_DIGEST_COUNT];

  public CopyWriter(Store store, QuorumContext context, StampNegotiation stampNegotiation) {
    this.stampNegotiation = stampNegotiation;
    this.store = store;
    unwitnessedPurges = new UnwitnessedPurges(context.loop());
    localNodeId = context.rpc().getLocalNodeId();
    clock = context.loop()::getNanos;
    historyErasures = new RetryBudget(clock.getAsLong(), NANOS_PER_HISTORY_ERASURE);
    reserve = new DiskReserve(store, localNodeId);
    chunkFetcher = new ChunkFetcher(context.rpc(), this);
  }

  public ChunkFetcher getChunkFetcher() {
    return chunkFetcher;
  }

  /** Returns whether {@code copy} recently replaced the state that has {@code digest}. */
  public boolean isFormerState(ShardCopy copy, long digest) {
    long tag = computeTag(copy, digest);
    return formerDigests[getSlot(tag)] == tag;
  }

  /** Forgets the replaced states, because a copy lost or dropped their successors. */
  public void forgetFormerStates() {
    Arrays.fill(formerDigests, Document.ABSENT_DIGEST);
  }

  /** Throws a definite refusal unless the store can take {@code mutation} now. */
  public void checkCapacity(ShardCopy copy, Mutation mutation) {
    if (mutation instanceof Mutation.AddLeaf write) {
      checkLeafSpace(
          copy,
          write.id(),
          write.path().getFirst(),
          write.content().getSizeBytes(),
          MergePolicy.DEFAULT);
    }
    checkBacklog();
  }

  private void checkLeafSpace(
      ShardCopy copy, byte[] id, Revision revision, long sizeBytes, MergePolicy policy) {
    if (awaitsCompaction(id, sizeBytes)) {
      throw createCompactionRefusal();
    }
    reserve.checkLeafSpace(copy, id, revision, sizeBytes, policy);
  }

  /** Returns whether {@code id} is a small order record for which compaction may yet free space. */
  private boolean awaitsCompaction(byte[] id, long sizeBytes) {
    return store.isDiskFull()
        && store.isCompacting()
        && HiddenIds.isHidden(id)
        && sizeBytes <= MAX_EXEMPT_BYTES
        && !store.hasReadySpace(sizeBytes);
  }

  private DatabaseException createCompactionRefusal() {
    return Refusals.createCopyUnavailable(
        "The disk of node " + localNodeId + " is full, and its compaction is unfinished.");
  }

  /**
   * Returns null if the log has space to replace {@code previous} by {@code next} in this task, or
   * else its allocation, after which the caller starts again. That fails with a definite refusal if
   * the disk is full.
   */
  public @Nullable CompletableFuture<Void> allocateMissingSpace(Document previous, Document next) {
    long sizeBytes = estimateSizeBytes(next);
    boolean isExempt =
        HiddenIds.isHidden(next.id()) && sizeBytes <= MAX_EXEMPT_BYTES && store.hasSpaceForWrites();
    if (next.leaves().isEmpty() || isExempt || store.hasReadySpace(sizeBytes)) {
      return null;
    }
    boolean isPurge =
        next.leaves().stream().allMatch(leaf -> previous.findLeaf(leaf.revision()) != null);
    return allocateMissingSpace(sizeBytes, isPurge);
  }

  private @Nullable CompletableFuture<Void> allocateMissingSpace(long sizeBytes, boolean isPurge) {
    if (isPurge ? store.hasReadySpaceForPurge(sizeBytes) : store.hasReadySpace(sizeBytes)) {
      return null;
    }
    if (!store.isDiskFull()) {
      return store.awaitAllocation(sizeBytes);
    }
    return CompletableFuture.failedFuture(
        isPurge
            ? Refusals.createCopyUnavailable(
                "The disk of node "
                    + localNodeId
                    + " is full, and the purge must rewrite "
                    + sizeBytes
                    + " bytes.")
            : Refusals.createDiskFull(localNodeId));
  }

  /**
   * Retains the space that {@link #allocateMissingSpace} found for {@code next} beyond this task.
   *
   * @return the action that releases it
   */
  public Runnable reserveSpace(Document next) {
    long sizeBytes = estimateSizeBytes(next);
    store.adjustReservedBytes(sizeBytes);
    return () -> store.adjustReservedBytes(-sizeBytes);
  }

  private static long estimateSizeBytes(Document document) {
    long sizeBytes = document.getContentSizeBytes();
    for (Leaf leaf : document.leaves()) {
      sizeBytes += LEAF_OVERHEAD_BYTES + 2L * Long.BYTES * leaf.getAncestorCount();
    }
    return sizeBytes;
  }

  /** Throws a definite refusal if {@code mutation} is a purge and the eraser is overdue. */
  public void checkErasureBacklog(Mutation mutation) {
    if (mutation instanceof Mutation.AddCovers && store.isErasureOverdue()) {
      throw Refusals.createCopyUnavailable(
          "The erasure of earlier purges is overdue on node " + localNodeId + ".");
    }
  }

  public boolean isDiskFull() {
    return store.isDiskFull();
  }

  public boolean isOverloaded() {
    return store.isOverloaded();
  }

  public void checkBacklog() {
    if (store.isOverloaded()) {
      throw Refusals.createCopyUnavailable("The disk of node " + localNodeId + " is overloaded.");
    }
  }

  /**
   * Loads the current state of {@code key} once it is synced. An edit builds only on such a state:
   * otherwise two copies could run many versions ahead, one could lose them in a crash, and the
   * other's stem version would then drop a write that is saved at a lower version.
   */
  public CompletableFuture<Document> loadSynced(
      ShardCopy copy, DocumentKey key, boolean needsFullHistory) {
    CompletableFuture<Document> load = copy.store.load(key, needsFullHistory);
    if (!Futures.isSuccessful(load)) {
      return load.thenCompose(
          document ->
              confirmAfterSync(copy, copy.store.awaitSync(key), document, needsFullHistory));
    }
    CompletableFuture<Void> sync = copy.store.awaitSync(key);
    return Futures.isSuccessful(sync)
        ? load
        : confirmAfterSync(copy, sync, load.join(), needsFullHistory);
  }

  private CompletableFuture<Document> confirmAfterSync(
      ShardCopy copy, CompletableFuture<Void> sync, Document document, boolean needsFullHistory) {
    return sync.thenCompose(
        _ ->
            copy.store.getDigest(document.key()) == document.computeDigest()
                ? CompletableFuture.completedFuture(document)
                : loadSynced(copy, document.key(), needsFullHistory));
  }

  /**
   * Returns null if {@code copy} has the chunks of {@code mutation} and the space for its result
   * {@code next}, or else the fetch or the allocation.
   */
  public @Nullable CompletableFuture<Void> prepareEdit(
      ShardCopy copy, Document document, Mutation mutation, Document next) {
    if (mutation instanceof Mutation.AddLeaf write
        && awaitsCompaction(write.id(), estimateSizeBytes(next))) {
      return CompletableFuture.failedFuture(createCompactionRefusal());
    }
    LongList missingIds = copy.chunks.findMissingIds(document, mutation);
    return missingIds.isEmpty()
        ? allocateMissingSpace(document, next)
        : chunkFetcher
            .fetchChunks(
                copy, document, missingIds, MergePolicy.DEFAULT, copy.chunks.createAuditFence())
            .thenAccept(
                isComplete -> {
                  if (!isComplete) {
                    throw ChunkFetcher.createMissingError();
                  }
                });
  }

  /**
   * Stores and syncs a chunk, unless a purge followed the state {@code owner}: no later purge might
   * erase such a chunk. Fails with status 409 if its key holds other bytes.
   *
   * @param claimId see {@link ChunkClaims}
   * @return whether the chunk was stored
   */
  public CompletableFuture<Boolean> storeChunk(
      ShardCopy copy,
      Document owner,
      long chunkId,
      byte[] bytes,
      MergePolicy policy,
      long claimId,
      BooleanSupplier isPermitted) {
    CompletableFuture<Void> capacity =
        store.isOverloaded() ? store.awaitSync() : CompletableFuture.completedFuture(null);
    return capacity
        .thenCompose(_ -> copy.store.load(owner.key(), false))
        .thenCompose(
            current -> {
              checkActive(copy);
              if (!current.covers().equals(owner.covers())
                  || copy.chunks.claims.isReleased(claimId)
                  || !isPermitted.getAsBoolean()) {
                return CompletableFuture.completedFuture(false);
              }
              reserve.checkSpace(bytes.length, policy);
              checkBacklog();
              if (chunkId == owner.key().low()) {
                throw Chunks.createCollisionError();
              }
              CompletableFuture<Void> allocation = allocateMissingSpace(bytes.length, false);
              if (allocation != null) {
                return allocation.thenCompose(
                    _ -> storeChunk(copy, owner, chunkId, bytes, policy, claimId, isPermitted));
              }
              boolean isNew = !copy.chunks.hasChunk(owner.key(), chunkId);
              copy.chunks.putChunk(owner.key(), chunkId, bytes, claimId, clock.getAsLong());
              CompletableFuture<Void> sync = copy.store.awaitSync();
              return (isNew
                      ? sync
                      : sync.thenCompose(
                          _ -> checkChunk(copy, Chunks.getKey(owner.key(), chunkId), bytes)))
                  .thenApply(_ -> true);
            });
  }

  /** Verifies the stored record, which stands for the upload, and so bypasses the cache. */
  private static CompletableFuture<Void> checkChunk(
      ShardCopy copy, DocumentKey key, byte[] expected) {
    return copy.store
        .load(key, true)
        .thenAccept(
            chunk -> {
              byte[] stored = Chunks.findBytes(chunk);
              if (stored != null && !Arrays.equals(stored, expected)) {
                throw Chunks.createCollisionError();
              }
            });
  }

  /**
   * Replaces {@code synced}, the current state from {@link #loadSynced}, by {@code next} on a
   * serving copy. Until that is synced too, reads can get {@code synced} instead of waiting for the
   * disk.
   */
  public void putEdit(ShardCopy copy, Document synced, Document next, byte[] id) {
    if (next.version() == synced.version() && next.covers().equals(synced.covers())) {
      // The proposal of a repeated purge only confirms the state.
      return;
    }
    DocumentKey key = synced.key();
    if (!synced.leaves().isEmpty()) {
      copy.syncedStates.put(key, synced);
    }
    put(
        copy,
        synced,
        next,
        id,
        next.requiresErasureOf(synced),
        () -> copy.syncedStates.remove(key));
  }

  /** Replaces {@code current} by {@code next}, which differs only in the stamp of a leaf. */
  public void putRaisedStamp(ShardCopy copy, Document current, Document next) {
    copy.syncedStates.remove(current.key());
    put(copy, current, next, next.id(), false, () -> {});
  }

  /** Replaces {@code previous}, the current state, by {@code next}, whose chunks the copy holds. */
  private void put(
      ShardCopy copy,
      Document previous,
      Document next,
      byte[] id,
      boolean requiresErasure,
      Runnable onSync) {
    recordChange(copy, previous, next);
    // Chunks go first, so that an eraser that has passed the purge record has erased them too.
    copy.chunks.handleOwnerChange(next, requiresErasure, clock);
    FieldHistory history = copy.rules.getFieldHistory();
    Set<Term> removedTerms = history.findRemovedTerms(previous, next);
    boolean erasesHistory =
        !requiresErasure
            && !removedTerms.isEmpty()
            && historyErasures.tryAcquirePermit(clock.getAsLong());
    byte[] recordId = erasesHistory ? FieldHistory.RECORD_ID : id.length > 0 ? id : previous.id();
    copy.unsyncedChanges.putDocument(
        previous, next, recordId, requiresErasure || erasesHistory, onSync);
    history.recordChange(previous, next, removedTerms, requiresErasure || erasesHistory);
  }

  /**
   * Merges {@code incoming}, which has its full history, into {@code copy}. The registry check is
   * part of the merge, and so are the copy's rules, which also test its own leaves. The chunks of
   * new leaves are fetched first. {@code incoming} may also be one of the {@link RuleRecords}.
   *
   * @param id the document id, or no bytes if it is unknown
   * @return the state before the merge
   */
  public CompletableFuture<Document> merge(ShardCopy copy, Document incoming, byte[] id) {
    return merge(copy, incoming, id, MergePolicy.DEFAULT);
  }

  public CompletableFuture<Document> merge(
      ShardCopy copy, Document incoming, byte[] id, MergePolicy policy) {
    if (RuleRecords.isRule(incoming)) {
      return mergeRules(copy, List.of(RuleCodec.decodeRecord(incoming)))
          .thenApply(_ -> Document.createAbsent(incoming.key()));
    }
    boolean isKnownId = id.length > 0 && !Arrays.equals(id, DROPPED_LEAF_ID);
    return merge(copy, incoming, isKnownId ? id : incoming.id(), policy, true, List.of());
  }

  /**
   * Stores those records of {@code batch} that need no merge, and returns their keys in its order.
   * The caller must know that the rules of {@code copy} leave them unchanged, and that they use no
   * chunk. Only a recovering copy takes any, because it has promised no content stamp.
   */
  public List<DocumentKey> ingestRecords(ShardCopy copy, RecordBatch batch) {
    checkActive(copy);
    if (!copy.isRecovering() || !hasSpaceFor(batch)) {
      return List.of();
    }
    return copy.unsyncedChanges.appendRecords(batch);
  }

  /** Returns the allocation that lets {@link #ingestRecords} store {@code batch}, or null. */
  public @Nullable CompletableFuture<Void> allocateBatchSpace(RecordBatch batch) {
    return hasSpaceFor(batch) || !store.hasSpaceForWrites() || store.isDiskFull()
        ? null
        : store.awaitAllocation(batch.estimateSizeBytes());
  }

  /** Only a merge knows which documents may use the disk reserve. */
  private boolean hasSpaceFor(RecordBatch batch) {
    return store.hasSpaceForWrites() && store.hasReadySpace(batch.estimateSizeBytes());
  }

  /**
   * Merges {@code rules} into {@code copy}, which must hold their covers, and then merges its
   * pending leaves again. The rules are stored in one task, which is this one unless they are
   * large.
   */
  public CompletableFuture<Void> mergeRules(ShardCopy copy, List<Rule> rules) {
    // The purge record holds a second instance of each rule.
    long sizeBytes = rules.stream().mapToLong(rule -> 2L * rule.estimateSizeBytes()).sum();
    CompletableFuture<Void> allocation =
        sizeBytes <= MAX_EXEMPT_BYTES ? null : allocateMissingSpace(sizeBytes, true);
    if (allocation != null) {
      return allocation.thenCompose(_ -> mergeRules(copy, rules));
    }
    return CompletableFuture.completedFuture(copy)
        .thenAccept(CopyWriter::checkActive)
        .thenRun(() -> rules.forEach(copy.rules::mergeRule))
        .thenRun(unwitnessedPurges::addRuleChange)
        .thenCompose(_ -> mergePendingLeaves(copy));
  }

  /** Merges again the documents whose pending leaves may be older than a change of the rules. */
  public CompletableFuture<Void> mergePendingLeaves(ShardCopy copy) {
    if (!copy.rules.hasOutdatedPendingLeaf || !copy.isActive()) {
      return CompletableFuture.completedFuture(null);
    }
    copy.rules.hasOutdatedPendingLeaf = false;
    return Futures.awaitAll(
            List.copyOf(copy.rules.getPendingKeys()).stream()
                .map(key -> merge(copy, Document.createAbsent(key), new byte[0]))
                .toList())
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                copy.rules.hasOutdatedPendingLeaf = true;
                copy.markBusy();
              }
            });
  }

  /** A chunk that every copy has lost must not stop anti-entropy, so it is then not required. */
  private CompletableFuture<Document> merge(
      ShardCopy copy,
      Document incoming,
      byte[] id,
      MergePolicy policy,
      boolean requiresChunks,
      List<Long> chosenStamps) {
    return copy.store
        .load(incoming.key(), true)
        .thenCompose(
            previous -> {
              checkActive(copy);
              FilteredMerge result = copy.rules.getRuleSet().mergeDocuments(previous, incoming);
              Document merged = result.document();
              if (merged.computeDigest() != previous.computeDigest()) {
                LongList missingIds = new LongArrayList();
                for (Leaf leaf : merged.leaves()) {
                  Leaf stored = previous.findLeaf(leaf.revision());
                  if (stored == null
                      || !Arrays.equals(
                          stored.content().attachments(), leaf.content().attachments())) {
                    checkLeafSpace(
                        copy, merged.id(), leaf.revision(), merged.getContentSizeBytes(), policy);
                    missingIds.addAll(copy.chunks.findMissingIds(previous, leaf.content()));
                  }
                }
                Leaf refusedLeaf =
                    policy.isRestore()
                        ? null
                        : stampNegotiation.findRefusedLeaf(copy, previous, merged, chosenStamps);
                boolean needsChunks = requiresChunks && !missingIds.isEmpty();
                // A purge does not wait for the stamp or the chunks of another leaf.
                if ((refusedLeaf != null || needsChunks)
                    && !previous.covers().merge(incoming.covers()).equals(previous.covers())) {
                  return merge(copy, incoming.toRegistryEntry(), id)
                      .thenCompose(_ -> merge(copy, incoming, id, policy));
                }
                if (needsChunks) {
                  return chunkFetcher
                      .fetchChunks(
                          copy, previous, missingIds, policy, copy.chunks.createAuditFence())
                      .thenCompose(
                          isComplete ->
                              merge(copy, incoming, id, policy, isComplete, chosenStamps));
                }
                if (refusedLeaf != null) {
                  return stampNegotiation.mergeAfterNegotiation(
                      copy,
                      incoming,
                      refusedLeaf,
                      chosenStamps,
                      (document, stamps) ->
                          merge(copy, document, id, policy, requiresChunks, stamps));
                }
                CompletableFuture<Void> allocation = allocateMissingSpace(previous, merged);
                if (allocation != null) {
                  return allocation.thenCompose(
                      _ -> merge(copy, incoming, id, policy, requiresChunks, chosenStamps));
                }
                putMerged(copy, previous, result, id);
              }
              return CompletableFuture.completedFuture(previous);
            });
  }

  private void putMerged(ShardCopy copy, Document previous, FilteredMerge result, byte[] id) {
    Document merged = result.document();
    // The merge may be a recovery's, before which the synced state was not current.
    copy.syncedStates.remove(previous.key());
    if (result.needsRefetch()) {
      copy.refetches.addKey(previous.key());
    }
    boolean isOnlyDrop = result.hasDroppedLeaf() && merged.covers().equals(previous.covers());
    copy.rules.recordChange(
        merged,
        result.hasDroppedLeaf()
            || (merged.stemsLeafOf(previous) && mayBeUnsaved(copy, previous.key())));
    boolean hidesPurge =
        Arrays.equals(id, FieldHistory.RECORD_ID)
            ? !merged.covers().equals(previous.covers())
            : PurgeRules.hidesEarlierPurge(id, previous, merged.covers());
    byte[] idInRecord = hidesPurge ? merged.id() : id;
    put(
        copy,
        previous,
        merged,
        isOnlyDrop ? DROPPED_LEAF_ID : idInRecord,
        isOnlyDrop || merged.requiresErasureAfterMerge(previous),
        () -> {});
    if (result.needsRefetch() || result.hasDroppedLeaf()) {
      forgetFormerStates();
    }
  }

  /** Returns false if a peer has acknowledged the current state of {@code key}. */
  private static boolean mayBeUnsaved(ShardCopy copy, DocumentKey key) {
    long sequence = copy.store.getUpdateSequence(copy.store.findOrdinal(key));
    return copy.links.stream().allMatch(link -> link.getAcknowledgedUpdateSequence() < sequence);
  }

  /**
   * As {@link #merge}, for the second phase of a purge whose first phase matched every copy. No
   * reader can have seen a leaf since the purge record of the first phase, so it appends no other.
   */
  public CompletableFuture<Document> mergeUnanimousPurge(
      ShardCopy copy, Document entry, byte[] id) {
    return copy.store
        .load(entry.key(), false)
        .thenCompose(
            previous -> {
              if (!entry.isSecondPhaseOf(previous)) {
                return merge(copy, entry, id);
              }
              checkActive(copy);
              recordChange(copy, previous, entry);
              copy.unsyncedChanges.putDocument(previous, entry, null);
              return CompletableFuture.completedFuture(previous);
            });
  }

  public static void checkActive(ShardCopy copy) {
    if (!copy.isActive()) {
      throw Refusals.createCopyUnavailable("The copy left service during a write.");
    }
  }

  private void recordChange(ShardCopy copy, Document previous, Document next) {
    if (copy.isServing() && !next.covers().equals(previous.covers())) {
      unwitnessedPurges.addPurge(next.key());
    }
    long tag = computeTag(copy, previous.computeDigest());
    formerDigests[getSlot(tag)] = tag;
  }

  /** During a restore two databases have the same hash key, and so the same digests. */
  private static long computeTag(ShardCopy copy, long digest) {
    return digest == Document.ABSENT_DIGEST ? digest : digest ^ copy.getShard().databaseId();
  }

  private static int getSlot(long digest) {
    return (int) digest & (FORMER_DIGEST_COUNT - 1);
  }
}
