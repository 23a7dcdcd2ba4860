package io.purgedb.node;

import io.purgedb.cluster.ClusterMetadata;
import io.purgedb.cluster.MetadataService;
import io.purgedb.cluster.StoreIdentity;
import io.purgedb.runtime.EventLoop;
import io.purgedb.storage.Store;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Commits the {@link StoreIdentity} of one worker. Use it on the worker's loop. */
final class StoreRegistration {
  private static final long RETRY_DELAY_NANOS = Duration.ofMillis(200).toNanos();

  private final EventLoop loop;
  private final Store store;
  private final MetadataService metadata;
  private final StoreIdentity identity;
  private @Nullable ClusterMetadata appliedState;
  private boolean isSubmitting;

  StoreRegistration(EventLoop loop, Store store, MetadataService metadata, StoreIdentity identity) {
    this.loop = loop;
    this.store = store;
    this.metadata = metadata;
    this.identity = identity;
  }

  boolean isRegistered() {
    return appliedState != null && identity.isRegistered(appliedState);
  }

  /** Call it once the copies match {@code state}. */
  void setAppliedState(ClusterMetadata state) {
    appliedState = state;
    submitIfUnregistered();
  }

  private void submitIfUnregistered() {
    ClusterMetadata state = appliedState;
    if (isSubmitting
        || state == null
        || identity.isRegistered(state)
        || !state.listRemainingNodeIds().contains(identity.nodeId())) {
      return;
    }
    isSubmitting = true;
    metadata
        .readLatest()
        .thenComposeAsync(this::submitIfApplied, loop)
        .whenCompleteAsync((_, _) -> loop.schedule(RETRY_DELAY_NANOS, this::finishAttempt), loop);
  }

  /**
   * The commit removes the evidence of another store. So the loss of each copy that the other store
   * may have held, through {@code latest}, must be durable first.
   */
  private CompletableFuture<ClusterMetadata> submitIfApplied(ClusterMetadata latest) {
    if (identity.isRegistered(latest)
        || appliedState == null
        || appliedState.version() < latest.version()) {
      return CompletableFuture.completedFuture(latest);
    }
    return store
        .awaitSync()
        .thenCompose(_ -> metadata.submit(identity.createRegistrationCommand(latest)));
  }

  private void finishAttempt() {
    isSubmitting = false;
    submitIfUnregistered();
  }
}
