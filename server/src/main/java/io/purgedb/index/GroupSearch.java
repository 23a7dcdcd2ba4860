package io.purgedb.index;

import io.purgedb.index.ManagedIndex.FedCopy;
import io.purgedb.index.TextSearch.SectionHits;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Waits until some copies of one text index are current, and then searches them together. */
final class GroupSearch {
  /** A copy that cannot answer is replaced by null. */
  private final List<@Nullable FedCopy> copies;

  private final SearchRequest request;
  private final CompletableFuture<Void> current = new CompletableFuture<>();
  private int pendingCount;

  GroupSearch(List<@Nullable FedCopy> copies, SearchRequest request) {
    this.copies = copies;
    this.request = request;
  }

  /** Returns a result for each copy, which is null if that copy cannot answer. */
  CompletableFuture<List<@Nullable SearchResult>> start(IndexResources resources) {
    long nowNanos = resources.loop.getNanos();
    pendingCount = 1;
    for (int position = 0; position < copies.size(); position++) {
      FedCopy copy = copies.get(position);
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
                copies.set(position, null);
              }
              countDown();
            });
  }

  private void countDown() {
    if (--pendingCount == 0) {
      current.complete(null);
    }
  }

  private CompletableFuture<List<@Nullable SearchResult>> searchCopies() {
    removeInvalidCopies();
    List<IndexMember> members = new ArrayList<>(copies.size());
    ManagedIndex openIndex = null;
    for (FedCopy copy : copies) {
      if (copy != null) {
        members.add(copy.member());
        openIndex = copy.index();
      }
    }
    if (openIndex == null) {
      return CompletableFuture.completedFuture(Collections.nCopies(copies.size(), null));
    }
    ManagedIndex index = openIndex;
    TextSearch search = new TextSearch(request, members);
    CompletableFuture<List<List<SectionHits>>> read = search.searchParts(index.segments);
    boolean isOffloaded = !read.isDone();
    return read.handle(
        (segmentHits, failure) -> {
          if (failure != null) {
            index.handleFailure(failure);
            return Collections.nCopies(copies.size(), null);
          }
          if (isOffloaded) {
            removeInvalidCopies();
          }
          search.addSegmentHits(segmentHits);
          List<@Nullable SearchResult> results = new ArrayList<>(copies.size());
          for (FedCopy copy : copies) {
            results.add(copy == null ? null : search.createResult(copy.member().shard));
          }
          return results;
        });
  }

  private void removeInvalidCopies() {
    copies.replaceAll(copy -> copy != null && copy.feeder().checkIntegrity() ? copy : null);
  }
}
