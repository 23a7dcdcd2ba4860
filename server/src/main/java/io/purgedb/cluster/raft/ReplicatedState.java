package io.purgedb.cluster.raft;

import java.util.List;
import org.jspecify.annotations.Nullable;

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

  /**
   * Returns the operation that a new leader appends first.
   *
   * @param unappliedOperations the rest of the leader's log, which is applied before the result
   */
  byte[] createNewTermOperation(List<byte[]> unappliedOperations);

  /** Returns the version that a log leads to, without changing the state. */
  long computeVersion(byte @Nullable [] snapshot, List<byte[]> operations);
}
