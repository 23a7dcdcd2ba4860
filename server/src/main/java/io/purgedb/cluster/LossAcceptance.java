package io.purgedb.cluster;

import io.purgedb.cluster.MetadataDistributor.CacheReport;
import io.purgedb.cluster.MetadataHistory.Timeline;
import io.purgedb.model.DatabaseException;
import io.purgedb.runtime.Futures;
import io.purgedb.transport.Codec;
import io.purgedb.transport.Method;
import io.purgedb.transport.MethodId;
import io.purgedb.transport.Rpc;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The part of {@code accept-loss} that abandons metadata. One node starts a new timeline and voter
 * epoch from the newest state of its history, so no former log takes part in the group again.
 *
 * @param newClusterState the state to start from if no node has one
 */
record LossAcceptance(
    Rpc rpc,
    MetadataCache cache,
    LostDisks lostDisks,
    MetadataDistributor distributor,
    MetadataLossGuard lossGuard,
    DivergedNodes divergedNodes,
    ClusterMetadata newClusterState,
    RandomGenerator secureRandom) {
  /**
   * {@code isSelected}: whether the operator named the receiver as the node whose history stays.
   */
  private record Request(boolean isDryRun, boolean isSelected) {}

  private static final Logger LOGGER = LoggerFactory.getLogger(LossAcceptance.class);
  private static final long PROBE_TIMEOUT_NANOS = Duration.ofSeconds(4).toNanos();
  private static final long CALL_TIMEOUT_NANOS = Duration.ofSeconds(15).toNanos();

  /** Exceeds the versions that an absent disk may have, which are ids of databases. */
  private static final long VERSION_GAP = 1 << 16;

  /** Returns whether the receiver knew of a loss or of a diverged history. */
  private static final Method<Request, Boolean> ACCEPT_LOSS =
      new Method<>(
          MethodId.ACCEPT_METADATA_LOSS,
          new Codec<>(
              (buffer, request) ->
                  buffer.writeBoolean(request.isDryRun()).writeBoolean(request.isSelected()),
              buffer -> new Request(buffer.readBoolean(), buffer.readBoolean())),
          Codec.BOOLEAN);

  void registerMethod() {
    rpc.register(ACCEPT_LOSS, this::serveRequest);
  }

  /** See {@link MetadataService#acceptLoss}. */
  CompletableFuture<Boolean> acceptLoss(@Nullable Integer sourceNodeId, boolean isDryRun) {
    ClusterMetadata current = cache.getCurrent();
    if (sourceNodeId != null) {
      if (!current.nodes().containsKey(sourceNodeId)) {
        throw DatabaseException.createNotFound("Node " + sourceNodeId + " is not a member.");
      }
      return rpc.call(sourceNodeId, ACCEPT_LOSS, new Request(isDryRun, true), CALL_TIMEOUT_NANOS);
    }
    // The voters come first, because a log may be newer than every cache.
    List<Integer> nodeIds =
        Stream.concat(current.getVoterIds().stream(), current.nodes().keySet().stream())
            .distinct()
            .filter(id -> rpc.isResponsive(id) && !current.hasDeparted(id))
            .toList();
    return Futures.collectAll(nodeIds.stream().map(this::probeNode).toList())
        .thenCompose(
            results ->
                isDryRun || !results.contains(true)
                    ? CompletableFuture.completedFuture(results.contains(true))
                    : rpc.call(
                        nodeIds.get(results.indexOf(true)),
                        ACCEPT_LOSS,
                        new Request(false, false),
                        CALL_TIMEOUT_NANOS));
  }

  /** Returns whether {@code nodeId} answers that it knows of a loss. */
  private CompletableFuture<Boolean> probeNode(int nodeId) {
    return rpc.call(nodeId, ACCEPT_LOSS, new Request(true, false), PROBE_TIMEOUT_NANOS)
        .exceptionally(
            failure -> {
              if (DatabaseException.unwrap(failure) instanceof DatabaseException refusal
                  && refusal.getStatus() == 409) {
                throw refusal;
              }
              return false;
            });
  }

  private CompletableFuture<Boolean> serveRequest(Request request) {
    if (request.isDryRun()) {
      return CompletableFuture.completedFuture(needsAcceptance(request));
    }
    return distributor
        .collectCaches(lostDisks.listNodeIds(cache.getCurrent()))
        .thenCompose(
            report -> {
              if (!needsAcceptance(request)) {
                return CompletableFuture.completedFuture(false);
              }
              if (!report.missingNodeIds().isEmpty()) {
                throw DatabaseException.createConflict(
                    "The nodes %s may have the lost metadata. Start them, or declare them lost."
                        .formatted(report.missingNodeIds()));
              }
              return cache
                  .advanceTo(createNextState(selectBaseState(), report))
                  .thenCompose(_ -> distributor.broadcastState())
                  .thenApply(_ -> true);
            });
  }

  /** Throws status 409 if the operator has yet to select one of several histories. */
  private boolean needsAcceptance(Request request) {
    Optional<String> divergence = divergedNodes.findReason();
    if (divergence.isPresent() && !request.isSelected()) {
      throw DatabaseException.createConflict(divergence.get());
    }
    return divergence.isPresent() || lossGuard.findLoss().isPresent();
  }

  private ClusterMetadata selectBaseState() {
    ClusterMetadata cached = cache.getNewest();
    ClusterMetadata newest =
        lossGuard
            .findLoss()
            .map(MetadataLossGuard.Loss::logState)
            .filter(logState -> logState.getHistory().includesState(cached.getHistory()))
            .orElse(cached);
    return newest.version() > 0 ? newest : newClusterState;
  }

  private ClusterMetadata createNextState(ClusterMetadata base, CacheReport report) {
    Collection<MetadataHistory> abandonedHistories = divergedNodes.listHistories();
    long knownVersion = Math.max(base.version(), report.getPublishedVersion());
    long forkVersion = base.version();
    Set<Long> abandonedIds = new TreeSet<>();
    for (MetadataHistory history : abandonedHistories) {
      long commonVersion = base.getHistory().findCommonVersion(history);
      history.listTimelinesAfter(commonVersion).map(Timeline::id).forEach(abandonedIds::add);
      forkVersion = Math.min(forkVersion, commonVersion);
      knownVersion = Math.max(knownVersion, history.version());
    }
    // Two histories may have given one id to different indexes of a database. So the ids from after
    // the fork move to skipped versions, and those indexes are rebuilt.
    long versionOffset = knownVersion + VERSION_GAP - forkVersion;
    Timeline timeline =
        new Timeline(
            secureRandom.nextLong(),
            base.version(),
            base.version() + versionOffset,
            List.copyOf(abandonedIds));
    Map<Integer, Long> voterTokens = new TreeMap<>();
    report.responses().forEach((id, response) -> voterTokens.put(id, response.machineToken()));
    voterTokens.keySet().retainAll(base.getVoterIds());
    LOGGER.warn(
        "An operator accepted the loss of all metadata changes that {} lacks",
        base.getHistory().describeState());
    return MetadataRules.renumberIndexes(base, forkVersion, versionOffset)
        .withHistory(base.getHistory().appendTimeline(timeline))
        .withNewEpoch(voterTokens);
  }
}
