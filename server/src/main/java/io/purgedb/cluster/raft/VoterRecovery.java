package io.purgedb.cluster.raft;

import io.purgedb.runtime.EventLoop;
import io.purgedb.transport.Rpc;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Computes a safe state for a voter that may have forgotten votes and log entries: the most
 * advanced log and the highest term of all voters, with the vote of that term used up.
 *
 * <p>Whatever the voter promised was durable on the candidate or leader that asked for it, so all
 * other voters are needed, not a majority. Recovering voters answer too, so a cold start completes;
 * the first start of a cluster is a cold start with empty logs.
 *
 * <p>The logs may all be older than a node's cache. A group that continued from them would reuse
 * versions, so the recovery also waits for the caches of all members, unless a leader is serving.
 */
final class VoterRecovery {

  private static final Logger LOGGER = LoggerFactory.getLogger(VoterRecovery.class);
  private static final long CALL_TIMEOUT_NANOS = Duration.ofSeconds(3).toNanos();
  private static final long RETRY_DELAY_NANOS = Duration.ofMillis(100).toNanos();
  private static final long LOG_PERIOD_NANOS = Duration.ofSeconds(10).toNanos();

  /** Exceeds the terms that a lost voter may have reached unseen, so that its log never wins. */
  private static final int LOST_VOTER_TERM_GAP = 1 << 16;

  private final EventLoop loop;
  private final Rpc rpc;
  private final long epoch;
  private final BooleanSupplier isCanceled;
  private final RaftImage localImage;
  private final BooleanSupplier hasEvidenceOfCommit;
  private final Membership membership;
  private final Consumer<RaftImage> onRecovered;
  private final Map<Integer, RaftImage> images = new TreeMap<>();
  private final Set<Integer> lostVoterIds = new HashSet<>();
  private final Set<Integer> lostNodeIds = new HashSet<>();
  private long lastLogNanos;

  VoterRecovery(
      EventLoop loop,
      Rpc rpc,
      long epoch,
      BooleanSupplier isCanceled,
      RaftImage localImage,
      BooleanSupplier hasEvidenceOfCommit,
      Membership membership,
      Consumer<RaftImage> onRecovered) {
    this.membership = membership;
    this.loop = loop;
    this.rpc = rpc;
    this.epoch = epoch;
    this.isCanceled = isCanceled;
    this.localImage = localImage;
    this.hasEvidenceOfCommit = hasEvidenceOfCommit;
    this.onRecovered = onRecovered;
    this.lastLogNanos = loop.getNanos();
  }

  /** Asks the voters that have not answered, until the recovery completes. */
  void fetchImages() {
    images.put(rpc.getLocalNodeId(), localImage);
    CompletableFuture<?>[] calls =
        getMissingVoterIds().stream()
            .map(
                voterId ->
                    rpc.call(voterId, VoterHost.FETCH_IMAGE, epoch, CALL_TIMEOUT_NANOS)
                        .thenAccept(image -> images.put(voterId, image)))
            .toArray(CompletableFuture<?>[]::new);
    CompletableFuture.allOf(calls).whenComplete((_, _) -> loop.execute(this::mergeImages));
  }

  /**
   * Stops waiting for the cache of {@code nodeId}, and for its log if the other voters are still a
   * majority. A majority of intact disks holds every committed entry.
   */
  boolean declareLost(int nodeId) {
    if (getMissingVoterIds().contains(nodeId)) {
      int voterCount = getVoterIds().size();
      if (voterCount - lostVoterIds.size() - 1 <= voterCount / 2) {
        return false;
      }
      lostVoterIds.add(nodeId);
    }
    return lostNodeIds.add(nodeId);
  }

  private void mergeImages() {
    if (isCanceled.getAsBoolean()) {
      return;
    }
    List<Integer> missingVoterIds = getMissingVoterIds();
    if (!missingVoterIds.isEmpty()) {
      scheduleRetry("the voters " + missingVoterIds + " have not answered");
      return;
    }
    RaftImage best = getMostAdvancedImage();
    if (best.isLogEmpty()
        && images.values().stream().map(RaftImage::getVoterIds).distinct().count() > 1) {
      images.keySet().retainAll(Set.of(rpc.getLocalNodeId()));
      scheduleRetry("the voters are configured with different member lists");
      return;
    }
    membership
        .collectCaches(Set.copyOf(lostNodeIds))
        .thenAcceptAsync(
            missingNodeIds -> {
              boolean isFirstStart = best.isLogEmpty() && !hasEvidenceOfCommit.getAsBoolean();
              if (missingNodeIds.isEmpty() || isFirstStart) {
                finishRecovery(best);
              } else {
                scheduleRetry(
                    "the nodes " + missingNodeIds + " have not sent their cached metadata");
              }
            },
            loop);
  }

  private void finishRecovery(RaftImage best) {
    if (!isCanceled.getAsBoolean()) {
      int term = images.values().stream().mapToInt(RaftImage::term).max().orElseThrow();
      int gap = lostVoterIds.isEmpty() ? 0 : LOST_VOTER_TERM_GAP;
      onRecovered.accept(best.withTerm(term + gap, new Endpoint(rpc.getLocalNodeId())));
    }
  }

  private List<Integer> getMissingVoterIds() {
    return getVoterIds().stream()
        .filter(voterId -> !images.containsKey(voterId) && !lostVoterIds.contains(voterId))
        .toList();
  }

  private List<Integer> getVoterIds() {
    RaftImage best = getMostAdvancedImage();
    return (best.isLogEmpty() ? localImage : best).getVoterIds();
  }

  private RaftImage getMostAdvancedImage() {
    return Collections.max(images.values(), RaftImage.LOG_ORDER);
  }

  private void scheduleRetry(String reason) {
    if (loop.getNanos() - lastLogNanos >= LOG_PERIOD_NANOS) {
      lastLogNanos = loop.getNanos();
      LOGGER.warn("This node cannot vote in the metadata group yet: {}", reason);
    }
    loop.schedule(RETRY_DELAY_NANOS, this::fetchImages);
  }
}
