package io.purgedb.replication.copy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Encoding;
import io.purgedb.model.ShardId;
import io.purgedb.rule.HoldSet;
import io.purgedb.rule.RuleIndex;
import io.purgedb.runtime.EventLoop;
import io.purgedb.storage.Sequences;
import io.purgedb.storage.ShardStore;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One local copy within its replica set. It serves if its {@link CopyState} is {@code Recovered},
 * its {@link CopyRole} is a member's, and {@link CopyReseed} has no notice of expiry. While it
 * lacks many changes it is <em>catching up</em>: it votes, but coordinators prefer its peers.
 *
 * <p>The durable fields are one attribute of the {@link ShardStore}: the continuity and integrity
 * ids that they are valid for, two flags, the {@link Incarnation}, the lineage, and each {@link
 * PeerLink}.
 */
public final class ShardCopy {
  /** A copy that completed no round for this long has probably missed proposals too. */
  public static final long GAP_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final String ATTRIBUTE = "replication";

  public final ShardStore store;
  public final List<PeerLink> links = new ArrayList<>();
  public final CopyRole role;
  public final CopyReseed reseed = new CopyReseed(this);
  public final ChunkTable chunks;
  public final CopyRules rules;
  public final Refetches refetches;
  public final LossGuard lossGuard;
  public final UnsyncedChanges unsyncedChanges;

  /** The synced state of each key whose only unsynced change is one edit. */
  public final Map<DocumentKey, Document> syncedStates = new HashMap<>();

  /** The database's setting. */
  public int revsLimit;

  public HoldSet holds = HoldSet.NONE;

  /** Whether the documents are accounts, whose edits revoke access. */
  boolean holdsUsers;

  /** When a round with any peer last left nothing to pull. */
  public long lastCompleteRoundNanos;

  /** When a serving peer last answered a pull. */
  public long lastServingPeerNanos;

  // These two belong to CopyActivity.
  boolean isBusy;
  long changeVersion;

  private final CopyActivity activity;
  private final int copyIndex;
  private CompletableFuture<Void> stateSync = CompletableFuture.completedFuture(null);
  private long continuityId;
  private long integrityId;
  private CopyState state = new CopyState.AwaitingIncarnation(false, false);
  private Incarnation incarnation = Incarnation.FIRST;

  /** The current incarnation and those that issued a sequence on this disk, oldest first. */
  private List<Long> lineage = new ArrayList<>();

  private final Runnable rollbackListener;
  private Vote vote = new Vote(0, new int[0]);
  private boolean isIncarnationSynced = true;
  private boolean isStale;
  private boolean mayHaveIndexBacklog;
  private boolean isDirty;

  /**
   * @param isFresh whether this copy has provably never voted, so that an empty store is current
   * @param lossProofId see {@link io.purgedb.storage.Store#getLossProofId}
   * @param rollbackListener runs when a peer proves that the disk lacks a former state of this copy
   */
  ShardCopy(
      ShardStore store,
      CopyActivity activity,
      int copyIndex,
      int copyCount,
      boolean isFresh,
      long lossProofId,
      Runnable rollbackListener,
      RuleIndex ruleIndex,
      EventLoop loop) {
    long nowNanos = loop.getNanos();
    this.rollbackListener = rollbackListener;
    this.store = store;
    this.activity = activity;
    activity.markBusy(this);
    this.copyIndex = copyIndex;
    lastServingPeerNanos = nowNanos;
    lastCompleteRoundNanos = nowNanos - GAP_NANOS;
    for (int offset = 1; offset < copyCount; offset++) {
      links.add(new PeerLink(this, (copyIndex + offset) % copyCount, nowNanos));
    }
    reseed.registerUnreadableCheckpoints();
    role = new CopyRole(this, copyIndex, nowNanos);
    refetches = new Refetches(this);
    unsyncedChanges = new UnsyncedChanges(store, this::recordChange);
    chunks = new ChunkTable(store, unsyncedChanges, nowNanos);
    rules = new CopyRules(this, ruleIndex, loop);
    byte[] saved = store.getAttribute(ATTRIBUTE);
    // No peer can show that a sole copy vanished with the records that its store lost.
    lossGuard =
        new LossGuard(
            store,
            links.isEmpty() && !isFresh ? 0 : store.getLossId(),
            saved != null
                ? Unpooled.wrappedBuffer(saved).getLong(Long.BYTES)
                : store.getIntegrityId());
    if (saved != null) {
      read(Unpooled.wrappedBuffer(saved));

      reseed.readAttributes();
    } else if (isFresh) {
      continuityId = store.getContinuityId();
      integrityId = store.getIntegrityId();
      startIncarnation(Incarnation.FIRST.number());
    }

    lossGuard.checkLossProof(lossProofId, isFresh);
    if (continuityId != store.getContinuityId() || (saved == null && !isFresh)) {

      startRecovery();
    }
    updateVote();
    updateStaleness();
  }

  public ShardId getShard() {
    return store.getShard();
  }

  public int getCopyIndex() {
    return copyIndex;
  }

  public Vote getVote() {
    return vote;
  }

  public Incarnation getIncarnation() {
    return incarnation;
  }

  public boolean needsIncarnation() {
    return awaitsIncarnation() && role.getKind() != CopyRole.Kind.OUTGOING;
  }

  /** See {@link LossGuard}. Such a copy takes no incarnation, so it stays inactive. */
  public boolean hasUnacceptedLoss() {
    return state instanceof CopyState.AwaitingIncarnation awaiting
        && (links.isEmpty() || awaiting.hasLostPeer())
        && requiresIntactPeers();
  }

  /** Returns whether the copy may recover only from two peers that lost nothing. */
  public boolean requiresIntactPeers() {
    return lossGuard.hasUnacceptedLoss() && role.getKind() == CopyRole.Kind.HOLDER;
  }

  /**
   * Returns whether the copy may start a round. Its incarnation must be durable first, because a
   * peer that knows a later one than the disk proves a loss.
   */
  public boolean canPull() {
    return isActive() && isIncarnationSynced;
  }

  /** Returns whether the copy may store changes and take part in anti-entropy. */
  public boolean isActive() {
    return !needsIncarnation() && !isClosed() && rules.isLoaded();
  }

  /** Returns whether the copy may vote and answer. */
  public boolean isServing() {
    return state instanceof CopyState.Recovered
        && rules.isLoaded()
        && role.isMember()
        && !reseed.hasExpiryNotice();
  }

  /**
   * A copy that is current with one serving peer has every saved change, whatever the other holds.
   */
  public boolean isCatchingUp() {
    boolean isBehind = false;
    for (PeerLink link : links) {
      if (link.isCurrentWithServingPeer()) {
        return false;
      }
      isBehind |= link.getState() == PeerLink.State.BEHIND;
    }
    return isBehind;
  }

  /** Returns whether the copy is catching up, or was cut off and has yet to learn what it lacks. */
  public boolean isStale() {
    return isStale;
  }

  /** Call it after a change of a link's backlog. */
  public void updateStaleness() {
    boolean isCutOff = !links.isEmpty();
    for (PeerLink link : links) {
      isCutOff &= link.isCutOff();
    }
    mayHaveIndexBacklog |= isRecovering() || isCatchingUp();
    if (isStale != (isCutOff || isCatchingUp())) {
      isStale = !isStale;
      recordChange();
    }
  }

  /**
   * Returns whether a peer should go on answering searches after a catch-up of this copy, which is
   * so until {@code hasIndexBacklog} is first false. Once the caller has tried another copy, only
   * the first copy defers, so one always answers.
   */
  public boolean defersSearches(boolean isFirstChoice, BooleanSupplier hasIndexBacklog) {
    mayHaveIndexBacklog = mayHaveIndexBacklog && hasIndexBacklog.getAsBoolean();
    return mayHaveIndexBacklog
        && (isFirstChoice || copyIndex == 0)
        && links.stream().anyMatch(PeerLink::isPeerCurrent);
  }

  public @Nullable PeerLink findLink(int peerIndex) {
    int offset = Math.floorMod(peerIndex - copyIndex, links.size() + 1);
    return offset == 0 ? null : links.get(offset - 1);
  }

  public CopyStatus getStatus() {
    CopyStatus.State reported;
    if (isServing()) {
      reported = isCatchingUp() ? CopyStatus.State.CATCHING_UP : CopyStatus.State.SERVING;
    } else {
      reported =
          isRecovering() || !rules.isLoaded()
              ? CopyStatus.State.RECOVERING
              : CopyStatus.State.RESEEDING;
    }
    List<Integer> awaitedNodeIds = new ArrayList<>();
    long pendingCount = 0;
    for (PeerLink link : role.getPulledLinks()) {
      pendingCount += link.getPendingCount();
      if (link.isSyncRequired || (!isRecovering() && reseed.hasExpiryNotice())) {
        awaitedNodeIds.add(link.nodeId);
      }
    }
    return new CopyStatus(
        getShard(),
        copyIndex,
        reported,
        awaitedNodeIds,
        state instanceof CopyState.AwaitingIncarnation awaiting && awaiting.awaitsHorizon(),
        pendingCount,
        lossGuard.hasLostState(),
        hasUnacceptedLoss());
  }

  /**
   * Records a loss if a peer has seen this copy at {@code observed}, which its disk never reached.
   */
  public void checkObservedProgress(CopyProgress observed) {
    CopyProgress stored =
        new CopyProgress(
            lineage.isEmpty() ? 0 : getHighestOwnIncarnation(),
            store.getUpdateSequence(),
            store.getPurgeLog().getSequence());
    if (observed.isAheadOf(stored) && role.getKind() != CopyRole.Kind.INCOMING) {
      rollbackListener.run();
      recordLoss();
      requireIncarnation();
    }
  }

  /**
   * Records that the copy, or its predecessor in a move, lost saved state, unless that is known.
   */
  public void recordLoss() {
    if (!lossGuard.hasLostState()) {
      lossGuard.recordLoss();
      requireIncarnation();
    }
  }

  /** Restarts the recovery, unless the copy has yet to take an incarnation. */
  public void requireIncarnation() {
    if (!awaitsIncarnation()) {
      startRecovery();
    }
  }

  public boolean isRecovering() {
    return state.isRecovering();
  }

  public CopyState getState() {
    return state;
  }

  /** Throws unless {@link CopyState#permitsTransitionTo} allows {@code next}. */
  public void enterState(CopyState next) {
    if (!state.permitsTransitionTo(next)) {
      throw new IllegalStateException(
          "shard %s has no transition from %s to %s".formatted(getShard(), state, next));
    }
    state = next;
  }

  private void checkInvariants() {
    if (isServing() && links.stream().anyMatch(PeerLink::isSyncRequired)) {
      throw new IllegalStateException(
          "shard " + getShard() + " serves, but still requires a round");
    }
  }

  private boolean awaitsIncarnation() {
    return state instanceof CopyState.AwaitingIncarnation;
  }

  private CopyState createFirstPullState() {
    return role.getKind() == CopyRole.Kind.HOLDER
        ? new CopyState.PullingPurges(0)
        : new CopyState.PullingDocuments();
  }

  /** Repeats the phases of an unfinished recovery with both peers. */
  void restartRecoveryPhases() {
    if (isRecovering() && !awaitsIncarnation() && role.getKind() == CopyRole.Kind.HOLDER) {
      enterState(createFirstPullState());
    }
    requireRoundsIfRecovering();
  }

  /** Takes the copy out of service because its store may have lost acknowledged changes. */
  public void startRecovery() {
    if (isClosed()) {
      return;
    }
    lossGuard.checkStoreIds();
    boolean hasLostRecords = integrityId != store.getIntegrityId();
    continuityId = store.getContinuityId();
    integrityId = store.getIntegrityId();
    if (!awaitsIncarnation()) {
      enterState(new CopyState.AwaitingIncarnation(false, false));
    }
    if (hasLostRecords) {
      rules.scheduleRepair();
    }
    activity.reportRecovery();
    for (PeerLink link : Stream.concat(links.stream(), Stream.of(role.sourceLink)).toList()) {
      link.requireRound();
      link.voidRound();
      if (hasLostRecords) {
        link.resetCursors();
      }
    }
    save();
  }

  /**
   * Makes an unfinished recovery wait for both peers again, because the placement changed. A link
   * that was released for a lost node may now lead to its successor, which may hold the only other
   * copy of a saved change.
   */
  void requireRoundsIfRecovering() {
    if (isRecovering()) {
      links.forEach(PeerLink::requireRound);
      save();
    }
  }

  /**
   * Starts to serve as a fresh copy does, unless this one has taken an incarnation or found a loss.
   * Requires that no other disk of this node has voted for the shard.
   */
  void skipUnstartedRecovery() {
    if (lineage.isEmpty() && !lossGuard.hasLostState()) {
      links.forEach(link -> link.isSyncRequired = false);
      role.sourceLink.isSyncRequired = false;
      startIncarnation(Incarnation.FIRST.number());
    }
  }

  public void startIncarnation(int number) {
    incarnation =
        new Incarnation(number, store.getUpdateSequence(), store.getPurgeLog().getSequence());
    store.startIncarnation(number);
    lineage.removeIf(earlier -> earlier > Sequences.getIncarnation(store.getUpdateSequence()));
    lineage.add((long) number);
    isIncarnationSynced = false;
    enterState(createFirstPullState());
    updateVote();
    finishSync();
    store.awaitSync().thenRun(() -> isIncarnationSynced = incarnation.number() == number);
  }

  /** Returns the highest incarnation that this disk shows any trace of. */
  public int getHighestOwnIncarnation() {
    return Math.max(incarnation.number(), Sequences.getIncarnation(store.getUpdateSequence()));
  }

  /** Records the incarnation of a peer if it is newer than the known one. */
  public void observeIncarnation(PeerLink link, Incarnation peerIncarnation) {
    if (peerIncarnation.number() > link.getIncarnation()) {
      link.adoptIncarnation(peerIncarnation);
      cancelRelay(link);
      updateVote();
      save();
    }
  }

  /** Stops waiting for {@code link}, after a complete round or because its node is lost. */
  public void releaseLink(PeerLink link) {
    if (link.isSyncRequired) {
      link.isSyncRequired = false;
      if (isRelay(link)) {
        links.forEach(each -> each.isRelayed = false);
      }
      finishSync();
    }
  }

  /**
   * Waits for a new round with {@code relay}, which holds every change of {@code source}, instead
   * of one with {@code source}. Requires a recovery.
   */
  public void replaceRequiredLink(PeerLink source, PeerLink relay) {
    source.isSyncRequired = false;
    source.isRelayed = true;
    relay.requireRound();
    relay.voidRound();
    enterState(createFirstPullState());
    save();
  }

  /**
   * Undoes {@link #replaceRequiredLink} if {@code link} is its relay, because that peer may have
   * lost the source's changes.
   */
  public void cancelRelay(PeerLink link) {
    if (isRelay(link)) {
      restartRecoveryPhases();
    }
  }

  private boolean isRelay(PeerLink link) {
    return links.contains(link)
        && links.stream().anyMatch(other -> other.isRelayed && !other.equals(link));
  }

  /** Returns where a reader of the changes must resume, given a sequence of this copy index. */
  public long clampSequence(long sequence) {
    return lineage.contains((long) Sequences.getIncarnation(sequence)) ? sequence : 0;
  }

  public void markDirty() {
    isDirty = true;
    markBusy();
  }

  public void saveIfDirty() {
    if (isDirty) {
      writeAttribute();
    }
  }

  /** Completes when the incarnations and the service state, but not the cursors, are durable. */
  public CompletableFuture<Void> awaitStateSync() {
    return stateSync;
  }

  /** Makes the peers pull from this copy again. */
  public void recordChange() {
    activity.recordChange(this);
  }

  void markBusy() {
    activity.markBusy(this);
  }

  /** Returns whether the copy needs no periodic work. */
  boolean isSettled() {
    return isServing()
        && !isDirty
        && !role.hasMove()
        && !rules.hasOutdatedPendingLeaf
        && links.stream().allMatch(PeerLink::isSuspended)
        && !isStale
        && store.getPurgeLog().getRecordCount(0) == 0;
  }

  boolean isClosed() {
    return state instanceof CopyState.Closed;
  }

  void close() {
    enterState(new CopyState.Closed());
    activity.removeCopy(this);
  }

  private void finishSync() {
    if (isRecovering()
        && !awaitsIncarnation()
        && role.getPulledLinks().stream().noneMatch(PeerLink::isSyncRequired)) {
      enterState(new CopyState.Recovered());
    }
    if (state instanceof CopyState.Recovered) {
      lossGuard.recordRecovery();
    }
    save();
  }

  private void updateVote() {
    int[] incarnations = new int[links.size() + 1];
    incarnations[copyIndex] = incarnation.number();
    links.forEach(link -> incarnations[link.peerIndex] = link.getIncarnation());
    vote = new Vote(copyIndex, incarnations);
  }

  void save() {
    checkInvariants();
    writeAttribute();
    stateSync = store.awaitSync();
    recordChange();
  }

  private void writeAttribute() {
    isDirty = false;
    if (isClosed()) {
      return;
    }
    ByteBuf buffer = Unpooled.buffer();
    buffer.writeLong(continuityId).writeLong(integrityId);
    buffer.writeBoolean(isRecovering()).writeBoolean(awaitsIncarnation());
    Incarnation.write(buffer, incarnation);
    Encoding.writeList(buffer, lineage, Encoding::writeVarLong);
    links.forEach(link -> link.write(buffer));
    links.forEach(link -> link.writeAcknowledgement(buffer));
    links.forEach(link -> link.writeSavedSequence(buffer));
    store.setAttribute(ATTRIBUTE, ByteBufUtil.getBytes(buffer));
    role.saveProgress();
    for (PeerLink link : role.getPulledLinks()) {
      long purgeCursor = link.purgeCursor;
      int resetCount = link.getResetCount();
      store
          .awaitSync()
          .thenRun(
              () -> {
                if (link.getResetCount() == resetCount) {
                  link.durablePurgeCursor = purgeCursor;
                }
              });
    }
  }

  private void read(ByteBuf buffer) {
    continuityId = buffer.readLong();
    integrityId = buffer.readLong();
    boolean isRecovering = buffer.readBoolean();
    boolean awaitsIncarnation = buffer.readBoolean();
    if (!awaitsIncarnation) {
      state = isRecovering ? createFirstPullState() : new CopyState.Recovered();
    }
    incarnation = Incarnation.read(buffer);
    lineage = Encoding.readList(buffer, Encoding::readVarLong);
    links.forEach(link -> link.read(buffer));
    // The attribute ends here in format versions before 4.
    if (buffer.isReadable()) {
      links.forEach(link -> link.readAcknowledgement(buffer));
    }
    // Release 0.5.0 neither reads nor writes the rest.
    if (buffer.isReadable()) {
      links.forEach(link -> link.readSavedSequence(buffer));
    }
  }
}
