package io.purgedb.replication.sync;

import io.purgedb.model.ShardId;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Brings local copies up to date before they answer a query alone. */
public interface Barrier {
  /**
   * Returns those of {@code shards} whose local copy is serving and has applied every write and
   * purge that was saved before this call. The changes may still be unsynced, and indexes have yet
   * to consume them. Another copy must answer for the other shards. Never fails.
   */
  CompletableFuture<List<ShardId>> await(List<ShardId> shards);
}
