package io.purgedb.coordinator.suppression;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.model.DatabaseException;
import io.purgedb.rule.IncomingRevision;
import io.purgedb.selector.RevisionTrees;
import io.purgedb.selector.Selector;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

/** Tests {@code revision} against the selector orders that followed the start of its write. */
record LateWriteMatcher(
    SuppressionRecords records, OrderNotices notices, IncomingRevision revision) {
  static final String REASON = "The write started before an erasure order, and may match it.";

  /** Without an order's notice it uses the order's entry, and without both it refuses any write. */
  CompletableFuture<Void> checkWrite(long arrivalNanos, int arrivalNumber, boolean isStalled) {
    return mayMatchAny(notices.listSelectors(records.database(), arrivalNanos))
        .thenAccept(LateWriteMatcher::refuseWriteIf)
        .thenCompose(_ -> checkMissingNotices(arrivalNanos, arrivalNumber, isStalled));
  }

  /** Tests the orders whose selectors this node has missed or evicted. */
  CompletableFuture<Void> checkMissingNotices(
      long arrivalNanos, int arrivalNumber, boolean isStalled) {
    Function<Boolean, CompletableFuture<Boolean>> findMissingNotice =
        hasEntry -> {
          if (notices.hasEvictedNotice(records.database(), hasEntry, arrivalNanos)) {
            return completedFuture(true);
          }
          return isStalled
              ? notices.hasMissedNotice(records, hasEntry, arrivalNumber)
              : completedFuture(false);
        };
    return findMissingNotice
        .apply(false)
        .thenAccept(LateWriteMatcher::refuseWriteIf)
        .thenCompose(_ -> findMissingNotice.apply(true))
        .thenCompose(
            isMissing -> isMissing ? matchesLaterEntry(arrivalNumber) : completedFuture(false))
        .thenAccept(LateWriteMatcher::refuseWriteIf);
  }

  /**
   * Tests the selectors that this node received from {@code startNanos} on, except those that need
   * the length or digest of an unfinished upload.
   */
  CompletableFuture<Void> checkNotices(long startNanos) {
    return mayMatchAny(
            notices.listSelectors(records.database(), startNanos).stream()
                .filter(selector -> !readsAttachments(selector))
                .toList())
        .thenAccept(LateWriteMatcher::refuseWriteIf);
  }

  /**
   * Returns whether some attachments make the revision match a selector received from {@code
   * startNanos} on.
   */
  CompletableFuture<Boolean> mayMatchFinishedUpload(long startNanos) {
    List<Selector> selectors = notices.listSelectors(records.database(), startNanos);
    return selectors.stream().anyMatch(LateWriteMatcher::readsAttachments)
        ? completedFuture(true)
        : mayMatchAny(selectors);
  }

  private static boolean readsAttachments(Selector selector) {
    return selector.getMemberNames().contains("_attachments");
  }

  /**
   * Returns whether an order has purged, or may purge, the stored leaf with {@code fenceNumber}.
   */
  CompletableFuture<Boolean> mayBePurged(int fenceNumber, RetainedSelectors selectors) {
    return matchesLaterEntry(fenceNumber)
        .thenCombine(
            FenceRaiser.readSelectorFence(records)
                .thenCompose(
                    lastNumber ->
                        lastNumber <= fenceNumber
                            ? completedFuture(false)
                            : selectors
                                .listSearches(records.database(), lastNumber)
                                .thenCompose(searches -> mayBePurgedBy(searches, fenceNumber))),
            Boolean::logicalOr);
  }

  /** A search that has finished is not in {@code searches}, so the leaf is read again. */
  private CompletableFuture<Boolean> mayBePurgedBy(
      List<LateLeafPurger.Search> searches, int fenceNumber) {
    // A search never purges for a selector that reads _conflicts.
    List<Selector> selectors =
        searches.stream()
            .filter(search -> search.position().resolveFenceNumber() > fenceNumber)
            .flatMap(search -> Stream.ofNullable(search.selector()))
            .filter(selector -> !readsConflicts(selector))
            .toList();
    return mayMatchAny(selectors)
        .thenCombine(
            records.documents().read(records.database(), revision.id(), true),
            (isMatch, document) -> isMatch || document.findDescendant(revision.revision()) == null);
  }

  private static boolean readsConflicts(Selector selector) {
    return selector.getMemberNames().contains("_conflicts");
  }

  static void refuseWriteIf(boolean mayMatch) {
    if (mayMatch) {
      throw DatabaseException.createUnavailable(REASON);
    }
  }

  private CompletableFuture<Boolean> matchesLaterEntry(int fenceNumber) {
    return new EntryMatcher(records, true)
        .findMatches(List.of(revision))
        .thenApply(
            matches ->
                matches.getFirst().stream()
                    .anyMatch(entry -> entry.lastBackupNumber() >= fenceNumber));
  }

  private CompletableFuture<Boolean> mayMatchAny(List<Selector> selectors) {
    return selectors.isEmpty()
        ? completedFuture(false)
        : records.offloadTask(() -> selectors.stream().anyMatch(this::mayMatch));
  }

  /** Also returns true if {@code selector} needs the other leaves, or exceeds its cost limit. */
  private boolean mayMatch(Selector selector) {
    try {
      return readsConflicts(selector)
          || selector.matches(
              RevisionTrees.createTree(
                  revision.id(),
                  revision.revision(),
                  revision.content(),
                  selector.getMemberNames()::contains));
    } catch (DatabaseException failure) {
      DatabaseException.requireStatus(failure, 400);
      return true;
    }
  }
}
