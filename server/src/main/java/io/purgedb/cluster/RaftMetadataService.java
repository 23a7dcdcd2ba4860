package io.purgedb.cluster;

import io.purgedb.cluster.LeaderProtocol.KnownState;
import io.purgedb.cluster.LeaderProtocol.ProposalRequest;
import io.purgedb.cluster.LeaderProtocol.Reply;
import io.purgedb.cluster.raft.MachineToken;
import io.purgedb.cluster.raft.RaftLog;
import io.purgedb.cluster.raft.RaftMembership;
import io.purgedb.cluster.raft.RaftVoter;
import io.purgedb.cluster.raft.VoterHost;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.FeatureLevels;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.SingleFlight;
import io.purgedb.runtime.io.FileSystem;
import io.purgedb.transport.LeaseFence;
import io.purgedb.transport.Network;
import io.purgedb.transport.Rpc;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The {@link MetadataService} of a node: its cache, its voter if it is one, and its client. */
public final class RaftMetadataService implements MetadataService {
  /** This node's part in the Raft group of one voter epoch. */
  private record Group(
      ClusterMetadata initialState, MetadataStateMachine stateMachine, RaftVoter voter) {
    long getEpoch() {
      return initialState.voterEpoch();
    }
  }

  private static final Duration VALIDATION_PERIOD = Duration.ofSeconds(10);
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);
  private static final int MAX_PENDING_READ_COUNT = 16_384;
  private static final int MAX_PENDING_COMMAND_COUNT = 256;
  private static final int CLUSTER_ID_BYTES = 16;

  private final EventLoop loop;
  private final Rpc rpc;
  private final int localNodeId;
  private final RandomGenerator secureRandom;
  private final LostDisks lostDisks;
  private final MetadataCache cache;
  private final MetadataDistributor distributor;

  private final LeaderClient leader;
  private final MetadataLossGuard lossGuard;
  private final DivergedNodes divergedNodes;
  private final LossAcceptance lossAcceptance;

  private final Revocations revocations;
  private final FenceTimers fenceTimers;
  private final FeatureLevelService featureLevels;
  private final FeatureLevelMigration levelMigration;
  private final VoterHost voterHost;
  private final VoterReplacement voterReplacement;
  private final SingleFlight<String, ClusterMetadata> readAttempts = new SingleFlight<>();
  private final Semaphore readPermits = new Semaphore(MAX_PENDING_READ_COUNT);
  private final Semaphore commandPermits = new Semaphore(MAX_PENDING_COMMAND_COUNT);
  private final CompletableFuture<Void> firstPolls = new CompletableFuture<>();
  private volatile Group group;
  private long cleanedEpoch;

  /** The feature level to which the Raft log led while the cache of a new node was empty, or 0. */
  private volatile int firstLoggedLevel;

  /**
   * Loads the cache from {@code directory} and starts the service. Blocks for the disk, never for
   * other nodes. Call it on {@code loop}, or before {@code network} delivers messages.
   *
   * @param members all nodes, used only until the node has joined a cluster; {@link
   *     NodeInfo#isVoter} is ignored
   * @param secureRandom the source of ids, tokens and hash keys
   */
  public static RaftMetadataService open(
      EventLoop loop,
      Network network,
      FileSystem fileSystem,
      Path directory,
      List<NodeInfo> members,
      RandomGenerator secureRandom)
      throws IOException {
    fileSystem.createDirectories(directory);
    RaftMetadataService service =
        new RaftMetadataService(
            loop,
            new Rpc(loop, network),
            fileSystem,
            directory,
            Placement.assignVoters(members),
            secureRandom);
    loop.execute(service.voterReplacement::scheduleCheck);
    loop.execute(service::validateCache);
    service.addListener(_ -> loop.execute(service::followVoterEpoch));
    loop.execute(() -> service.lostDisks.scheduleCommits(service, service.distributor));
    loop.execute(() -> PendingLosses.scheduleCheck(loop, service, service.localNodeId));
    loop.execute(
        () -> service.distributor.startPolling().thenRun(() -> service.firstPolls.complete(null)));
    return service;
  }

  private RaftMetadataService(
      EventLoop loop,
      Rpc rpc,
      FileSystem fileSystem,
      Path directory,
      List<NodeInfo> nodes,
      RandomGenerator secureRandom)
      throws IOException {
    this.loop = loop;
    this.rpc = rpc;
    this.localNodeId = rpc.getLocalNodeId();
    this.secureRandom = secureRandom;

    lostDisks = new LostDisks(loop, fileSystem, directory, localNodeId);
    cache = new MetadataCache(loop, fileSystem, directory, localNodeId, nodes, lostDisks);
    featureLevels = new FeatureLevelService(loop, rpc, this, fileSystem, directory);
    levelMigration = new FeatureLevelMigration(cache, this::propose);
    divergedNodes = new DivergedNodes(loop, fileSystem, directory, cache, lostDisks, localNodeId);
    MachineToken machineToken = new MachineToken(fileSystem.openMarker(directory), secureRandom);
    distributor =
        new MetadataDistributor(
            loop, rpc, cache, lostDisks, divergedNodes, machineToken.getValue());

    fenceTimers = new FenceTimers(loop, this, distributor, lostDisks);
    leader =
        new LeaderClient(
            loop, rpc, () -> getCurrent().getVoterIds(), distributor::getRoundTripNanos);
    voterHost =
        new VoterHost(loop, rpc, fileSystem, directory, machineToken, new VoterMembership());
    voterReplacement = new VoterReplacement(loop, rpc.getLocalNodeId(), this, distributor);
    ClusterMetadata cached = cache.getCurrent();
    revocations = new Revocations(rpc.getLeaseFence(), distributor::broadcastState);
    // The fence is not stored, and an earlier process may have confirmed any up to this version.
    revocations.raiseFence(cached);
    String clusterId = HexFormat.of().formatHex(createRandomBytes(CLUSTER_ID_BYTES));
    ClusterMetadata newClusterState =
        MetadataRules.createFirstVersion(clusterId, nodes, FeatureLevels.SUPPORTED.max());
    lossGuard = new MetadataLossGuard(cache);
    lossAcceptance =
        new LossAcceptance(
            rpc,
            cache,
            lostDisks,
            distributor,
            lossGuard,
            divergedNodes,
            newClusterState,
            secureRandom);
    lossAcceptance.registerMethod();
    group = startGroup(cached.version() > 0 ? createInitialState(cached) : newClusterState);
    rpc.register(LeaderProtocol.READ, this::serveRead);
    rpc.register(LeaderProtocol.PROPOSE, this::serveProposal);
  }

  /**
   * Completes once the cache is as new as that of every node that answers within a second of the
   * start. Never fails.
   */
  public CompletableFuture<Void> awaitFirstPolls() {
    return firstPolls.copy();
  }

  /** Returns the calls of the metadata loop. Use them only on that loop. */
  public Rpc getRpc() {
    return rpc;
  }

  /** Returns whether the cluster has {@code level}, before this node stores that. Thread-safe. */
  public boolean hasReceivedLevel(int level) {
    return cache.hasReceivedLevel(level) || firstLoggedLevel >= level;
  }

  public FeatureLevelService getFeatureLevels() {
    return featureLevels;
  }

  @Override
  public ClusterMetadata getCurrent() {
    return cache.getCurrent();
  }

  @Override
  public LeaseFence getLeaseFence() {
    return rpc.getLeaseFence();
  }

  @Override
  public void addListener(Consumer<ClusterMetadata> listener) {
    cache.addListener(listener);
  }

  @Override
  public CompletableFuture<ClusterMetadata> readLatest() {
    return runOnLoop(readPermits, this::readFromLeader);
  }

  @Override
  public CompletableFuture<ClusterMetadata> readFromQuorum(DatabaseInfo database) {
    return runOnLoop(
        readPermits,
        () ->
            new LeaseRead(loop, rpc, this, distributor, database)
                .start()
                .thenApply(this::checkMembership));
  }

  @Override
  public CompletableFuture<Duration> computeFenceDelay(
      DatabaseInfo database, Set<Integer> lostIds) {
    return CompletableFuture.completedFuture(fenceTimers)
        .thenComposeAsync(timers -> timers.computeDelay(database, lostIds), loop);
  }

  @Override
  public CompletableFuture<Boolean> probeNode(int nodeId) {
    return CompletableFuture.completedFuture(nodeId)
        .thenComposeAsync(_ -> distributor.pollNode(nodeId, PROBE_TIMEOUT.toNanos()), loop)
        .handle((_, failure) -> failure == null);
  }

  /** A revocation waits only for the members, so other nodes get no lease. */
  private ClusterMetadata checkMembership(ClusterMetadata state) {
    checkSingleHistory();
    if (!state.nodes().containsKey(localNodeId) || listFencedNodeIds().contains(localNodeId)) {
      throw DatabaseException.createUnavailable("Node " + localNodeId + " is not a member.");
    }
    return state;
  }

  @Override
  public CompletableFuture<ClusterMetadata> submit(MetadataCommand command) {
    MetadataCommand bound = Preconditions.bindToState(getCurrent(), command);
    return runOnLoop(
        commandPermits, () -> readFromLeader().thenCompose(state -> propose(state, bound)));
  }

  @Override
  public CompletableFuture<Boolean> hasErasedFormerStates() {
    return readLatest().thenComposeAsync(this::hasErasedStatesBefore, loop);
  }

  private CompletableFuture<Boolean> hasErasedStatesBefore(ClusterMetadata latest) {
    MetadataStateMachine stateMachine = group.stateMachine();
    boolean hasFormerEntries =
        latest.getVoterIds().contains(localNodeId)
            && (stateMachine.getState().version() < latest.version()
                || stateMachine.needsSnapshot());
    if (hasFormerEntries || !cache.isDurable() || group.getEpoch() != latest.voterEpoch()) {
      return CompletableFuture.completedFuture(false);
    }
    return voterHost
        .deleteEarlierFiles()
        .thenComposeAsync(group.voter()::completeWhenDurable, loop);
  }

  @Override
  public CompletableFuture<?> eraseFiles() {
    loop.execute(cache::eraseState);
    // The read proves that the current voters no longer need the log of an earlier epoch.
    return readLatest().thenComposeAsync(_ -> voterHost.deleteEarlierFiles(), loop);
  }

  @Override
  public VoterState getVoterState() {
    if (!getCurrent().getVoterIds().contains(localNodeId)) {
      return VoterState.NON_VOTER;
    }
    return group.voter().isVoting() ? VoterState.VOTING : VoterState.RECOVERING;
  }

  @Override
  public CompletableFuture<Boolean> declareLost(int nodeId) {
    return CompletableFuture.completedFuture(nodeId)
        .thenComposeAsync(_ -> lostDisks.addDeclaration(getCurrent(), nodeId), loop)
        .thenRun(divergedNodes::removeEndedEntries)
        .thenApply(_ -> skipNodeInRecovery(nodeId));
  }

  @Override
  public CompletableFuture<Void> commitDeclarations() {
    return lostDisks.commitPendingChanges(this);
  }

  @Override
  public CompletableFuture<Boolean> releaseVoter(int nodeId) {
    return CompletableFuture.completedFuture(nodeId).thenApplyAsync(this::skipNodeInRecovery, loop);
  }

  private boolean skipNodeInRecovery(int nodeId) {
    return getVoterState() == VoterState.RECOVERING && group.voter().declareLost(nodeId);
  }

  @Override
  public Set<Integer> listFencedNodeIds() {
    ClusterMetadata current = getCurrent();
    Set<Integer> nodeIds = current.listDepartedNodeIds();
    nodeIds.addAll(lostDisks.listNodeIds(current));
    nodeIds.addAll(PendingLosses.listNodeIds(current));
    return nodeIds;
  }

  @Override
  public Optional<String> findLossReason() {
    return divergedNodes
        .findReason()
        .or(() -> lossGuard.findLoss().map(MetadataLossGuard.Loss::formatReason));
  }

  @Override
  public Set<Integer> listDivergedNodeIds() {
    return divergedNodes.listNodeIds();
  }

  @Override
  public CompletableFuture<Boolean> acceptLoss(@Nullable Integer sourceNodeId, boolean isDryRun) {
    return CompletableFuture.completedFuture(lossAcceptance)
        .thenComposeAsync(acceptance -> acceptance.acceptLoss(sourceNodeId, isDryRun), loop)
        .thenCompose(
            isAccepted ->
                isAccepted && !isDryRun
                    ? readLatest().thenApply(_ -> true)
                    : CompletableFuture.completedFuture(isAccepted));
  }

  private void checkSingleHistory() {
    Optional<String> reason = divergedNodes.findReason();
    if (reason.isPresent()) {
      throw DatabaseException.createUnavailable(reason.get());
    }
  }

  /** A read also ends the report of a leader that lacked committed changes. */
  private void validateCache() {
    CompletableFuture<?> read =
        cache.isValidatedWithin(VALIDATION_PERIOD) && lossGuard.findLeaderLoss().isEmpty()
            ? CompletableFuture.completedFuture(null)
            : readFromLeader();
    read.whenComplete((_, _) -> loop.schedule(ACCESS_LEASE.toNanos(), this::validateCache));
  }

  private final class VoterMembership implements RaftMembership {
    @Override
    public CompletableFuture<CommitEvidence> collectEvidence(Set<Integer> lostNodeIds) {
      return distributor
          .collectCaches(lostNodeIds)
          // The collected state may name other voters, which must cancel the recovery before it
          // ends.
          .whenCompleteAsync((_, _) -> followVoterEpoch(), loop)
          .thenCompose(
              report ->
                  findLeader(getCurrent().getVoterIds().size())
                      .thenApply(
                          hasLeader ->
                              createEvidence(
                                  new MetadataLossGuard.Evidence(
                                      getCurrent(), report, hasLeader))));
    }

    /** Returns whether one of the next {@code attemptCount} voters serves a read. */
    private CompletableFuture<Boolean> findLeader(int attemptCount) {
      return attemptCount == 0
          ? CompletableFuture.completedFuture(false)
          : attemptRead()
              .thenApply(_ -> true)
              .exceptionallyCompose(_ -> findLeader(attemptCount - 1));
    }

    private CommitEvidence createEvidence(MetadataLossGuard.Evidence evidence) {
      return (logs, emptyVoterIds, lostVoterIds) ->
          divergedNodes
              .findReason()
              .or(
                  () ->
                      lossGuard
                          .findLeaderLoss()
                          .filter(_ -> evidence.hasLeader())
                          .map(MetadataLossGuard.Loss::formatReason))
              .<Decision>map(Wait::new)
              .orElseGet(() -> lossGuard.selectLog(evidence, logs, emptyVoterIds, lostVoterIds));
    }

    @Override
    public void inspectLog(RaftLog log) {
      if (getCurrent().version() == 0) {
        firstLoggedLevel = MetadataStateMachine.replayLog(getCurrent(), log).getFeatureLevel();
      }
    }

    @Override
    public void restartVoter(long epoch) {
      cache.invalidateProof();
      restartGroup(epoch);
    }

    @Override
    public long getMinRoundTripNanos(int voterId) {
      return distributor.getReportedRoundTripNanos(voterId);
    }

    @Override
    public boolean acceptsMessagesFrom(int nodeId) {
      return !LostDisks.isDeclared(getCurrent(), nodeId) && listDivergedNodeIds().isEmpty();
    }
  }

  private CompletableFuture<ClusterMetadata> runOnLoop(
      Semaphore permits, Supplier<CompletableFuture<ClusterMetadata>> action) {
    if (!permits.tryAcquire()) {
      return CompletableFuture.failedFuture(
          DatabaseException.createUnavailable("Too many metadata requests are pending."));
    }
    CompletableFuture<ClusterMetadata> result = new CompletableFuture<>();
    loop.execute(
        () ->
            action
                .get()
                .whenComplete(
                    (state, failure) -> {
                      permits.release();
                      if (failure == null) {
                        result.complete(state);
                      } else {
                        result.completeExceptionally(DatabaseException.unwrap(failure));
                      }
                    }));
    return result;
  }

  private CompletableFuture<ClusterMetadata> readFromLeader() {
    long startNanos = loop.getNanos();
    return CompletableFuture.completedFuture(null)
        .thenRun(this::checkSingleHistory)
        .thenCompose(
            _ ->
                leader.retryUntilTimeout(
                    () -> readAttempts.joinNextOperation("state", this::attemptRead)))
        .thenCompose(
            latest -> {
              checkSingleHistory();
              Optional<MetadataLossGuard.Loss> loss = lossGuard.findLeaderLoss();
              if (loss.isPresent()) {
                throw DatabaseException.createUnavailable(loss.get().formatReason());
              }
              return cache.advanceTo(latest);
            })
        .thenCompose(levelMigration::migrateState)
        .thenApply(
            state -> {
              cache.markValidated(startNanos);
              return state;
            });
  }

  private CompletableFuture<ClusterMetadata> attemptRead() {
    ClusterMetadata known = getCurrent();
    return fetchLatest(known)
        .thenApply(
            latest -> {
              lossGuard.checkLeaderState(known, latest);
              return latest;
            });
  }

  /** A delta does not apply to the state of another history, so the read is repeated without it. */
  private CompletableFuture<ClusterMetadata> fetchLatest(ClusterMetadata known) {
    return leader
        .callLeader(LeaderProtocol.READ, new KnownState(known))
        .thenCompose(
            response ->
                response
                    .map(delta -> delta.applyTo(known))
                    .orElse(Optional.of(known))
                    .map(CompletableFuture::completedFuture)
                    .orElseGet(() -> fetchLatest(known.withVersion(0))));
  }

  private CompletableFuture<ClusterMetadata> propose(
      ClusterMetadata latest, MetadataCommand command) {
    byte[] hashKey = createRandomBytes(MetadataRules.HASH_KEY_BYTES);
    // A command that fails on the latest state is refused here, and costs no log entry.
    MetadataRules.apply(latest, command, hashKey);
    MetadataProposal proposal =
        new MetadataProposal(secureRandom.nextLong(), latest.version(), hashKey, command);
    return confirmClosure(latest, command)
        .thenCompose(_ -> commitProposal(proposal, latest))
        .thenCompose(
            state ->
                distributor
                    .broadcastState()
                    .thenCompose(
                        confirmedIds ->
                            revocations.awaitEffect(loop, command, latest, state, confirmedIds))
                    .thenCompose(
                        _ ->
                            LostQuorums.checkLeasesExpired(
                                this, Revocations.listAffectedDatabases(latest, command)))
                    .thenApply(_ -> state));
  }

  /** A dropped database frees its name, and leaves nothing that a repetition could wait for. */
  private CompletableFuture<Void> confirmClosure(ClusterMetadata latest, MetadataCommand command) {
    DatabaseInfo closed = Revocations.findClosedDatabase(latest, command);
    return closed == null
        ? CompletableFuture.completedFuture(null)
        : distributor
            .broadcastState()
            .thenCompose(
                confirmedIds ->
                    revocations.awaitLeaseExpiry(
                        loop, List.of(closed), latest, getCurrent(), confirmedIds))
            .thenCompose(_ -> LostQuorums.checkLeasesExpired(this, List.of(closed)));
  }

  /** Returns a state that includes {@code proposal}, once the cache is at least as new. */
  private CompletableFuture<ClusterMetadata> commitProposal(
      MetadataProposal proposal, ClusterMetadata known) {
    return leader
        .retryUntilTimeout(
            () ->
                leader.callLeader(
                    LeaderProtocol.PROPOSE, new ProposalRequest(proposal, known.version())))
        .thenCompose(
            reply ->
                reply
                    .delta()
                    .applyTo(known)
                    .map(
                        state ->
                            cache
                                .advanceTo(state)
                                .thenRun(reply.outcome()::throwIfFailed)
                                .thenApply(_ -> state))
                    .orElseGet(() -> commitProposal(proposal, known.withVersion(0))));
  }

  private CompletableFuture<Optional<MetadataDelta>> serveRead(KnownState known) {
    MetadataStateMachine stateMachine = group.stateMachine();
    return group
        .voter()
        .read(
            () -> {
              checkEpochIsCurrent(stateMachine);
              return Optional.of(stateMachine.getState())
                  .filter(state -> !known.equals(new KnownState(state)))
                  .map(state -> cache.createDelta(state, known.stateId().version()));
            });
  }

  private CompletableFuture<Reply> serveProposal(ProposalRequest request) {
    MetadataProposal proposal = request.proposal();
    MetadataStateMachine stateMachine = group.stateMachine();
    return group
        .voter()
        .replicate(
            stateMachine.encodeOperation(proposal),
            () -> {
              checkEpochIsCurrent(stateMachine);
              return new Reply(
                  stateMachine.getOutcome(proposal.id()),
                  cache.createDelta(stateMachine.getState(), request.knownVersion()));
            });
  }

  private static void checkEpochIsCurrent(MetadataStateMachine stateMachine) {
    if (stateMachine.hasEpochEnded()) {
      throw DatabaseException.createUnavailable("The metadata voters have changed.");
    }
  }

  /** Returns the state that starts the group of the epoch and voters of {@code committed}. */
  private static ClusterMetadata createInitialState(ClusterMetadata committed) {
    return committed.voterEpoch() > 0
        ? committed
        : MetadataRules.createFirstVersion(
            committed.clusterId(), committed.nodes().values(), committed.getFeatureLevel());
  }

  /** Joins the group of the epoch of {@code initialState}. */
  private Group startGroup(ClusterMetadata initialState) throws IOException {
    MetadataStateMachine stateMachine =
        new MetadataStateMachine(initialState, secureRandom::nextLong, this::publishAppliedState);
    List<Integer> voterIds = initialState.getVoterIds();
    boolean areVotersCommitted =
        getCurrent().version() > 0 && getCurrent().getVoterIds().equals(voterIds);
    return new Group(
        initialState,
        stateMachine,
        voterHost.startEpoch(
            initialState.voterEpoch(),
            voterIds,
            areVotersCommitted,
            initialState.voterTokens().getOrDefault(localNodeId, 0L),
            stateMachine));
  }

  private void replaceGroup(ClusterMetadata initialState) {
    try {
      group = startGroup(initialState);
    } catch (IOException failure) {
      loop.halt(failure);
    }
  }

  /** Replaces the stopped voter of {@code epoch}, unless a later epoch has begun. */
  private void restartGroup(long epoch) {
    ClusterMetadata current = getCurrent();
    if (epoch == group.getEpoch()) {
      replaceGroup(current.version() > 0 ? createInitialState(current) : group.initialState());
    }
  }

  private void followVoterEpoch() {
    ClusterMetadata current = getCurrent();
    if (current.voterEpoch() > group.getEpoch()) {
      if (group.stateMachine().hasEpochEnded()) {
        distributor.broadcastState();
      }
      replaceGroup(current);

    } else if (!current.getVoterIds().equals(group.initialState().getVoterIds())) {
      // The node started without a cache, and its configured members selected other voters.
      group.voter().stopAndRun(() -> restartGroup(current.voterEpoch()));
    }
    if (cleanedEpoch < group.getEpoch() && current.version() > group.getEpoch()) {
      cleanedEpoch = group.getEpoch();
      voterHost.deleteEarlierFiles();
    }
  }

  /**
   * Publishes in a separate task, so that no listener runs inside a handler of the Raft library.
   */
  private void publishAppliedState() {
    loop.execute(
        () ->
            group
                .voter()
                .completeWhenDurable(group.stateMachine().getState())
                .thenAccept(cache::advanceTo));
  }

  private byte[] createRandomBytes(int count) {
    byte[] bytes = new byte[count];
    secureRandom.nextBytes(bytes);
    return bytes;
  }
}
