package io.purgedb.index.search;

import io.purgedb.index.analysis.QueryMatcher;
import io.purgedb.index.analysis.TextAnalyzer;
import io.purgedb.index.feed.ManagedIndex;
import io.purgedb.index.feed.ManagedIndex.FedCopy;
import io.purgedb.index.search.TextSearch.SegmentHits;
import io.purgedb.index.segment.IndexMember;
import io.purgedb.index.segment.IndexResources;
import io.purgedb.model.DatabaseException;
import io.purgedb.runtime.EventLoop;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Searches some current copies of one text index together. */
public final class GroupSearch {
  /**
   * Ends a search for a phrase whose cancellation was lost. Every shard call has then timed out.
   */
  public static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(60);

  private final ManagedIndex index;
  private final SearchRequest request;
  private final QueryBounds bounds;
  private final @Nullable SearchResult[] results;

  /** By position in {@link #results}. A copy that cannot answer is replaced by null. */
  private final @Nullable FedCopy[] copies;

  public GroupSearch(ManagedIndex index, SearchRequest request, @Nullable SearchResult[] results) {
    this.index = index;
    this.request = request;
    this.bounds = QueryBounds.computeBounds(request.query());
    this.results = results;
    this.copies = new FedCopy[results.length];
  }

  /** Adds {@code copy}, or returns false if it belongs to another index. */
  public boolean tryAdd(int position, FedCopy copy) {
    boolean isMember = copy.index().equals(index);
    copies[position] = isMember ? copy : null;
    return isMember;
  }

  /** Completes when the result of each copy that can answer is stored at its position. */
  public CompletableFuture<Void> start(IndexResources resources, long requestNanos) {
    Runnable checkActive =
        () -> {
          if (request.isCancelled().getAsBoolean()
              || resources.loop.getNanos() - requestNanos > TIMEOUT_NANOS) {
            throw DatabaseException.createUnavailable(
                "The coordinator no longer awaits the search.");
          }
        };
    return bounds.isExact()
        ? searchCopies(resources, checkActive)
        : resources.submitPhraseSearch(
            () -> {
              checkActive.run();
              return searchCopies(resources, checkActive);
            });
  }

  private CompletableFuture<TextSearch> searchPostings(EventLoop loop) {
    List<IndexMember> members = removeInvalidCopies();
    TextSearch search = new TextSearch(request, bounds, members);
    if (members.isEmpty()) {
      return CompletableFuture.completedFuture(search);
    }
    CompletableFuture<List<SegmentHits>> read = search.searchParts(index.segments, loop);
    boolean isOffloaded = !read.isDone();
    return read.handle(
        (segmentHits, failure) -> {
          if (failure != null) {
            Arrays.fill(copies, null);
            index.handleFailure(failure);
            return search;
          }
          if (isOffloaded) {
            removeInvalidCopies();
          }
          search.addSegmentHits(segmentHits);
          return search;
        });
  }

  private CompletableFuture<Void> searchCopies(IndexResources resources, Runnable checkActive) {
    return index.segments.retainOrdinals(
        resources
            .submitQuery(() -> searchPostings(resources.loop))
            .thenCompose(search -> verifyCandidates(search, resources, checkActive)));
  }

  private CompletableFuture<Void> verifyCandidates(
      TextSearch search, IndexResources resources, Runnable checkActive) {
    if (search.getCandidates().isEmpty()) {
      storeResults(search);
      return CompletableFuture.completedFuture(null);
    }
    QueryMatcher matcher = new QueryMatcher((TextAnalyzer) index.analyzer, request.query());
    return new PhraseVerifier(
            resources, matcher, search.getCandidates(), search::addVerifiedHit, checkActive)
        .verifyCandidates()
        .thenAccept(failedShards -> storeVerifiedResults(search, failedShards));
  }

  private void storeVerifiedResults(TextSearch search, BitSet failedShards) {
    for (int position = 0; position < copies.length; position++) {
      FedCopy copy = copies[position];
      if (copy != null && failedShards.get(copy.member().shard)) {
        copies[position] = null;
      }
    }
    removeInvalidCopies();
    storeResults(search);
  }

  private void storeResults(TextSearch search) {
    for (int position = 0; position < copies.length; position++) {
      FedCopy copy = copies[position];
      if (copy != null) {
        results[position] = search.createResult(copy.member().shard);
      }
    }
  }

  /** Returns the members of the remaining copies. */
  private List<IndexMember> removeInvalidCopies() {
    List<IndexMember> members = new ArrayList<>(copies.length);
    for (int position = 0; position < copies.length; position++) {
      FedCopy copy = copies[position];
      if (copy != null && copy.feeder().checkValidity()) {
        members.add(copy.member());
      } else {
        copies[position] = null;
      }
    }
    return members;
  }
}
