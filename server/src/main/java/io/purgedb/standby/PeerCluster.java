package io.purgedb.standby;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** The connection to the other cluster. */
@FunctionalInterface
public interface PeerCluster {
  /**
   * Returns the result of {@link PeerResponder#answerMessage} on any of its nodes, or fails with a
   * {@link io.purgedb.model.DatabaseException}. A message may arrive late or repeatedly.
   */
  CompletableFuture<byte[]> sendMessage(byte[] message, Duration timeout);
}
