package io.purgedb.storage;

import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.ShardId;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One copy of one shard. Getters reflect unsynced changes, so await a sync before a result leaves
 * the copy.
 *
 * <p>A key is never forgotten: a purged document remains as its covers, and these entries are the
 * purge registry. Each key in memory has an <em>ordinal</em>, which is small, durable, and stable
 * until {@link #getIntegrityId} changes. A key without leaves becomes <em>cold</em> once every
 * index permits it (see {@link ReleaseBounds}): its state moves to a file with its sequence, and
 * its ordinal is <em>free</em> for another key. A free ordinal has no flags and the absent digest.
 * Update and purge sequences start above 0 and have gaps; see {@link Sequences}.
 */
public interface ShardStore {
  /** From this size, work reserves the memory of a document. Smaller ones are bounded by count. */
  int LARGE_RECORD_BYTES = 64 << 10;

  /** Flag: the document has a leaf. */
  int HAS_LEAVES = 1;

  /** Flag: the winning leaf is a tombstone. */
  int IS_DELETED = 2;

  /** Flag: see {@link Document#isLocal}. */
  int IS_LOCAL = 4;

  /** Flag: the document has purge covers. */
  int HAS_COVERS = 8;

  /** Flag: the document is an {@link io.purgedb.model.RuleRecords erasure rule}. */
  int IS_RULE = 16;

  /** Flag: see {@link Document#hasPendingLeaf}. */
  int HAS_PENDING = 32;

  /** The result of {@link #getDigest(DocumentKey)} if only {@link #load} can find the state. */
  long UNKNOWN_DIGEST = -1;

  /** Receives the entries of {@link #scanChanges}. It must not change the store. */
  @FunctionalInterface
  interface ChangeVisitor {
    /** Returns whether the scan continues. */
    boolean visit(long updateSequence, int ordinal);
  }

  /** Receives each state that {@link #put} stores, in its task. It must not change the store. */
  @FunctionalInterface
  interface WriteListener {
    void handleWrite(long updateSequence, Document document);

    /** Follows a call of {@link #appendRecordBatch} that has stored a record. */
    default void handleRecords() {}
  }

  /**
   * Sizes of a copy. The document counts exclude local documents.
   *
   * @param registryCount the number of keys with covers
   * @param liveBytes the bytes of the records that compaction would keep
   */
  record Statistics(long documentCount, long deletedCount, long registryCount, long liveBytes) {}

  ShardId getShard();

  /**
   * Returns the ordinal of {@code key}, or -1 if it is absent or cold. Memory only, like the
   * getters by ordinal.
   */
  int findOrdinal(DocumentKey key);

  /** Returns a number that exceeds every ordinal, and that a release does not lower. */
  int getOrdinalCount();

  DocumentKey getKey(int ordinal);

  /** Returns the {@link Document#computeDigest} of the current state. */
  long getDigest(int ordinal);

  int getFlags(int ordinal);

  /** Returns the sequence of the document's latest change, or an upper bound for a free ordinal. */
  long getUpdateSequence(int ordinal);

  /** Returns the sequence of the copy's latest change, or 0. */
  long getUpdateSequence();

  /**
   * Returns the digest of the current state, or {@link #UNKNOWN_DIGEST} if that needs the disk. A
   * stage that depends on {@link #load} gets the digest.
   */
  long getDigest(DocumentKey key);

  /**
   * Loads the state that is current when the future completes, so a dependent stage may call {@link
   * #put} with it. A small cached record yields a completed future, and a large one may wait for
   * memory. An unknown key yields {@link Document#createAbsent}. A damaged record changes {@link
   * #getIntegrityId} and fails the future with status 503, as does a dropped copy. Only a load with
   * {@code needsFullHistory} bypasses the document cache, and so proves that the records are
   * intact.
   */
  CompletableFuture<Document> load(DocumentKey key, boolean needsFullHistory);

  /**
   * As {@link #load} for each of {@code keys}, but reads and decodes the usual records on another
   * thread, with few system calls. Each state was current at some time after the call. The caller
   * bounds the total size.
   */
  CompletableFuture<List<Document>> loadAll(List<DocumentKey> keys, boolean needsFullHistory);

  /** Returns an upper bound of the uncompressed records of {@code key}, or 0. Memory only. */
  long getRecordSizeBytes(DocumentKey key);

  /**
   * Replaces the current state of {@code next.key()} and gives it a new update sequence. If {@link
   * Document#requiresErasureOf} holds, the same commit appends a purge record, and every earlier
   * record of the key is erased within seconds.
   *
   * @param previous the current state; anything else throws {@link IllegalStateException}
   * @param next differs from {@code previous}; an unloaded archive must be one of {@code previous}
   * @param id the document id for the purge record, or no bytes if it is unknown. Null omits the
   *     record, and requires {@link Document#isSecondPhaseOf}
   */
  default void put(Document previous, Document next, byte @Nullable [] id) {
    put(previous, next, id, next.requiresErasureOf(previous));
  }

  /** As the other overload, with {@code requiresErasure} decided by the caller. */
  void put(Document previous, Document next, byte @Nullable [] id, boolean requiresErasure);

  /**
   * Reads the records of {@code keys} on another thread, until they reach {@code maxBytes}. It
   * omits each one that is unsynced, not self-contained, not intact, or no longer current when the
   * future completes. Only {@link #load} tells damage from erasure.
   */
  CompletableFuture<RecordBatch.Prefix> readRecordBatch(List<DocumentKey> keys, int maxBytes);

  /** Replaces the listener. */
  void setWriteListener(WriteListener listener);

  /**
   * Returns the payload that {@link #put} would store for {@code document}, if it compresses it.
   */
  @Nullable CompressedPayload compressDocument(Document document);

  /**
   * Spares the next {@link #put} its compression, if its document has the bytes of {@code payload}.
   */
  void suggestPayload(@Nullable CompressedPayload payload);

  Document decodeRecord(RecordBatch.Entry entry);

  /** Returns false only if {@code key} has no ordinal and no cold entry. Memory only. */
  boolean mayContainKey(DocumentKey key);

  /**
   * Stores each record of {@code batch} as {@link #put} would store its document, unless {@link
   * #mayContainKey} holds for it.
   *
   * @return the keys that were stored, in the order of {@code batch}
   */
  List<DocumentKey> appendRecordBatch(RecordBatch batch);

  /** Completes when the current state of {@code key} is durable; usually it already is. */
  CompletableFuture<Void> awaitSync(DocumentKey key);

  /** Completes when every earlier change of this copy is durable. */
  CompletableFuture<Void> awaitSync();

  /**
   * Visits each key whose latest change is after {@code afterSequence}, in sequence order,
   * including keys without leaves, but not cold ones. Memory only.
   *
   * @return false if the visitor stopped the scan
   */
  boolean scanChanges(long afterSequence, ChangeVisitor visitor);

  /** As {@link #scanChanges}, including the keys whose state has become the absent one. */
  boolean scanTable(long afterSequence, ChangeVisitor visitor);

  /** As {@link #scanChanges}, for the changes at or below {@code maxSequence}, latest first. */
  boolean scanChangesDescending(long maxSequence, ChangeVisitor visitor);

  /** Returns an upper bound of the keys that {@link #scanChanges} would visit, in O(log n). */
  long estimateChangeCount(long afterSequence);

  /** Returns a sequence that no cold entry exceeds. Later ones will exceed it. */
  long getColdSequence();

  /**
   * Reads up to {@code maxCount} cold entries after {@code afterSequence}. A dependent stage that
   * also calls {@link #scanChanges} sees every key whose latest change is at or below the page's
   * {@code throughSequence}. An entry may be superseded by a later one, cold or not. Damage fails
   * the future with status 503.
   */
  CompletableFuture<ColdPage> readColdEntries(long afterSequence, int maxCount);

  /**
   * Returns the digests that {@code coldKeys}, which have no ordinal, have at the time of the call.
   * It reads the registry files in one offloaded task, unless their filters exclude every key.
   */
  CompletableFuture<long[]> readColdDigests(List<DocumentKey> coldKeys);

  /** Returns an upper bound of the cold entries after {@code afterSequence}. Memory only. */
  long estimateColdCount(long afterSequence);

  PurgeLog getPurgeLog();

  /** Makes all later sequences belong to {@code incarnation}, which exceeds every earlier one. */
  void startIncarnation(int incarnation);

  /** Changes whenever {@link Store#getContinuityId} or {@link #getIntegrityId} changes. */
  long getContinuityId();

  /**
   * Returns a durable, random value that changes whenever the copy loses records other than a
   * suffix, and differs between two creations of a shard. Cursors and indexes are then void.
   */
  long getIntegrityId();

  /**
   * Returns a durable value that is 0 until the store opens with evidence that it lost synced
   * records of any copy, a suffix included, and that changes at each such opening.
   */
  long getLossId();

  /** Returns the bytes of the last {@link #setAttribute} for {@code name}, or null. */
  byte @Nullable [] getAttribute(String name);

  /** Stores a small value in the log. */
  void setAttribute(String name, byte[] value);

  Statistics getStatistics();
}
