package io.purgedb.coordinator.search;

import io.purgedb.model.DatabaseException;
import io.purgedb.runtime.EventLoop;
import io.purgedb.shard.SearchHits;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs a node's searches with phrases, and ends one on all copies when its client has disconnected,
 * it has timed out, or too many are slow. Thread-safe.
 */
public final class PhraseSearchMonitor {
  private static final long CHECK_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final int TIMEOUT_SECONDS = 50;

  /** A search counts as slow from this age. */
  private static final long SLOW_AGE_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** More would approach the number of requests at which a node refuses all queries. */
  private static final int MAX_SLOW_COUNT = 256;

  private final EventLoop loop;
  private int slowCount;

  public PhraseSearchMonitor(EventLoop loop) {
    this.loop = loop;
  }

  /** {@code isAbandoned} is called on another thread. */
  public CompletableFuture<SearchHits> runSearch(
      SearchCoordinator coordinator, BooleanSupplier isAbandoned) {
    return CompletableFuture.completedFuture(coordinator)
        .thenComposeAsync(_ -> new Search(coordinator, isAbandoned).start(), loop);
  }

  private final class Search {
    private final SearchCoordinator coordinator;
    private final BooleanSupplier isAbandoned;
    private final long searchId = loop.getRandom().nextLong(1, Long.MAX_VALUE);
    private final long startNanos = loop.getNanos();
    private boolean isSlow;

    Search(SearchCoordinator coordinator, BooleanSupplier isAbandoned) {
      this.coordinator = coordinator;
      this.isAbandoned = isAbandoned;
    }

    CompletableFuture<SearchHits> start() {
      CompletableFuture<SearchHits> result = coordinator.run(searchId);
      scheduleCheck(result);
      return result;
    }

    private void scheduleCheck(CompletableFuture<SearchHits> result) {
      loop.schedule(CHECK_PERIOD_NANOS, () -> checkProgress(result));
    }

    private void checkProgress(CompletableFuture<SearchHits> result) {
      DatabaseException error = result.isDone() ? null : findError();
      if (error != null) {
        result.completeExceptionally(error);
      }
      if (!result.isDone()) {
        scheduleCheck(result);
      } else if (isSlow || error != null) {
        slowCount -= isSlow ? 1 : 0;
        // After a success, a hedged call may still run.
        coordinator.cancelOnAllCopies();
      }
    }

    private @Nullable DatabaseException findError() {
      long ageNanos = loop.getNanos() - startNanos;
      if (isAbandoned.getAsBoolean()) {
        return DatabaseException.createUnavailable("The client has disconnected.");
      }
      if (ageNanos >= TimeUnit.SECONDS.toNanos(TIMEOUT_SECONDS)) {
        return new DatabaseException(
            503,
            "timeout",
            "Checking the documents that have all words of a phrase exceeded %d s. Add a field or a rarer word."
                .formatted(TIMEOUT_SECONDS));
      }
      if (!isSlow && ageNanos >= SLOW_AGE_NANOS) {
        isSlow = true;
        if (++slowCount > MAX_SLOW_COUNT) {
          return DatabaseException.createUnavailable(
              MAX_SLOW_COUNT + " slow searches for phrases are running.");
        }
      }
      return null;
    }
  }
}
