package io.purgedb.cluster.raft;

/** The deterministic state machine of a Raft group. */
public interface ReplicatedState {
  /** Applies the next committed operation. After a restart, operations are replayed. */
  void apply(byte[] operation);

  byte[] createSnapshot();

  /** Replaces the state with the result of {@link #createSnapshot} on any voter. */
  void installSnapshot(byte[] snapshot);

  /**
   * Returns whether the operations since the last snapshot hold data that the state has dropped.
   */
  boolean needsSnapshot();

  /** Returns an operation that changes nothing. */
  byte[] createNoOperation();

  /** Returns the operation that this node appends first, each time it becomes the leader. */
  byte[] createNewTermOperation();
}
