package io.purgedb.replication.copy;

import io.purgedb.storage.ShardStore;
import java.nio.ByteBuffer;

/**
 * Records that a copy lost saved state, until it has recovered. Such a copy takes no incarnation
 * while the shard has no majority of intact copies, unless an operator accepts the loss: it would
 * answer with an earlier state, or accept a purged revision.
 *
 * <p>Its attribute holds the loss id and the integrity id of the store, the initial of the {@link
 * State} that applies to them, and the last loss proof id. Formats 1 and 2 end after the integrity
 * id.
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
    saveState(State.ACCEPTED);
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

  public void recordRecovery() {
    if (hasLostState()) {
      saveState(State.INTACT);
    }
  }

  private void saveState(State next) {
    state = next;
    ByteBuffer buffer = ByteBuffer.allocate(3 * Long.BYTES + 1);
    buffer.putLong(lossId).putLong(integrityId).put((byte) next.name().charAt(0));
    store.setAttribute(ATTRIBUTE, buffer.putLong(lossProofId).array());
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
