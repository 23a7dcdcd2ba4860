package io.purgedb.shard;

import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentSizes;
import io.purgedb.model.Encoding;
import io.purgedb.replication.sync.ChangeCursors;
import io.purgedb.storage.ShardStore;
import io.purgedb.transport.Codec;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Returns the documents with a leaf below a fence number that changed after a sequence of one
 * particular copy. No other copy answers in its place, because this one may be the only holder of a
 * leaf.
 */
public final class LateLeafScan
    implements ShardEvaluator<LateLeafScan.Parameters, List<LateLeafScan.Page>> {
  /** {@code startSequences} is by shard index, and exclusive. */
  public record Parameters(int copyIndex, int fenceNumber, long[] startSequences) {}

  /** The next page starts after {@code lastSequence}. */
  public record Page(int shard, boolean isComplete, long lastSequence, List<Document> documents) {}

  public static final ShardMethod<Parameters, List<Page>> METHOD =
      ShardMethod.create(
              125,
              new Codec<>(
                  (buffer, parameters) ->
                      Encoding.writeLongs(
                          buffer
                              .writeByte(parameters.copyIndex())
                              .writeInt(parameters.fenceNumber()),
                          parameters.startSequences()),
                  buffer ->
                      new Parameters(
                          buffer.readByte(), buffer.readInt(), Encoding.readLongs(buffer))),
              Codec.createForList(
                  (buffer, page) -> {
                    buffer.writeInt(page.shard()).writeBoolean(page.isComplete());
                    StateScan.DOCUMENTS
                        .writer()
                        .accept(buffer.writeLong(page.lastSequence()), page.documents());
                  },
                  buffer ->
                      new Page(
                          buffer.readInt(),
                          buffer.readBoolean(),
                          buffer.readLong(),
                          StateScan.DOCUMENTS.reader().apply(buffer))))
          .withAffinity(ShardMethod.CopyAffinity.STRONG);

  /** Bounds the event loop time of one page. */
  private static final int MAX_CHANGE_COUNT = 2048;

  private final ChangeCursors cursors;

  public LateLeafScan(ChangeCursors cursors) {
    this.cursors = cursors;
  }

  @Override
  public CompletableFuture<List<Page>> evaluate(Evaluation evaluation, Parameters parameters) {
    return evaluation.<Page>mapCopies(
        copy ->
            evaluation.getCopyIndex(copy) == parameters.copyIndex()
                ? new PageReader(copy, parameters.fenceNumber())
                    .readPage(
                        evaluation.getLoader(),
                        parameters.startSequences()[copy.getShard().index()])
                : CompletableFuture.failedFuture(
                    DatabaseException.createUnavailable("The scan needs another copy.")));
  }

  private final class PageReader {
    private final ShardStore copy;
    private final int fenceNumber;
    private final List<DocumentLoader.Target> targets = new ArrayList<>();
    private final LongArrayList targetSequences = new LongArrayList();
    private final List<Document> documents = new ArrayList<>();
    private long lastSequence;
    private int changeCount;
    private int visitedCount;
    private long sizeBytes;

    PageReader(ShardStore copy, int fenceNumber) {
      this.copy = copy;
      this.fenceNumber = fenceNumber;
    }

    CompletableFuture<@Nullable Page> readPage(DocumentLoader loader, long requestedSequence) {
      long startSequence = cursors.clampSequence(copy.getShard(), requestedSequence);
      boolean reachesHead =
          copy.scanChanges(
              startSequence > copy.getUpdateSequence() ? 0 : startSequence, this::visitChange);
      int shard = copy.getShard().index();
      return loader
          .visitHistories(targets, document -> addDocument(document) < loader.getMaxResponseBytes())
          .thenApply(
              _ ->
                  visitedCount < targets.size()
                      ? new Page(shard, false, targetSequences.getLong(visitedCount - 1), documents)
                      : new Page(shard, reachesHead, lastSequence, documents));
    }

    private boolean visitChange(long sequence, int ordinal) {
      lastSequence = sequence;
      if (!ChangeScan.isHidden(copy, ordinal)) {
        targets.add(new DocumentLoader.Target(copy, copy.getKey(ordinal)));
        targetSequences.add(sequence);
      }
      return ++changeCount < MAX_CHANGE_COUNT;
    }

    /** Returns the size of the documents so far. */
    private long addDocument(Document document) {
      visitedCount++;
      if (document.leaves().stream()
          .anyMatch(leaf -> leaf.fences().getLatestNumber() < fenceNumber)) {
        documents.add(document);
        sizeBytes += DocumentSizes.estimateEncodedBytes(document);
      }
      return sizeBytes;
    }
  }
}
