package io.purgedb.coordinator.search;

import io.purgedb.coordinator.find.SupersededRowFilter;
import io.purgedb.index.search.SortOrder;
import io.purgedb.model.Document;
import io.purgedb.model.Leaf;
import io.purgedb.runtime.Futures;
import io.purgedb.shard.SearchHits;
import io.purgedb.shard.SearchHits.Hit;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Joins the hits of one page with their documents, which may have changed since the ranking.
 *
 * <p>Each batch is sorted by its current revisions. A hit that has moved into another batch keeps
 * the revision and the sort values that ranked it, unless a purge may have erased those.
 */
final class RankedHitCursor implements SearchHits.HitCursor {
  private static final int MAX_CONCURRENT_READ_COUNT = 16;

  record RankedHit(SortOrder.Position position, Hit hit) {}

  private record LoadedHit(RankedHit ranked, Document document) {}

  private record MovedHit(RankedHit former, LoadedHit current) {}

  private final SortOrder order;
  private final Deque<RankedHit> remainingHits;
  private final Function<Document, @Nullable RankedHit> matcher;
  private final Function<byte[], CompletableFuture<Document>> stateReader;
  private SortOrder.@Nullable Position lastConsumedPosition;

  /**
   * @param matcher returns the hit for the winner of a document, or null if that does not match
   * @param stateReader returns the document of an id with its covers and its history
   */
  RankedHitCursor(
      SortOrder order,
      List<RankedHit> hits,
      Function<Document, @Nullable RankedHit> matcher,
      Function<byte[], CompletableFuture<Document>> stateReader) {
    this.order = order;
    this.remainingHits = new ArrayDeque<>(hits);
    this.matcher = matcher;
    this.stateReader = stateReader;
  }

  @Override
  public Stream<byte[]> streamRemainingIds() {
    return remainingHits.stream().map(ranked -> ranked.hit().id());
  }

  @Override
  public boolean isExhausted() {
    return remainingHits.isEmpty();
  }

  @Override
  public CompletableFuture<Void> consumeBatch(
      List<Document> documents, BiPredicate<Hit, Document> consumer) {
    List<RankedHit> formerHits = new ArrayList<>(documents.size());
    documents.forEach(_ -> formerHits.add(remainingHits.removeFirst()));
    List<LoadedHit> batch = new ArrayList<>(documents.size());
    List<MovedHit> movedHits = new ArrayList<>();
    for (int index = 0; index < documents.size(); index++) {
      Document document = documents.get(index);
      RankedHit former = formerHits.get(index);
      Leaf winner = document.getWinner();
      if (winner != null && winner.revision().equals(former.hit().revision())) {
        batch.add(new LoadedHit(former, document));
        continue;
      }
      RankedHit current = winner == null ? null : matcher.apply(document);
      if (current != null && isInBatchRange(current.position())) {
        batch.add(new LoadedHit(current, document));
      } else if (current != null) {
        movedHits.add(new MovedHit(former, new LoadedHit(current, document)));
      }
    }
    return Futures.runInSequence(
            movedHits.stream().gather(Gatherers.windowFixed(MAX_CONCURRENT_READ_COUNT)).toList(),
            window ->
                Futures.collectAll(window.stream().map(this::selectRevision).toList())
                    .thenAccept(batch::addAll))
        .thenRun(() -> consumeInOrder(batch, consumer));
  }

  private boolean isInBatchRange(SortOrder.Position position) {
    return (lastConsumedPosition == null || order.compare(lastConsumedPosition, position) < 0)
        && (remainingHits.isEmpty()
            || order.compare(position, remainingHits.getFirst().position()) < 0);
  }

  private CompletableFuture<LoadedHit> selectRevision(MovedHit moved) {
    return stateReader
        .apply(moved.former().hit().id())
        .thenApply(
            state ->
                SupersededRowFilter.isUnpurged(state, moved.former().hit().revision())
                    ? new LoadedHit(moved.former(), moved.current().document())
                    : moved.current());
  }

  private void consumeInOrder(List<LoadedHit> batch, BiPredicate<Hit, Document> consumer) {
    batch.sort(Comparator.comparing(loaded -> loaded.ranked().position(), order));
    int consumedCount = 0;
    for (boolean hasCapacity = true; hasCapacity && consumedCount < batch.size(); ) {
      LoadedHit loaded = batch.get(consumedCount++);
      lastConsumedPosition = loaded.ranked().position();
      hasCapacity = consumer.test(loaded.ranked().hit(), loaded.document());
    }
    for (LoadedHit loaded : batch.subList(consumedCount, batch.size()).reversed()) {
      remainingHits.addFirst(loaded.ranked());
    }
  }
}
