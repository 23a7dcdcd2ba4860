package io.purgedb.replication.copy;

import io.purgedb.cluster.MetadataService;
import io.purgedb.model.ShardId;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.io.DiskFullException;
import io.purgedb.storage.ReplacedDirectory;
import io.purgedb.storage.Store;
import io.purgedb.transport.Rpc;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects that a store has returned to an earlier state together with its peers and markers.
 *
 * <p>The store raises a durable counter each second in which its copies change, and then sends it
 * to its witnesses: some other nodes, and a {@link WitnessFile}. A witness learns only synced
 * values, so one with a higher counter than the store proves a rollback. The store passes that
 * counter only after all its copies have recovered, so until then the latest directory can return
 * unaccused.
 *
 * <p>A purge also raises the counter at once, but only for the file; see {@link UnwitnessedPurges}.
 */
public final class RollbackWitnesses {
  private static final class Witness {
    final int nodeId;

    /** Raises the witness's counter to the argument, and returns its durable counter. */
    final LongFunction<CompletableFuture<Long>> call;

    /** The counter of its last answer, or {@link #NO_ANSWER}. */
    long reportedCounter = NO_ANSWER;

    /** The highest counter of this process that it has stored. */
    long confirmedCounter;

    boolean isCalling;

    Witness(int nodeId, LongFunction<CompletableFuture<Long>> call) {
      this.nodeId = nodeId;
      this.call = call;
    }

    boolean hasAnswered() {
      return reportedCounter != NO_ANSWER;
    }
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(RollbackWitnesses.class);
  private static final String COUNTER_ATTRIBUTE = "witness_counter";

  /**
   * Of a copy: the highest counter for which its loss was recorded, or that its recovery covers.
   */
  private static final String PROOF_ATTRIBUTE = "witness_proof";

  /** The store's continuity id at the last time that the file had a counter. */
  private static final String FILE_ATTRIBUTE = "witness_file";

  private static final long NO_ANSWER = -1;
  private static final long UPDATE_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long CALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** An unchanged counter is sent again, because a witness may have lost its disk. */
  private static final long RESEND_PERIOD_NANOS = TimeUnit.MINUTES.toNanos(1);

  /** Exceeds what the superseded directory may have counted without reaching a witness. */
  private static final long COUNTER_GAP = 1L << 20;

  /**
   * A counter is at least the applied metadata version, shifted by this. So a recovered store also
   * passes what its former directory sent to nodes that are no longer its witnesses.
   */
  private static final int VERSION_SHIFT = 32;

  private final EventLoop loop;
  private final Rpc rpc;
  private final Store store;
  private final MetadataService metadata;
  private final LocalCopies copies;
  private final UnwitnessedPurges purges;

  /** The local node's entry is the file. */
  private final Map<Integer, Witness> witnessesByNodeId = new TreeMap<>();

  /** Includes deselected witnesses, which still hold the counters that this process sent. */
  private final Map<Integer, Witness> remoteWitnessesByNodeId = new HashMap<>();

  private final Map<ShardId, Integer> incarnationsAtStart = new HashMap<>();

  /**
   * The copies that were recovering at the start, until {@link #recordRecoveries} saves the end.
   */
  private final Set<ShardId> recoveringShards = new LinkedHashSet<>();

  private final long counterAtStart;
  private @Nullable WitnessDirectory directory;
  private long counter;
  private long syncedCounter;

  /** The part of {@link #syncedCounter} that the other nodes get. */
  private long publishedCounter;

  private long highestReportedCounter;
  private long lastChangeCount = -1;
  private long nextUpdateNanos;
  private boolean isIncrementRequested;
  private boolean hasAppliedMetadata;
  private boolean wasRegistered;
  private boolean wasStoreComplete;
  private boolean hasRollbackProof;
  private boolean hasRecordedLosses;

  public RollbackWitnesses(
      EventLoop loop,
      Rpc rpc,
      Store store,
      MetadataService metadata,
      LocalCopies copies,
      UnwitnessedPurges purges,
      long periodNanos) {
    this.loop = loop;
    this.rpc = rpc;
    this.store = store;
    this.metadata = metadata;
    this.copies = copies;
    this.purges = purges;
    counterAtStart = WitnessService.readCounter(store, COUNTER_ATTRIBUTE);
    counter = counterAtStart;
    nextUpdateNanos = loop.getNanos();
    WitnessService.registerMethod(rpc, store);
    loop.scheduleRepeatedly(periodNanos, this::runPeriodicTasks);
    loop.scheduleRepeatedly(
        RESEND_PERIOD_NANOS, () -> witnessesByNodeId.values().forEach(this::callWitness));
  }

  /** Call it before the first {@link #applyMetadata}. */
  public void setDirectory(WitnessDirectory newDirectory) {
    directory = newDirectory;
  }

  /** Blocks, which delays no request, because no copy serves before the first metadata. */
  private void addFile(WitnessDirectory parent) {
    WitnessFile file;
    long fileCounter;
    try {
      file =
          parent.openFile(
              metadata.getCurrent(), rpc.getLocalNodeId(), copies.identity.workerIndex());
      fileCounter = file.getCounter() == 0 ? replaceLostCounter(file) : file.getCounter();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    Witness witness =
        new Witness(rpc.getLocalNodeId(), value -> loop.offload(() -> file.raiseCounter(value)));
    witnessesByNodeId.put(witness.nodeId, witness);
    handleAnswer(witness, 0, fileCounter);
    purges.startTracking(
        () -> isLatestDirectory() ? incrementCounter(false) : UnwitnessedPurges.NO_COUNTER);
  }

  /**
   * Returns the counter of an empty file. If the file has vanished together with the marker,
   * nothing shows that the store is current, so it counts as rolled back.
   */
  private long replaceLostCounter(WitnessFile file) throws IOException {
    if (store.getAttribute(FILE_ATTRIBUTE) == null || hasFileSinceLastDiscontinuity()) {
      return 0;
    }
    LOGGER.warn(
        "Worker {} has lost its file in witness_directory, so its data may have been rolled back",
        copies.identity.workerIndex());
    long accusation = Math.max(counterAtStart + 1, copies.getAppliedVersion() << VERSION_SHIFT);
    try {
      return file.raiseCounter(accusation);
    } catch (DiskFullException _) {
      // The next start finds the file empty again.
      return accusation;
    }
  }

  private boolean hasFileSinceLastDiscontinuity() {
    return WitnessService.readCounter(store, FILE_ATTRIBUTE) == store.getContinuityId();
  }

  /** Call it after the copies match new metadata, and before they continue their recovery. */
  public void applyMetadata() {
    if (!hasAppliedMetadata) {
      if (directory != null) {
        addFile(directory);
      }
      hasAppliedMetadata = true;
      copies.getCopies().stream()
          .filter(copy -> !copy.isRecovering())
          .forEach(
              copy -> incarnationsAtStart.put(copy.getShard(), copy.getHighestOwnIncarnation()));
    }
    if (!wasStoreComplete) {
      copies.activity.listBusyCopies().stream()
          .filter(ShardCopy::isRecovering)
          .forEach(copy -> recoveringShards.add(copy.getShard()));
    }
    updateWitnesses();
    recordLosses();
    callOutdatedWitnesses();
  }

  /**
   * Returns whether the witnesses that hold no copy of the shard had the chance to prove a
   * rollback: all have answered, or all responsive ones have and at least half know a counter.
   */
  public boolean hasCheckedCopy(ShardCopy copy) {
    List<Witness> witnesses = listIndependentWitnesses(copy);
    return witnesses.stream().allMatch(Witness::hasAnswered)
        || (witnesses.stream()
                .allMatch(each -> each.hasAnswered() || !rpc.isResponsive(each.nodeId))
            && 2 * witnesses.stream().filter(each -> each.reportedCounter > 0).count()
                >= witnesses.size());
  }

  /** Returns a counter that covers every change so far, and starts to send it. */
  public long requestCounter() {
    if (!isIncrementRequested) {
      isIncrementRequested = true;
      loop.execute(this::incrementIfRequested);
    }
    return counter + 1;
  }

  /**
   * Returns the nodes that have yet to store {@code requestedCounter}. It is empty once the file
   * has it, and a majority of the witnesses that hold no copy of {@code shard}.
   */
  public List<Integer> listAwaitedNodeIds(ShardId shard, long requestedCounter) {
    List<Witness> witnesses = listIndependentWitnesses(copies.findCopy(shard));
    List<Integer> nodeIds = new ArrayList<>();
    witnesses.stream()
        .filter(witness -> witness.confirmedCounter < requestedCounter)
        .forEach(witness -> nodeIds.add(witness.nodeId));
    if (2 * nodeIds.size() < witnesses.size()) {
      nodeIds.clear();
    }
    Witness file = witnessesByNodeId.get(rpc.getLocalNodeId());
    if (file != null && file.confirmedCounter < requestedCounter) {
      nodeIds.add(file.nodeId);
    }
    // No witness is at fault while this store has not synced the counter.
    return nodeIds.isEmpty() || publishedCounter >= requestedCounter
        ? nodeIds
        : List.of(rpc.getLocalNodeId());
  }

  private List<Witness> listIndependentWitnesses(@Nullable ShardCopy copy) {
    return witnessesByNodeId.values().stream()
        .filter(witness -> !isFile(witness))
        .filter(
            witness ->
                copy == null
                    || copy.links.stream().noneMatch(link -> link.nodeId == witness.nodeId))
        .toList();
  }

  private void runPeriodicTasks() {
    if (loop.getNanos() - nextUpdateNanos >= 0) {
      nextUpdateNanos = loop.getNanos() + UPDATE_PERIOD_NANOS;
      // A declaration that is not committed changes no metadata.
      updateWitnesses();
      long changeCount = copies.activity.getChangeCount();
      // The registration of a new directory raises the version above that of the former one.
      boolean isRegistered = copies.identity.isRegistered(metadata.getCurrent());
      isIncrementRequested |=
          (changeCount != lastChangeCount || isRegistered != wasRegistered)
              && !copies.getCopies().isEmpty();
      wasRegistered = isRegistered;
      lastChangeCount = changeCount;
    }
    recordLosses();
    recordRecoveries();
    incrementIfRequested();
    callOutdatedWitnesses();
    purges.releaseBatches(UnwitnessedPurges.NO_COUNTER);
  }

  private void updateWitnesses() {
    int localNodeId = rpc.getLocalNodeId();
    List<Integer> nodeIds =
        WitnessSelection.selectWitnesses(
            store, metadata.getCurrent(), localNodeId, metadata.listFencedNodeIds());
    witnessesByNodeId.keySet().removeIf(id -> id != localNodeId && !nodeIds.contains(id));
    for (int nodeId : nodeIds) {
      witnessesByNodeId.put(
          nodeId, remoteWitnessesByNodeId.computeIfAbsent(nodeId, this::createRemoteWitness));
    }
  }

  private Witness createRemoteWitness(int nodeId) {
    return new Witness(
        nodeId,
        value ->
            rpc.call(
                nodeId,
                WitnessService.RAISE_COUNTER,
                new WitnessService.Request(copies.identity.workerIndex(), value),
                CALL_TIMEOUT_NANOS));
  }

  private void incrementIfRequested() {
    if (!isIncrementRequested || witnessesByNodeId.isEmpty() || !isLatestDirectory()) {
      return;
    }
    isIncrementRequested = false;
    incrementCounter(true);
  }

  private long incrementCounter(boolean isPublished) {
    long next =
        Math.max(
            copies.getAppliedVersion() << VERSION_SHIFT,
            highestReportedCounter > counter ? highestReportedCounter + COUNTER_GAP : counter + 1);
    counter = next;
    WitnessService.writeCounter(store, COUNTER_ATTRIBUTE, next);
    store
        .awaitSync()
        .thenRunAsync(
            () -> {
              syncedCounter = Math.max(syncedCounter, next);
              publishedCounter = isPublished ? syncedCounter : publishedCounter;
              callOutdatedWitnesses();
            },
            loop);
    return next;
  }

  /** A counter of a former directory would make the latest one count as rolled back. */
  private boolean isLatestDirectory() {
    if (copies.isStoreComplete()) {
      wasStoreComplete = true;
      return true;
    }
    if (highestReportedCounter > counter || isRolledBack()) {
      return false;
    }
    return wasStoreComplete
        || (witnessesByNodeId.values().stream().allMatch(Witness::hasAnswered)
            && copies.getCopies().stream().anyMatch(ShardCopy::isServing)
            && copies.getCopies().stream().noneMatch(ShardCopy::requiresIntactPeers));
  }

  private boolean isRolledBack() {
    return hasRollbackProof && !wasStoreComplete;
  }

  /** The store may have raised its counter before the proof of its rollback arrived. */
  private long getCounterToSend(Witness witness) {
    if (isRolledBack()) {
      return 0;
    }
    return isFile(witness) ? syncedCounter : publishedCounter;
  }

  private boolean isFile(Witness witness) {
    return witness.nodeId == rpc.getLocalNodeId();
  }

  private void callOutdatedWitnesses() {
    for (Witness witness : witnessesByNodeId.values()) {
      if (witness.reportedCounter < getCounterToSend(witness)) {
        callWitness(witness);
      }
    }
  }

  private void callWitness(Witness witness) {
    if (witness.isCalling) {
      return;
    }
    witness.isCalling = true;
    // The first call must not overwrite what an earlier process sent.
    long sentCounter = witness.hasAnswered() ? getCounterToSend(witness) : 0;
    witness
        .call
        .apply(sentCounter)
        .whenCompleteAsync(
            (reportedCounter, failure) -> {
              witness.isCalling = false;
              if (failure == null) {
                handleAnswer(witness, sentCounter, reportedCounter);
                callOutdatedWitnesses();
              }
              if (isFile(witness)) {
                purges.releaseBatches(sentCounter);
              }
            },
            loop);
  }

  private void handleAnswer(Witness witness, long sentCounter, long reportedCounter) {
    long ownCounter = witness.hasAnswered() ? counter : counterAtStart;
    witness.reportedCounter = reportedCounter;
    if (isFile(witness) && sentCounter > 0 && !hasFileSinceLastDiscontinuity()) {
      WitnessService.writeCounter(store, FILE_ATTRIBUTE, store.getContinuityId());
    }
    boolean isHighest = reportedCounter > highestReportedCounter;
    highestReportedCounter = Math.max(highestReportedCounter, reportedCounter);
    if (reportedCounter == sentCounter) {
      witness.confirmedCounter = sentCounter;
    } else if (reportedCounter > ownCounter) {
      isIncrementRequested = true;
      if (!hasRollbackProof) {
        LOGGER.warn(
            "Worker {} has an outdated directory: its counter is {}, but node {} witnessed {}",
            copies.identity.workerIndex(),
            ownCounter,
            witness.nodeId,
            reportedCounter);
        hasRollbackProof = true;
        wasStoreComplete = false;
        // Damage in place leaves no other directory behind.
        if (!store.hasDamagedLog()) {
          ReplacedDirectory.recordRollback(store);
        }
      }
      hasRecordedLosses &= !isHighest;
      recordLosses();
    }
  }

  /**
   * Spares the copies that have since recovered from their peers, also in an earlier process. Until
   * the horizon, newer metadata may assign copies that only the latest directory has.
   */
  private void recordLosses() {
    if (!hasRollbackProof || !hasAppliedMetadata || hasRecordedLosses) {
      return;
    }
    hasRecordedLosses = copies.hasReachedHorizon();
    for (ShardCopy copy : copies.getCopies()) {
      if (!tryRaiseProof(copy, highestReportedCounter)) {
        continue;
      }
      boolean hasRecovered =
          !copy.isRecovering()
              && copy.getHighestOwnIncarnation()
                  != incarnationsAtStart.getOrDefault(copy.getShard(), -1);
      boolean hasNeverVoted = hasRecordedLosses && copy.role.getKind() == CopyRole.Kind.INCOMING;
      if (!hasRecovered && !hasNeverVoted) {
        copy.recordLoss();
      }
    }
  }

  /**
   * Saves that the counters of former directories do not accuse the copies that have recovered,
   * because a witness may first answer after a restart. The registration of this directory has
   * raised the metadata version above theirs. A complete store passes them with its own counter
   * instead.
   */
  private void recordRecoveries() {
    if (!copies.hasReachedHorizon() || !copies.identity.isRegistered(metadata.getCurrent())) {
      return;
    }
    for (Iterator<ShardId> shards = recoveringShards.iterator(); shards.hasNext(); ) {
      ShardCopy copy = copies.findCopy(shards.next());
      if (copy == null || wasStoreComplete) {
        shards.remove();
      } else if (copy.isServing()) {
        tryRaiseProof(copy, (copies.getAppliedVersion() << VERSION_SHIFT) - 1);
        shards.remove();
      }
    }
  }

  private static boolean tryRaiseProof(ShardCopy copy, long proofCounter) {
    byte[] proof = copy.store.getAttribute(PROOF_ATTRIBUTE);
    if (proof != null && ByteBuffer.wrap(proof).getLong() >= proofCounter) {
      return false;
    }
    copy.store.setAttribute(
        PROOF_ATTRIBUTE, ByteBuffer.allocate(Long.BYTES).putLong(proofCounter).array());
    return true;
  }
}
