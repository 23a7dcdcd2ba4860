package io.purgedb.coordinator.document;

import io.purgedb.model.DatabaseException;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Edit;
import io.purgedb.replication.chunk.ChunkClient;
import io.purgedb.replication.quorum.CopyPolls;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Refuses a creation whose id was purged while its request's body arrived. */
final class PurgeOverlapCheck {
  private PurgeOverlapCheck() {}

  /** Returns the time from which a purge refuses {@code edit}, or null if it needs no check. */
  static @Nullable Long findStartNanos(Edit edit) {
    return edit instanceof Edit.Update update && update.parent() == null
        ? update.slowBodyStartNanos()
        : null;
  }

  /**
   * Fails with status 503 unless the purges of {@code removalDigest} preceded {@code startNanos}.
   */
  static CompletableFuture<Void> checkCreation(
      CopyPolls polls, DocumentKey key, long removalDigest, long startNanos) {
    return polls
        .hasOnlyEarlierPurges(key, removalDigest, startNanos)
        .thenAccept(
            isEarlier -> {
              if (!isEarlier) {
                throw DatabaseException.createUnavailable(ChunkClient.PURGE_OVERLAP_REASON);
              }
            });
  }
}
