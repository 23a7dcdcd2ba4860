package io.purgedb.replication.copy;

/**
 * How far a {@link ShardCopy} has proven that its disk is current. Only {@link Recovered} can vote
 * and answer. A {@link CopyRole} and a notice of expiry are independent of this state.
 *
 * <p>A recovery applies the rules of both peers before any document. A lost disk may have prepared
 * a rule, and its successor could otherwise form a quorum for an unsaved match of the third copy.
 */
public sealed interface CopyState {
  /**
   * Asks the peers for the incarnations that they know. The copy is inactive.
   *
   * @param hasLostPeer whether a peer lost state or its node was declared lost, at the last request
   * @param awaitsHorizon whether the last request needed the metadata group or the witnesses
   */
  record AwaitingIncarnation(boolean hasLostPeer, boolean awaitsHorizon) implements CopyState {}

  /** Applies the purge logs. {@code finishedPeerMask} has a bit for each finished copy index. */
  record PullingPurges(int finishedPeerMask) implements CopyState {}

  /** Tests the leaves that a peer has not pulled, for one incarnation in one placement. */
  record TestingLeaves(int incarnation, int generation) implements CopyState {}

  /** Completes a round with each source. */
  record PullingDocuments() implements CopyState {}

  /** Has every change that it, or a former disk, acknowledged. */
  record Recovered() implements CopyState {}

  /** The shard was dropped from this worker. */
  record Closed() implements CopyState {}

  /** The transition table. A change of the placement or a failed test repeats the purge logs. */
  default boolean permitsTransitionTo(CopyState next) {
    return switch (next) {
      case AwaitingIncarnation _, Closed _ -> !(this instanceof Closed);
      case PullingPurges _, Recovered _ -> isRecovering();
      case TestingLeaves _ -> this instanceof PullingPurges;
      // The pre-copy of a move never votes, so it starts here.
      case PullingDocuments _ ->
          this instanceof TestingLeaves || this instanceof AwaitingIncarnation;
    };
  }

  default boolean isRecovering() {
    return !(this instanceof Recovered || this instanceof Closed);
  }
}
