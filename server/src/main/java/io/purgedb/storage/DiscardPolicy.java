package io.purgedb.storage;

import java.util.concurrent.CompletableFuture;

/** Decides when a {@link Store} may discard the records that it could not read. */
public interface DiscardPolicy {
  /**
   * Runs after the damage listener. The store commits nothing until the result completes, and stops
   * if that fails.
   */
  CompletableFuture<Void> awaitIntactPeers(ShardStore damaged);

  /**
   * Runs if the start met an unreadable block and lost records. The store changes no file until the
   * result completes.
   *
   * @return whether an operator has accepted the loss
   */
  CompletableFuture<Boolean> awaitStartPermit();
}
