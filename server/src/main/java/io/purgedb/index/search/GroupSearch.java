package io.purgedb.index.search;

import io.purgedb.index.feed.ManagedIndex;
import io.purgedb.index.segment.IndexMember;
import io.purgedb.index.segment.IndexResources;
import io.purgedb.runtime.Futures;
import io.purgedb.runtime.scheduler.QueryTicket;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Searches some current copies of one text index together. */
public final class GroupSearch {
  /** A search that has waited this long for its turn is dropped, because its call has timed out. */
  private static final long MAX_WAIT_NANOS = TimeUnit.SECONDS.toNanos(60);

  private final long deadlineNanos;
  private final ManagedIndex index;
  private final SearchRequest request;
  private final IndexResources resources;
  private final List<ManagedIndex.FedCopy> copies = new ArrayList<>();

  private GroupSearch(ManagedIndex index, SearchRequest request, IndexResources resources) {
    this.deadlineNanos = resources.loop.getNanos() + MAX_WAIT_NANOS;
    this.index = index;
    this.request = request;
    this.resources = resources;
  }

  /** Returns one result for each index of {@code copies} that has a copy which can answer. */
  public static CompletableFuture<List<SearchResult>> searchCopies(
      List<ManagedIndex.@Nullable FedCopy> copies,
      SearchRequest request,
      QueryTicket ticket,
      IndexResources resources) {
    Map<ManagedIndex, GroupSearch> groups = new LinkedHashMap<>(4);
    for (ManagedIndex.FedCopy copy : copies) {
      if (copy != null) {
        groups
            .computeIfAbsent(copy.index(), index -> new GroupSearch(index, request, resources))
            .copies
            .add(copy);
      }
    }
    List<SearchResult> results = new ArrayList<>(groups.size());
    List<CompletableFuture<Void>> searches = new ArrayList<>(groups.size());
    for (GroupSearch group : groups.values()) {
      Supplier<CompletableFuture<Void>> search = () -> group.addResult(results, ticket);
      searches.add(
          request.mayTakeLong()
              ? resources.submitLongQuery(ticket, search)
              : resources.submitQuery(ticket, search));
    }
    return Futures.awaitAll(searches).thenApply(_ -> results);
  }

  private CompletableFuture<Void> addResult(List<SearchResult> results, QueryTicket ticket) {
    removeInvalidCopies();
    copies.removeIf(copy -> !copy.feeder().canStartRead());
    if (copies.isEmpty() || resources.loop.getNanos() - deadlineNanos > 0) {
      return CompletableFuture.completedFuture(null);
    }
    List<IndexMember> members = new ArrayList<>(copies.size());
    copies.forEach(copy -> members.add(copy.member()));
    TextSearch search = new TextSearch(request, index.segments, resources.loop, members, ticket);
    CompletableFuture<HitCollector> read = search.start();
    boolean isOffloaded = !read.isDone();
    CompletableFuture<Boolean> needsRepetition =
        read.handle(
            (collector, failure) -> {
              if (failure != null) {
                ticket.checkNotCancelled();
                index.handleFailure(failure);
                return false;
              }
              // The counts include the documents of a copy that can no longer answer.
              if (isOffloaded && removeInvalidCopies()) {
                return true;
              }
              results.add(search.createResult(collector));
              return false;
            });
    return index
        .segments
        .retainOrdinals(needsRepetition)
        .thenCompose(
            repeats ->
                repeats ? addResult(results, ticket) : CompletableFuture.completedFuture(null));
  }

  private boolean removeInvalidCopies() {
    return copies.removeIf(copy -> !copy.feeder().checkValidity());
  }
}
