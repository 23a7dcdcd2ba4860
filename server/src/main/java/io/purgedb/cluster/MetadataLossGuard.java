package io.purgedb.cluster;

import io.purgedb.cluster.MetadataDistributor.CacheReport;
import io.purgedb.cluster.raft.RaftLog;
import io.purgedb.cluster.raft.RaftMembership;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the group from starting a second history. Without a leader, it resumes only if most voters
 * have kept their state, and a log includes every cache and marker. Otherwise it waits for a disk,
 * or for a {@link LossAcceptance}. Only {@link #findLoss} is thread-safe.
 */
final class MetadataLossGuard {
  /**
   * Why the group of {@code voterEpoch} cannot continue.
   *
   * @param logState the newest state that its logs lead to
   */
  record Loss(long voterEpoch, ClusterMetadata logState, String cause) {
    String formatReason() {
      return cause
          + ". Start the nodes on their latest data directories, or run accept-loss without"
          + " --database, which undoes any later changes of databases, _security objects and members.";
    }
  }

  /**
   * What the members had published before a recovery fetched the logs.
   *
   * @param cached the newest state of their caches
   * @param hasLeader whether a leader served a read, which proves that no commit is lost
   */
  record Evidence(ClusterMetadata cached, CacheReport report, boolean hasLeader) {}

  private final MetadataCache cache;
  private volatile @Nullable Loss recoveryLoss;
  private volatile @Nullable Loss leaderLoss;

  MetadataLossGuard(MetadataCache cache) {
    this.cache = cache;
  }

  Optional<Loss> findLoss() {
    return filterByEpoch(recoveryLoss).or(this::findLeaderLoss);
  }

  /** Returns the loss that the last linearizable read showed. */
  Optional<Loss> findLeaderLoss() {
    return filterByEpoch(leaderLoss);
  }

  /**
   * Records a loss if the group has resumed on former directories, before a newer one returned.
   *
   * @param known the state that was cached when the read of {@code latest} started
   */
  void checkLeaderState(ClusterMetadata known, ClusterMetadata latest) {
    boolean lacksCommit =
        latest.clusterId().equals(known.clusterId())
            && !latest.getHistory().supersedesState(known.getHistory());
    leaderLoss = lacksCommit ? createIncompleteLogLoss(known, latest) : null;
    recoveryLoss = null;
  }

  /** See {@link RaftMembership.CommitEvidence#selectLog}. */
  RaftMembership.Decision selectLog(
      Evidence evidence,
      List<RaftLog> logs,
      List<Integer> emptyVoterIds,
      List<Integer> lostVoterIds) {
    ClusterMetadata cached = evidence.cached();
    CacheReport report = evidence.report();
    // All voters are empty until the first election of their epoch.
    boolean isNewGroup = logs.getFirst().isEmpty() && cached.version() == cached.voterEpoch();
    List<ClusterMetadata> states =
        isNewGroup
            ? List.of(cached)
            : logs.stream().map(log -> MetadataStateMachine.replayLog(cached, log)).toList();
    // That is the first log, unless a directory from before a rollback has a higher term.
    int logIndex =
        IntStream.range(0, states.size())
            .filter(index -> includesState(states.get(index), cached))
            .findFirst()
            .orElse(0);
    ClusterMetadata logState = states.get(logIndex);
    // The marker of an empty voter may prove that its cache has every state that it published.
    List<Integer> statelessIds =
        Stream.concat(
                emptyVoterIds.stream().filter(id -> !isNewGroup && !report.hasProvenCache(id)),
                lostVoterIds.stream())
            .sorted()
            .toList();

    Loss loss = null;
    if (!includesState(logState, cached)) {
      loss = createIncompleteLogLoss(cached, logState);
    } else if (!evidence.hasLeader()) {
      loss = findUnseenLoss(evidence, logState, statelessIds);
    }
    recoveryLoss = evidence.hasLeader() ? null : loss;
    if (loss != null) {
      return new RaftMembership.Wait(
          evidence.hasLeader() ? "the leader has not sent its log" : loss.formatReason());
    }
    // Without a cache, a silent node may be a member of a cluster that exists already.
    if (!evidence.hasLeader()
        && !report.missingNodeIds().isEmpty()
        && !(isNewGroup && cached.version() > 0)) {
      return new RaftMembership.Wait(
          "the nodes " + report.missingNodeIds() + " have not sent their cached metadata");
    }
    return new RaftMembership.Resume(logIndex);
  }

  private Optional<Loss> filterByEpoch(@Nullable Loss loss) {
    return Optional.ofNullable(loss)
        .filter(each -> each.voterEpoch() == cache.getCurrent().voterEpoch());
  }

  /** Returns why a state may have been committed that no log and no cache has, or null. */
  private static @Nullable Loss findUnseenLoss(
      Evidence evidence, ClusterMetadata logState, List<Integer> statelessIds) {
    ClusterMetadata cached = evidence.cached();
    long publishedVersion = evidence.report().getPublishedVersion();
    if (publishedVersion > logState.version()) {
      return new Loss(
          cached.voterEpoch(),
          logState,
          "The cluster once had metadata version %d, but the data directories have only version %d"
              .formatted(publishedVersion, logState.version()));
    }
    if (!cached.hasVoterMajority(id -> !statelessIds.contains(id))) {
      return new Loss(
          cached.voterEpoch(),
          logState,
          "The voters %s have lost their metadata logs, which may hold changes after version %d"
              .formatted(statelessIds, logState.version()));
    }
    return null;
  }

  private static boolean includesState(ClusterMetadata logState, ClusterMetadata cached) {
    return cached.version() == 0
        || (logState.clusterId().equals(cached.clusterId())
            && logState.getHistory().includesState(cached.getHistory()));
  }

  private static Loss createIncompleteLogLoss(ClusterMetadata cached, ClusterMetadata logState) {
    return new Loss(
        cached.voterEpoch(),
        logState,
        "A node has cached metadata %s, but the voters' logs lead to %s"
            .formatted(cached.getHistory().describeState(), logState.getHistory().describeState()));
  }
}
