package io.purgedb.cluster.raft;

import io.purgedb.runtime.EventLoop;
import io.purgedb.transport.Rpc;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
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
 * versions, so {@link RaftMembership.CommitEvidence} decides whether a log is complete.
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
      RaftMembership membership,
      Runnable onRecovered) {
    this.membership = membership;
    this.loop = loop;
    this.rpc = rpc;
    this.epoch = epoch;
    this.isCanceled = isCanceled;
    this.store = store;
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
    requestImages(getMissingVoterIds(), this::collectEvidence);
  }

  /**
   * Runs {@code nextStep} after the calls if every voter has answered once, and otherwise retries.
   */
  private void requestImages(Collection<Integer> voterIds, Runnable nextStep) {
    VoterHost.ImageRequest request = new VoterHost.ImageRequest(epoch, incarnation);
    CompletableFuture<?>[] calls =
        voterIds.stream()
            .map(
                voterId ->
                    rpc.call(voterId, VoterHost.FETCH_IMAGE, request, CALL_TIMEOUT_NANOS)
                        .thenAccept(response -> addImage(voterId, response)))
            .toArray(CompletableFuture<?>[]::new);
    CompletableFuture.allOf(calls)
        .whenComplete((_, _) -> loop.execute(() -> checkImages(nextStep)));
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

  private void checkImages(Runnable nextStep) {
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
    nextStep.run();
  }

  /** Only a log that is fetched after the evidence was collected must include it. */
  private void collectEvidence() {
    membership
        .collectEvidence(Set.copyOf(lostNodeIds))
        .thenAcceptAsync(
            evidence ->
                requestImages(
                    images.keySet().stream()
                        .filter(id -> id != rpc.getLocalNodeId() && rpc.isResponsive(id))
                        .toList(),
                    () -> selectImage(evidence)),
            loop);
  }

  private void selectImage(RaftMembership.CommitEvidence evidence) {
    List<RaftImage> candidates =
        images.values().stream().sorted(RaftImage.LOG_ORDER.reversed()).toList();
    switch (evidence.selectLog(
        candidates.stream().map(RaftImage::getLog).toList(),
        getEmptyVoterIds(),
        getVoterIds().stream().filter(id -> !images.containsKey(id)).toList())) {
      case RaftMembership.Resume(int logIndex) -> finishRecovery(candidates.get(logIndex));
      case RaftMembership.Wait(String reason) -> scheduleRetry(reason);
    }
  }

  private void finishRecovery(RaftImage selected) {
    int term = images.values().stream().mapToInt(RaftImage::term).max().orElseThrow();
    int gap = lostVoterIds.isEmpty() ? 0 : LOST_VOTER_TERM_GAP;
    store.adoptImage(
        selected.withTerm(term + gap, new VoterEndpoint(rpc.getLocalNodeId())), incarnation);
    store.runWhenDurable(onRecovered);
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
