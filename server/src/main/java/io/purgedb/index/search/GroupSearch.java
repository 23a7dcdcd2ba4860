package io.purgedb.index.search;

import io.purgedb.index.feed.ManagedIndex;
import io.purgedb.index.feed.ManagedIndex.FedCopy;
import io.purgedb.index.search.TextSearch.SectionHits;
import io.purgedb.index.segment.IndexMember;
import io.purgedb.index.segment.IndexResources;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Waits until some copies of one text index are current, and then searches them together. */
public final class GroupSearch {
  private final ManagedIndex index;
  private final SearchRequest request;
  private final @Nullable SearchResult[] results;

  /** By position in {@link #results}. A copy that cannot answer is replaced by null. */
  private final @Nullable FedCopy[] copies;

  private final CompletableFuture<Void> current = new CompletableFuture<>();
  private int pendingCount;

  public GroupSearch(ManagedIndex index, SearchRequest request, @Nullable SearchResult[] results) {
    this.index = index;
    this.request = request;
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
  public CompletableFuture<Void> start(IndexResources resources) {
    long nowNanos = resources.loop.getNanos();
    pendingCount = 1;
    for (int position = 0; position < copies.length; position++) {
      FedCopy copy = copies[position];
      if (copy != null) {
        pendingCount++;
        awaitCopy(copy, position, nowNanos);
      }
    }
    countDown();
    return current.thenCompose(_ -> resources.submitQuery(this::searchCopies));
  }

  private void awaitCopy(FedCopy copy, int position, long nowNanos) {
    copy.feeder()
        .awaitCurrent(
            true,
            nowNanos,
            refusal -> {
              if (refusal != null) {
                copies[position] = null;
              }
              countDown();
            });
  }

  private void countDown() {
    if (--pendingCount == 0) {
      current.complete(null);
    }
  }

  private CompletableFuture<Void> searchCopies() {
    List<IndexMember> members = removeInvalidCopies();
    if (members.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    TextSearch search = new TextSearch(request, members);
    CompletableFuture<List<List<SectionHits>>> read = search.searchParts(index.segments);
    boolean isOffloaded = !read.isDone();
    return read.handle(
        (segmentHits, failure) -> {
          if (failure != null) {
            index.handleFailure(failure);
            return null;
          }
          if (isOffloaded) {
            removeInvalidCopies();
          }
          search.addSegmentHits(segmentHits);
          for (int position = 0; position < copies.length; position++) {
            FedCopy copy = copies[position];
            if (copy != null) {
              results[position] = search.createResult(copy.member().shard);
            }
          }
          return null;
        });
  }

  /** Returns the members of the remaining copies. */
  private List<IndexMember> removeInvalidCopies() {
    List<IndexMember> members = new ArrayList<>(copies.length);
    for (int position = 0; position < copies.length; position++) {
      FedCopy copy = copies[position];
      if (copy != null && copy.feeder().checkIntegrity()) {
        members.add(copy.member());
      } else {
        copies[position] = null;
      }
    }
    return members;
  }
}
