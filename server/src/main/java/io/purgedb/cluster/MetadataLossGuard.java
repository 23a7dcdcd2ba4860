package io.purgedb.cluster;

import io.purgedb.cluster.raft.RaftMembership;
import io.purgedb.model.DatabaseException;
import io.purgedb.transport.Codec;
import io.purgedb.transport.Method;
import io.purgedb.transport.Rpc;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a recovering voter from starting a second history. A marker may prove that a node once
 * published a version which no log and no cache has, as after failed mounts. Without markers, a
 * majority of empty voters may have committed such a version. The recovery then waits until a disk
 * returns or an operator accepts the loss. Only {@link #findLossReason} is thread-safe.
 */
final class MetadataLossGuard {
  private static final Logger LOGGER = LoggerFactory.getLogger(MetadataLossGuard.class);
  private static final long CALL_TIMEOUT_NANOS = Duration.ofSeconds(10).toNanos();

  /** The cluster property that holds the version which the last accepted loss created. */
  private static final String ACCEPTED_VERSION_PROPERTY = "_accepted_loss_version";

  /** The number of versions to skip if no marker limits the lost ones. */
  private static final long UNKNOWN_VERSION_GAP = 1 << 16;

  /** Takes whether it is a dry run. Returns whether the voter was waiting because of a loss. */
  private static final Method<Boolean, Boolean> ACCEPT_LOSS =
      new Method<>(70, Codec.BOOLEAN, Codec.BOOLEAN);

  private final Rpc rpc;
  private final MetadataCache cache;
  private final LostDisks lostDisks;
  private final MetadataDistributor distributor;
  private final ClusterMetadata newClusterState;
  private final Supplier<CompletableFuture<?>> leaderRead;
  private volatile @Nullable String lossReason;
  private @Nullable CompletableFuture<Boolean> acceptance;
  private boolean hasAbandonedHistory;

  MetadataLossGuard(
      Rpc rpc,
      MetadataCache cache,
      LostDisks lostDisks,
      MetadataDistributor distributor,
      ClusterMetadata newClusterState,
      Supplier<CompletableFuture<?>> leaderRead) {
    this.rpc = rpc;
    this.cache = cache;
    this.lostDisks = lostDisks;
    this.distributor = distributor;
    this.newClusterState = newClusterState;
    this.leaderRead = leaderRead;
    rpc.register(ACCEPT_LOSS, this::serveAcceptance);
  }

  Optional<String> findLossReason() {
    return Optional.ofNullable(lossReason);
  }

  boolean hasAbandonedHistory() {
    return hasAbandonedHistory;
  }

  /** Asks one voter at a time, so that only one of them creates the next state. */
  CompletableFuture<Boolean> acceptLoss(boolean isDryRun) {
    CompletableFuture<Boolean> result = CompletableFuture.completedFuture(false);
    for (int voterId : cache.getCurrent().getVoterIds()) {
      result =
          result.thenCompose(
              isAccepted ->
                  isAccepted || !rpc.isResponsive(voterId)
                      ? CompletableFuture.completedFuture(isAccepted)
                      : rpc.call(voterId, ACCEPT_LOSS, isDryRun, CALL_TIMEOUT_NANOS));
    }
    return result;
  }

  /** See {@link RaftMembership#collectCaches}. */
  CompletableFuture<Optional<String>> collectCaches(
      Set<Integer> lostNodeIds, long logVersion, List<Integer> emptyVoterIds) {
    return distributor
        .collectCaches(lostNodeIds)
        .thenCompose(
            report -> {
              Optional<String> emptyMajorityReason =
                  findEmptyMajorityReason(emptyVoterIds, logVersion);
              Optional<String> reason =
                  findWaitReason(report, logVersion).or(() -> emptyMajorityReason);
              if (reason.isEmpty()) {
                return CompletableFuture.completedFuture(clearLoss());
              }
              // A leader that serves a read has every committed state.
              return leaderRead
                  .get()
                  .handle(
                      (_, failure) -> {
                        if (failure == null) {
                          return clearLoss();
                        }
                        if (hasLoss(report, logVersion)) {
                          lossReason = reason.get();
                          applyAcceptance(report, report.publishedVersion(), false);
                        } else if (emptyMajorityReason.isPresent()
                            && !isAcceptedState(cache.getCurrent())) {
                          lossReason = emptyMajorityReason.get();
                          long knownVersion = Math.max(logVersion, cache.getCurrent().version());
                          applyAcceptance(report, knownVersion + UNKNOWN_VERSION_GAP, true);
                        }
                        return reason;
                      });
            });
  }

  private boolean hasLoss(MetadataDistributor.CacheReport report, long logVersion) {
    return report.publishedVersion() > Math.max(logVersion, cache.getCurrent().version());
  }

  private Optional<String> findWaitReason(MetadataDistributor.CacheReport report, long logVersion) {
    ClusterMetadata cached = cache.getCurrent();
    if (hasLoss(report, logVersion)) {
      return Optional.of(
          ("the cluster once had metadata version %d, but the data directories have only version %d."
                  + " Start the nodes on their current directories, or run accept-loss, which"
                  + " undoes the later changes of databases, _security objects and members")
              .formatted(report.publishedVersion(), Math.max(logVersion, cached.version())));
    }
    // Without a cache, a silent node may be a member of a cluster that exists already.
    boolean isNewEpoch =
        logVersion == 0 && cached.version() > 0 && cached.version() <= cached.voterEpoch();
    return report.missingNodeIds().isEmpty() || isNewEpoch
        ? Optional.empty()
        : Optional.of(
            "the nodes " + report.missingNodeIds() + " have not sent their cached metadata");
  }

  private Optional<String> findEmptyMajorityReason(List<Integer> emptyVoterIds, long logVersion) {
    ClusterMetadata cached = cache.getCurrent();
    // Without any log, the group continues from the newest cache of all members.
    if (logVersion == 0) {
      return Optional.empty();
    }
    List<Integer> unprovenIds =
        emptyVoterIds.stream()
            .filter(id -> !distributor.hasProvenCache(id))
            // An operator has already given up the former directory of a declared node.
            .filter(
                id ->
                    !LostDisks.isDeclared(cached, id)
                        && !lostDisks.hasUncommittedGeneration(cached, id))
            .toList();
    // All voters are empty until the first commit of their epoch.
    if (cached.version() <= cached.voterEpoch()
        || isAcceptedState(cached)
        || !cached.hasVoterMajority(unprovenIds::contains)) {
      return Optional.empty();
    }
    return Optional.of(
        ("the voters %s have lost their metadata logs, which may hold changes after version %d."
                + " Start the nodes on their latest data directories, or run accept-loss without --database, which"
                + " undoes any later changes of databases, _security objects and members")
            .formatted(unprovenIds, cached.version()));
  }

  private static boolean isAcceptedState(ClusterMetadata state) {
    return Long.toString(state.version()).equals(state.properties().get(ACCEPTED_VERSION_PROPERTY));
  }

  private static ClusterMetadata markAcceptedState(ClusterMetadata state) {
    Map<String, String> properties = new TreeMap<>(state.properties());
    properties.put(ACCEPTED_VERSION_PROPERTY, Long.toString(state.version()));
    return new ClusterMetadata(
        state.version(),
        state.clusterId(),
        state.voterEpoch(),
        state.nodes(),
        state.removedNodeIds(),
        state.databases(),
        Collections.unmodifiableMap(properties));
  }

  private CompletableFuture<Boolean> serveAcceptance(boolean isDryRun) {
    if (lossReason == null || isDryRun) {
      return CompletableFuture.completedFuture(lossReason != null);
    }
    if (acceptance == null) {
      acceptance = new CompletableFuture<>();
    }
    return acceptance;
  }

  /** Skips the lost versions, which were ids of databases. The next leader commits the result. */
  private void applyAcceptance(
      MetadataDistributor.CacheReport report, long lastLostVersion, boolean releasesEmptyVoters) {
    CompletableFuture<Boolean> pending = acceptance;
    if (pending == null) {
      return;
    }
    if (!report.missingNodeIds().isEmpty()) {
      acceptance = null;
      pending.completeExceptionally(
          DatabaseException.createConflict(
              "The nodes %s may have the lost metadata. Start them, or declare them lost."
                  .formatted(report.missingNodeIds())));
      return;
    }
    LOGGER.warn(
        "An operator accepted the loss of the metadata through version {}", lastLostVersion);
    hasAbandonedHistory = true;
    ClusterMetadata base = cache.getCurrent().version() > 0 ? cache.getCurrent() : newClusterState;
    ClusterMetadata next = base.withVersion(lastLostVersion + 1);
    cache.advanceTo(releasesEmptyVoters ? markAcceptedState(next) : next);
  }

  private Optional<String> clearLoss() {
    CompletableFuture<Boolean> pending = acceptance;
    lossReason = null;
    acceptance = null;
    if (pending != null) {
      pending.complete(hasAbandonedHistory);
    }
    return Optional.empty();
  }
}
