package io.purgedb.shard;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.netty.buffer.ByteBuf;
import io.purgedb.model.DiscardedHistory;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentCodec;
import io.purgedb.model.DocumentSizes;
import io.purgedb.model.Encoding;
import io.purgedb.model.HiddenIds;
import io.purgedb.model.RegistryRecords;
import io.purgedb.model.RestoreMerge;
import io.purgedb.replication.copy.ChunkTable;
import io.purgedb.replication.sync.ChangeCursors;
import io.purgedb.rule.IncomingRevision;
import io.purgedb.storage.ColdEntry;
import io.purgedb.storage.ShardStore;
import io.purgedb.transport.Codec;
import io.purgedb.transport.MethodId;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.PrimitiveIterator;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Pages through the stored states of one shard in ordinal order, which ends however fast the shard
 * changes, and then through its cold entries. In that order it misses no key that becomes cold
 * meanwhile, but it may return an earlier state of a key too, which a merge ignores. Every page
 * follows a barrier. Ordinals belong to one copy, so the others decline its cursor, and the reader
 * starts again if that copy fails.
 */
public final class StateScan implements ShardEvaluator<StateScan.Request, StateScan.Page> {
  /** What a scan returns. It never returns attachment chunks, which follow their owners. */
  public enum Scope {
    /** Every state, with its full history. */
    ALL,
    /** As {@link #ALL}, with the {@link RuleRecords}. */
    ALL_AND_RULES,
    /** As {@link #ALL}, with unsaved changes and pending leaves, for which it does not wait. */
    ALL_UNCONFIRMED,
    /** The covers and the {@link RegistryRecords}, without ids or content. */
    REGISTRY,
    /** The covers, and the states of hidden documents, which include unfinished erasure orders. */
    REGISTRY_AND_HIDDEN,
    /** The receipts and the unfinished erasure orders. */
    ERASURE_RECORDS,
    /** The {@link RuleRecords}. */
    RULES,
    /** The registered devices. */
    DEVICES,
    /** The {@link DiscardedHistory#markLeaves} of selectable documents. */
    LEAF_MARKERS;

    private boolean hasSavedDocuments() {
      return this == ALL || this == ALL_AND_RULES;
    }
  }

  /**
   * The ordinals from {@code nextOrdinal} up to {@code endOrdinal} of one copy are unread, and so
   * are its cold entries after {@code coldSequence} and through {@code endColdSequence}.
   *
   * @param startSequence the scan omits the states that have not changed after this sequence
   * @param head the position through which the finished scan has returned every change
   */
  public record Cursor(
      int copyIndex,
      long continuityId,
      int nextOrdinal,
      int endOrdinal,
      long coldSequence,
      long endColdSequence,
      long startSequence,
      ShardPosition head) {
    public static final Cursor START = createStart(ShardQuery.ANY_COPY);

    public static Cursor createStart(int copyIndex) {
      return new Cursor(copyIndex, 0, 0, 1, 0, 0, 0, ShardPosition.INITIAL);
    }

    private boolean isAtStart() {
      return head.sequences().length == 0;
    }

    public boolean isFinished() {
      return nextOrdinal >= endOrdinal && coldSequence >= endColdSequence;
    }

    private Cursor moveTo(int ordinal, long sequence, long endSequence) {
      return new Cursor(
          copyIndex, continuityId, ordinal, endOrdinal, sequence, endSequence, startSequence, head);
    }
  }

  /** The scan may omit the states that have not changed after {@code since}. */
  public record Request(Scope scope, Cursor cursor, ShardPosition since) {
    public Request(Scope scope, Cursor cursor) {
      this(scope, cursor, ShardPosition.INITIAL);
    }

    public static final Codec<Request> CODEC =
        new Codec<>(
            (buffer, request) -> {
              Encoding.writeString(buffer, request.scope().name());
              writeCursor(buffer, request.cursor());
              request.since().write(buffer);
            },
            buffer ->
                new Request(
                    Scope.valueOf(Encoding.readString(buffer)),
                    readCursor(buffer),
                    ShardPosition.read(buffer)));
  }

  public record Page(Cursor cursor, List<Document> documents) {
    public static final Codec<Page> CODEC =
        new Codec<>(
            (buffer, page) -> {
              writeCursor(buffer, page.cursor());
              DOCUMENTS.writer().accept(buffer, page.documents());
            },
            buffer -> new Page(readCursor(buffer), DOCUMENTS.reader().apply(buffer)));
  }

  public static final Codec<List<Document>> DOCUMENTS =
      Codec.createForList(DocumentCodec::writeKeyedDocument, DocumentCodec::readKeyedDocument);

  public static final ShardMethod<Request, Page> METHOD =
      ShardMethod.create(MethodId.SCAN_STATES, Request.CODEC, Page.CODEC)
          .withAffinity(ShardMethod.CopyAffinity.STRONG);

  // These bound the event loop time of one page.
  private static final int MAX_DOCUMENT_COUNT = 512;
  private static final int MAX_ORDINAL_COUNT = 1 << 17;
  private static final int MAX_SORTED_CHANGE_COUNT = 2048;

  private final ChangeCursors cursors;

  public StateScan(ChangeCursors cursors) {
    this.cursors = cursors;
  }

  @Override
  public boolean requiresSavedState(Request request) {
    return request.scope().hasSavedDocuments() || request.scope() == Scope.ERASURE_RECORDS;
  }

  @Override
  public boolean readsSelectableLeaves(Request request) {
    return request.scope().hasSavedDocuments();
  }

  @Override
  public CompletableFuture<Page> evaluate(Evaluation evaluation, Request request) {
    ShardStore copy = evaluation.getCopies().getFirst();
    int copyIndex = evaluation.getCopyIndex(copy);
    Cursor start =
        request.cursor().isAtStart()
            ? createCursor(copy, copyIndex, request.since())
            : request.cursor();
    if (start.continuityId() != copy.getContinuityId()
        || start.copyIndex() != copyIndex
        || start.nextOrdinal() < 0
        || start.endOrdinal() > copy.getOrdinalCount()) {
      evaluation.declineCopy(copy);
      return completedFuture(new Page(start, List.of()));
    }
    return start.nextOrdinal() < start.endOrdinal()
        ? readOrdinals(evaluation.getLoader(), copy, request.scope(), start)
        : readColdEntries(copy, start);
  }

  private Cursor createCursor(ShardStore copy, int copyIndex, ShardPosition since) {
    long startSequence = ChangeScan.getStartSequence(cursors, copy, copyIndex, since);
    ShardPosition head =
        ShardPosition.INITIAL.advanceToHead(copyIndex, cursors.getPeerCursors(copy.getShard()));
    return new Cursor(
        copyIndex,
        copy.getContinuityId(),
        0,
        copy.getOrdinalCount(),
        startSequence,
        0,
        startSequence,
        head);
  }

  private static CompletableFuture<Page> readColdEntries(ShardStore copy, Cursor start) {
    return copy.readColdEntries(start.coldSequence(), MAX_DOCUMENT_COUNT)
        .thenApply(
            page ->
                new Page(
                    start.moveTo(
                        start.nextOrdinal(), page.throughSequence(), start.endColdSequence()),
                    page.entries().stream().map(ColdEntry::state).toList()));
  }

  private static CompletableFuture<Page> readOrdinals(
      DocumentLoader loader, ShardStore copy, Scope scope, Cursor start) {
    long endColdSequence =
        switch (scope) {
          case ERASURE_RECORDS, RULES, DEVICES, LEAF_MARKERS -> 0;
          case ALL, ALL_AND_RULES, ALL_UNCONFIRMED, REGISTRY, REGISTRY_AND_HIDDEN ->
              copy.getColdSequence();
        };
    List<DocumentLoader.Target> targets = new ArrayList<>();
    IntArrayList ordinals = new IntArrayList();
    PrimitiveIterator.OfInt candidates = iterateOrdinals(copy, start);
    for (int visitedCount = 0;
        candidates.hasNext()
            && visitedCount < MAX_ORDINAL_COUNT
            && targets.size() < MAX_DOCUMENT_COUNT;
        visitedCount++) {
      int ordinal = candidates.nextInt();
      if (isCandidate(copy, ordinal, scope)
          && copy.getUpdateSequence(ordinal) > start.startSequence()) {
        targets.add(new DocumentLoader.Target(copy, copy.getKey(ordinal)));
        ordinals.add(ordinal);
      }
    }
    // Element i is where the scan resumes after i targets.
    ordinals.add(candidates.hasNext() ? candidates.nextInt() : start.endOrdinal());
    List<Document> documents = new ArrayList<>();
    long[] sizeBytes = {0};
    return loader
        .visitHistories(
            targets,
            document -> {
              documents.add(document);
              sizeBytes[0] += DocumentSizes.estimateEncodedBytes(document);
              return sizeBytes[0] < loader.getMaxResponseBytes();
            })
        .thenApply(
            _ ->
                new Page(
                    start.moveTo(
                        ordinals.getInt(documents.size()), start.startSequence(), endColdSequence),
                    projectStates(documents, scope)));
  }

  /** Returns the unread ordinals in ascending order, or only the changed ones if those are few. */
  private static PrimitiveIterator.OfInt iterateOrdinals(ShardStore copy, Cursor start) {
    if (copy.estimateChangeCount(start.startSequence()) > MAX_SORTED_CHANGE_COUNT) {
      return IntStream.range(start.nextOrdinal(), start.endOrdinal()).iterator();
    }
    IntArrayList changed = new IntArrayList();
    copy.scanChanges(start.startSequence(), (_, ordinal) -> changed.add(ordinal));
    return changed
        .intStream()
        .filter(ordinal -> ordinal >= start.nextOrdinal() && ordinal < start.endOrdinal())
        .sorted()
        .iterator();
  }

  private static boolean isCandidate(ShardStore copy, int ordinal, Scope scope) {
    int mask =
        switch (scope) {
          case ALL, ALL_AND_RULES, ALL_UNCONFIRMED -> ShardStore.HAS_COVERS | ShardStore.HAS_LEAVES;
          case REGISTRY, REGISTRY_AND_HIDDEN -> ShardStore.HAS_COVERS | ShardStore.IS_LOCAL;
          case ERASURE_RECORDS, DEVICES -> ShardStore.IS_LOCAL;
          case RULES -> ShardStore.IS_RULE;
          case LEAF_MARKERS -> ShardStore.HAS_LEAVES;
        };
    int flags = copy.getFlags(ordinal);
    return (flags & mask) != 0
        && (scope == Scope.RULES
            || scope == Scope.ALL_AND_RULES
            || (flags & ShardStore.IS_RULE) == 0)
        && !ChunkTable.isChunk(copy, ordinal);
  }

  /** Returns the parts of {@code documents} that are in {@code scope}. */
  public static List<Document> projectStates(List<Document> documents, Scope scope) {
    if (scope == Scope.LEAF_MARKERS) {
      return documents.stream()
          .filter(document -> IncomingRevision.isSelectable(document.id()))
          .flatMap(document -> DiscardedHistory.markLeaves(document).stream())
          .toList();
    }
    return documents.stream()
        .filter(document -> !RegistryRecords.isJobRecord(document))
        .filter(
            document -> scope != Scope.ERASURE_RECORDS || RegistryRecords.isErasureRecord(document))
        .filter(document -> scope != Scope.DEVICES || RegistryRecords.isDevice(document))
        .map(document -> projectState(hashLegacyCovers(document), scope))
        .filter(state -> !state.leaves().isEmpty() || !state.covers().isEmpty())
        .toList();
  }

  private static Document hashLegacyCovers(Document document) {
    return new Document(
        document.key(),
        document.id(),
        document.leaves(),
        document.covers().hashLegacyRevisions(document.id()),
        document.version(),
        document.stemVersion());
  }

  private static Document projectState(Document document, Scope scope) {
    return scope.hasSavedDocuments()
            || scope == Scope.ALL_UNCONFIRMED
            || scope == Scope.DEVICES
            || RegistryRecords.isPermanent(document)
            || (scope != Scope.REGISTRY && HiddenIds.isHidden(document.id()))
        ? document
        : RestoreMerge.createRegistryEntry(document);
  }

  private static void writeCursor(ByteBuf buffer, Cursor cursor) {
    buffer.writeByte(cursor.copyIndex()).writeLong(cursor.continuityId());
    buffer.writeInt(cursor.nextOrdinal()).writeInt(cursor.endOrdinal());
    buffer.writeLong(cursor.coldSequence()).writeLong(cursor.endColdSequence());
    cursor.head().write(buffer.writeLong(cursor.startSequence()));
  }

  private static Cursor readCursor(ByteBuf buffer) {
    return new Cursor(
        buffer.readByte(),
        buffer.readLong(),
        buffer.readInt(),
        buffer.readInt(),
        buffer.readLong(),
        buffer.readLong(),
        buffer.readLong(),
        ShardPosition.read(buffer));
  }
}
