package io.purgedb.coordinator.fanout;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.coordinator.document.EditChain;
import io.purgedb.coordinator.document.EditContext;
import io.purgedb.coordinator.document.EditStage;
import io.purgedb.model.Edit;
import io.purgedb.model.EditResult;
import io.purgedb.runtime.EventLoop;
import io.purgedb.shard.ShardMethod;
import io.purgedb.transport.Codec;
import io.purgedb.transport.MethodId;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Slows one node's bulk writes to the speed of the indexes. After every {@link
 * #CHECK_INTERVAL_BYTES} it asks one copy of each shard, a different one each time, whether its
 * indexes have a backlog. Edits wait only after a positive answer, and for a bounded time, so a
 * stalled index cannot stop them. Thread-safe.
 */
public final class BulkThrottle implements EditStage {
  public record Parameters() {}

  /** Asks one copy of each shard whether its indexes have a backlog. */
  @FunctionalInterface
  public interface BacklogCheck {
    CompletableFuture<Boolean> hasBacklog(DatabaseInfo database, int copyIndex);
  }

  /** Returns whether the indexes of the copies have a backlog. */
  public static final ShardMethod<Parameters, Boolean> METHOD =
      ShardMethod.create(
              MethodId.THROTTLE_BULK_WRITE,
              Codec.createForConstant(new Parameters()),
              Codec.BOOLEAN)
          .withAffinity(ShardMethod.CopyAffinity.STRONG);

  public static final int CHECK_INTERVAL_BYTES = 4 << 20;
  public static final long MAX_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A smaller document takes about as long to index as one of this size. */
  private static final int MIN_DOCUMENT_BYTES = 1024;

  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final EventLoop loop;
  private final BacklogCheck check;
  private final AtomicLong writtenBytes = new AtomicLong();
  private final Map<Long, CompletableFuture<Void>> pausesByDatabaseId = new ConcurrentHashMap<>();

  public BulkThrottle(EventLoop loop, BacklogCheck check) {
    this.loop = loop;
    this.check = check;
  }

  @Override
  public boolean appliesTo(EditContext context, Edit edit) {
    return context.isBulk();
  }

  @Override
  public CompletableFuture<EditResult> processEdit(EditContext context, Edit edit, EditChain next) {
    DatabaseInfo database = context.database();
    CompletableFuture<Void> pause = pausesByDatabaseId.get(database.id());
    return pause == null
        ? startEdit(database, edit, next)
        : pause.thenCompose(_ -> startEdit(database, edit, next));
  }

  private CompletableFuture<EditResult> startEdit(
      DatabaseInfo database, Edit edit, EditChain next) {
    int sizeBytes = Math.max(MIN_DOCUMENT_BYTES, edit.getContentSizeBytes());
    long endBytes = writtenBytes.addAndGet(sizeBytes);
    long checkNumber = endBytes / CHECK_INTERVAL_BYTES;
    if (checkNumber > (endBytes - sizeBytes) / CHECK_INTERVAL_BYTES) {
      int copyIndex = (int) (checkNumber % database.placement().getFirst().size());
      checkBacklog(database, copyIndex)
          .thenAcceptAsync(
              hasBacklog -> {
                if (hasBacklog) {
                  startPause(database, copyIndex);
                }
              },
              loop);
    }
    return next.edit(database, edit);
  }

  /** A copy that cannot answer has no backlog. */
  private CompletableFuture<Boolean> checkBacklog(DatabaseInfo database, int copyIndex) {
    return check.hasBacklog(database, copyIndex).exceptionally(_ -> false);
  }

  private void startPause(DatabaseInfo database, int copyIndex) {
    CompletableFuture<Void> pause = new CompletableFuture<>();
    if (pausesByDatabaseId.putIfAbsent(database.id(), pause) == null) {
      loop.schedule(MAX_PAUSE_NANOS, () -> finishPause(database, pause));
      pollBacklog(database, copyIndex, pause);
    }
  }

  private void pollBacklog(DatabaseInfo database, int copyIndex, CompletableFuture<Void> pause) {
    loop.delay(POLL_INTERVAL_NANOS)
        .thenCompose(_ -> checkBacklog(database, copyIndex))
        .thenAcceptAsync(
            hasBacklog -> {
              if (hasBacklog && !pause.isDone()) {
                pollBacklog(database, copyIndex, pause);
              } else {
                finishPause(database, pause);
              }
            },
            loop);
  }

  private void finishPause(DatabaseInfo database, CompletableFuture<Void> pause) {
    pausesByDatabaseId.remove(database.id(), pause);
    pause.complete(null);
  }
}
