package io.purgedb.runtime.io;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Future;

/**
 * The running and failed syncs of one descriptor. Linux reports a write-back error to only one of
 * them, so a sync proves its writes durable only if the others succeed too. Thread-safe.
 */
final class SyncOutcomes {
  /** One blocking sync of one or more files. */
  interface Sync {
    void run() throws IOException;
  }

  private final List<CompletableFuture<Void>> outcomes = new ArrayList<>(0);

  /** Runs {@code sync}, and throws if an earlier or overlapping one of {@code files} failed. */
  static void runSync(List<SyncOutcomes> files, Sync sync) throws IOException {
    CompletableFuture<Void> outcome = new CompletableFuture<>();
    files.forEach(file -> file.addOutcome(outcome));
    try {
      sync.run();
    } catch (IOException | RuntimeException | Error failure) {
      outcome.completeExceptionally(failure);
      throw failure;
    }
    outcome.complete(null);
    try {
      files.forEach(file -> file.listOutcomes().forEach(CompletableFuture::join));
    } catch (CompletionException failure) {
      throw new IOException("an earlier sync failed", failure.getCause());
    }
  }

  private synchronized void addOutcome(CompletableFuture<Void> outcome) {
    if (outcomes.stream().noneMatch(CompletableFuture::isCompletedExceptionally)) {
      outcomes.add(outcome);
    }
  }

  private synchronized List<CompletableFuture<Void>> listOutcomes() {
    outcomes.removeIf(outcome -> outcome.state() == Future.State.SUCCESS);
    return List.copyOf(outcomes);
  }
}
