package io.purgedb.coordinator.erasure;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.coordinator.changes.ChangeFeed;
import io.purgedb.coordinator.document.ReadWindow;
import io.purgedb.coordinator.query.QueryService;
import io.purgedb.model.Document;
import io.purgedb.selector.Selector;
import io.purgedb.shard.ChangeFilter;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/** Turns the ids or the selector of an order into targets. Thread-safe. */
record TargetFinder(DatabaseInfo database, QueryService queries) {
  /** A target and the state of its id. */
  record Candidate(Target target, IdState state) {
    boolean isMatch() {
      return state.state() == IdState.State.LIVE || state.state() == IdState.State.DELETED;
    }
  }

  CompletableFuture<List<Candidate>> readCandidates(List<String> ids) {
    return readDocuments(
        ids,
        false,
        (id, document) ->
            new Candidate(
                Target.createForDocument(id, document), IdState.describeDocument(id, document)));
  }

  /**
   * Opens a scan, or throws status 404 if the database was deleted or replaced. Unlike the id
   * index, the change feed includes tombstones and conflicts.
   */
  CompletableFuture<ChangeFeed> openScan(Selector selector, String since) {
    return queries.openChanges(
        queries.getMetadata().getCurrent().getCurrentState(database),
        new ChangeFeed.Options(
            since,
            Long.MAX_VALUE,
            Integer.MAX_VALUE,
            false,
            new ChangeFilter(null, selector, true)));
  }

  /** Returns the next matches of {@code scan}; there may be none. */
  CompletableFuture<List<Target>> readMatches(ChangeFeed scan, Selector selector) {
    return readRows(
            scan,
            (id, document) ->
                document.leaves().stream()
                    .filter(leaf -> selector.matches(document, leaf))
                    .findAny()
                    .map(_ -> Target.createForDocument(id, document)))
        .thenApply(targets -> targets.stream().flatMap(Optional::stream).toList());
  }

  /**
   * Applies {@link #readDocuments} to the next rows of {@code scan}, other than design documents.
   */
  <T> CompletableFuture<List<T>> readRows(ChangeFeed scan, BiFunction<String, Document, T> mapper) {
    return scan.readBatch()
        .thenCompose(
            rows ->
                readDocuments(
                    rows.stream()
                        .map(row -> row.document().id())
                        .filter(id -> !Document.isDesignId(id))
                        .map(id -> new String(id, UTF_8))
                        .distinct()
                        .toList(),
                    true,
                    mapper));
  }

  /** Reads each of {@code ids} from a quorum, and retains only the result of {@code mapper}. */
  private <T> CompletableFuture<List<T>> readDocuments(
      List<String> ids, boolean needsFullHistory, BiFunction<String, Document, T> mapper) {
    return ReadWindow.mapDocuments(
        queries.getDocumentService(),
        database,
        ids.stream().map(id -> id.getBytes(UTF_8)).toList(),
        needsFullHistory,
        (index, document) -> mapper.apply(ids.get(index), document));
  }
}
