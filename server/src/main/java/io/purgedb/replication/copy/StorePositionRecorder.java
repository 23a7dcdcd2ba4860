package io.purgedb.replication.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.purgedb.cluster.ClusterMetadata;
import io.purgedb.cluster.MetadataService;
import io.purgedb.cluster.StoreIdentity;
import io.purgedb.runtime.EventLoop;
import io.purgedb.storage.Store;
import io.purgedb.storage.StorePosition;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Commits the {@link StorePosition} of a complete store to the metadata: after each start, and then
 * periodically while its documents change. Unlike the marker, that proof of a rollback survives a
 * reboot.
 */
public final class StorePositionRecorder {
  private static final String HANDLED_POSITION_ATTRIBUTE = "handled_position";
  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final long MIN_PERIOD_NANOS = TimeUnit.MINUTES.toNanos(1);

  /** Each worker of a large cluster adds this to the period, because all apply each commit. */
  private static final long PERIOD_NANOS_PER_WORKER = TimeUnit.SECONDS.toNanos(2);

  private final EventLoop loop;
  private final Store store;
  private final MetadataService metadata;
  private final LocalCopies copies;
  private final int workerCount;
  private long nextCommitNanos;
  private long recordedSequenceSum;
  private boolean isSubmitting;

  public StorePositionRecorder(
      EventLoop loop, Store store, MetadataService metadata, LocalCopies copies, int workerCount) {
    this.loop = loop;
    this.store = store;
    this.metadata = metadata;
    this.copies = copies;
    this.workerCount = workerCount;
    boolean isNewStore =
        store.getShards().isEmpty() && !copies.identity.hasOtherStore(metadata.getCurrent());
    nextCommitNanos = loop.getNanos() + (isNewStore ? MIN_PERIOD_NANOS : 0);
    recordedSequenceSum = isNewStore ? 0 : -1;
  }

  /**
   * Returns true once for each recorded position that {@code store} lacks. The caller must record
   * the loss in the same event loop task.
   */
  static boolean consumeRollbackProof(Store store, StoreIdentity identity, ClusterMetadata state) {
    String position = identity.findRecordedPosition(state);
    if (position == null
        || Arrays.equals(
            store.getAttribute(HANDLED_POSITION_ATTRIBUTE), position.getBytes(UTF_8))) {
      return false;
    }
    // An included position is stored too, because the continuity history has a maximum length.
    store.setAttribute(HANDLED_POSITION_ATTRIBUTE, position.getBytes(UTF_8));
    return !store.includesPosition(StorePosition.parseValue(position));
  }

  public void submitPositionIfDue() {
    if (isSubmitting || loop.getNanos() - nextCommitNanos < 0 || !copies.isStoreComplete()) {
      return;
    }
    // The log position is no sign of a change, because each metadata version advances it.
    long sequenceSum =
        copies.getCopies().stream().mapToLong(copy -> copy.store.getUpdateSequence()).sum();
    if (sequenceSum == recordedSequenceSum || copies.getCopies().isEmpty()) {
      startPeriod(sequenceSum);
      return;
    }
    isSubmitting = true;
    metadata
        .hasMemberWithFullDisk()
        .whenCompleteAsync(
            (hasFullDisk, failure) -> {
              if (failure == null && !hasFullDisk) {
                recordPosition(sequenceSum);
              } else {
                isSubmitting = false;
                startPeriod(recordedSequenceSum);
              }
            },
            loop);
  }

  private void recordPosition(long sequenceSum) {
    StorePosition position = store.getEndPosition();
    store
        .awaitSync()
        .thenCompose(_ -> metadata.readLatest())
        .thenComposeAsync(latest -> submitPosition(latest, position), loop)
        .whenCompleteAsync(
            (isCommitted, failure) -> {
              isSubmitting = false;
              if (failure == null && isCommitted) {
                startPeriod(sequenceSum);
              } else if (failure != null) {
                nextCommitNanos = loop.getNanos() + RETRY_DELAY_NANOS;
              }
            },
            loop);
  }

  /** The commit replaces the position in {@code state}, so the copies must have checked that. */
  private CompletableFuture<Boolean> submitPosition(ClusterMetadata state, StorePosition position) {
    return copies.getAppliedVersion() >= state.version() && copies.isStoreComplete()
        ? metadata
            .submit(copies.identity.createPositionCommand(state, position.formatValue()))
            .thenApply(_ -> true)
        : CompletableFuture.completedFuture(false);
  }

  /** The random length separates the commits of workers that started together. */
  private void startPeriod(long sequenceSum) {
    recordedSequenceSum = sequenceSum;
    long periodNanos =
        Math.max(
            MIN_PERIOD_NANOS,
            PERIOD_NANOS_PER_WORKER * workerCount * metadata.getCurrent().nodes().size());
    nextCommitNanos = loop.getNanos() + loop.getRandom().nextLong(periodNanos / 2, periodNanos);
  }
}
