package io.purgedb.erasure;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.purgedb.cluster.ClusterMetadata;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.LegalHoldRules;
import io.purgedb.cluster.MetadataCommand;
import io.purgedb.cluster.MetadataService;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Partition;
import io.purgedb.rule.HoldScope;
import io.purgedb.rule.LegalHold;
import io.purgedb.runtime.EventLoop;
import io.purgedb.selector.Selector;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Places and releases legal holds. Thread-safe. */
public final class LegalHoldService {
  /** A hold to place. It has {@code ids}, or else {@code selector}, {@code partition} or both. */
  public record HoldRequest(
      String name,
      String reference,
      String user,
      boolean blocksReads,
      List<String> ids,
      @Nullable Selector selector,
      @Nullable Partition partition) {}

  /** {@code unknownIds} have no revision and were never purged. */
  public record PlacedHold(LegalHold hold, List<String> unknownIds) {}

  private static final Selector ALL_DOCUMENTS =
      Selector.parseExact("{\"_id\":{\"$exists\":true}}".getBytes(UTF_8));

  private final EventLoop loop;
  private final MetadataService metadata;
  private final ErasureService erasures;

  public LegalHoldService(EventLoop loop, MetadataService metadata, ErasureService erasures) {
    this.loop = loop;
    this.metadata = metadata;
    this.erasures = erasures;
  }

  /**
   * Completes once the hold applies to every later request, and no earlier order can purge a
   * document that it counts. Repeating it changes nothing. Fails with status 409 if the name has
   * another hold, and with 400 if the selector would miss a document.
   */
  public CompletableFuture<PlacedHold> placeHold(DatabaseInfo database, HoldRequest request) {
    return erasures
        .previewOrder(database, createCountScope(request))
        .thenCompose(
            count ->
                submitHold(metadata.getCurrent(), database, request, count)
                    .exceptionallyCompose(
                        failure -> {
                          // An overlapping request may have stored the same hold with its own time.
                          DatabaseException.requireStatus(failure, 409);
                          return metadata
                              .readLatest()
                              .thenCompose(latest -> submitHold(latest, database, request, count));
                        }))
        .thenCompose(placed -> recountMatches(database, request, placed));
  }

  /**
   * Lowers the count by what was purged or edited before the hold took effect. A document that has
   * entered the scope since the first count may as well have followed the hold.
   */
  private CompletableFuture<PlacedHold> recountMatches(
      DatabaseInfo database, HoldRequest request, PlacedHold placed) {
    return erasures
        .awaitPreparedOrders(database)
        .thenCompose(
            _ ->
                erasures.previewOrder(
                    metadata.getCurrent().getCurrentState(database), createCountScope(request)))
        .thenCompose(
            count -> {
              if (count.matchedCount() >= placed.hold.matchedCount()) {
                return CompletableFuture.completedFuture(placed);
              }
              LegalHold hold = placed.hold.withMatchedCount(count.matchedCount());
              ClusterMetadata state = metadata.getCurrent();
              CompletableFuture<?> update =
                  hold.hasLowerCountThan(
                          state.getCurrentState(database).getHolds().findHold(hold.name()))
                      ? submitChange(database, hold.name(), hold.formatJson())
                      : CompletableFuture.completedFuture(null);
              return update.thenApply(_ -> new PlacedHold(hold, placed.unknownIds));
            });
  }

  private CompletableFuture<PlacedHold> submitHold(
      ClusterMetadata state,
      DatabaseInfo database,
      HoldRequest request,
      ErasureService.DryRun count) {
    return CompletableFuture.completedFuture(state.getCurrentState(database))
        .thenComposeAsync(current -> loop.offload(() -> createHold(current, request, count)), loop)
        .thenCompose(
            placed ->
                submitChange(database, request.name, placed.hold.formatJson())
                    .thenApply(_ -> placed));
  }

  /**
   * Ends the hold {@code name}. Returns whether the saved orders have purged the targets that only
   * this hold retained; otherwise they do so later.
   */
  public CompletableFuture<Boolean> releaseHold(DatabaseInfo database, String name) {

    return submitChange(database, name, null)
        .thenCompose(
            state ->
                erasures
                    .purgeRetainedTargets(state.findDatabase(database.id()).orElse(database))
                    .handle((_, failure) -> failure == null));
  }

  private CompletableFuture<ClusterMetadata> submitChange(
      DatabaseInfo database, String name, @Nullable String json) {
    return metadata.submit(
        new MetadataCommand.SetDatabaseProperty(
            database.id(), LegalHoldRules.PROPERTY_PREFIX + name, json));
  }

  private static ErasureService.Scope createCountScope(HoldRequest request) {
    return request.ids.isEmpty()
        ? new ErasureService.SelectorScope(
                Objects.requireNonNullElse(request.selector, ALL_DOCUMENTS),
                /* maxMatchCount= */ 0,
                true)
            .withPartition(request.partition)
        : new ErasureService.IdScope(request.ids);
  }

  private PlacedHold createHold(
      DatabaseInfo database, HoldRequest request, ErasureService.DryRun count) {
    count.unknownIds().forEach(OrderPlanner::requireNoPadding);
    HoldScope scope =
        request.ids.isEmpty()
            ? HoldScope.createForMatches(database.hashKey(), request.partition, request.selector)
            : HoldScope.createForIds(database.hashKey(), request.ids);
    LegalHold hold = database.getHolds().findHold(request.name);
    if (hold == null) {
      hold =
          new LegalHold(
              request.name,
              request.reference,
              request.user,
              OrderRecord.formatTime(loop),
              request.blocksReads,
              count.matchedCount(),
              scope);
    } else if (!hold.scope().equals(scope)
        || !hold.reference().equals(request.reference)
        || hold.blocksReads() != request.blocksReads) {
      throw LegalHoldRules.createNameConflict();
    }
    return new PlacedHold(hold, count.unknownIds());
  }
}
