package io.purgedb.replication.copy;

import io.purgedb.transport.PeerHealth;

/** The name under which the barrier uses {@link PeerHealth}. */
public final class HedgeTimer {
  /** See {@link PeerHealth.Watcher}. */
  public interface Operation extends PeerHealth.Watcher {}

  private HedgeTimer() {}
}
