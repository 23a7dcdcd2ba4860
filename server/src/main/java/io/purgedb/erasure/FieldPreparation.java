package io.purgedb.erasure;

import io.purgedb.admin.WorkerParts;
import io.purgedb.replication.copy.FieldHistory;
import io.purgedb.replication.copy.ShardCopy;
import io.purgedb.rule.FieldSet;
import io.purgedb.runtime.Futures;
import io.purgedb.runtime.scheduler.WorkClass;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Makes the declared {@link ErasureFields} complete in the copies of one worker, so that the first
 * order with such a field rewrites no file; see {@link FieldHistory}. Use it on the worker's loop.
 */
public final class FieldPreparation {
  /** Lets declarations that follow each other share one rewrite. */
  private static final long START_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final WorkerParts parts;
  private final PacedRewrite rewrite;
  private final Set<ShardCopy> pendingCopies = new LinkedHashSet<>();

  public FieldPreparation(WorkerParts parts) {
    this.parts = parts;
    rewrite =
        new PacedRewrite(
            parts.loop(), () -> parts.store().getDiskUsage().logBytes(), this::rewriteFiles);
  }

  /** Schedules a rewrite if a declared field is not complete in {@code copy}. */
  public void checkCopy(ShardCopy copy) {
    if (needsRewrite(copy) && pendingCopies.add(copy) && pendingCopies.size() == 1) {
      scheduleRun();
    }
  }

  /** A run that fails or finds the disk full is repeated. */
  private void scheduleRun() {
    parts
        .loop()
        .schedule(
            WorkClass.MAINTENANCE,
            START_DELAY_NANOS,
            () ->
                rewrite
                    .requestRun()
                    .whenComplete(
                        (_, _) -> {
                          pendingCopies.removeIf(copy -> !needsRewrite(copy));
                          if (!pendingCopies.isEmpty()) {
                            scheduleRun();
                          }
                        }));
  }

  private CompletableFuture<Void> rewriteFiles() {
    List<ShardCopy> copies =
        pendingCopies.stream().filter(copy -> copy.isServing() && needsRewrite(copy)).toList();
    if (copies.isEmpty() || !parts.store().hasSpaceForWrites()) {
      return CompletableFuture.completedFuture(null);
    }
    List<Runnable> listeners = new ArrayList<>();
    for (ShardCopy copy : copies) {
      FieldHistory history = copy.rules.getFieldHistory();
      Runnable indexListener = history.startIndexRewrite();
      Runnable logListener = history.startTracking(getDeclaredFields(copy));
      listeners.add(
          () -> {
            if (isCurrent(copy)) {
              indexListener.run();
              logListener.run();
            }
          });
    }
    return Futures.runInSequence(
            copies.stream().map(copy -> copy.getShard().databaseId()).distinct().toList(),
            databaseId -> parts.indexes().getErasure().compact(databaseId))
        .thenCompose(_ -> parts.store().compact())
        .thenRun(() -> listeners.forEach(Runnable::run));
  }

  private boolean needsRewrite(ShardCopy copy) {
    return isCurrent(copy)
        && !getDeclaredFields(copy).pathHashes().stream()
            .allMatch(copy.rules.getFieldHistory()::isComplete);
  }

  private boolean isCurrent(ShardCopy copy) {
    return copy.equals(parts.replication().findCopy(copy.getShard()));
  }

  private FieldSet getDeclaredFields(ShardCopy copy) {
    return parts
        .metadata()
        .getCurrent()
        .findDatabase(copy.getShard().databaseId())
        .map(ErasureFields::hashDeclaredFields)
        .orElse(FieldSet.EMPTY);
  }
}
