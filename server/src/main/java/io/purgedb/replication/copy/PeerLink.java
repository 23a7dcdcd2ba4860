package io.purgedb.replication.copy;

import static io.purgedb.model.Encoding.readVarInt;
import static io.purgedb.model.Encoding.readVarLong;
import static io.purgedb.model.Encoding.writeVarLong;

import io.netty.buffer.ByteBuf;
import io.purgedb.storage.PurgeCheckpoint;
import io.purgedb.storage.Sequences;

/** What a local copy knows about one of its peers, and how far it has applied that peer's logs. */
public final class PeerLink {
  /**
   * What the local copy knows of its backlog from the peer. From any state, a round leads to {@code
   * CURRENT} if it is complete, to {@code LAGGING} or {@code BEHIND} if it is not, and to {@code
   * INTERRUPTED} if it fails.
   */
  public enum State {
    /** Initial, for a new copy. */
    NEW,
    /**
     * Initial after a restart, and entered while the peer's node is unreachable. The peer may have
     * expired the checkpoint. A failed round does not leave this state.
     */
    UNCONFIRMED,
    /** The backlog is unknown. */
    INTERRUPTED,
    CURRENT,
    /**
     * As {@code CURRENT}, after an empty page of a peer that holds the latest checkpoint. Periodic
     * rounds omit the link until the peer's node reports a change, which leads to {@code CURRENT}.
     */
    IDLE,
    /** The backlog exceeds a regular round, so catch-up drains it. */
    LAGGING,
    /**
     * As {@code LAGGING}, and the copy lacks many of the changes. Never leads to {@code LAGGING}.
     */
    BEHIND
  }

  /** The peer's own state, as of its latest response. */
  private enum PeerService {
    UNAVAILABLE,
    CATCHING_UP,
    SERVING
  }

  /** The value of {@link #registryCursor} outside a reseed. */
  public static final long NO_RESEED = -1;

  public final ShardCopy copy;
  public final int peerIndex;

  /** The name of the peer's checkpoint in the local purge log. */
  public final String consumer;

  public final RoundHistory rounds;

  int nodeId;

  // Durable fields. They share the log with the data, so they roll back with it.

  /** The peer's latest known incarnation, or 0. */
  private int incarnation;

  long updateCursor;
  long purgeCursor;

  /** The update sequence through which a reseed has merged the peer's registry. */
  long registryCursor = NO_RESEED;

  /** Whether the copy refuses service until it has completed a round with this peer. */
  boolean isSyncRequired;

  /**
   * The peer's latest {@link #durableUpdateCursor}, and the local incarnation that it belongs to.
   */
  private long acknowledgedUpdateSequence;

  private int acknowledgedIncarnation;

  /**
   * An acknowledged update sequence that a complete round has followed. An acknowledgement alone
   * proves only a merge, in which the peer may have stemmed a leaf or kept its own content.
   */
  private long savedUpdateSequence;

  // Volatile fields.
  /**
   * Whether the pending round with the other peer replaces the one with this peer. The link is
   * stored as required, so a restart ends the replacement.
   */
  boolean isRelayed;

  /** On a pre-copy: whether the other peer completed a round with this one at the last request. */
  private boolean hasRelay;

  /** As {@link #acknowledgedUpdateSequence}, including the cursor of a recovering peer. */
  private long pulledUpdateSequence;

  /** The acknowledged update sequence at the start of the latest round. */
  private long roundStartSequence;

  /** The synced value of {@link #purgeCursor}, which becomes the checkpoint on the peer. */
  long durablePurgeCursor;

  /**
   * The local purge sequence through which the peer last reported durable progress. Its checkpoint
   * is no such proof, because a reseed sets that before the peer has merged anything.
   */
  private long acknowledgedPurgeSequence;

  /** A value of {@link #updateCursor} through which the peer's changes are synced on this copy. */
  private long durableUpdateCursor;

  /**
   * While a purge after {@link #purgeCursor} lacks the disk space to rewrite its document, the copy
   * has applied the others through this sequence.
   */
  private long lookAheadPurgeCursor;

  /** During the look-ahead, the copy has all rules and covers of orders through this sequence. */
  private long lookAheadRuleCursor;

  /** Increases when the cursors are reset, which voids the round in flight. */
  private int resetCount;

  private State state = State.NEW;
  private PeerService peerService = PeerService.SERVING;

  /** Whether periodic work omits the link until its node is reachable again. */
  private boolean isUnreachable;

  /** Whether the peer's latest answer showed an intact copy, even if it could not be applied. */
  private boolean isPeerIntact = true;

  /** The number of rounds that failed since the last applied page, while the node was reachable. */
  private int failureCount;

  /** Whether the latest page left out purge records. */
  private boolean hasPendingPurges;

  /** The peer's estimate of the changes and purge records after the cursors. */
  private long pendingCount;

  /** Whether the peer has requested a page of the local registry since the last expiry check. */
  private boolean isPeerReseeding;

  PeerLink(ShardCopy copy, int peerIndex, long nowNanos) {
    this(copy, peerIndex, PurgeCheckpoint.PEER_PREFIX + peerIndex, nowNanos);
  }

  PeerLink(ShardCopy copy, int peerIndex, String consumer, long nowNanos) {
    this.copy = copy;
    this.peerIndex = peerIndex;
    this.consumer = consumer;
    rounds = new RoundHistory(nowNanos);
  }

  public int getNodeId() {
    return nodeId;
  }

  public int getIncarnation() {
    return incarnation;
  }

  public long getUpdateCursor() {
    return updateCursor;
  }

  public long getPurgeCursor() {
    return purgeCursor;
  }

  public boolean isSyncRequired() {
    return isSyncRequired;
  }

  public long getAcknowledgedPurgeSequence() {
    return acknowledgedPurgeSequence;
  }

  public int getResetCount() {
    return resetCount;
  }

  public int getFailureCount() {
    return failureCount;
  }

  public void resetFailureCount() {
    failureCount = 0;
  }

  public boolean hasRelay() {
    return hasRelay;
  }

  public void setHasRelay(boolean hasRelay) {
    this.hasRelay = hasRelay;
  }

  public long getPendingCount() {
    return pendingCount;
  }

  public long getLookAheadPurgeCursor() {
    return lookAheadPurgeCursor;
  }

  public long getLookAheadRuleCursor() {
    return lookAheadRuleCursor;
  }

  public boolean isPeerReseeding() {
    return isPeerReseeding;
  }

  public void setPeerReseeding(boolean isReseeding) {
    isPeerReseeding = isReseeding;
  }

  public void recordLookAheadPurges(SyncProtocol.Page page) {
    lookAheadPurgeCursor = page.purgeCursor();
  }

  public void recordLookAheadRules(SyncProtocol.Page page) {
    lookAheadRuleCursor = Math.max(lookAheadRuleCursor, page.purgeCursor());
  }

  public boolean isReseeding() {
    return registryCursor != NO_RESEED;
  }

  /** Returns whether the link is left to catch-up instead of regular rounds. */
  public boolean needsCatchUp() {
    return state == State.LAGGING || state == State.BEHIND || isReseeding();
  }

  public State getState() {
    return state;
  }

  public boolean isBacklogUnknown() {
    return state == State.NEW || isCutOff();
  }

  boolean isCutOff() {
    return state == State.UNCONFIRMED || state == State.INTERRUPTED;
  }

  public boolean isPeerServing() {
    return peerService != PeerService.UNAVAILABLE;
  }

  public boolean isPeerIntact() {
    return isPeerIntact;
  }

  /** Records the peer's answer to a pull, before it is applied. */
  public void recordAnswer(SyncProtocol.PullResult result) {
    // A page of the registry does not say whether the peer serves.
    isPeerIntact =
        result instanceof SyncProtocol.Page page
            && (isReseeding() ? !page.isRecovering() : page.isServing());
  }

  /** Returns whether the peer serves and is not catching up. */
  public boolean isPeerCurrent() {
    return peerService == PeerService.SERVING;
  }

  public boolean isCurrentWithServingPeer() {
    return isPeerServing() && (state == State.CURRENT || state == State.IDLE);
  }

  /** Returns whether the link needs no periodic work before {@link #resumeRounds}. */
  boolean isSuspended() {
    return state == State.IDLE || (state == State.UNCONFIRMED && isUnreachable);
  }

  /** Leaves {@code IDLE}. */
  public void resumeRounds() {
    isUnreachable = false;
    if (state == State.IDLE) {
      state = State.CURRENT;
    }
    copy.markBusy();
  }

  /** Enters {@code IDLE} if {@code page}, the answer to {@code position}, leaves nothing to do. */
  public void suspendRoundsIfIdle(SyncProtocol.Position position, SyncProtocol.Page page) {
    if (state == State.CURRENT
        && isPeerCurrent()
        && page.isFullySynced()
        && page.cursor() == position.durableUpdateCursor()
        && position.checkpoint() == purgeCursor
        && savedUpdateSequence >= getAcknowledgedUpdateSequence()
        && copy.isServing()
        && !copy.refetches.isOutstanding(this)
        && !copy.role.hasMove()) {
      state = State.IDLE;
    }
  }

  public boolean hasPendingPurges() {
    return hasPendingPurges;
  }

  /** Records an answer that tells whether the peer has expired the checkpoint. */
  public void confirmCheckpoint() {
    if (state == State.UNCONFIRMED) {
      state = State.INTERRUPTED;
    }
  }

  /** Records an applied {@code page}, and whether it showed that the copy lacks many changes. */
  public void recordPage(SyncProtocol.Page page, boolean lacksManyChanges) {
    copy.markBusy();
    resetFailureCount();
    hasRelay = false;
    pendingCount = page.pendingCount();
    hasPendingPurges = pendingCount > 0 && page.changes().length == 0 && !page.purges().isEmpty();
    if (isReseeding()) {
      enterBacklogState(false);
      return;
    }
    recordPeerService(page);
    if (pendingCount > 0) {
      enterBacklogState(lacksManyChanges);
    } else {
      state = State.CURRENT;
    }
  }

  private void recordPeerService(SyncProtocol.Page page) {
    peerService =
        !page.isServing()
            ? PeerService.UNAVAILABLE
            : page.isCatchingUp() ? PeerService.CATCHING_UP : PeerService.SERVING;
  }

  /** Leaves the changes from {@code page} on, many of which the copy lacks, to catch-up. */
  public void recordBacklog(SyncProtocol.Page page) {
    copy.markBusy();
    recordPeerService(page);
    pendingCount = page.pendingCount() + page.changes().length / SyncProtocol.WORDS_PER_CHANGE;
    hasPendingPurges = false;
    enterBacklogState(true);
  }

  public void markUnreachable() {
    isUnreachable = true;
    isPeerIntact = false;
    hasRelay = false;
    state = State.UNCONFIRMED;
    recordFailure();
    resetFailureCount();
  }

  public void recordFailure() {
    copy.markBusy();
    failureCount++;
    peerService = PeerService.UNAVAILABLE;
    state = state == State.UNCONFIRMED ? state : State.INTERRUPTED;
    hasPendingPurges = false;
    pendingCount = 0;
    rounds.recordPullDuration(0);
    copy.updateStaleness();
  }

  /** Sets the purge cursor after the purges of {@code page} are applied. */
  public void advancePurgeCursor(SyncProtocol.Page page) {
    if (purgeCursor != page.purgeCursor()) {
      purgeCursor = page.purgeCursor();
      copy.markDirty();
    }
  }

  /** Sets the cursors after the changes and purges of {@code page} are applied. */
  public void advanceCursors(SyncProtocol.Page page) {
    long cursor = page.cursor();
    advancePurgeCursor(page);
    // A notice may have overtaken the round.
    if (updateCursor < cursor) {
      updateCursor = cursor;
      copy.markDirty();
    }
    if (durableUpdateCursor != cursor) {
      int expectedResetCount = resetCount;
      copy.store
          .awaitSync()
          .thenRun(
              () -> {
                if (resetCount == expectedResetCount) {
                  durableUpdateCursor = cursor;
                }
              });
    }
  }

  /**
   * Records that the copy holds the changes of a notice that it requested at {@code logicalTime}.
   */
  public void recordNotice(long logicalTime, long syncedSequence) {
    rounds.recordNotice(logicalTime);
    if (updateCursor < syncedSequence) {
      updateCursor = syncedSequence;
      copy.markDirty();
    }
  }

  /** Records the durable progress that the peer reports in {@code position}. */
  public void recordAcknowledgement(SyncProtocol.Position position) {
    acknowledgedPurgeSequence = position.checkpoint();
    long previousSequence = getAcknowledgedUpdateSequence();
    pulledUpdateSequence = position.durableUpdateCursor();
    acknowledgedUpdateSequence =
        position.isRecovering()
            ? Math.min(previousSequence, pulledUpdateSequence)
            : pulledUpdateSequence;
    acknowledgedIncarnation = position.sourceIncarnation();
    if (getAcknowledgedUpdateSequence() != previousSequence) {
      copy.markDirty();
      resumeRounds();
    }
  }

  public void startRound() {
    rounds.startRound(copy.rules.getRuleSet().getRuleDigest());
    roundStartSequence = getAcknowledgedUpdateSequence();
  }

  /** Records that the latest round was complete, and that the peer served. */
  public void recordSavedChanges() {
    if (savedUpdateSequence != roundStartSequence) {
      savedUpdateSequence = roundStartSequence;
      copy.markDirty();
    }
  }

  /**
   * Returns a sequence such that the peer has synced the very state of each key unchanged since.
   */
  public long getSavedUpdateSequence() {
    return savedUpdateSequence;
  }

  /** Returns a sequence such that the peer has synced each local key that has not changed since. */
  public long getAcknowledgedUpdateSequence() {
    return acknowledgedIncarnation == copy.getIncarnation().number()
        ? acknowledgedUpdateSequence
        : 0;
  }

  /** As {@link #getAcknowledgedUpdateSequence}, but no proof that the changes are saved. */
  public long getPulledUpdateSequence() {
    return acknowledgedIncarnation == copy.getIncarnation().number() ? pulledUpdateSequence : 0;
  }

  public SyncProtocol.Position getPosition() {
    return createPosition(purgeCursor);
  }

  /** Returns a position that requests the purge records after {@code purgeSequence}. */
  public SyncProtocol.Position createPosition(long purgeSequence) {
    return new SyncProtocol.Position(
        copy.getShard(),
        copy.getCopyIndex(),
        copy.role.getGeneration(),
        copy.getIncarnation(),
        incarnation,
        updateCursor,
        durableUpdateCursor,
        purgeSequence,
        durablePurgeCursor,
        registryCursor,
        copy.isRecovering() || !copy.role.isMember());
  }

  /** Returns how far the peer is known to have come. All of that was durable on the peer. */
  public CopyProgress getObservedProgress() {
    return new CopyProgress(incarnation, updateCursor, purgeCursor);
  }

  /** Records a newer incarnation of the peer, and clamps the cursors to the history in common. */
  void adoptIncarnation(Incarnation next) {
    boolean isConsecutive = next.number() == incarnation + 1;
    updateCursor = isConsecutive ? clampCursor(updateCursor, next.baseUpdateSequence()) : 0;
    purgeCursor = isConsecutive ? clampCursor(purgeCursor, next.basePurgeSequence()) : 0;
    incarnation = next.number();
    if (isReseeding()) {
      registryCursor = 0;
    }
    voidRound();
  }

  /** Makes the next incarnation of the peer count as new, whatever its number. */
  public void forgetIncarnation() {
    incarnation = 0;
  }

  /** Forgets all progress, because the local copy lost records that the cursors have passed. */
  void resetCursors() {
    updateCursor = 0;
    purgeCursor = 0;
    registryCursor = NO_RESEED;
    voidRound();
  }

  void requireRound() {
    isSyncRequired = true;
    isRelayed = false;
  }

  void write(ByteBuf buffer) {
    writeVarLong(buffer, incarnation);
    writeVarLong(buffer, updateCursor);
    writeVarLong(buffer, purgeCursor);
    writeVarLong(buffer, registryCursor + 1);
    buffer.writeBoolean(isSyncRequired || isRelayed);
  }

  void read(ByteBuf buffer) {
    incarnation = readVarInt(buffer);
    updateCursor = readVarLong(buffer);
    purgeCursor = readVarLong(buffer);
    registryCursor = readVarLong(buffer) - 1;
    isSyncRequired = buffer.readBoolean();
    durablePurgeCursor = purgeCursor;
    durableUpdateCursor = updateCursor;
    state = State.UNCONFIRMED;
  }

  void writeAcknowledgement(ByteBuf buffer) {
    writeVarLong(buffer, getAcknowledgedUpdateSequence());
  }

  void readAcknowledgement(ByteBuf buffer) {
    acknowledgedUpdateSequence = readVarLong(buffer);
    pulledUpdateSequence = acknowledgedUpdateSequence;
    acknowledgedIncarnation = copy.getIncarnation().number();
  }

  void writeSavedSequence(ByteBuf buffer) {
    writeVarLong(buffer, savedUpdateSequence);
  }

  void readSavedSequence(ByteBuf buffer) {
    savedUpdateSequence = readVarLong(buffer);
  }

  void voidRound() {
    durablePurgeCursor = Math.min(durablePurgeCursor, purgeCursor);
    durableUpdateCursor = Math.min(durableUpdateCursor, updateCursor);
    lookAheadPurgeCursor = 0;
    lookAheadRuleCursor = 0;
    resetCount++;
    resumeRounds();
  }

  private void enterBacklogState(boolean lacksManyChanges) {
    state = lacksManyChanges || state == State.BEHIND ? State.BEHIND : State.LAGGING;
  }

  /** A cursor from an incarnation that the peer's disk never had shares no known point with it. */
  private static long clampCursor(long cursor, long baseSequence) {
    return Sequences.getIncarnation(cursor) > Sequences.getIncarnation(baseSequence)
        ? 0
        : Math.min(cursor, baseSequence);
  }
}
