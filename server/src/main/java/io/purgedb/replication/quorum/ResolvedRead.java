package io.purgedb.replication.quorum;

import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.UnresolvedPurges;
import io.purgedb.replication.copy.QuorumContext;
import io.purgedb.replication.copy.Refusals;
import io.purgedb.replication.copy.ReplicaSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Reads a state from which no interrupted purge can still remove a leaf. A state with an
 * {@linkplain UnresolvedPurges unresolved leaf} qualifies only if every copy holds it.
 */
final class ResolvedRead {
  private final QuorumContext context;
  private final ReplicaSet replicaSet;
  private final Supplier<CompletableFuture<Document>> readFullHistory;
  private final long startNanos;
  private final CompletableFuture<Document> result = new CompletableFuture<>();

  ResolvedRead(
      QuorumContext context,
      ReplicaSet replicaSet,
      Supplier<CompletableFuture<Document>> readFullHistory) {
    this.context = context;
    this.replicaSet = replicaSet;
    this.readFullHistory = readFullHistory;
    this.startNanos = context.loop().getNanos();
  }

  CompletableFuture<Document> start() {
    context.handleOutcome(readFullHistory.get(), this::checkState, result::completeExceptionally);
    return result;
  }

  private void checkState(Document document) {
    if (!UnresolvedPurges.hasUnresolvedLeaf(document)) {
      result.complete(document);
      return;
    }
    context.handleOutcome(
        new CopyPolls(context, replicaSet).isSyncedOnEveryCopy(document),
        isUnanimous -> {
          DatabaseException refusal = Refusals.createUnresolvedRead();
          if (isUnanimous) {
            result.complete(document);
          } else if (IntStream.range(0, replicaSet.getCopyCount()).allMatch(replicaSet::isUsable)) {
            context.retryPolicy().retry(replicaSet, startNanos, refusal, result, this::start);
          } else {
            result.completeExceptionally(refusal);
          }
        },
        result::completeExceptionally);
  }
}
