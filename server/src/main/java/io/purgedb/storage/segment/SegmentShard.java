package io.purgedb.storage.segment;

import io.purgedb.model.Archive;
import io.purgedb.model.Chunks;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Leaf;
import io.purgedb.model.RuleRecords;
import io.purgedb.model.ShardId;
import io.purgedb.storage.ColdPage;
import io.purgedb.storage.CompressedPayload;
import io.purgedb.storage.RecordBatch;
import io.purgedb.storage.Sequences;
import io.purgedb.storage.ShardStore;
import io.purgedb.storage.ShardStore.ChangeVisitor;
import io.purgedb.storage.log.Log;
import io.purgedb.storage.log.LogRecord;
import io.purgedb.storage.registry.RegistryFile;
import io.purgedb.storage.state.DataRecords;
import io.purgedb.storage.state.PayloadCompression;
import io.purgedb.storage.state.ShardState;
import io.purgedb.storage.table.ArchiveTable;
import io.purgedb.storage.table.ChangeList;
import io.purgedb.storage.table.KeyTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One shard copy of a {@link SegmentStore}. */
final class SegmentShard implements ShardStore {
  final ShardState state;
  final ColdRegistry registry;
  @Nullable ColdKeyRecount recount;
  private final SegmentStore store;
  private final Log log;
  private final KeyTable keys;
  private final ChangeList changes;
  private final SegmentPurgeLog purgeLog;
  private long lastChangeEndPosition;
  private boolean isDropped;
  private WriteListener writeListener = (_, _) -> {};
  private @Nullable CompressedPayload suggestedPayload;

  SegmentShard(SegmentStore store, ShardState state) {
    this.store = store;
    this.state = state;
    this.log = store.log;
    this.keys = state.keys;
    keys.buildHashTable();
    this.changes = ChangeList.build(keys);
    this.registry = new ColdRegistry(store, this);
    this.purgeLog = new SegmentPurgeLog(store, this, state);
  }

  @Override
  public ShardId getShard() {
    return Objects.requireNonNull(state.shard);
  }

  @Override
  public int findOrdinal(DocumentKey key) {
    return keys.findOrdinal(key);
  }

  @Override
  public int getOrdinalCount() {
    return keys.getOrdinalCount();
  }

  @Override
  public DocumentKey getKey(int ordinal) {
    return keys.getKey(ordinal);
  }

  @Override
  public long getDigest(int ordinal) {
    return keys.getDigest(ordinal);
  }

  @Override
  public int getFlags(int ordinal) {
    return keys.getFlags(ordinal) & ~PayloadCompression.FLAG_MASK;
  }

  @Override
  public long getUpdateSequence(int ordinal) {
    return keys.isFree(ordinal) ? state.coldSequence : keys.getSequence(ordinal);
  }

  @Override
  public long getDigest(DocumentKey key) {
    return getDigest(key, keys.findOrdinal(key));
  }

  @Override
  public long getUpdateSequence() {
    return state.updateSequence;
  }

  @Override
  public CompletableFuture<Document> load(DocumentKey key, boolean needsFullHistory) {
    return loadDocument(key, needsFullHistory, /* isReserved= */ false);
  }

  @Override
  public CompletableFuture<List<Document>> loadAll(
      List<DocumentKey> requestedKeys, boolean needsFullHistory) {
    return isDropped
        ? CompletableFuture.failedFuture(createDroppedFailure())
        : new RecordBatchReader(log, this).loadDocuments(requestedKeys, needsFullHistory);
  }

  @Override
  public long getRecordSizeBytes(DocumentKey key) {
    int ordinal = keys.findOrdinal(key);
    return ordinal < 0 ? 0 : state.getStateSizeBytes(ordinal);
  }

  private CompletableFuture<Document> loadDocument(
      DocumentKey key, boolean needsFullHistory, boolean isReserved) {
    if (isDropped) {
      return CompletableFuture.failedFuture(createDroppedFailure());
    }
    int ordinal = keys.findOrdinal(key);
    if (ordinal < 0) {
      Document cold = registry.tryFindState(key);
      return cold != null
          ? CompletableFuture.completedFuture(cold)
          : registry
              .fetchState(key)
              .thenCompose(_ -> loadDocument(key, needsFullHistory, isReserved));
    }
    if (keys.getDigest(ordinal) == Document.ABSENT_DIGEST) {
      return CompletableFuture.completedFuture(Document.createAbsent(key));
    }
    List<ArchiveTable.Entry> parts = getNeededParts(ordinal, needsFullHistory);
    long sizeBytes = keys.getSizeBytes(ordinal);
    for (ArchiveTable.Entry part : parts) {
      sizeBytes += part.sizeBytes();
    }
    if (!isReserved && sizeBytes >= LARGE_RECORD_BYTES) {
      return LargeRecordLoader.loadDocument(
          store.loop,
          this,
          key,
          sizeBytes,
          () -> loadDocument(key, needsFullHistory, /* isReserved= */ true));
    }
    long position = keys.getPosition(ordinal);
    if (parts.isEmpty()) {
      // Verification and repairs load the full history, and must notice a damaged record.
      Document cached = needsFullHistory ? null : store.documentCache.findDocument(key, position);
      if (cached != null) {
        return CompletableFuture.completedFuture(cached);
      }
      LogRecord record = log.tryRead(position, keys.getSizeBytes(ordinal));
      if (record != null) {
        DecodedState decoded = DecodedState.decode(key, needsFullHistory, parts, List.of(record));
        if (decoded instanceof DecodedState.Intact(Document document)) {
          store.documentCache.offerDocument(document, position, record.getSizeBytes());
        }
        return finishLoad(ordinal, decoded);
      }
    }
    long[] positions = new long[1 + parts.size()];
    int[] sizes = new int[positions.length];
    positions[0] = position;
    sizes[0] = keys.getSizeBytes(ordinal);
    for (int index = 1; index < positions.length; index++) {
      positions[index] = parts.get(index - 1).position();
      sizes[index] = parts.get(index - 1).sizeBytes();
    }
    return log.readAndDecode(
            positions, sizes, records -> DecodedState.decode(key, needsFullHistory, parts, records))
        .thenCompose(
            decoded ->
                isDropped
                        || keys.getPosition(ordinal) != position
                        || !getNeededParts(ordinal, needsFullHistory).equals(parts)
                    ? loadDocument(key, needsFullHistory, isReserved)
                    : finishLoad(ordinal, decoded));
  }

  @Override
  public void put(Document previous, Document next, byte @Nullable [] id, boolean requiresErasure) {
    if (isDropped) {
      throw createDroppedFailure();
    }
    int ordinal = keys.findOrdinal(next.key());
    // A chunk or a rule has no covers, so it is never cold, and is stored without a load.
    boolean isNew =
        ordinal < 0 && (Chunks.isChunkDocumentId(next.id()) || RuleRecords.isRule(next));
    checkTransition(
        isNew ? Document.ABSENT_DIGEST : getDigest(next.key(), ordinal), previous, next);
    if (ordinal < 0 && !previous.covers().isEmpty()) {
      state.coldKeyCount = Math.max(0, state.coldKeyCount - 1);
      store.stateRecords.appendColdKeyCount(state);
      if (recount != null) {
        recount.loadedKeys.add(next.key());
      }
    }
    long previousPosition = ordinal < 0 ? LogRecord.NO_POSITION : state.getChainHead(ordinal);
    if (id != null && requiresErasure) {
      state.purgeSequence = Math.max(state.purgeSequence, state.baseSequence) + 1;
      DataRecords.appendPurge(log, state, id, next.toRegistryEntry(), previousPosition);
      previousPosition = LogRecord.NO_POSITION;
    }
    appendDocument(
        ordinal < 0 ? keys.findFreeOrdinal() : ordinal, previous, next, previousPosition);
  }

  @Override
  public CompletableFuture<RecordBatch.Prefix> readRecordBatch(
      List<DocumentKey> requestedKeys, int maxBytes) {
    return isDropped
        ? CompletableFuture.failedFuture(createDroppedFailure())
        : new RecordBatchReader(log, this).readBatch(requestedKeys, maxBytes);
  }

  @Override
  public void setWriteListener(WriteListener listener) {
    writeListener = listener;
  }

  @Override
  public @Nullable CompressedPayload compressDocument(Document document) {
    return log.isCompressionDue() ? DataRecords.compressDocument(log, document) : null;
  }

  @Override
  public void suggestPayload(@Nullable CompressedPayload payload) {
    suggestedPayload = payload;
  }

  @Override
  public Document decodeRecord(RecordBatch.Entry entry) {
    return DataRecords.decodePayload(entry);
  }

  @Override
  public boolean mayContainKey(DocumentKey key) {
    return keys.findOrdinal(key) >= 0 || registry.mightContain(key);
  }

  @Override
  public List<DocumentKey> appendRecordBatch(RecordBatch batch) {
    if (isDropped) {
      throw createDroppedFailure();
    }
    List<DocumentKey> appendedKeys = new ArrayList<>(batch.entries().size());
    for (RecordBatch.Entry entry : batch.entries()) {
      if (!mayContainKey(entry.key())) {
        int ordinal = keys.findFreeOrdinal();
        state.updateSequence = Math.max(state.updateSequence, state.baseSequence) + 1;
        DataRecords.appendStoredDocument(log, state, ordinal, entry);
        changes.add(state.updateSequence, ordinal);
        appendedKeys.add(entry.key());
      }
    }
    if (!appendedKeys.isEmpty()) {
      store.state.activity.markActive(state);
      lastChangeEndPosition = log.getEndPosition();
      writeListener.handleRecords();
    }
    return appendedKeys;
  }

  @Override
  public CompletableFuture<Void> awaitSync(DocumentKey key) {
    int ordinal = lastChangeEndPosition <= log.getSyncedPosition() ? -1 : keys.findOrdinal(key);
    return log.awaitSync(ordinal < 0 ? LogRecord.NO_POSITION : keys.getPosition(ordinal) + 1);
  }

  @Override
  public CompletableFuture<Void> awaitSync() {
    return log.awaitSync(lastChangeEndPosition);
  }

  @Override
  public boolean scanChanges(long afterSequence, ChangeVisitor visitor) {
    return afterSequence >= state.updateSequence
        || changes.scan(afterSequence, skipAbsentKeys(visitor));
  }

  @Override
  public boolean scanChangesDescending(long maxSequence, ChangeVisitor visitor) {
    return changes.scanDescending(maxSequence, skipAbsentKeys(visitor));
  }

  private ChangeVisitor skipAbsentKeys(ChangeVisitor visitor) {
    return (sequence, ordinal) ->
        keys.getDigest(ordinal) == Document.ABSENT_DIGEST || visitor.visit(sequence, ordinal);
  }

  @Override
  public long getColdSequence() {
    return state.coldSequence;
  }

  @Override
  public CompletableFuture<ColdPage> readColdEntries(long afterSequence, int maxCount) {
    return registry
        .readEntries(afterSequence, maxCount)
        .thenCompose(
            page ->
                isDropped
                    ? CompletableFuture.failedFuture(createDroppedFailure())
                    : CompletableFuture.completedFuture(page));
  }

  @Override
  public CompletableFuture<long[]> readColdDigests(List<DocumentKey> coldKeys) {
    return registry.readDigests(coldKeys);
  }

  @Override
  public long estimateColdCount(long afterSequence) {
    return registry.estimateCount(afterSequence);
  }

  @Override
  public long estimateChangeCount(long afterSequence) {
    if (afterSequence >= state.updateSequence) {
      return 0;
    }
    return Math.min(
        changes.estimateCount(afterSequence),
        Math.min(keys.getOrdinalCount(), state.updateSequence - afterSequence));
  }

  @Override
  public SegmentPurgeLog getPurgeLog() {
    return purgeLog;
  }

  @Override
  public void startIncarnation(int incarnation) {
    long baseSequence = Sequences.getBase(incarnation);
    if (baseSequence < state.baseSequence) {
      throw new IllegalArgumentException(
          "incarnation %d of shard %s is below the current %d"
              .formatted(incarnation, getShard(), Sequences.getIncarnation(state.baseSequence)));
    }
    state.baseSequence = baseSequence;
    saveState();
  }

  @Override
  public long getContinuityId() {
    return store.getContinuityId() ^ state.integrityId;
  }

  @Override
  public long getIntegrityId() {
    return state.integrityId;
  }

  @Override
  public long getLossId() {
    return store.getLossId();
  }

  @Override
  public byte @Nullable [] getAttribute(String name) {
    return state.attributes.get(name);
  }

  @Override
  public void setAttribute(String name, byte[] value) {
    state.attributes.put(name, value);
    appendChange(() -> store.stateRecords.appendAttribute(state.handle, name, value));
  }

  @Override
  public Statistics getStatistics() {
    return state.getStatistics();
  }

  boolean isDropped() {
    return isDropped;
  }

  void markDropped() {
    isDropped = true;
  }

  @Override
  public boolean scanTable(long afterSequence, ChangeVisitor visitor) {
    return changes.scan(afterSequence, visitor);
  }

  /** Removes a key without leaves from memory. {@link #saveRegistry} must follow in this task. */
  void releaseOrdinal(int ordinal) {
    if ((keys.getFlags(ordinal) & HAS_COVERS) != 0) {
      state.coldKeyCount++;
    }
    changes.remove(keys.getSequence(ordinal));
    keys.removeEntry(ordinal);
  }

  /** Makes the durable {@code files} current, and appends them with the cold sequence. */
  void saveRegistry(List<RegistryFile> files) {
    registry.setFiles(files);
    state.registryFiles = files.stream().map(RegistryFile::getDescriptor).toList();
    appendChange(() -> store.stateRecords.appendRegistry(state));
  }

  /** Appends the ids and sequences of this copy. */
  void saveState() {
    appendChange(() -> store.stateRecords.appendShard(state));
  }

  /** Runs {@code appender}, whose records {@link #awaitSync()} then covers, unless dropped. */
  void appendChange(Runnable appender) {
    if (!isDropped) {
      appender.run();
      store.state.activity.markActive(state);
      lastChangeEndPosition = log.getEndPosition();
    }
  }

  /**
   * Forgets the keys and purge records that need a record in a damaged range of the log.
   *
   * @return whether there were any
   */
  boolean forgetRange(long fromPosition, long toPosition) {
    boolean hasLoss = purgeLog.forgetRange(fromPosition, toPosition);
    if (state.pages.getSizeBytes() > 0) {
      // Compaction may have moved a page of a lost document record to any later position.
      store.damage.reportDamage(log.getEndPosition());
    }
    for (int ordinal = 0; ordinal < keys.getOrdinalCount(); ordinal++) {
      long position = keys.getPosition(ordinal);
      boolean isLost =
          position != LogRecord.NO_POSITION && position >= fromPosition && position < toPosition;
      for (ArchiveTable.Entry entry : getNeededParts(ordinal, true)) {
        isLost |= entry.position() >= fromPosition && entry.position() < toPosition;
      }
      if (isLost) {
        forgetKey(ordinal);
        hasLoss = true;
      }
    }
    return hasLoss;
  }

  /** Forgets the key of {@code ordinal}, which needs the damaged {@code record}. */
  void reportLostKey(int ordinal, LogRecord record) {
    forgetKey(ordinal);
    store.damage.reportLoss(this, record);
  }

  DatabaseException createDroppedFailure() {
    return DatabaseException.createUnavailable("The copy of shard " + getShard() + " was removed.");
  }

  DatabaseException createDamageFailure() {
    return DatabaseException.createUnavailable("The copy of shard " + getShard() + " is damaged.");
  }

  private long getDigest(DocumentKey key, int ordinal) {
    if (ordinal >= 0) {
      return keys.getDigest(ordinal);
    }
    Document cold = registry.tryFindState(key);
    return cold == null ? UNKNOWN_DIGEST : cold.computeDigest();
  }

  /**
   * Returns the pages of {@code ordinal}, and with {@code needsFullHistory} its ARCHIVE records.
   */
  private List<ArchiveTable.Entry> getNeededParts(int ordinal, boolean needsFullHistory) {
    List<ArchiveTable.Entry> pages = state.pages.getEntries(ordinal);
    if (!needsFullHistory) {
      return pages;
    }
    List<ArchiveTable.Entry> parts = new ArrayList<>(pages);
    parts.addAll(state.archives.getEntries(ordinal));
    return parts;
  }

  private CompletableFuture<Document> finishLoad(int ordinal, DecodedState decoded) {
    return switch (decoded) {
      case DecodedState.Intact(Document document) -> CompletableFuture.completedFuture(document);
      case DecodedState.Damaged(LogRecord record) -> {
        reportLostKey(ordinal, record);
        yield CompletableFuture.failedFuture(createDamageFailure());
      }
    };
  }

  /**
   * Supersedes the key's state by the absent one, so that replay revives no older state. Its
   * records are wiped, because nobody would purge a document that appears to be absent.
   */
  void forgetKey(int ordinal) {
    // An archive can outlive the lost record of its document.
    long position = !keys.isFree(ordinal) ? state.getChainHead(ordinal) : LogRecord.NO_POSITION;
    if (position != LogRecord.NO_POSITION) {
      appendDocument(ordinal, null, Document.createAbsent(keys.getKey(ordinal)), position);
      store.damage.reportDamage(position + 1);
    }
  }

  private void appendDocument(
      int ordinal, @Nullable Document previous, Document document, long previousPosition) {
    if (!keys.isFree(ordinal)) {
      changes.remove(keys.getSequence(ordinal));
    }
    state.updateSequence = Math.max(state.updateSequence, state.baseSequence) + 1;
    DataRecords.appendDocument(
        log, state, ordinal, previous, document, previousPosition, suggestedPayload);
    suggestedPayload = null;
    changes.add(state.updateSequence, ordinal);
    store.state.activity.markActive(state);
    Document stored = DataRecords.unloadArchives(document);
    store.documentCache.offerDocument(
        stored, keys.getPosition(ordinal), keys.getSizeBytes(ordinal));
    lastChangeEndPosition = log.getEndPosition();
    writeListener.handleWrite(state.updateSequence, stored);
  }

  private void checkTransition(long storedDigest, Document previous, Document next) {
    if (!previous.key().equals(next.key()) || previous.computeDigest() != storedDigest) {
      throw new IllegalStateException(
          "previous has digest %x, but shard %s holds %x"
              .formatted(previous.computeDigest(), getShard(), storedDigest));
    }
    if (!next.hasFullHistory()) {
      long[] previousIds = DataRecords.collectArchiveIds(previous);
      for (Leaf leaf : next.leaves()) {
        Archive archive = leaf.archive();
        if (archive.hashes() == null && Arrays.binarySearch(previousIds, archive.id()) < 0) {
          throw new IllegalStateException(
              "archive %x of next is neither loaded nor part of previous".formatted(archive.id()));
        }
      }
    }
  }
}
