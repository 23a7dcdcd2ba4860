package io.purgedb.replication.sync;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.model.ShardId;
import io.purgedb.replication.copy.Incarnation;
import io.purgedb.replication.copy.LocalCopies;
import io.purgedb.replication.copy.PeerLink;
import io.purgedb.replication.copy.QuorumContext;
import io.purgedb.replication.copy.ShardCopy;
import io.purgedb.replication.copy.SyncProtocol;
import io.purgedb.runtime.Futures;
import io.purgedb.runtime.scheduler.WorkClass;
import io.purgedb.storage.ShardStore;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.WeakHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Proves that the state of a local copy is saved. A {@link Barrier} gives a copy every saved
 * change, but the copy may also be the only holder of an unsaved change, which hides the saved
 * state from a scan and disappears with its disk. So the copy lists its changes after the durable
 * cursors of its peers, and a peer syncs each one.
 */
public final class ChangeConfirmation {
  private static final int MAX_PAGE_CHANGE_COUNT = 2048;
  private static final long HEDGE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /**
   * A peer that is catching up fetches most of a page from this node, in the caller's work class
   * and beyond the rate limit of catch-up. So it is hedged to only if the other peer has stalled.
   */
  private static final long CATCHING_UP_HEDGE_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** What is known of one incarnation of a copy. */
  private static final class Progress {
    final Incarnation incarnation;

    /** Each key whose latest change is at or below this sequence has a saved state. */
    long cursor;

    /** The latest update sequence at which the state of every key was a saved one. */
    long savedSequence;

    /** Completes with whether the latest page was confirmed. */
    CompletableFuture<Boolean> pageResult = completedFuture(true);

    Progress(Incarnation incarnation) {
      this.incarnation = incarnation;
    }
  }

  private final QuorumContext context;
  private final LocalCopies copies;
  private final AntiEntropy antiEntropy;
  private final Map<ShardCopy, Progress> progressByCopy = new WeakHashMap<>();

  public ChangeConfirmation(QuorumContext context, LocalCopies copies, AntiEntropy antiEntropy) {
    this.context = context;
    this.copies = copies;
    this.antiEntropy = antiEntropy;
  }

  /**
   * Returns whether every change that the local copies of {@code shards} held at this call is
   * durable on a quorum, once the local store is synced.
   */
  public CompletableFuture<Boolean> confirmChanges(List<ShardId> shards) {
    List<Requirement> requirements = new ArrayList<>();
    for (ShardId shard : shards) {
      ShardCopy copy = copies.findCopy(shard);
      if (copy == null) {
        return completedFuture(false);
      }
      if (!copy.links.isEmpty()) {
        requirements.add(new Requirement(copy, getProgress(copy), copy.store.getUpdateSequence()));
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

  /** A copy has one page in flight, which concurrent calls share. */
  private CompletableFuture<Boolean> confirmPages(
      List<Requirement> requirements, long deadlineNanos) {
    List<Requirement> unmet = requirements.stream().filter(next -> !next.isMet()).toList();
    if (unmet.isEmpty() || context.loop().getNanos() - deadlineNanos >= 0) {
      return completedFuture(unmet.isEmpty());
    }
    List<Page> pages = new ArrayList<>();
    List<CompletableFuture<Boolean>> results = new ArrayList<>();
    for (Requirement requirement : unmet) {
      if (requirement.progress.pageResult.isDone()) {
        pages.add(new Page(requirement.copy, requirement.progress));
        requirement.progress.pageResult = pages.getLast().result;
      }
      results.add(requirement.progress.pageResult);
    }
    context.handleOutcome(
        Futures.awaitAll(pages.stream().map(Page::readChanges).toList()),
        _ -> sendPages(pages),
        _ -> pages.forEach(page -> page.result.complete(false)));
    WorkClass workClass = context.loop().getWorkClass();
    return Futures.collectAll(results)
        .thenComposeAsync(
            values ->
                values.contains(false)
                    ? completedFuture(false)
                    : confirmPages(unmet, deadlineNanos),
            task -> context.loop().execute(workClass, task));
  }

  /** Sends each unfinished page to its next peer, with one message for each node. */
  private void sendPages(List<Page> pages) {
    Map<Integer, List<Page>> pagesByNode = new TreeMap<>();
    for (Page page : pages) {
      PeerLink link = page.pollNextPeer();
      if (link != null) {
        pagesByNode.computeIfAbsent(link.nodeId, _ -> new ArrayList<>()).add(page);
      }
    }
    pagesByNode.forEach(this::callPeer);
    if (pages.stream().anyMatch(page -> !page.result.isDone())) {
      context.loop().schedule(HEDGE_DELAY_NANOS, () -> sendPages(pages));
    }
  }

  private void callPeer(int nodeId, List<Page> pages) {
    List<ConfirmationProtocol.Request> requests = pages.stream().map(Page::createRequest).toList();
    Consumer<List<BitSet>> applyResponse =
        syncedIndexes -> {
          for (int index = 0; index < pages.size(); index++) {
            pages.get(index).finishCall(syncedIndexes.get(index));
          }
          sendPages(pages);
        };
    context.handleOutcome(
        context
            .rpc()
            .call(nodeId, ConfirmationProtocol.CONFIRM, requests, SyncProtocol.TIMEOUT_NANOS),
        applyResponse,
        _ -> applyResponse.accept(Collections.nCopies(pages.size(), new BitSet())));
  }

  /** A caller's need for the state of {@code copy} at {@code sequence} to be saved. */
  private record Requirement(ShardCopy copy, Progress progress, long sequence) {
    boolean isMet() {
      return progress.savedSequence >= sequence;
    }
  }

  /** The next unconfirmed changes of one copy. */
  private final class Page {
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

    /** Lists the changes, and completes when they are synced. */
    CompletableFuture<Void> readChanges() {
      ShardStore store = copy.store;
      for (PeerLink link : copy.links) {
        progress.cursor = Math.max(progress.cursor, link.getAcknowledgedUpdateSequence());
      }
      return ChangeMerger.readColdPage(store, progress.cursor, MAX_PAGE_CHANGE_COUNT)
          .thenCompose(
              coldPage -> {
                scan =
                    new ChangeMerger(store, progress.cursor, store.getUpdateSequence(), coldPage)
                        .listDigests(changes, MAX_PAGE_CHANGE_COUNT);
                unconfirmedIndexes.set(0, changes.size() / SyncProtocol.WORDS_PER_CHANGE);
                return store.awaitSync();
              });
    }

    /** Returns the peer to call next, or null. Completes the result if that is decided. */
    @Nullable PeerLink pollNextPeer() {
      if (result.isDone()
          || !copy.isServing()
          || !copy.getIncarnation().equals(progress.incarnation)) {
        result.complete(false);
        return null;
      }
      if (unconfirmedIndexes.isEmpty()) {
        progress.cursor = scan.cursor();
        if (scan.pendingCount() == 0) {
          progress.savedSequence = scan.cursor();
        }
        result.complete(true);
        return null;
      }
      PeerLink next =
          listReachableLinks().stream()
              .filter(link -> !calledLinks.contains(link))
              .min(
                  Comparator.comparing((PeerLink link) -> !link.isPeerCurrent())
                      .thenComparing(link -> !context.rpc().isResponsive(link.nodeId))
                      .thenComparingLong(
                          link -> antiEntropy.getSession(link).getPeerSyncDelayNanos()))
              .orElse(null);
      if (next != null && !next.isPeerCurrent() && isAwaitingCurrentPeer()) {
        return null;
      }
      if (next != null) {
        calledLinks.add(next);
        lastCallNanos = context.loop().getNanos();
      } else if (finishedCallCount == calledLinks.size()) {
        result.complete(false);
      }
      return next;
    }

    ConfirmationProtocol.Request createRequest() {
      return new ConfirmationProtocol.Request(
          copy.getShard(),
          copy.role.getGeneration(),
          copy.getVote(),
          changes.toLongArray(),
          listReachableLinks().size() == 1);
    }

    void finishCall(BitSet syncedIndexes) {
      finishedCallCount++;
      unconfirmedIndexes.andNot(syncedIndexes);
    }

    private boolean isAwaitingCurrentPeer() {
      return finishedCallCount < calledLinks.size()
          && calledLinks.getLast().isPeerCurrent()
          && context.rpc().isResponsive(calledLinks.getLast().nodeId)
          && context.loop().getNanos() - lastCallNanos < CATCHING_UP_HEDGE_DELAY_NANOS;
    }

    private List<PeerLink> listReachableLinks() {
      return copy.links.stream().filter(link -> context.rpc().isReachable(link.nodeId)).toList();
    }
  }
}
