package io.purgedb.replication.sync;

import io.purgedb.model.DocumentKey;
import io.purgedb.replication.bulk.RecordReceiver;
import io.purgedb.replication.bulk.TransferQueue;
import io.purgedb.replication.copy.CopyWriter;
import io.purgedb.replication.copy.Incarnation;
import io.purgedb.replication.copy.MergePolicy;
import io.purgedb.replication.copy.PeerLink;
import io.purgedb.replication.copy.QuorumContext;
import io.purgedb.replication.copy.Refetches;
import io.purgedb.replication.copy.Refusals;
import io.purgedb.replication.copy.ReplicationConfig;
import io.purgedb.replication.copy.ShardCopy;
import io.purgedb.replication.copy.SyncProtocol;
import io.purgedb.replication.copy.SyncProtocol.Page;
import io.purgedb.replication.copy.SyncProtocol.Position;
import io.purgedb.replication.copy.SyncProtocol.PullRequest;
import io.purgedb.replication.copy.SyncProtocol.PullResult;
import io.purgedb.runtime.scheduler.WorkClass;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Runs anti-entropy rounds: it pulls a peer's purges and applies them, compares the digests of the
 * peer's changes, and fetches the documents that differ. The cursors advance after the data.
 *
 * <p>Each round increments a <em>logical clock</em> when it starts, and so does each barrier. A
 * complete round with a later logical time satisfies the barrier. A round is incomplete while the
 * copy has {@link Refetches} from the peer. It satisfies no barrier if the copy's rule digest
 * changed meanwhile: the peer may have answered before Prepare gave it the parent of a dropped
 * leaf.
 */
public final class SyncTarget {
  /** A regular round covers this many batches, divided among its shards. */
  private static final int REGULAR_BATCH_COUNT = 8;

  /** A regular round fetches at most this fraction of the changes that it may check. */
  private static final int REGULAR_FETCH_DIVISOR = 8;

  /** A catch-up step is this fraction of a batch, so that it occupies the loops only briefly. */
  private static final int CATCH_UP_DIVISOR = 4;

  /**
   * A catch-up page holds this many changes for each purge of the smallest step. Checking a change
   * is cheap, and must outpace a bulk load, or no barrier would pass.
   */
  private static final int CATCH_UP_CHANGE_FACTOR = 16;

  /**
   * A step's purges grow in proportion to the duration of the previous pull beyond this. A copy has
   * one step in flight, so with a fixed size a slow network, disk or loop could keep it below the
   * purge rate.
   */
  private static final long STEP_GROWTH_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private static final int MAX_STEP_GROWTH_FACTOR = 16;

  /** The first round after a gap is this much smaller, since it runs in the class of queries. */
  private static final int PROBE_DIVISOR = 16;

  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final QuorumContext context;
  private final CopyWriter writer;
  private final DocumentPuller puller;
  private final RecordReceiver receiver;
  private final TransferQueue transferQueue;
  private final PurgeMerger purgeMerger;
  private final RecoveryPhases recoveryPhases;
  private final long nanosPerDocument;
  private final int batchCount;
  private Consumer<PeerLink> roundScheduler = PeerLink::resumeRounds;
  private long logicalClock;
  private long nextFetchNanos;

  public SyncTarget(
      QuorumContext context, CopyWriter writer, RecordReceiver receiver, ReplicationConfig config) {
    this.context = context;
    this.writer = writer;
    this.receiver = receiver;
    transferQueue = new TransferQueue(context.rpc(), config.syncBatchCount());
    puller = new DocumentPuller(context, writer);
    purgeMerger = new PurgeMerger(writer, puller);
    recoveryPhases =
        new RecoveryPhases(context.loop(), writer, link -> roundScheduler.accept(link));
    nanosPerDocument = TimeUnit.SECONDS.toNanos(1) / config.maxCatchUpRate();
    batchCount = config.syncBatchCount();
    nextFetchNanos = context.loop().getNanos();
  }

  /** {@code scheduler} starts another round for a link that should not wait for the next period. */
  void setRoundScheduler(Consumer<PeerLink> scheduler) {
    roundScheduler = scheduler;
  }

  long getLogicalTime() {
    return logicalClock;
  }

  long incrementLogicalClock() {
    return ++logicalClock;
  }

  /**
   * Runs one regular round for {@code links}, which lead to the node of {@code session} and have
   * none in flight. Queries may wait for it, so it runs in their class.
   */
  void runRound(PeerSession session, List<PeerLink> links, Runnable onFinish) {
    int maxCount = Math.ceilDiv(REGULAR_BATCH_COUNT * batchCount, Math.max(1, links.size()));
    if (links.stream().allMatch(PeerLink::isBacklogUnknown)) {
      maxCount = Math.ceilDiv(maxCount, PROBE_DIVISOR);
    }
    context
        .loop()
        .runAs(WorkClass.QUERY, new Round(session, links, maxCount, false, onFinish)::start);
  }

  /** Runs one catch-up step for {@code link}, in the current work class. */
  void runStep(PeerSession session, PeerLink link, Runnable onFinish) {
    new Round(session, List.of(link), Math.ceilDiv(batchCount, CATCH_UP_DIVISOR), true, onFinish)
        .start();
  }

  /**
   * Returns how long catch-up must wait before {@code documentCount} more, to keep its maximum
   * rate.
   */
  private long reserveDelayNanos(int documentCount) {
    long nowNanos = context.loop().getNanos();
    long delayNanos = Math.max(0, nextFetchNanos - nowNanos);
    nextFetchNanos = nowNanos + delayNanos + documentCount * nanosPerDocument;
    return delayNanos;
  }

  /** One request to one node, and the work that its response causes. */
  private final class Round {
    private final PeerSession session;
    private final List<PeerLink> links;
    private final int maxCount;
    private final boolean isCatchUp;

    /** Whether this step only pulls purges, because other copies precede it in the queue. */
    private final boolean isWaiting;

    private final Runnable onFinish;
    private final long logicalTime = incrementLogicalClock();
    private final int[] resetCounts;
    private final long startNanos = context.loop().getNanos();

    /** The unfinished links, and the request itself. */
    private int pendingPartCount;

    private WorkClass workClass = WorkClass.QUERY;

    Round(
        PeerSession session,
        List<PeerLink> links,
        int maxCount,
        boolean isCatchUp,
        Runnable onFinish) {
      this.session = session;
      this.links = links;
      this.maxCount = maxCount;
      this.isCatchUp = isCatchUp;
      this.isWaiting = isCatchUp && transferQueue.isWaiting(links.getFirst().copy);
      this.onFinish = onFinish;
      this.resetCounts = new int[links.size()];
      this.pendingPartCount = links.size() + 1;
    }

    void start() {
      workClass = context.loop().getWorkClass();
      List<Position> positions = new ArrayList<>(links.size());
      for (PeerLink link : links) {
        link.startRound();
        resetCounts[positions.size()] = link.getResetCount();
        positions.add(link.getPosition());
      }
      PullRequest request =
          new PullRequest(
              positions,
              computeMaxPurgeCount(),
              isWaiting ? 1 : maxCount * (isCatchUp ? CATCH_UP_CHANGE_FACTOR : 1),
              isCatchUp,
              session.getChangeVersion());
      context.handleOutcome(
          context
              .rpc()
              .call(session.nodeId, SyncProtocol.PULL, request, SyncProtocol.TIMEOUT_NANOS),
          response -> {
            if (!isCatchUp) {
              session.handleResponse(response);
            }
            for (int index = 0; index < links.size(); index++) {
              PeerLink link = links.get(index);
              PullResult result = response.results().get(index);
              link.rounds.recordPullDuration(context.loop().getNanos() - startNanos);
              applyResult(link, resetCounts[index], result);
              // Only one round at a time learns of changes, so a step could miss a later one.
              if (!isCatchUp
                  && !link.rounds.isInFlight()
                  && link.getResetCount() == resetCounts[index]
                  && result instanceof Page page) {
                link.suspendRoundsIfIdle(positions.get(index), page);
              }
            }
            finishPart();
          },
          _ -> {
            if (!isCatchUp) {
              session.handleFailure();
            }
            for (PeerLink link : links) {
              applyResult(link, link.getResetCount(), SyncProtocol.UNAVAILABLE);
            }
            finishPart();
          });
    }

    private int computeMaxPurgeCount() {
      return isCatchUp
          ? maxCount
              * Math.clamp(
                  links.getFirst().rounds.getPullDurationNanos() / STEP_GROWTH_NANOS,
                  1,
                  MAX_STEP_GROWTH_FACTOR)
          : maxCount;
    }

    private void applyResult(PeerLink link, int resetCount, PullResult result) {
      link.recordAnswer(result);
      switch (result) {
        case SyncProtocol.Unavailable _ -> failLink(link);
        case SyncProtocol.ReseedRequired(Incarnation incarnation) -> {
          if (isCurrent(link, resetCount, incarnation)) {
            link.copy.reseed.startReseed(link, logicalClock);
            link.confirmCheckpoint();
          }
          finishLink(link);
        }
        case Page page -> {
          link.rounds.recordResponse(logicalTime);
          if (page.isServing()) {
            link.copy.lastServingPeerNanos = context.loop().getNanos();
          }
          if (link.getResetCount() == resetCount
              && link.copy.role.awaitsHandover(link)
              && (page.hasLostState() || page.incarnation().number() < link.getIncarnation())) {
            link.copy.recordLoss();
          }
          if (isCurrent(link, resetCount, page.incarnation())) {
            link.confirmCheckpoint();
            applyPage(link, resetCount, page);
          } else {
            finishLink(link);
          }
        }
      }
    }

    /** Returns whether the request's cursors were valid for the incarnation that answered. */
    private boolean isCurrent(PeerLink link, int resetCount, Incarnation source) {
      if (!link.copy.isActive() || link.getResetCount() != resetCount) {
        return false;
      }
      if (link.peerIndex == link.copy.getCopyIndex() && source.number() < link.getIncarnation()) {
        // The outgoing copy of a move takes no new incarnation after the loss of its disk.
        link.forgetIncarnation();
      }
      link.copy.observeIncarnation(link, source);
      return link.getResetCount() == resetCount && link.getIncarnation() == source.number();
    }

    private void applyPage(PeerLink link, int resetCount, Page page) {
      boolean endsReseed = link.isReseeding() && page.pendingCount() == 0;
      if (page.purges().isEmpty() && !endsReseed) {
        compareChanges(link, resetCount, page, 0);
        return;
      }
      context.handleOutcome(
          purgeMerger
              .applyPurges(link.copy, page.purges(), workClass)
              .thenCompose(
                  count ->
                      endsReseed && page.hasRules() && link.getResetCount() == resetCount
                          ? RuleTransfer.pullRules(context.rpc(), writer, link, page.cursor())
                              .thenApply(_ -> count)
                          : CompletableFuture.completedFuture(count)),
          appliedPurgeCount -> compareChanges(link, resetCount, page, appliedPurgeCount),
          _ -> {
            if (writer.isDiskFull() && link.getResetCount() == resetCount && !link.isReseeding()) {
              context.handleOutcome(
                  applyOrders(link, resetCount, link.getPosition().purgeCursor(), page)
                      .thenCompose(
                          _ ->
                              link.getResetCount() == resetCount
                                  ? applyLaterPurges(link, page)
                                  : CompletableFuture.completedFuture(false)),
                  _ -> failLink(link),
                  _ -> failLink(link));
            } else {
              failLink(link);
            }
          });
    }

    /**
     * Applies the next page of purges after {@code failedPage}, so that a purge which lacks disk
     * space does not block the later ones. The checkpoint stays before that purge.
     */
    private CompletableFuture<Boolean> applyLaterPurges(PeerLink link, Page failedPage) {
      int resetCount = link.getResetCount();
      Position position =
          link.createPosition(Math.max(link.getLookAheadPurgeCursor(), failedPage.purgeCursor()));
      PullRequest request =
          new PullRequest(List.of(position), batchCount, 1, true, session.getChangeVersion());
      return context
          .rpc()
          .call(session.nodeId, SyncProtocol.PULL, request, SyncProtocol.TIMEOUT_NANOS)
          .thenCompose(
              response -> {
                if (!(response.results().getFirst() instanceof Page page)
                    || !isCurrent(link, resetCount, page.incarnation())) {
                  return CompletableFuture.completedFuture(false);
                }
                return applyOrders(link, resetCount, position.purgeCursor(), page)
                    .thenCompose(_ -> purgeMerger.applyCovers(link.copy, page.purges(), workClass))
                    .handle(
                        (_, failure) -> {
                          if (link.getResetCount() == resetCount) {
                            link.recordLookAheadPurges(page);
                          }
                          return failure == null;
                        });
              });
    }

    /**
     * Applies the rules of {@code page}, which follows {@code startCursor}, unless the cover of an
     * order is missing. Without them the copy would form no read quorum. Never fails.
     */
    private CompletableFuture<?> applyOrders(
        PeerLink link, int resetCount, long startCursor, Page page) {
      if (startCursor > Math.max(link.getPosition().purgeCursor(), link.getLookAheadRuleCursor())) {
        return CompletableFuture.completedFuture(null);
      }
      return purgeMerger
          .applyOrders(link.copy, page.purges(), workClass)
          .handle(
              (_, failure) -> {
                if (failure == null && link.getResetCount() == resetCount) {
                  link.recordLookAheadRules(page);
                }
                return null;
              });
    }

    /** Continues with the changes of {@code page}, whose purges are applied. */
    private void compareChanges(PeerLink link, int resetCount, Page page, int appliedPurgeCount) {
      // A page has changes only if it has all pending purges.
      boolean endsPurgeLog =
          !link.isReseeding() && (page.pendingCount() == 0 || page.changes().length > 0);
      if (link.getResetCount() != resetCount || !link.copy.isActive()) {
        finishLink(link);
      } else if (endsPurgeLog && !recoveryPhases.finishPurgeLog(link)) {
        postponeChanges(link, resetCount, page);
      } else if (page.changes().length > 0
          || (endsPurgeLog && link.copy.refetches.isOutstanding(link))) {
        context.handleOutcome(
            findMissingKeys(link.copy, page.changes()),
            missingKeys -> applyChanges(link, resetCount, page, appliedPurgeCount, missingKeys),
            _ -> failLink(link));
      } else {
        advanceCursors(link, page, appliedPurgeCount);
        finishLink(link);
      }
    }

    private CompletableFuture<List<DocumentKey>> findMissingKeys(ShardCopy copy, long[] changes) {
      return DigestComparison.findMissingChanges(writer, copy, changes)
          .thenApply(indexes -> DigestComparison.listKeys(changes, indexes));
    }

    private void applyChanges(
        PeerLink link,
        int resetCount,
        Page page,
        int appliedPurgeCount,
        List<DocumentKey> missingKeys) {
      if (!missingKeys.isEmpty() && writer.isOverloaded()) {
        delayRetry(link);
        deferToCatchUp(link, resetCount, page, false);
        return;
      }
      if (isWaiting) {
        link.rounds.delayStepsUntil(context.loop().getNanos() + RETRY_DELAY_NANOS);
        deferToCatchUp(link, resetCount, page, false);
        return;
      }
      if (!isCatchUp && missingKeys.size() > getMaxRegularFetchCount()) {
        deferToCatchUp(link, resetCount, page, false);
        return;
      }
      Refetches.Snapshot refetches = link.copy.refetches.createSnapshot(link);
      context.handleOutcome(
          fetchDocuments(link, missingKeys, refetches.keys()),
          isComplete -> {
            if (isComplete && link.getResetCount() == resetCount && link.copy.isActive()) {
              link.copy.refetches.removeKeys(link, refetches);
              advanceCursors(link, page, appliedPurgeCount + missingKeys.size());
              finishLink(link);
            } else {
              postponeChanges(link, resetCount, page);
            }
          },
          error -> {
            if (Refusals.isDiskFull(error)) {
              delayRetry(link);
              deferToCatchUp(link, resetCount, page, true);
            } else {
              failLink(link);
            }
          });
    }

    /** Returns whether the copy now includes the source's state of each key of both lists. */
    private CompletableFuture<Boolean> fetchDocuments(
        PeerLink link, List<DocumentKey> missingKeys, List<DocumentKey> refetchedKeys) {
      MergePolicy policy =
          isCatchUp ? new MergePolicy(false, this::acquirePermits) : MergePolicy.DEFAULT;
      return receiver
          .transferRecords(link, missingKeys, policy)
          .thenCompose(
              keys -> {
                if (isCatchUp) {
                  transferQueue.recordStep(link, missingKeys.size() - keys.size(), keys.size());
                }
                return puller.pullDocuments(
                    link,
                    refetchedKeys.isEmpty()
                        ? keys
                        : Stream.concat(keys.stream(), refetchedKeys.stream()).distinct().toList(),
                    policy);
              })
          .whenComplete(
              (isComplete, failure) -> {
                if (failure != null || !isComplete) {
                  transferQueue.removeCopy(link.copy);
                }
              });
    }

    /** Ends the round with the purges of {@code page}. The next one lists its changes again. */
    private void postponeChanges(PeerLink link, int resetCount, Page page) {
      if (link.getResetCount() == resetCount && link.copy.isActive()) {
        link.advancePurgeCursor(page);
        link.resumeRounds();
        link.rounds.delayStepsUntil(context.loop().getNanos() + RETRY_DELAY_NANOS);
      }
      finishLink(link);
    }

    /** As {@link #postponeChanges}, and leaves the changes to catch-up. */
    private void deferToCatchUp(PeerLink link, int resetCount, Page page, boolean isDiskFull) {
      if (link.getResetCount() == resetCount && link.copy.isActive() && !link.isReseeding()) {
        link.advancePurgeCursor(page);
        if (isDiskFull) {
          link.copy.reseed.recordRound(link, page, logicalTime);
        }
        if (isDiskFull && page.isServing()) {
          link.rounds.recordFullDiskRound(startNanos);
        }
      }
      link.recordBacklog(page);
      finishLink(link);
    }

    private int getMaxRegularFetchCount() {
      return Math.ceilDiv(Math.min(maxCount, batchCount), REGULAR_FETCH_DIVISOR);
    }

    /** Waiting for the previous batch bounds what catch-up adds to a commit. */
    private CompletableFuture<Void> acquirePermits(ShardCopy copy, int itemCount) {
      return copy.store.awaitSync().thenCompose(_ -> awaitNextTask(reserveDelayNanos(itemCount)));
    }

    private CompletableFuture<Void> awaitNextTask(long delayNanos) {
      CompletableFuture<Void> next = new CompletableFuture<>();
      if (delayNanos > 0) {
        context.loop().schedule(workClass, delayNanos, () -> next.complete(null));
      } else {
        context.loop().execute(workClass, () -> next.complete(null));
      }
      return next;
    }

    private void advanceCursors(PeerLink link, Page page, int appliedCount) {
      boolean isComplete = page.pendingCount() == 0;
      long nowNanos = context.loop().getNanos();
      // The first page after a gap repeats changes that the copy has, so it shows no lack.
      boolean followsGap =
          !isCatchUp && nowNanos - link.copy.lastCompleteRoundNanos >= ShardCopy.GAP_NANOS;
      link.recordPage(page, followsGap || appliedCount > getMaxRegularFetchCount());
      if (link.isReseeding()) {
        link.copy.reseed.advanceReseed(link, page.cursor(), page.purgeCursor(), isComplete);
        return;
      }
      link.advanceCursors(page);

      if (!isComplete) {
        return;
      }
      if (link.copy.refetches.resetCursorIfOverflowed(link)
          || link.copy.refetches.isOutstanding(link)) {
        roundScheduler.accept(link);
        return;
      }
      link.copy.lastCompleteRoundNanos = nowNanos;
      link.copy.releaseLink(link);
      link.copy.reseed.recordRound(link, page, logicalTime);
      if (page.isServing()) {
        link.recordSavedChanges();
        link.rounds.recordCompletion(
            logicalTime, logicalClock, link.copy.rules.getRuleSet().getRuleDigest());
      }
    }

    private void failLink(PeerLink link) {
      link.recordFailure();
      delayRetry(link);
      finishLink(link);
    }

    private void delayRetry(PeerLink link) {
      link.rounds.recordFailure(logicalTime);
      link.rounds.delayStepsUntil(context.loop().getNanos() + RETRY_DELAY_NANOS);
    }

    private void finishLink(PeerLink link) {
      link.rounds.finishRound();
      link.copy.updateStaleness();
      finishPart();
    }

    private void finishPart() {
      if (--pendingPartCount == 0) {
        onFinish.run();
      }
    }
  }
}
