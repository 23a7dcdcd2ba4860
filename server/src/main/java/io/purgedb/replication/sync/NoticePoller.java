package io.purgedb.replication.sync;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.model.DocumentKey;
import io.purgedb.replication.copy.CopyWriter;
import io.purgedb.replication.copy.MergePolicy;
import io.purgedb.replication.copy.PeerLink;
import io.purgedb.replication.copy.QuorumContext;
import io.purgedb.replication.copy.ShardCopy;
import io.purgedb.replication.copy.SyncProtocol;
import io.purgedb.replication.sync.NoticeSource.Notice;
import io.purgedb.runtime.Futures;
import io.purgedb.runtime.scheduler.WorkClass;
import io.purgedb.storage.ShardStore;
import io.purgedb.transport.HedgePolicy;
import io.purgedb.transport.PeerHealth;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.objects.ReferenceLinkedOpenHashSet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Gets commit notices from a {@link NoticeSource}. In a healthy cluster the proposals have already
 * delivered their changes, so one round trip passes a barrier, advances the update cursor, and
 * confirms the local changes that the peer has synced.
 */
public final class NoticePoller {
  /** A copy that lacks more changes of one notice needs a round, which can start catch-up. */
  private static final int MAX_FETCH_COUNT = 16;

  private static final int SAVED_DIGEST_COUNT = 1 << 13;

  /** The response times of the polls. */
  final PeerHealth health;

  private final QuorumContext context;
  private final CopyWriter writer;
  private final SyncTarget target;
  private final DocumentPuller puller;

  /** A node has one poll in flight, and later barriers share the next. */
  private final IntSet polledNodeIds = new IntOpenHashSet();

  private final Int2ObjectMap<Poll> nextPollsByNode = new Int2ObjectOpenHashMap<>();

  /** The repairs of a link run in turn, so that successive notices fetch no document twice. */
  private final Map<PeerLink, CompletableFuture<Void>> lastRepairsByLink = new HashMap<>();

  /** A direct-mapped cache of the states that a local copy held when a notice listed them. */
  private final long[] savedDigests = new long[SAVED_DIGEST_COUNT];

  public NoticePoller(QuorumContext context, CopyWriter writer, SyncTarget target) {
    this.context = context;
    this.writer = writer;
    this.target = target;
    puller = new DocumentPuller(context, writer);
    health = new PeerHealth(context.rpc(), HedgePolicy.createAdaptive(Duration.ofMillis(20)));
  }

  /**
   * Runs {@code onFinish} after a poll for {@code links} that starts at or after this call,
   * whatever its outcome. They must lead to {@code nodeId}.
   */
  void awaitPoll(int nodeId, List<PeerLink> links, Runnable onFinish) {
    Poll poll = nextPollsByNode.computeIfAbsent(nodeId, _ -> new Poll(nodeId));
    if (poll.linkLists.isEmpty() || !poll.linkLists.getLast().equals(links)) {
      poll.linkLists.add(links);
    }
    poll.waiters.add(onFinish);
    startNextPoll(nodeId);
  }

  /** Returns true only if a peer has synced the state of {@code copy} that has {@code digest}. */
  boolean isConfirmed(ShardCopy copy, long digest) {
    long tag = computeTag(copy, digest);
    return savedDigests[getSlot(tag)] == tag;
  }

  /** The id differs between two databases with the same digests, and after a loss of records. */
  private static long computeTag(ShardCopy copy, long digest) {
    return digest ^ copy.store.getIntegrityId();
  }

  private static int getSlot(long tag) {
    return (int) tag & (SAVED_DIGEST_COUNT - 1);
  }

  /** The poll waits behind the queued queries, so that a longer queue makes it serve more. */
  private void startNextPoll(int nodeId) {
    if (nextPollsByNode.containsKey(nodeId) && polledNodeIds.add(nodeId)) {
      // Messages of the class READ run on arrival.
      Runnable sendPoll =
          () -> context.loop().runAs(WorkClass.READ, nextPollsByNode.remove(nodeId)::sendRequest);
      context.loop().execute(WorkClass.QUERY, sendPoll);
    }
  }

  /** Records the states of {@code notice} that {@code copy} holds, and returns the other keys. */
  private List<DocumentKey> matchChanges(ShardCopy copy, Notice notice) {
    List<DocumentKey> missingKeys = new ArrayList<>(0);
    long[] changes = notice.changes();
    for (int offset = 0; offset < changes.length; offset += SyncProtocol.WORDS_PER_CHANGE) {
      DocumentKey key = new DocumentKey(changes[offset], changes[offset + 1]);
      long digest = changes[offset + 2];
      int ordinal = copy.store.findOrdinal(key);
      if (ordinal >= 0 && copy.store.getDigest(ordinal) == digest) {
        long tag = computeTag(copy, digest);
        savedDigests[getSlot(tag)] = tag;
      } else if (!writer.isFormerState(copy, digest)) {
        missingKeys.add(key);
      }
    }
    return missingKeys;
  }

  /** A fetched state without leaves has no id, which the local purge record then needs. */
  private static boolean hasId(ShardCopy copy, DocumentKey key) {
    int ordinal = copy.store.findOrdinal(key);
    return ordinal >= 0 && (copy.store.getFlags(ordinal) & ShardStore.HAS_LEAVES) != 0;
  }

  /** One request to one node, and the repairs that its response causes. */
  private final class Poll {
    final List<List<PeerLink>> linkLists = new ArrayList<>();
    final List<Runnable> waiters = new ArrayList<>();
    private final int nodeId;

    Poll(int nodeId) {
      this.nodeId = nodeId;
    }

    void sendRequest() {
      long logicalTime = target.incrementLogicalClock();
      long startNanos = context.loop().getNanos();
      List<Check> checks = new ArrayList<>(linkLists.getFirst().size());
      List<NoticeSource.Request> requests = new ArrayList<>(linkLists.getFirst().size());
      for (PeerLink link : collectLinks()) {
        // The placement may have changed since the link was added.
        if (link.getNodeId() == nodeId && !link.needsCatchUp() && link.copy.isServing()) {
          checks.add(new Check(link, logicalTime));
          requests.add(checks.getLast().request);
        }
      }
      if (checks.isEmpty()) {
        finishCall(List.of());
        return;
      }
      health.recordRequest(nodeId, startNanos);
      context.handleOutcome(
          context.rpc().call(nodeId, NoticeSource.POLL, requests, SyncProtocol.TIMEOUT_NANOS),
          notices -> {
            long nowNanos = context.loop().getNanos();
            health.recordResponse(nodeId, nowNanos - startNanos, nowNanos);
            List<CompletableFuture<Void>> repairs = new ArrayList<>(0);
            for (int index = 0; index < checks.size(); index++) {
              checks.get(index).applyNotice(notices.get(index), repairs);
            }
            finishCall(repairs);
          },
          _ -> finishCall(List.of()));
    }

    private Iterable<PeerLink> collectLinks() {
      if (linkLists.size() == 1) {
        return linkLists.getFirst();
      }
      Set<PeerLink> links = new ReferenceLinkedOpenHashSet<>();
      linkLists.forEach(links::addAll);
      return links;
    }

    private void finishCall(List<CompletableFuture<Void>> repairs) {
      Runnable notifyWaiters = () -> waiters.forEach(Runnable::run);
      context.handleOutcome(
          Futures.awaitAll(repairs), _ -> notifyWaiters.run(), _ -> notifyWaiters.run());
      polledNodeIds.remove(nodeId);
      startNextPoll(nodeId);
    }
  }

  /** One link's part of a poll. */
  private final class Check {
    final NoticeSource.Request request;
    private final PeerLink link;
    private final ShardCopy copy;
    private final long logicalTime;
    private final int resetCount;

    Check(PeerLink link, long logicalTime) {
      this.link = link;
      this.logicalTime = logicalTime;
      copy = link.copy;
      resetCount = link.getResetCount();
      request =
          new NoticeSource.Request(
              copy.getShard(),
              copy.role.getGeneration(),
              copy.getVote(),
              copy.rules.getRuleSet().getStateDigest(),
              link.getUpdateCursor());
    }

    /** Adds to {@code repairs} if the copy lacks a change. */
    void applyNotice(Notice notice, List<CompletableFuture<Void>> repairs) {
      if (notice.isDeclined() || !isValid()) {
        return;
      }
      if (matchChanges(copy, notice).isEmpty()) {
        link.recordNotice(logicalTime, notice.syncedSequence());
        return;
      }
      CompletableFuture<Void> repair =
          lastRepairsByLink
              .getOrDefault(link, completedFuture(null))
              // The proposal of a missing change is usually in the queue of writes.
              .thenComposeAsync(
                  _ -> fetchMissingChanges(notice),
                  task -> context.loop().execute(WorkClass.WRITE, task))
              .thenAccept(
                  isComplete -> {
                    if (isComplete && isValid()) {
                      link.recordNotice(logicalTime, notice.syncedSequence());
                    }
                  });
      lastRepairsByLink.put(link, repair);
      repairs.add(repair.whenComplete((_, _) -> lastRepairsByLink.remove(link, repair)));
    }

    private CompletableFuture<Boolean> fetchMissingChanges(Notice notice) {
      if (!isValid()) {
        return completedFuture(false);
      }
      List<DocumentKey> keys =
          link.getUpdateCursor() >= notice.syncedSequence()
              ? List.of()
              : matchChanges(copy, notice);
      return keys.size() <= MAX_FETCH_COUNT
              && keys.stream().allMatch(key -> hasId(copy, key) && !writer.isOverloaded())
          ? puller.pullDocuments(link, keys, MergePolicy.DEFAULT)
          : completedFuture(false);
    }

    /** Returns whether the copy still holds everything that the request asserted. */
    private boolean isValid() {
      return link.getResetCount() == resetCount
          && copy.isServing()
          && !link.isReseeding()
          && !copy.refetches.isOutstanding(link)
          && copy.rules.getRuleSet().getStateDigest() == request.ruleStateDigest();
    }
  }
}
