package io.purgedb.replication.sync;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.model.ShardId;
import io.purgedb.replication.copy.Incarnation;
import io.purgedb.replication.copy.LocalCopies;
import io.purgedb.replication.copy.PeerLink;
import io.purgedb.replication.copy.QuorumContext;
import io.purgedb.replication.copy.ShardCopy;
import io.purgedb.replication.copy.SyncProtocol;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.Futures;
import io.purgedb.runtime.scheduler.WorkClass;
import io.purgedb.storage.ShardStore;
import io.purgedb.transport.HedgePolicy;
import io.purgedb.transport.PeerHealth;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.WeakHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Proves that the state of a local copy is saved. A {@link Barrier} gives a copy every saved
 * change, but the copy may also be the only holder of an unsaved change, which hides the saved
 * state from a scan and disappears with its disk. So the copy lists the changes that neither a
 * peer's durable cursor nor a commit notice has confirmed, and a peer syncs each one. It does not
 * wait for its own sync or for earlier pages first, so all of them overlap.
 */
public final class ChangeConfirmation {
  private static final int MAX_PAGE_CHANGE_COUNT = 2048;
  private static final long UNLISTED = -1;

  private static final HedgePolicy HEDGE_POLICY = HedgePolicy.createAdaptive(Duration.ofMillis(50));

  /**
   * A peer that is catching up fetches most of a page from this node, in the caller's work class
   * and beyond the rate limit of catch-up. So it is hedged to only if the other peer has stalled.
   */
  private static final long CATCHING_UP_HEDGE_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private record Call(List<ShardId> shards, WorkClass workClass) {}

  /** What is known of one incarnation of a copy. */
  private static final class Progress {
    final Incarnation incarnation;

    /** Each key whose latest change is at or below this sequence has a saved state. */
    long cursor;

    /** The latest update sequence at which the state of every key was a saved one. */
    long savedSequence;

    /** Completes with whether the latest page and those before it were confirmed. */
    CompletableFuture<Boolean> pageResult = completedFuture(true);

    /** The end of the latest page if it lists every earlier change; otherwise {@link #UNLISTED}. */
    long listedSequence = UNLISTED;

    Progress(Incarnation incarnation) {
      this.incarnation = incarnation;
    }
  }

  private final QuorumContext context;
  private final LocalCopies copies;
  private final NoticePoller notices;
  private final PeerHealth health;
  private final Map<ShardCopy, Progress> progressByCopy = new WeakHashMap<>();
  private final Map<Call, CompletableFuture<Boolean>> queuedResultsByCall = new HashMap<>();

  public ChangeConfirmation(QuorumContext context, LocalCopies copies, NoticePoller notices) {
    this.context = context;
    this.copies = copies;
    this.notices = notices;
    health = new PeerHealth(context.rpc(), HEDGE_POLICY);
  }

  /**
   * Returns whether every change that the local copies of {@code shards} held at this call is
   * durable on a quorum that includes them. The equal calls of one loop iteration share their work.
   */
  public CompletableFuture<Boolean> confirmChanges(List<ShardId> shards) {
    Call call = new Call(shards, context.loop().getWorkClass());
    CompletableFuture<Boolean> result = queuedResultsByCall.get(call);
    if (result == null) {
      result =
          completedFuture(call)
              .thenComposeAsync(
                  this::startConfirmation,
                  task -> context.loop().executeAfterIteration(call.workClass, task));
      queuedResultsByCall.put(call, result);
    }
    return result;
  }

  private CompletableFuture<Boolean> startConfirmation(Call call) {
    queuedResultsByCall.remove(call);
    List<Requirement> requirements = new ArrayList<>();
    for (ShardId shard : call.shards) {
      ShardCopy copy = copies.findCopy(shard);
      if (copy == null) {
        return completedFuture(false);
      }
      Progress progress = getProgress(copy);
      if (progress.savedSequence < copy.store.getUpdateSequence()) {
        requirements.add(new Requirement(copy, progress, copy.store.getUpdateSequence()));
      }
    }
    return confirmPages(requirements, context.loop().getNanos() + SyncProtocol.TIMEOUT_NANOS);
  }

  private Progress getProgress(ShardCopy copy) {
    Progress progress = progressByCopy.get(copy);
    if (progress == null || !progress.incarnation.equals(copy.getIncarnation())) {
      progress = new Progress(copy.getIncarnation());
      progressByCopy.put(copy, progress);
    }
    return progress;
  }

  private CompletableFuture<Boolean> confirmPages(List<Requirement> unmet, long deadlineNanos) {
    unmet.removeIf(Requirement::isMet);
    if (unmet.isEmpty() || context.loop().getNanos() - deadlineNanos >= 0) {
      return completedFuture(unmet.isEmpty());
    }
    List<Page> pages = new ArrayList<>();
    List<CompletableFuture<Void>> reads = new ArrayList<>();
    List<CompletableFuture<Boolean>> results = new ArrayList<>();
    for (Requirement requirement : unmet) {
      Progress progress = requirement.progress;
      if (progress.pageResult.isDone()
          || (progress.listedSequence != UNLISTED
              && progress.listedSequence < requirement.sequence)) {
        pages.add(new Page(requirement.copy, progress));
        reads.add(pages.getLast().readChanges());
      }
      results.add(progress.pageResult);
    }
    context.handleOutcome(
        Futures.awaitAll(reads),
        _ -> new Batch(pages).startCalls(),
        _ -> pages.forEach(page -> page.result.complete(false)));
    WorkClass workClass = context.loop().getWorkClass();
    return Futures.collectAll(results)
        .thenCompose(
            values -> {
              boolean hasFailure = values.contains(false);
              unmet.removeIf(Requirement::isMet);
              EventLoop loop = context.loop();
              Executor executor = unmet.isEmpty() ? loop::executeHandoff : loop;
              return completedFuture(unmet)
                  .thenComposeAsync(
                      _ -> hasFailure ? completedFuture(false) : confirmPages(unmet, deadlineNanos),
                      task -> loop.runAs(workClass, () -> executor.execute(task)));
            });
  }

  /** The pages that one call created. They share their messages. */
  private final class Batch implements PeerHealth.Watcher {
    private final List<Page> pages;
    private final WorkClass workClass = context.loop().getWorkClass();
    private final long startNanos = context.loop().getNanos();

    Batch(List<Page> pages) {
      this.pages = pages;
    }

    void startCalls() {
      sendPages(pages);
      if (!isFinished()) {
        health.watch(this, startNanos);
      }
    }

    @Override
    public boolean isFinished() {
      for (Page page : pages) {
        if (!page.result.isDone()) {
          return false;
        }
      }
      return true;
    }

    @Override
    public void onHedgeDelay() {
      long nowNanos = context.loop().getNanos();
      Page page = pages.stream().filter(each -> !each.result.isDone()).findFirst().orElseThrow();
      if (health.shouldHedge(page.calledLinks.getLast().getNodeId(), nowNanos - startNanos, true)) {
        sendPages(pages);
      }
      health.watch(this, nowNanos);
    }

    /** Sends each unfinished page to its next peer, with one message for each node. */
    private void sendPages(List<Page> candidates) {
      Map<Integer, List<Page>> pagesByNode = new TreeMap<>();
      long nowNanos = context.loop().getNanos();
      int wordCount = 0;
      for (Page page : candidates) {
        PeerLink link = page.pollNextPeer(nowNanos);
        if (link != null) {
          pagesByNode.computeIfAbsent(link.getNodeId(), _ -> new ArrayList<>()).add(page);
          wordCount += page.changes.size();
        }
      }
      boolean runsOnArrival =
          wordCount <= NoticeSource.MAX_CHANGE_COUNT * SyncProtocol.WORDS_PER_CHANGE;
      context
          .loop()
          .runAs(
              runsOnArrival ? WorkClass.READ : workClass,
              () -> pagesByNode.forEach(this::callPeer));
    }

    private void callPeer(int nodeId, List<Page> sentPages) {
      List<ConfirmationProtocol.Request> requests = new ArrayList<>(sentPages.size());
      sentPages.forEach(page -> requests.add(page.createRequest()));
      long callNanos = context.loop().getNanos();
      health.recordRequest(nodeId, callNanos);
      Consumer<List<BitSet>> applyResponse =
          syncedIndexes -> {
            for (int index = 0; index < sentPages.size(); index++) {
              sentPages.get(index).finishCall(syncedIndexes.get(index));
            }
            sendPages(sentPages);
          };
      context.handleOutcome(
          context
              .rpc()
              .call(nodeId, ConfirmationProtocol.CONFIRM, requests, SyncProtocol.TIMEOUT_NANOS),
          syncedIndexes -> {
            long nowNanos = context.loop().getNanos();
            health.recordResponse(nodeId, nowNanos - callNanos, nowNanos);
            applyResponse.accept(syncedIndexes);
          },
          _ -> applyResponse.accept(Collections.nCopies(sentPages.size(), new BitSet())));
    }
  }

  /** A caller's need for the state of {@code copy} at {@code sequence} to be saved. */
  private record Requirement(ShardCopy copy, Progress progress, long sequence) {
    boolean isMet() {
      return progress.savedSequence >= sequence;
    }
  }

  /** The next unconfirmed changes of one copy. */
  private final class Page {
    /** Completes with whether a peer has synced each change. */
    final CompletableFuture<Boolean> result = new CompletableFuture<>();

    private final ShardCopy copy;
    private final Progress progress;
    private final LongArrayList changes = new LongArrayList();
    private final BitSet unconfirmedIndexes = new BitSet();
    private final List<PeerLink> calledLinks = new ArrayList<>();
    private ChangeMerger.ScanResult scan = new ChangeMerger.ScanResult(0, 1);
    private int finishedCallCount;
    private long lastCallNanos;

    Page(ShardCopy copy, Progress progress) {
      this.copy = copy;
      this.progress = progress;
    }

    /** Makes this the latest page of its copy, and lists the changes after the previous one. */
    CompletableFuture<Void> readChanges() {
      ShardStore store = copy.store;
      boolean isFirst = progress.pageResult.isDone();
      long startSequence =
          Math.max(isFirst ? progress.cursor : progress.listedSequence, getAcknowledgedSequence());
      CompletableFuture<Void> read =
          ChangeMerger.readColdPage(store, startSequence, MAX_PAGE_CHANGE_COUNT)
              .thenAccept(
                  coldPage ->
                      listChanges(
                          new ChangeMerger(
                              store, startSequence, store.getUpdateSequence(), coldPage)));
      CompletableFuture<Void> localSync = read.thenCompose(_ -> store.awaitSync());
      CompletableFuture<Boolean> ownResult =
          result.thenCompose(isConfirmed -> isConfirmed ? localSync.thenApply(_ -> true) : result);
      progress.listedSequence = scan.pendingCount() == 0 ? scan.cursor() : UNLISTED;
      progress.pageResult =
          (isFirst
                  ? ownResult
                  : progress.pageResult.thenCompose(
                      isSaved -> isSaved ? ownResult : completedFuture(false)))
              .thenApply(this::recordResult);
      return read;
    }

    private long getAcknowledgedSequence() {
      long sequence = copy.links.isEmpty() ? copy.store.getUpdateSequence() : 0;
      for (PeerLink link : copy.links) {
        sequence = Math.max(sequence, link.getAcknowledgedUpdateSequence());
      }
      return sequence;
    }

    private void listChanges(ChangeMerger merger) {
      LongArrayList words = new LongArrayList();
      scan = merger.listDigests(words, MAX_PAGE_CHANGE_COUNT);
      for (int offset = 0; offset < words.size(); offset += SyncProtocol.WORDS_PER_CHANGE) {
        if (!notices.isConfirmed(copy, words.getLong(offset + 2))) {
          changes.addElements(
              changes.size(), words.elements(), offset, SyncProtocol.WORDS_PER_CHANGE);
        }
      }
      unconfirmedIndexes.set(0, changes.size() / SyncProtocol.WORDS_PER_CHANGE);
    }

    private boolean recordResult(boolean isSaved) {
      if (isSaved) {
        progress.cursor = scan.cursor();
        if (scan.pendingCount() == 0) {
          progress.savedSequence = scan.cursor();
        }
      }
      return isSaved;
    }

    /** Returns the peer to call next, or null. Completes the result if that is decided. */
    @Nullable PeerLink pollNextPeer(long nowNanos) {
      if (result.isDone()
          || !copy.isServing()
          || !copy.getIncarnation().equals(progress.incarnation)) {
        result.complete(false);
        return null;
      }
      if (unconfirmedIndexes.isEmpty()) {
        result.complete(true);
        return null;
      }
      PeerLink next = null;
      for (PeerLink link : copy.links) {
        if (context.rpc().isReachable(link.getNodeId())
            && !calledLinks.contains(link)
            && (next == null || computeCost(link, nowNanos) < computeCost(next, nowNanos))) {
          next = link;
        }
      }
      if (next != null && !next.isPeerCurrent() && isAwaitingCurrentPeer()) {
        return null;
      }
      if (next != null) {
        calledLinks.add(next);
        lastCallNanos = nowNanos;
      } else if (finishedCallCount == calledLinks.size()) {
        result.complete(false);
      }
      return next;
    }

    private long computeCost(PeerLink link, long nowNanos) {
      return health.computeCost(link.getNodeId(), nowNanos)
          + (link.isPeerCurrent() ? 0 : PeerHealth.UNSUITABLE_COST);
    }

    ConfirmationProtocol.Request createRequest() {
      return new ConfirmationProtocol.Request(
          copy.getShard(),
          copy.role.getGeneration(),
          copy.getVote(),
          changes.toLongArray(),
          countReachablePeers() == 1);
    }

    void finishCall(BitSet syncedIndexes) {
      finishedCallCount++;
      unconfirmedIndexes.andNot(syncedIndexes);
    }

    private boolean isAwaitingCurrentPeer() {
      return finishedCallCount < calledLinks.size()
          && calledLinks.getLast().isPeerCurrent()
          && context.rpc().isResponsive(calledLinks.getLast().getNodeId())
          && context.loop().getNanos() - lastCallNanos < CATCHING_UP_HEDGE_DELAY_NANOS;
    }

    private int countReachablePeers() {
      int count = 0;
      for (PeerLink link : copy.links) {
        count += context.rpc().isReachable(link.getNodeId()) ? 1 : 0;
      }
      return count;
    }
  }
}
