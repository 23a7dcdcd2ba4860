package io.purgedb.replication.copy;

import io.purgedb.storage.ShardStore;
import java.nio.ByteBuffer;

/**
 * Records that a copy lost saved state, until it has recovered. Such a copy takes no incarnation
 * while the shard has no majority of intact copies, unless an operator accepts the loss: it would
 * answer with an earlier state, or accept a purged revision.
 *
 * <p>Its attribute holds the loss id and the integrity id of the store, the initial of the {@link
 * State} that applies to them, the last loss proof id, and the flags {@code hasAcceptedLoss} and
 * {@code predatesFlags}. Formats 1 and 2 end after the integrity id, and format 3 before the flags.
 */
public final class LossGuard {
  private enum State {
    INTACT,
    /** Entered on evidence from the store, the marker or a peer. */
    LOST,
    /** Entered from {@code LOST} on an operator's command. */
    ACCEPTED
  }

  private static final String ATTRIBUTE = "accepted_loss";

  private final ShardStore store;
  private long lossId;
  private long integrityId;
  private long lossProofId;
  private State state = State.INTACT;
  private boolean hasAcceptedLoss;

  /** Whether the copy last recovered under a release that did not record an accepted loss. */
  private boolean predatesFlags;

  /** The ids are those of the intact copy, and apply only if the attribute is missing. */
  LossGuard(ShardStore store, long initialLossId, long initialIntegrityId) {
    this.store = store;
    byte[] saved = store.getAttribute(ATTRIBUTE);
    if (saved == null) {
      lossId = initialLossId;
      integrityId = initialIntegrityId;
      saveState(State.INTACT);
    } else {
      ByteBuffer buffer = ByteBuffer.wrap(saved);
      lossId = buffer.getLong();
      integrityId = buffer.getLong();
      if (buffer.hasRemaining()) {
        state = parseState(buffer.get());
        lossProofId = buffer.getLong();
      }
      hasAcceptedLoss = buffer.hasRemaining() && buffer.get() != 0;
      predatesFlags = !buffer.hasRemaining() || buffer.get() != 0;
    }
    checkStoreIds();
  }

  public boolean hasLostState() {
    return state != State.INTACT;
  }

  public boolean hasUnacceptedLoss() {
    return state == State.LOST;
  }

  /** Requires {@link #hasUnacceptedLoss}. */
  public void acceptLoss() {
    hasAcceptedLoss = true;
    saveState(State.ACCEPTED);
  }

  /** Returns whether an operator has ever accepted a loss of this shard. */
  public boolean hasAcceptedLoss() {
    return hasAcceptedLoss;
  }

  /** Records that a peer {@link #hasAcceptedLoss}. */
  public void inheritAcceptedLoss() {
    if (!hasAcceptedLoss) {
      hasAcceptedLoss = true;
      saveState(state);
    }
  }

  /** Returns whether the copy may hold a saved change that even intact peers lack. */
  public boolean mayHoldAbandonedChanges() {
    return hasAcceptedLoss || predatesFlags;
  }

  /** Records a loss if the store has found one since the last call. */
  void checkStoreIds() {
    if (lossId != store.getLossId() || integrityId != store.getIntegrityId()) {
      lossId = store.getLossId();
      integrityId = store.getIntegrityId();
      recordLoss();
    }
  }

  /** Records a loss once for each proof by the marker, unless the copy has never served. */
  void checkLossProof(long proofId, boolean isFresh) {
    if (proofId != 0 && proofId != lossProofId) {
      lossProofId = proofId;
      saveState(isFresh ? state : State.LOST);
    }
  }

  void recordLoss() {
    saveState(State.LOST);
  }

  void recordRecovery() {
    if (hasLostState() || predatesFlags) {
      predatesFlags = false;
      saveState(State.INTACT);
    }
  }

  private void saveState(State next) {
    state = next;
    ByteBuffer buffer = ByteBuffer.allocate(3 * Long.BYTES + 3);
    buffer.putLong(lossId).putLong(integrityId).put((byte) next.name().charAt(0));
    buffer.putLong(lossProofId).put((byte) (hasAcceptedLoss ? 1 : 0));
    store.setAttribute(ATTRIBUTE, buffer.put((byte) (predatesFlags ? 1 : 0)).array());
  }

  private static State parseState(byte initial) {
    return switch (initial) {
      case 'I' -> State.INTACT;
      case 'L' -> State.LOST;
      case 'A' -> State.ACCEPTED;
      default -> throw new IllegalArgumentException("unknown loss state " + initial);
    };
  }
}
