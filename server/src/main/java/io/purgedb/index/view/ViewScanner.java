package io.purgedb.index.view;

import io.purgedb.index.buffer.PostingBuffer;
import io.purgedb.index.buffer.TermBuffer;
import io.purgedb.index.feed.ManagedIndex.FedCopy;
import io.purgedb.index.postings.IndexPart;
import io.purgedb.index.segment.IndexResources;
import io.purgedb.index.segment.Segment;
import io.purgedb.index.segment.SegmentIndex;
import io.purgedb.model.DatabaseException;
import io.purgedb.runtime.scheduler.QueryTicket;
import io.purgedb.script.Script;
import io.purgedb.script.ScriptQueue;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/**
 * Runs the view scans of one worker: short ones on its event loop, and the others on other threads.
 */
public final class ViewScanner {
  private static final int MAX_INLINE_RANGE_COUNT = 32;

  private final IndexResources resources;
  private final ScriptQueue scripts;
  private final BiConsumer<List<FedCopy>, String> invalidationListener;
  private final Map<IndexPart, ReductionCache> cachesByPart = new WeakHashMap<>();

  /** {@code invalidationListener} rebuilds the copies that it receives. */
  public ViewScanner(
      IndexResources resources,
      ScriptQueue scripts,
      BiConsumer<List<FedCopy>, String> invalidationListener) {
    this.resources = resources;
    this.scripts = scripts;
    this.invalidationListener = invalidationListener;
  }

  /**
   * Brings the view up to the state of its copy, and scans it.
   *
   * @param isUnreadable tests whether the caller would omit the rows of a document id. A failure of
   *     the map function on such a document does not fail the scan
   */
  public CompletableFuture<ViewPage> scanView(
      FedCopy fed,
      ViewRequest request,
      QueryTicket ticket,
      Function<String, CompletableFuture<Boolean>> isUnreadable) {
    return scanReadable(fed, request, ticket, isUnreadable, new HashSet<>());
  }

  private CompletableFuture<ViewPage> scanReadable(
      FedCopy fed,
      ViewRequest request,
      QueryTicket ticket,
      Function<String, CompletableFuture<Boolean>> isUnreadable,
      Set<String> unreadableIds) {
    return scanCurrent(fed, request, ticket, unreadableIds)
        .exceptionallyCompose(
            cause ->
                DatabaseException.unwrap(cause) instanceof MapFailureException failure
                    ? isUnreadable
                        .apply(failure.id)
                        .thenComposeAsync(
                            isOmitted -> {
                              if (!isOmitted) {
                                throw failure.error;
                              }
                              unreadableIds.add(failure.id);
                              return scanReadable(
                                  fed, request, ticket, isUnreadable, unreadableIds);
                            },
                            resources.loop)
                    : CompletableFuture.failedFuture(cause));
  }

  private CompletableFuture<ViewPage> scanCurrent(
      FedCopy fed, ViewRequest request, QueryTicket ticket, Set<String> unreadableIds) {
    ViewAnalyzer analyzer = (ViewAnalyzer) fed.index().analyzer;
    return fed.feeder()
        .awaitCurrent(true)
        .thenCompose(_ -> queueScan(fed, analyzer.getDefinition(), request, ticket, unreadableIds))
        .handle(
            (page, failure) -> {
              if (failure != null && !(DatabaseException.unwrap(failure) instanceof IOException)) {
                throw new CompletionException(DatabaseException.unwrap(failure));
              } else if (failure != null) {
                fed.index().handleFailure(failure);
              } else if (fed.feeder().checkIntegrity()) {
                if (page.isPresent()) {
                  return page.get();
                }
                analyzer.resetFailureCount();
                invalidationListener.accept(
                    List.of(fed), "it skipped documents after failures of its map function");
              }
              throw fed.feeder().createRefusal();
            });
  }

  private CompletableFuture<Optional<ViewPage>> queueScan(
      FedCopy fed,
      ViewDefinition definition,
      ViewRequest request,
      QueryTicket ticket,
      Set<String> unreadableIds) {
    if (request.groupLevel() == ViewRequest.NO_REDUCTION) {
      return resources.submitQuery(ticket, () -> startScan(fed, request, unreadableIds, null));
    }
    Script script = definition.findReduceScript(fed.index().databaseId);
    return script == null
        ? resources.submitLongQuery(
            ticket,
            () ->
                startScan(
                    fed,
                    request,
                    unreadableIds,
                    BuiltInReducer.findByName(definition.reduce()).orElseThrow()))
        : scripts.submitTask(
            script,
            () -> {
              ticket.checkNotCancelled();
              return startScan(
                  fed, request, unreadableIds, new ScriptReducer(scripts.getRunner(), script));
            });
  }

  private CompletableFuture<Optional<ViewPage>> startScan(
      FedCopy fed, ViewRequest request, Set<String> unreadableIds, @Nullable Reducer reducer) {
    if (!fed.feeder().canStartRead()) {
      throw fed.feeder().createRefusal();
    }
    SegmentIndex index = fed.index().segments;
    List<PartRows> parts = new ArrayList<>();
    for (PostingBuffer buffer : index.parts.buffers) {
      parts.add(PartRows.BufferRows.createSnapshot((TermBuffer) buffer, getCache(buffer)));
    }
    for (Segment segment : index.parts.segments) {
      parts.add(new PartRows.SegmentRows(segment, segment.liveBits.clone(), getCache(segment)));
    }
    boolean isShort =
        (reducer == null || reducer == BuiltInReducer.COUNT)
            && request.ranges().size() <= MAX_INLINE_RANGE_COUNT;
    return index.readParts(
        isShort,
        regions -> readPage(new ViewScan(request, parts, regions, reducer), unreadableIds));
  }

  private static Optional<ViewPage> readPage(ViewScan scan, Set<String> unreadableIds)
      throws IOException {
    try {
      return scan.readPage(unreadableIds);
    } catch (JacksonException _) {
      throw DatabaseException.createBadRequest(
          "A value of the view is nested too deeply for a reduction.");
    }
  }

  private ReductionCache getCache(IndexPart part) {
    return cachesByPart.compute(
        part,
        (_, cache) ->
            cache != null && cache.getRowCount() == part.documentCount
                ? cache
                : new ReductionCache(part.documentCount));
  }
}
