package io.purgedb.index.search;

import io.purgedb.index.analysis.QueryMatcher;
import io.purgedb.index.segment.IndexMember;
import io.purgedb.index.segment.IndexResources;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import org.roaringbitmap.IntIterator;

/**
 * Loads the candidates that the postings cannot decide, and evaluates the query on their content. A
 * candidate that has changed since the search of the postings is evaluated in its new state.
 */
final class PhraseVerifier {
  /** The ordinals of one copy's candidates. */
  record Candidates(IndexMember member, IntIterator ordinals) {}

  private record Load(IndexMember member, CompletableFuture<Document> document) {}

  private static final int MAX_SHORT_SEARCH_SLICE_COUNT = 4;
  private static final int MAX_PENDING_LOAD_COUNT = 16;
  private static final int MAX_PENDING_BYTES = 1 << 20;

  private final IndexResources resources;
  private final QueryMatcher matcher;
  private final ArrayDeque<Candidates> remainingCandidates;
  private final ObjIntConsumer<DocumentKey> hitConsumer;
  private final Runnable checkActive;
  private final ArrayDeque<Load> loads = new ArrayDeque<>();
  private final BitSet failedShards = new BitSet();
  private final CompletableFuture<BitSet> completion = new CompletableFuture<>();
  private boolean isMatcherStarted;
  private long loadedCount;
  private long sliceCount;
  private long maxDocumentBytes = 1;

  /**
   * {@code hitConsumer} receives the key and the shard index of each match. {@code checkActive}
   * throws to end the search.
   */
  PhraseVerifier(
      IndexResources resources,
      QueryMatcher matcher,
      List<Candidates> candidates,
      ObjIntConsumer<DocumentKey> hitConsumer,
      Runnable checkActive) {
    this.resources = resources;
    this.matcher = matcher;
    this.remainingCandidates = new ArrayDeque<>(candidates);
    this.hitConsumer = hitConsumer;
    this.checkActive = checkActive;
  }

  /** Returns the indexes of the shards whose copies failed to load a candidate. */
  CompletableFuture<BitSet> verifyCandidates() {
    scheduleSlice(CompletableFuture.completedFuture(null));
    return completion;
  }

  private void scheduleSlice(CompletableFuture<?> prerequisite) {
    prerequisite
        .handle((_, _) -> null)
        .thenCompose(_ -> queueSlice())
        .exceptionally(
            failure -> {
              completion.completeExceptionally(failure);
              return null;
            });
  }

  /** Otherwise each step of another query would wait behind a slice of every long search. */
  private CompletableFuture<Void> queueSlice() {
    Supplier<CompletableFuture<Void>> slice =
        () -> CompletableFuture.runAsync(this::runSlice, resources.loop);
    return ++sliceCount <= MAX_SHORT_SEARCH_SLICE_COUNT
        ? slice.get()
        : resources.longSearchSlices.submitTask(slice);
  }

  private void runSlice() {
    checkActive.run();
    startLoads();
    while (!loads.isEmpty() && loads.element().document.isDone() && !resources.loop.shouldYield()) {
      if (runStep(loads.element())) {
        loads.remove();
        startLoads();
      }
    }
    if (loads.isEmpty()) {
      completion.complete(failedShards);
    } else {
      scheduleSlice(loads.element().document);
    }
  }

  /** Returns whether the evaluation of the completed {@code load} has finished. */
  private boolean runStep(Load load) {
    if (load.document.isCompletedExceptionally()) {
      DatabaseException.requireStatus(load.document.exceptionNow(), 503);
      failedShards.set(load.member.shard);
      return true;
    }
    Document document = load.document.resultNow();
    if (!isMatcherStarted) {
      matcher.startDocument(document);
      loadedCount++;
      maxDocumentBytes = Math.max(maxDocumentBytes, document.getContentSizeBytes());
    }
    isMatcherStarted = !matcher.runStep();
    if (!isMatcherStarted && matcher.isMatch()) {
      hitConsumer.accept(document.key(), load.member.shard);
    }
    return !isMatcherStarted;
  }

  /** Reads ahead only while the latest load waits for the disk. */
  private void startLoads() {
    int loadLimit =
        Math.clamp(
            Math.min(loadedCount, MAX_PENDING_BYTES / maxDocumentBytes), 1, MAX_PENDING_LOAD_COUNT);
    while (!remainingCandidates.isEmpty()
        && loads.size() < loadLimit
        && (loads.isEmpty() || !loads.getLast().document.isDone())) {
      Candidates next = remainingCandidates.element();
      IndexMember member = next.member;
      if (member.isClosed || failedShards.get(member.shard) || !next.ordinals.hasNext()) {
        remainingCandidates.remove();
      } else {
        loads.add(new Load(member, loadSynced(member, next.ordinals.next())));
      }
    }
  }

  /** A count is evidence of the copy's state, so it must not depend on an unsynced change. */
  private static CompletableFuture<Document> loadSynced(IndexMember member, int ordinal) {
    DocumentKey key = member.copy.getKey(ordinal);
    return member
        .copy
        .load(key, false)
        .thenCompose(document -> member.copy.awaitSync(key).thenApply(_ -> document));
  }
}
