package io.purgedb.shard;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.index.IndexManager;
import io.purgedb.model.DatabaseException;
import io.purgedb.rule.HoldSet;
import io.purgedb.rule.LegalHold;
import io.purgedb.rule.TermCondition;
import io.purgedb.runtime.TaskLimiter;
import io.purgedb.storage.ShardStore;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.IntIterator;
import org.roaringbitmap.RoaringBitmap;

/**
 * Finds the documents of a worker's copies whose reads a legal hold blocks, so that counts can omit
 * them. It tests each document once per change and set of blocking holds. The results outlast a
 * request, so its repetition continues after a timeout. Use it on the worker's event loop.
 */
public final class BlockedDocuments {
  // These bound the duration of one event loop task, and of one load.
  private static final int MAX_PAGE_ORDINAL_COUNT = 1 << 14;
  private static final int MAX_PAGE_DOCUMENT_COUNT = 1024;

  /** The results for one copy. They are valid for the states through {@code sequence}. */
  private static final class Results {
    final List<LegalHold> blockingHolds;
    final long continuityId;
    final RoaringBitmap testedOrdinals = new RoaringBitmap();
    final RoaringBitmap blockedOrdinals = new RoaringBitmap();
    final TaskLimiter pageLimiter = new TaskLimiter(1);
    long sequence;

    Results(List<LegalHold> blockingHolds, ShardStore copy) {
      this.blockingHolds = blockingHolds;
      continuityId = copy.getContinuityId();
      sequence = copy.getUpdateSequence();
    }
  }

  private final IndexManager indexes;
  private final Map<ShardStore, Results> resultsByCopy = new WeakHashMap<>();

  public BlockedDocuments(IndexManager indexes) {
    this.indexes = indexes;
  }

  /** Returns those of {@code ordinals} whose documents are blocked at the time of the call. */
  CompletableFuture<RoaringBitmap> selectBlocked(
      Evaluation evaluation, ShardStore copy, RoaringBitmap ordinals) {
    List<LegalHold> holds = evaluation.getDatabase().getHolds().listBlockingHolds();
    Results results = resultsByCopy.get(copy);
    if (results == null
        || results.continuityId != copy.getContinuityId()
        || !results.blockingHolds.equals(holds)) {
      results = new Results(holds, copy);
      resultsByCopy.put(copy, results);
    }
    return new Search(evaluation, copy, results, ordinals).startSearch();
  }

  /** A blocked document never changes, so one that changes after {@code sequence} was not one. */
  private final class Search {
    private final Evaluation evaluation;
    private final HoldSet holds;
    private final ShardStore copy;
    private final Results results;
    private final RoaringBitmap ordinals;
    private final long sequence;
    private final CompletableFuture<RoaringBitmap> completion = new CompletableFuture<>();

    /** The documents that a hold by selector or partition can block, or null for all. */
    private @Nullable RoaringBitmap candidates;

    Search(Evaluation evaluation, ShardStore copy, Results results, RoaringBitmap ordinals) {
      this.evaluation = evaluation;
      this.copy = copy;
      this.results = results;
      this.ordinals = ordinals;
      holds = evaluation.getDatabase().getHolds();
      sequence = copy.getUpdateSequence();
    }

    CompletableFuture<RoaringBitmap> startSearch() {
      forgetChangedDocuments();
      return completion;
    }

    private void forgetChangedDocuments() {
      int[] count = {0};
      boolean isComplete =
          copy.scanTable(
              results.sequence,
              (changeSequence, ordinal) -> {
                results.testedOrdinals.remove(ordinal);
                results.blockedOrdinals.remove(ordinal);
                results.sequence = changeSequence;
                return ++count[0] < MAX_PAGE_ORDINAL_COUNT;
              });
      if (!isComplete && results.sequence < sequence) {
        continueAfter(completedFuture(null), this::forgetChangedDocuments);
        return;
      }
      RoaringBitmap untested = RoaringBitmap.andNot(ordinals, results.testedOrdinals);
      continueAfter(
          findCandidates(untested.getCardinality()), () -> testPages(untested.getIntIterator()));
    }

    private CompletableFuture<?> findCandidates(int untestedCount) {
      List<TermCondition> conditions = holds.listBlockingConditions();
      if (conditions.isEmpty()) {
        candidates = new RoaringBitmap();
      }
      return conditions.isEmpty() || untestedCount <= MAX_PAGE_DOCUMENT_COUNT
          ? completedFuture(null)
          : indexes
              .getQueries()
              .findCandidates(copy, new TermCondition.AnyOf(conditions))
              .thenAccept(this::setCandidates);
    }

    private void setCandidates(@Nullable IntList found) {
      candidates = found == null ? null : RoaringBitmap.bitmapOf(found.toIntArray());
    }

    private void testPages(IntIterator remaining) {
      if (remaining.hasNext()) {
        continueAfter(
            results.pageLimiter.submitTask(() -> testPage(remaining)), () -> testPages(remaining));
      } else if (results.continuityId != copy.getContinuityId()) {
        throw DatabaseException.createUnavailable("The copy lost records during a count.");
      } else {
        RoaringBitmap blocked = new RoaringBitmap();
        RoaringBitmap.and(ordinals, results.blockedOrdinals).stream()
            .filter(this::isUnchanged)
            .forEach(blocked::add);
        completion.complete(blocked);
      }
    }

    private CompletableFuture<Void> testPage(IntIterator remaining) {
      evaluation.getTicket().checkNotCancelled();
      IntList loadedOrdinals = new IntArrayList();
      List<DocumentLoader.Target> targets = new ArrayList<>();
      for (int count = 0;
          count < MAX_PAGE_ORDINAL_COUNT
              && targets.size() < MAX_PAGE_DOCUMENT_COUNT
              && remaining.hasNext();
          count++) {
        int ordinal = remaining.next();
        if (!isUnchanged(ordinal) || results.testedOrdinals.contains(ordinal)) {
          continue;
        }
        if (mayBeBlocked(ordinal)) {
          loadedOrdinals.add(ordinal);
          targets.add(new DocumentLoader.Target(copy, copy.getKey(ordinal)));
        } else {
          results.testedOrdinals.add(ordinal);
        }
      }
      List<Boolean> verdicts = new ArrayList<>();
      return evaluation
          .getLoader()
          .visitOffLoop(
              targets, document -> verdicts.add(!holds.findBlockingHoldNames(document).isEmpty()))
          .thenRun(() -> recordVerdicts(loadedOrdinals, verdicts));
    }

    private boolean mayBeBlocked(int ordinal) {
      return !ChangeScan.isHidden(copy, ordinal)
          && (candidates == null
              || candidates.contains(ordinal)
              || holds.namesId(copy.getKey(ordinal)));
    }

    private void recordVerdicts(IntList loadedOrdinals, List<Boolean> verdicts) {
      for (int index = 0; index < verdicts.size(); index++) {
        int ordinal = loadedOrdinals.getInt(index);
        if (isUnchanged(ordinal)) {
          results.testedOrdinals.add(ordinal);
          if (verdicts.get(index)) {
            results.blockedOrdinals.add(ordinal);
          }
        }
      }
    }

    private boolean isUnchanged(int ordinal) {
      return copy.getUpdateSequence(ordinal) <= sequence;
    }

    private void continueAfter(CompletableFuture<?> step, Runnable nextStep) {
      step.thenRunAsync(nextStep, evaluation.getLoop())
          .exceptionally(
              failure -> {
                completion.completeExceptionally(failure);
                return null;
              });
    }
  }
}
