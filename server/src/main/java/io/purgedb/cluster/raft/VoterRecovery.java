package io.purgedb.cluster.raft;

import io.microraft.model.log.SnapshotChunk;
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
import java.util.stream.Stream;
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
 *
 * <p>Each voter records the new incarnation before it answers. An incarnation is a counter above 32
 * random bits, so two copies of a directory never take the same one.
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
  private final VoterStore store;
  private final ReplicatedState state;
  private final RaftMembership membership;
  private final Runnable onRecovered;
  private final Map<Integer, RaftImage> images = new TreeMap<>();
  private final Set<Integer> lostVoterIds = new HashSet<>();
  private final Set<Integer> lostNodeIds = new HashSet<>();
  private long lastLogNanos;
  private long incarnation;

  VoterRecovery(
      EventLoop loop,
      Rpc rpc,
      long epoch,
      BooleanSupplier isCanceled,
      VoterStore store,
      ReplicatedState state,
      RaftMembership membership,
      Runnable onRecovered) {
    this.membership = membership;
    this.loop = loop;
    this.rpc = rpc;
    this.epoch = epoch;
    this.isCanceled = isCanceled;
    this.store = store;
    this.state = state;
    this.onRecovered = onRecovered;
    this.lastLogNanos = loop.getNanos();
  }

  /** Asks the voters that have not answered, until the recovery completes. */
  void fetchImages() {
    if (isCanceled.getAsBoolean()) {
      return;
    }
    if (incarnation == 0 || getNewestIncarnation() > incarnation) {
      long counter = (getNewestIncarnation() >>> Integer.SIZE) + 1;
      incarnation = (counter << Integer.SIZE) | Integer.toUnsignedLong(loop.getRandom().nextInt());
      store.recordIncarnation(rpc.getLocalNodeId(), incarnation);
      images.clear();
    }
    images.put(rpc.getLocalNodeId(), store.getImage());
    VoterHost.ImageRequest request = new VoterHost.ImageRequest(epoch, incarnation);
    // An empty voter may since have recovered, or returned to its former directory.
    CompletableFuture<?>[] calls =
        Stream.concat(
                getMissingVoterIds().stream(),
                getEmptyVoterIds().stream()
                    .filter(id -> id != rpc.getLocalNodeId() && rpc.isResponsive(id)))
            .map(
                voterId ->
                    rpc.call(voterId, VoterHost.FETCH_IMAGE, request, CALL_TIMEOUT_NANOS)
                        .thenAccept(response -> addImage(voterId, response)))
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

  private long getNewestIncarnation() {
    return store.getKnownIncarnations().getOrDefault(rpc.getLocalNodeId(), 0L);
  }

  private void addImage(int voterId, VoterHost.ImageResponse response) {
    if (!isCanceled.getAsBoolean()) {
      images.put(voterId, response.image());
      response.knownIncarnations().forEach(store::recordIncarnation);
    }
  }

  private void mergeImages() {
    if (isCanceled.getAsBoolean()) {
      return;
    }
    if (getNewestIncarnation() > incarnation) {
      fetchImages();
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
    SnapshotChunk snapshot = best.snapshot();
    long logVersion =
        state.computeVersion(
            snapshot == null ? null : (byte[]) snapshot.getOperation(),
            best.entries().stream().map(entry -> (byte[]) entry.getOperation()).toList());
    membership
        .collectCaches(Set.copyOf(lostNodeIds), logVersion, getEmptyVoterIds())
        .thenAcceptAsync(
            waitReason -> {
              if (waitReason.isEmpty()) {
                finishRecovery(best);
              } else {

                scheduleRetry(waitReason.get());
              }
            },
            loop);
  }

  private void finishRecovery(RaftImage best) {
    if (!isCanceled.getAsBoolean()) {
      int term = images.values().stream().mapToInt(RaftImage::term).max().orElseThrow();
      int gap =
          lostVoterIds.isEmpty() && !membership.hasAbandonedHistory() ? 0 : LOST_VOTER_TERM_GAP;
      store.adoptImage(
          best.withTerm(term + gap, new VoterEndpoint(rpc.getLocalNodeId())), incarnation);
      store.runWhenDurable(onRecovered);
    }
  }

  private List<Integer> getMissingVoterIds() {
    return getVoterIds().stream()
        .filter(voterId -> !images.containsKey(voterId) && !lostVoterIds.contains(voterId))
        .toList();
  }

  private List<Integer> getEmptyVoterIds() {
    return getVoterIds().stream()
        .filter(id -> images.containsKey(id) && images.get(id).isNew())
        .toList();
  }

  private List<Integer> getVoterIds() {
    RaftImage best = getMostAdvancedImage();
    return (best.isLogEmpty() ? store.getImage() : best).getVoterIds();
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
