package io.purgedb.shard;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.model.DatabaseException;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.Futures;
import io.purgedb.runtime.scheduler.QueryTicket;
import io.purgedb.storage.ShardStore;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The local copies that answer one request. They have passed the barrier. */
public final class Evaluation {
  /** See {@link ShardMethod.Request#isFirstChoice}. */
  final boolean isFirstChoice;

  private final DatabaseInfo database;
  private final int localNodeId;
  private final List<ShardStore> copies;
  private final DocumentLoader loader;
  private final QueryTicket ticket;
  private final EventLoop loop;
  private final BitSet answeredShards;

  Evaluation(
      DatabaseInfo database,
      int localNodeId,
      List<ShardStore> copies,
      DocumentLoader loader,
      QueryTicket ticket,
      boolean isFirstChoice,
      EventLoop loop) {
    this.isFirstChoice = isFirstChoice;
    this.ticket = ticket;
    this.loop = loop;
    this.loader = loader;
    this.database = database;
    this.localNodeId = localNodeId;
    this.copies = copies;
    this.answeredShards = new BitSet(database.getShardCount());
    copies.forEach(copy -> answeredShards.set(copy.getShard().index()));
  }

  DatabaseInfo getDatabase() {
    return database;
  }

  public List<ShardStore> getCopies() {
    return copies;
  }

  EventLoop getLoop() {
    return loop;
  }

  QueryTicket getTicket() {
    return ticket;
  }

  DocumentLoader getLoader() {
    return loader;
  }

  int getCopyIndex(ShardStore copy) {
    return database.placement().get(copy.getShard().index()).indexOf(localNodeId);
  }

  /** Applies {@code action} to the copies in order, in as many tasks as its duration requires. */
  CompletableFuture<Void> visitCopies(Consumer<ShardStore> action) {
    return visitRemaining(copies.iterator(), action);
  }

  private CompletableFuture<Void> visitRemaining(
      Iterator<ShardStore> remaining, Consumer<ShardStore> action) {
    do {
      action.accept(remaining.next());
    } while (remaining.hasNext() && !loop.shouldYield());
    CompletableFuture<Void> visited = CompletableFuture.completedFuture(null);
    return remaining.hasNext()
        ? visited.thenComposeAsync(_ -> visitRemaining(remaining, action), loop)
        : visited;
  }

  /** Returns the shards that have not been declined. */
  BitSet getAnsweredShards() {
    return answeredShards;
  }

  /** Leaves the shard of {@code copy} to another node. */
  void declineCopy(ShardStore copy) {
    answeredShards.clear(copy.getShard().index());
  }

  /**
   * Applies {@code action} to every copy concurrently, and returns the results that are not null. A
   * copy whose action fails with status 503, such as one that rebuilds its index, is declined.
   */
  <T> CompletableFuture<List<T>> mapCopies(
      Function<ShardStore, CompletableFuture<@Nullable T>> action) {
    List<T> results = new ArrayList<>();
    List<CompletableFuture<?>> futures = new ArrayList<>(copies.size());
    for (ShardStore copy : copies) {
      futures.add(
          action
              .apply(copy)
              .handle(
                  (result, failure) -> {
                    if (failure != null) {
                      DatabaseException.requireStatus(failure, 503);
                      declineCopy(copy);
                    }
                    return result != null && results.add(result);
                  }));
    }
    return Futures.awaitAll(futures).thenApply(_ -> results);
  }
}
