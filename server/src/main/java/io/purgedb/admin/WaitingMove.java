package io.purgedb.admin;

import io.purgedb.replication.sync.MoveDriver;
import java.util.List;

/**
 * A move from node {@code from} to node {@code to} that waits for external purge consumers.
 *
 * @param consumers the names of their checkpoints
 */
public record WaitingMove(String database, int shard, int from, int to, List<String> consumers) {
  /** Returns the waiting moves whose target is the worker {@code parts}. */
  static List<WaitingMove> listAll(WorkerParts parts) {
    return parts.replication().getMoveDriver().listConsumerWaits().stream()
        .flatMap(
            wait ->
                parts.metadata().getCurrent().findDatabase(wait.shard().databaseId()).stream()
                    .map(database -> describeWait(database.name(), wait)))
        .toList();
  }

  private static WaitingMove describeWait(String databaseName, MoveDriver.ConsumerWait wait) {
    return new WaitingMove(
        databaseName,
        wait.shard().index(),
        wait.move().sourceNodeId(),
        wait.move().targetNodeId(),
        wait.consumers());
  }
}
