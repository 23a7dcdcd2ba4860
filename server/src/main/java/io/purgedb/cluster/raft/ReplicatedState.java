package io.purgedb.cluster.raft;

/** The deterministic state machine of a Raft group. */
public interface ReplicatedState {
  /** Applies the next committed operation. After a restart, operations are replayed. */
  void apply(byte[] operation);

  byte[] createSnapshot();

  /** Replaces the state with the result of {@link #createSnapshot} on any voter. */
  void installSnapshot(byte[] snapshot);

  /** Returns the operation that a new leader appends first. */
  byte[] createNewTermOperation();

  /** Returns whether the node has evidence, outside the Raft log, of a committed operation. */
  boolean hasEvidenceOfCommit();
}
