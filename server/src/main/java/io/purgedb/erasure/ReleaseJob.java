package io.purgedb.erasure;

import io.purgedb.coordinator.job.Job;
import io.purgedb.coordinator.job.JobStore;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Completes a requested release of a saved order, so that no failure leaves it released on only
 * some shards. The state is the order's record. Like an {@link OrderJob}, it needs no fencing
 * token.
 */
record ReleaseJob(OrderResources resources, OrderRecords records, String orderId)
    implements Job<OrderRecord, ReleaseJob.Effect, ReleaseJob.Event>, JobStore<OrderRecord> {
  sealed interface Effect {}

  record ReleaseRule(OrderRecord order) implements Effect {}

  record CloseRelease() implements Effect {}

  sealed interface Event {}

  /** {@code release} is null if another owner has recorded it. */
  record Released(OrderRecord.@Nullable Release release) implements Event {}

  record Closed() implements Event {}

  @Override
  public Step<OrderRecord, Effect> step(OrderRecord order, @Nullable Event event) {
    return switch (event) {
      case null -> new Step<>(order, new ReleaseRule(order));
      case Released released -> new Step<>(order.withRelease(released.release), new CloseRelease());
      case Closed _ -> new Step<>(order, null);
    };
  }

  @Override
  public CompletableFuture<Event> runEffect(Effect effect, long fencingToken) {
    return switch (effect) {
      case ReleaseRule(OrderRecord order) ->
          resources
              .releaseRule(records.database(), order)
              .thenCompose(_ -> records.findRequestedRelease(orderId))
              .thenApply(release -> new Released(release.orElse(null)));
      case CloseRelease _ -> records.closeRelease(orderId).thenApply(_ -> new Closed());
    };
  }

  @Override
  public CompletableFuture<Ownership<OrderRecord>> acquireOwnership() {
    return records.readRecord(orderId).thenApply(order -> new Ownership<>(order, 0));
  }

  @Override
  public CompletableFuture<?> saveState(OrderRecord order, long fencingToken) {
    return records.mergeRecord(order);
  }
}
