package io.purgedb.coordinator.search;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.coordinator.fanout.FanOut;
import io.purgedb.coordinator.find.SupersededRowFilter;
import io.purgedb.index.search.SortOrder;
import io.purgedb.model.Chunks;
import io.purgedb.model.Document;
import io.purgedb.model.Leaf;
import io.purgedb.shard.SearchHits;
import io.purgedb.shard.SearchHits.Hit;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Joins the hits of one page with their documents, which may have changed since the ranking.
 *
 * <p>A first pass reads every document, and ranks it by that revision. Unless one batch has them
 * all, it spools them, and a second pass reads them again to check each in the batch that sends it.
 * A hit that has meanwhile moved out of its batch is sent with its spooled revision. If that must
 * not be returned any more, the hit has its current revision, and is out of order.
 */
final class RankedHitCursor implements SearchHits.HitCursor {
  private static final int MAX_SPOOLED_BATCH_BYTES = 4 << 20;

  record RankedHit(SortOrder.Position position, Hit hit) {}

  /** {@code entry} is null unless {@code document} is spooled in the revision of the hit. */
  private record LoadedHit(
      RankedHit ranked, Document document, SpooledDocuments.@Nullable Entry entry) {}

  private record SpooledHit(RankedHit ranked, SpooledDocuments.Entry entry) {}

  private record MovedHit(SpooledHit former, LoadedHit current) {}

  private final FanOut fanOut;
  private final SortOrder order;
  private final SpooledDocuments spooledDocuments;
  private final Function<Document, @Nullable RankedHit> matcher;
  private final SupersededRowFilter supersededRows;
  private final DatabaseInfo database;
  private final BitSet shards;

  /** The hits that the first pass has yet to read. */
  private final Deque<RankedHit> unreadHits;

  /** In rank order once {@link #unreadHits} is empty. */
  private final List<SpooledHit> spooledHits = new ArrayList<>();

  private SortOrder.@Nullable Position lastConsumedPosition;

  /**
   * @param matcher returns the hit for the winner of a document, or null if that does not match
   * @param shards those that the search reads
   */
  RankedHitCursor(
      FanOut fanOut,
      SortOrder order,
      List<RankedHit> hits,
      SpooledDocuments spooledDocuments,
      Function<Document, @Nullable RankedHit> matcher,
      SupersededRowFilter supersededRows,
      DatabaseInfo database,
      BitSet shards) {
    this.fanOut = fanOut;
    this.order = order;
    this.unreadHits = new ArrayDeque<>(hits);
    this.spooledDocuments = spooledDocuments;
    this.matcher = matcher;
    this.supersededRows = supersededRows;
    this.database = database;
    this.shards = shards;
  }

  @Override
  public Stream<byte[]> streamRemainingIds() {
    return (unreadHits.isEmpty()
            ? spooledHits.stream().map(SpooledHit::ranked)
            : unreadHits.stream())
        .map(ranked -> ranked.hit().id());
  }

  @Override
  public boolean isExhausted() {
    return unreadHits.isEmpty() && spooledHits.isEmpty();
  }

  @Override
  public CompletableFuture<Void> consumeBatch(
      List<Document> documents, boolean needsChunks, BiPredicate<Hit, Document> consumer) {
    if (unreadHits.isEmpty()) {
      return checkSpooledHits(documents, needsChunks)
          .thenCompose(batch -> consumeInOrder(batch, consumer));
    }
    List<LoadedHit> batch = new ArrayList<>(documents.size());
    for (Document document : documents) {
      RankedHit current = updateHit(unreadHits.removeFirst(), document);
      if (current != null) {
        batch.add(new LoadedHit(current, document, null));
      }
    }
    return isExhausted() ? consumeInOrder(batch, consumer) : spoolHits(batch);
  }

  /** Returns the hit for the winner of {@code document}, or null if that does not match. */
  private @Nullable RankedHit updateHit(RankedHit former, Document document) {
    Leaf winner = document.getWinner();
    if (winner == null) {
      return null;
    }
    return winner.revision().equals(former.hit().revision()) ? former : matcher.apply(document);
  }

  private CompletableFuture<Void> spoolHits(List<LoadedHit> hits) {
    List<Document> documents =
        hits.stream().filter(hit -> hit.entry() == null).map(LoadedHit::document).toList();
    return supersededRows
        .recordOrders(database, shards)
        .thenCompose(
            _ ->
                fanOut.offloadTask(
                    () -> {
                      Iterator<SpooledDocuments.Entry> entries =
                          spooledDocuments.addDocuments(documents).iterator();
                      for (LoadedHit hit : hits) {
                        spooledHits.add(
                            new SpooledHit(
                                hit.ranked(),
                                Objects.requireNonNullElseGet(hit.entry(), entries::next)));
                      }
                      if (unreadHits.isEmpty()) {
                        spooledHits.sort(
                            Comparator.comparing(hit -> hit.ranked().position(), order));
                      }
                      return null;
                    }));
  }

  /** Removes the spooled hits of a prefix of {@code documents}, and returns those to send. */
  private CompletableFuture<List<LoadedHit>> checkSpooledHits(
      List<Document> documents, boolean needsChunks) {
    int hitCount = 0;
    for (long sizeBytes = 0; hitCount < documents.size() && sizeBytes < MAX_SPOOLED_BATCH_BYTES; ) {
      sizeBytes += spooledHits.get(hitCount++).entry().length();
    }
    List<SpooledHit> formerHits = List.copyOf(spooledHits.subList(0, hitCount));
    spooledHits.subList(0, hitCount).clear();
    List<LoadedHit> batch = new ArrayList<>(hitCount);
    List<MovedHit> movedHits = new ArrayList<>();
    for (int index = 0; index < hitCount; index++) {
      Document document = documents.get(index);
      SpooledHit former = formerHits.get(index);
      RankedHit current = updateHit(former.ranked(), document);
      if (current == null) {
        continue;
      }
      if (current.hit().revision().equals(former.ranked().hit().revision())) {
        batch.add(new LoadedHit(current, document, former.entry()));
      } else if (isInBatchRange(current.position())) {
        batch.add(new LoadedHit(current, document, null));
      } else {
        movedHits.add(new MovedHit(former, new LoadedHit(current, document, null)));
      }
    }
    return selectRevisions(movedHits, needsChunks)
        .thenApply(
            selected -> {
              batch.addAll(selected);
              return batch;
            });
  }

  private boolean isInBatchRange(SortOrder.Position position) {
    return (lastConsumedPosition == null || order.compare(lastConsumedPosition, position) < 0)
        && (spooledHits.isEmpty()
            || order.compare(position, spooledHits.getFirst().ranked().position()) < 0);
  }

  private CompletableFuture<List<LoadedHit>> selectRevisions(
      List<MovedHit> movedHits, boolean needsChunks) {
    if (movedHits.isEmpty()) {
      return completedFuture(List.of());
    }
    return fanOut
        .offloadTask(() -> movedHits.stream().map(moved -> readHit(moved.former())).toList())
        .thenCompose(
            formerHits ->
                supersededRows
                    .selectKeys(database, formerHits.stream().map(LoadedHit::document).toList())
                    .thenApply(
                        permittedKeys -> {
                          List<LoadedHit> selected = new ArrayList<>(formerHits.size());
                          for (LoadedHit former : formerHits) {
                            LoadedHit current = movedHits.get(selected.size()).current();
                            boolean canSendFormer =
                                permittedKeys.contains(former.document().key())
                                    && (!needsChunks
                                        || retainsChunks(current.document(), former.document()));
                            selected.add(canSendFormer ? former : current);
                          }
                          return selected;
                        }));
  }

  /** A chunk that no leaf of {@code current} uses may be erased at any time. */
  private static boolean retainsChunks(Document current, Document former) {
    return Chunks.collectIds(current)
        .containsAll(Chunks.collectIds(Objects.requireNonNull(former.getWinner()).content()));
  }

  private LoadedHit readHit(SpooledHit hit) {
    return new LoadedHit(hit.ranked(), spooledDocuments.readDocument(hit.entry()), hit.entry());
  }

  private CompletableFuture<Void> consumeInOrder(
      List<LoadedHit> batch, BiPredicate<Hit, Document> consumer) {
    batch.sort(Comparator.comparing(loaded -> loaded.ranked().position(), order));
    int consumedCount = 0;
    for (boolean hasCapacity = true; hasCapacity && consumedCount < batch.size(); ) {
      LoadedHit loaded = batch.get(consumedCount++);
      lastConsumedPosition = loaded.ranked().position();
      hasCapacity = consumer.test(loaded.ranked().hit(), loaded.document());
    }
    return consumedCount == batch.size()
        ? completedFuture(null)
        : spoolHits(batch.subList(consumedCount, batch.size()));
  }
}
