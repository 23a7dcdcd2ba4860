package io.purgedb.coordinator.erasure;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.coordinator.changes.ChangeFeed;
import io.purgedb.coordinator.query.QueryService;
import io.purgedb.model.Document;
import io.purgedb.runtime.Futures;
import io.purgedb.selector.Selector;
import io.purgedb.shard.ChangeFilter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Turns the ids or the selector of an order into targets. Thread-safe. */
record TargetFinder(DatabaseInfo database, QueryService queries) {
  /**
   * A target and the state of its id.
   *
   * @param isMatch whether it has a revision that the order applies to
   */
  record Candidate(Target target, boolean isMatch, IdState state) {}

  private static final int MAX_IN_FLIGHT_COUNT = 256;

  /** Reads each of {@code ids} from a quorum. Without {@code selector}, any revision is a match. */
  CompletableFuture<List<Candidate>> readCandidates(List<String> ids, @Nullable Selector selector) {
    return mapInBatches(
        ids,
        id ->
            queries
                .getDocumentService()
                .read(database, id.getBytes(UTF_8), false)
                .thenApply(
                    document ->
                        new Candidate(
                            new Target(id, document.covers().getRootEpoch()),
                            document.leaves().stream()
                                .anyMatch(
                                    leaf -> selector == null || selector.matches(document, leaf)),
                            IdState.describeDocument(id, document))));
  }

  /** Opens a scan. Unlike the id index, the change feed includes tombstones and conflicts. */
  CompletableFuture<ChangeFeed> openScan(Selector selector, String since) {
    return queries.openChanges(
        database,
        new ChangeFeed.Options(
            since,
            Long.MAX_VALUE,
            Integer.MAX_VALUE,
            false,
            new ChangeFilter(null, selector, true)));
  }

  /** Returns the next matches of {@code scan} other than design documents; there may be none. */
  CompletableFuture<List<Target>> readMatches(ChangeFeed scan, Selector selector) {
    return scan.readBatch()
        .thenCompose(
            rows ->
                readCandidates(
                    rows.stream()
                        .map(row -> row.document().id())
                        .filter(id -> !Document.isDesignId(id))
                        .map(id -> new String(id, UTF_8))
                        .toList(),
                    selector))
        .thenApply(
            candidates ->
                candidates.stream().filter(Candidate::isMatch).map(Candidate::target).toList());
  }

  /** Applies {@code action} to a bounded number of {@code inputs} at a time, until one fails. */
  static <T, R> CompletableFuture<List<R>> mapInBatches(
      List<T> inputs, Function<T, CompletableFuture<R>> action) {
    List<R> results = new ArrayList<>(inputs.size());
    CompletableFuture<?> last = completedFuture(null);
    for (int start = 0; start < inputs.size(); start += MAX_IN_FLIGHT_COUNT) {
      List<T> batch = inputs.subList(start, Math.min(inputs.size(), start + MAX_IN_FLIGHT_COUNT));
      last =
          last.thenCompose(
              _ ->
                  Futures.collectAll(batch.stream().map(action).toList())
                      .thenAccept(results::addAll));
    }
    return last.thenApply(_ -> results);
  }
}
