package io.purgedb.cluster;

import io.purgedb.cluster.MetadataHistory.StateId;
import io.purgedb.cluster.raft.Codecs;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.Futures;
import io.purgedb.runtime.SingleFlight;
import io.purgedb.transport.Codec;
import io.purgedb.transport.Method;
import io.purgedb.transport.MethodId;
import io.purgedb.transport.Rpc;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;

/**
 * Copies committed states between the caches of all nodes, outside Raft. The node that submitted a
 * command pushes the result, and every node polls the voters in turn for what it missed. A node
 * that reaches no majority of the voters polls all other nodes too.
 *
 * <p>A node with an old disk or configuration may know none of the current members. So the voters
 * also poll the other members in turn, and a node polls any caller that has a newer version or
 * another timeline.
 */
final class MetadataDistributor {
  /**
   * {@code otherState} is empty if the caller's state is the same, or a later one of its timeline.
   * See {@link MetadataCache}.
   *
   * @param diskGeneration see {@link LostDisks#admitEmptyDirectory}; 0 unless the caller is empty
   * @param roundTripNanos the responder's {@link #getRoundTripNanos}
   * @param machineToken see {@link ClusterMetadata#voterTokens}
   */
  record PollResponse(
      Optional<MetadataDelta> otherState,
      long publishedVersion,
      boolean isProven,
      boolean isValidated,
      long diskGeneration,
      long roundTripNanos,
      long machineToken) {}

  /**
   * The result of {@link #collectCaches}.
   *
   * @param responses those of the members whose directories count, by node id
   */
  record CacheReport(List<Integer> missingNodeIds, Map<Integer, PollResponse> responses) {
    /** Returns the highest version that a member which answered has ever published. */
    long getPublishedVersion() {
      return responses.values().stream().mapToLong(PollResponse::publishedVersion).max().orElse(0);
    }

    boolean hasProvenCache(int nodeId) {
      PollResponse response = responses.get(nodeId);
      return response != null && response.isProven();
    }
  }

  private static final Codec<Optional<MetadataDelta>> OPTIONAL_STATE =
      Codecs.createOptional(MetadataDelta.CODEC);

  /** Returns the receiver's machine token, or empty if it needs the whole state. */
  private static final Method<MetadataDelta, Optional<Long>> PUSH =
      new Method<>(MethodId.PUSH_METADATA, MetadataDelta.CODEC, Codecs.createOptional(Codec.LONG));

  /**
   * {@code known} is {@link MetadataCache#getKnownStateId}, with version 0 in an empty directory.
   */
  private record PollRequest(StateId known, boolean needsWholeState) {}

  private static final Method<PollRequest, PollResponse> POLL =
      new Method<>(
          MethodId.POLL_METADATA,
          new Codec<>(
              (buffer, request) -> {
                StateId.CODEC.writer().accept(buffer, request.known());
                buffer.writeBoolean(request.needsWholeState());
              },
              buffer ->
                  new PollRequest(StateId.CODEC.reader().apply(buffer), buffer.readBoolean())),
          new Codec<>(
              (buffer, response) -> {
                OPTIONAL_STATE.writer().accept(buffer, response.otherState());
                buffer.writeLong(response.publishedVersion()).writeBoolean(response.isProven());
                buffer.writeBoolean(response.isValidated()).writeLong(response.diskGeneration());
                buffer.writeLong(response.roundTripNanos()).writeLong(response.machineToken());
              },
              buffer ->
                  new PollResponse(
                      OPTIONAL_STATE.reader().apply(buffer),
                      buffer.readLong(),
                      buffer.readBoolean(),
                      buffer.readBoolean(),
                      buffer.readLong(),
                      buffer.readLong(),
                      buffer.readLong())));

  private static final long POLL_PERIOD_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long RETRY_DELAY_NANOS = Duration.ofMillis(100).toNanos();
  private static final long CALL_TIMEOUT_NANOS = Duration.ofSeconds(5).toNanos();

  /** Long enough to reconnect to a node that has just restarted. */
  private static final long UNRESPONSIVE_TIMEOUT_NANOS = Duration.ofMillis(750).toNanos();

  /** Spans the other voters, so that one slow voter does not raise the minimum. */
  private static final int ROUND_TRIP_SAMPLE_COUNT = 4;

  /** Raft cannot elect a leader over slower links. */
  private static final long MAX_ROUND_TRIP_NANOS = Duration.ofSeconds(2).toNanos();

  private final EventLoop loop;
  private final Rpc rpc;
  private final MetadataCache cache;
  private final LostDisks lostDisks;
  private final DivergedNodes divergedNodes;
  private final long machineToken;
  private final SingleFlight<String, Set<Integer>> broadcasts = new SingleFlight<>();
  private final Map<Integer, Long> reportedRoundTripsByNodeId = new TreeMap<>();
  private final Map<Integer, Long> pushedVersionsByNodeId = new TreeMap<>();
  private final long[] roundTripSamples = new long[ROUND_TRIP_SAMPLE_COUNT];
  private long answeredPollCount;
  private long pollCount;
  private long nonVoterPollCount;
  private boolean isPollingCaller;

  MetadataDistributor(
      EventLoop loop,
      Rpc rpc,
      MetadataCache cache,
      LostDisks lostDisks,
      DivergedNodes divergedNodes,
      long machineToken) {
    this.loop = loop;
    this.rpc = rpc;
    this.cache = cache;
    this.lostDisks = lostDisks;
    this.divergedNodes = divergedNodes;
    this.machineToken = machineToken;
    rpc.register(PUSH, (nodeId, delta, _) -> servePush(nodeId, delta));
    rpc.register(POLL, (nodeId, request, _) -> servePoll(nodeId, request));
  }

  /** Starts to poll. Completes once every node has answered one poll, or has timed out. */
  CompletableFuture<?> startPolling() {
    CompletableFuture<?> firstPolls = pollNodes(cache.getCurrent().nodes().keySet());
    pollVoter();
    loop.scheduleRepeatedly(
        POLL_PERIOD_NANOS,
        () -> {
          ClusterMetadata current = cache.getCurrent();
          if (!current.hasVoterMajority(rpc::isResponsive)) {
            pollNodes(current.nodes().keySet());
          } else {
            pollNonVoter(current);
            pollNodes(divergedNodes.listNodeIds());
          }
        });
    return firstPolls;
  }

  /** Pushes this node's current state, and returns the nodes that confirmed it. Never fails. */
  CompletableFuture<Set<Integer>> broadcastState() {
    return broadcasts.joinNextOperation("state", this::pushToAllNodes);
  }

  /**
   * Makes the cache as new as that of every member which answers, unless they have diverged. Never
   * fails.
   */
  CompletableFuture<CacheReport> collectCaches(Set<Integer> lostNodeIds) {
    List<Integer> polledIds =
        cache.getCurrent().nodes().keySet().stream()
            .filter(nodeId -> !lostNodeIds.contains(nodeId) && rpc.isResponsive(nodeId))
            .toList();
    Map<Integer, PollResponse> responses = new TreeMap<>();
    return callNodes(
            polledIds,
            id ->
                pollNode(id, POLL_PERIOD_NANOS).thenAccept(response -> responses.put(id, response)))
        .thenApply(
            answeredIds -> {
              ClusterMetadata newest = cache.getCurrent();
              List<Integer> memberIds = newest.listRemainingNodeIds();
              responses
                  .keySet()
                  .removeIf(id -> !memberIds.contains(id) || LostDisks.isDeclared(newest, id));
              return new CacheReport(
                  memberIds.stream()
                      .filter(id -> !lostNodeIds.contains(id) && !answeredIds.contains(id))
                      .toList(),
                  responses);
            });
  }

  /** Returns the shortest round trip of the latest polls that a voter answered, or 0. */
  long getRoundTripNanos() {
    return Arrays.stream(roundTripSamples).reduce(MAX_ROUND_TRIP_NANOS, Math::min);
  }

  /** Returns the {@link #getRoundTripNanos} that {@code nodeId} reported last, or 0. */
  long getReportedRoundTripNanos(int nodeId) {
    return reportedRoundTripsByNodeId.getOrDefault(nodeId, 0L);
  }

  /** Sends {@code state} to one node, once, and returns the token of its machine. */
  CompletableFuture<Long> pushState(int nodeId, ClusterMetadata state) {
    return pushDelta(
        nodeId, state, pushedVersionsByNodeId.getOrDefault(nodeId, state.version() - 1));
  }

  private CompletableFuture<Long> pushDelta(int nodeId, ClusterMetadata state, long knownVersion) {
    return rpc.call(
            nodeId,
            PUSH,
            cache.createDelta(state, knownVersion),
            POLL_PERIOD_NANOS + getRoundTripNanos())
        .thenCompose(
            token -> {
              if (token.isEmpty()) {
                return pushDelta(nodeId, state, 0);
              }
              pushedVersionsByNodeId.put(nodeId, state.version());
              return CompletableFuture.completedFuture(token.get());
            });
  }

  private CompletableFuture<Optional<Long>> servePush(int nodeId, MetadataDelta delta) {
    ClusterMetadata newest = cache.getNewest();
    boolean isKnown =
        delta.header().clusterId().equals(newest.clusterId())
            && newest.getHistory().includesState(delta.header().getHistory());
    Optional<ClusterMetadata> state = delta.applyTo(newest);
    if (state.isEmpty() && !isKnown) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    return (state.isPresent() ? acceptState(nodeId, state.get()) : cache.advanceTo(newest))
        .thenApply(_ -> Optional.of(machineToken));
  }

  private CompletableFuture<PollResponse> servePoll(int nodeId, PollRequest request) {
    StateId known = request.known();
    ClusterMetadata current = cache.getCurrent();
    long diskGeneration = known.version() == 0 ? lostDisks.admitEmptyDirectory(current, nodeId) : 0;
    boolean hasOtherTimeline = known.timelineId() != current.getHistory().getStateId().timelineId();
    if ((known.version() > current.version() || (hasOtherTimeline && known.version() > 0))
        && !isPollingCaller) {
      isPollingCaller = true;
      // Two diverged nodes would otherwise poll each other without a pause.
      pollNode(nodeId, POLL_PERIOD_NANOS)
          .whenComplete((_, _) -> loop.schedule(RETRY_DELAY_NANOS, () -> isPollingCaller = false));
    }
    boolean hasOneHistory = divergedNodes.listNodeIds().isEmpty();
    return CompletableFuture.completedFuture(
        new PollResponse(
            Optional.of(current)
                .filter(state -> state.version() > known.version() || hasOtherTimeline)
                .map(
                    state ->
                        cache.createDelta(state, request.needsWholeState() ? 0 : known.version())),
            cache.getPublishedVersion(),
            hasOneHistory && cache.isProven(),
            hasOneHistory && cache.isValidated(),
            diskGeneration,
            getRoundTripNanos(),
            machineToken));
  }

  /** Fails like {@link MetadataCache#advanceTo}. */
  private CompletableFuture<ClusterMetadata> acceptState(int sourceNodeId, ClusterMetadata state) {
    ClusterMetadata newest = cache.getNewest();
    if (lostDisks.isFromDeclaredDirectory(state, sourceNodeId, newest)
        && !state.getHistory().abandonsState(newest.getHistory())) {
      return CompletableFuture.completedFuture(cache.getCurrent());
    }
    if (state.clusterId().equals(newest.clusterId())
        && state.getHistory().hasDivergedFrom(newest.getHistory())) {
      divergedNodes.addNode(sourceNodeId, state.getHistory());
    }
    return cache.advanceTo(state);
  }

  /** Polls the next voter, and schedules the next poll. */
  private void pollVoter() {
    ClusterMetadata current = cache.getCurrent();
    int localNodeId = rpc.getLocalNodeId();
    List<Integer> voterIds =
        current.getVoterIds().stream().filter(nodeId -> nodeId != localNodeId).toList();
    if (voterIds.isEmpty()) {
      return;
    }
    int voterId = voterIds.get(Math.floorMod(localNodeId + pollCount++, voterIds.size()));
    long startNanos = loop.getNanos();
    pollNode(voterId, CALL_TIMEOUT_NANOS)
        .thenRun(() -> recordRoundTrip(loop.getNanos() - startNanos));
    boolean isStarting = current.version() == 0 || answeredPollCount == 0;
    loop.schedule(isStarting ? RETRY_DELAY_NANOS : POLL_PERIOD_NANOS, this::pollVoter);
  }

  private void recordRoundTrip(long nanos) {
    roundTripSamples[Math.floorMod(answeredPollCount++, ROUND_TRIP_SAMPLE_COUNT)] = nanos;
  }

  private void pollNonVoter(ClusterMetadata current) {
    List<Integer> voterIds = current.getVoterIds();
    List<Integer> nodeIds =
        current.listRemainingNodeIds().stream().filter(id -> !voterIds.contains(id)).toList();
    int voterIndex = voterIds.indexOf(rpc.getLocalNodeId());
    if (voterIndex >= 0 && !nodeIds.isEmpty()) {
      int offset = voterIndex * nodeIds.size() / voterIds.size();
      pollNode(
          nodeIds.get(Math.floorMod(offset + nonVoterPollCount++, nodeIds.size())),
          POLL_PERIOD_NANOS);
    }
  }

  /** Returns the nodes that answered, once the cache is at least as new as theirs. */
  private CompletableFuture<Set<Integer>> pollNodes(Collection<Integer> nodeIds) {
    return callNodes(nodeIds, nodeId -> pollNode(nodeId, POLL_PERIOD_NANOS));
  }

  /**
   * Completes once the cache is at least as new as that of {@code nodeId}, or that is one of the
   * {@link DivergedNodes}.
   */
  CompletableFuture<PollResponse> pollNode(int nodeId, long timeoutNanos) {
    return pollNode(nodeId, timeoutNanos, false);
  }

  private CompletableFuture<PollResponse> pollNode(
      int nodeId, long timeoutNanos, boolean needsWholeState) {
    ClusterMetadata known = cache.getCurrent();
    return rpc.call(
            nodeId,
            POLL,
            new PollRequest(cache.getKnownStateId(), needsWholeState),
            timeoutNanos + getRoundTripNanos())
        .thenCompose(
            response -> {
              reportedRoundTripsByNodeId.put(nodeId, response.roundTripNanos());
              Optional<ClusterMetadata> otherState =
                  response.otherState().flatMap(delta -> delta.applyTo(known));
              if (otherState.isEmpty() && response.otherState().isPresent()) {
                return pollNode(nodeId, timeoutNanos, true);
              }
              return lostDisks
                  .adoptGeneration(response.diskGeneration())
                  .thenCompose(_ -> acceptResponse(nodeId, otherState))
                  .thenApply(_ -> response);
            });
  }

  private CompletableFuture<?> acceptResponse(int nodeId, Optional<ClusterMetadata> otherState) {
    return otherState
        .map(state -> acceptState(nodeId, state))
        .orElseGet(() -> CompletableFuture.completedFuture(cache.getCurrent()))
        .thenRun(() -> divergedNodes.removeNode(nodeId))
        .exceptionallyCompose(
            failure ->
                divergedNodes.listNodeIds().contains(nodeId)
                    ? CompletableFuture.completedFuture(null)
                    : CompletableFuture.failedFuture(failure));
  }

  /** Returns the nodes whose call succeeded, once all calls have finished. */
  private static CompletableFuture<Set<Integer>> callNodes(
      Collection<Integer> nodeIds, IntFunction<CompletableFuture<?>> call) {
    Set<Integer> answeredIds = new TreeSet<>();
    return Futures.collectAll(
            nodeIds.stream()
                .map(
                    id -> call.apply(id).handle((_, error) -> error == null && answeredIds.add(id)))
                .toList())
        .thenApply(_ -> answeredIds);
  }

  private CompletableFuture<Set<Integer>> pushToAllNodes() {
    ClusterMetadata state = cache.getCurrent();
    return callNodes(state.nodes().keySet(), nodeId -> pushWithTimeout(nodeId, state));
  }

  private CompletableFuture<Void> pushWithTimeout(int nodeId, ClusterMetadata state) {
    CompletableFuture<Void> completion = new CompletableFuture<>();
    pushUntilDone(nodeId, state, completion);
    loop.schedule(
        UNRESPONSIVE_TIMEOUT_NANOS + getRoundTripNanos(),
        () -> {
          if (!rpc.isResponsive(nodeId)) {
            completion.cancel(false);
          }
        });
    loop.schedule(CALL_TIMEOUT_NANOS, () -> completion.cancel(false));
    return completion;
  }

  private void pushUntilDone(
      int nodeId, ClusterMetadata state, CompletableFuture<Void> completion) {
    if (completion.isDone()) {
      return;
    }
    pushState(nodeId, state)
        .whenComplete(
            (_, failure) -> {
              if (failure == null) {
                completion.complete(null);
              } else {
                loop.schedule(RETRY_DELAY_NANOS, () -> pushUntilDone(nodeId, state, completion));
              }
            });
  }
}
