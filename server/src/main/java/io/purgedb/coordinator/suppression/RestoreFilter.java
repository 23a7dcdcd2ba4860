package io.purgedb.coordinator.suppression;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.coordinator.document.DocumentService;
import io.purgedb.model.Document;
import io.purgedb.model.Edit;
import io.purgedb.model.EditRules;
import io.purgedb.model.Leaf;
import io.purgedb.model.RestoreMerge;
import io.purgedb.model.Revision;
import io.purgedb.model.Verdict;
import io.purgedb.rule.IncomingRevision;
import io.purgedb.runtime.EventLoop;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Applies the selector orders that followed a backup to its states, before they are stored. A match
 * is purged and not just omitted, or a device could push it as a new document.
 */
public final class RestoreFilter {
  private final EntryMatcher matcher;
  private final ErasedIds erasedIds;
  private final int backupNumber;

  /** {@code staging} must already hold the registry. */
  public RestoreFilter(
      EventLoop loop, DocumentService documents, DatabaseInfo staging, int backupNumber) {
    matcher = new EntryMatcher(new SuppressionRecords(loop, documents, staging));
    erasedIds = new ErasedIds(loop, documents, staging);
    this.backupNumber = backupNumber;
  }

  /** Returns {@code states}, in which each document with a suppressed leaf is purged. */
  public CompletableFuture<List<Document>> purgeMatches(List<Document> states) {
    return erasedIds.omitErasedLeaves(states, backupNumber).thenCompose(this::applyEntries);
  }

  private CompletableFuture<List<Document>> applyEntries(List<Document> states) {
    List<IncomingRevision> revisions =
        states.stream()
            .flatMap(
                state ->
                    listTestedLeaves(state).stream().map(leaf -> new IncomingRevision(state, leaf)))
            .toList();
    return revisions.isEmpty()
        ? completedFuture(states)
        : matcher
            .findMatches(revisions)
            .thenApply(matches -> applyMatches(states, matches.iterator()));
  }

  private List<Document> applyMatches(
      List<Document> states, Iterator<List<EntryMatcher.Match>> matchesByLeaf) {
    List<Document> results = new ArrayList<>(states.size());
    for (Document state : states) {
      List<Revision> matches = new ArrayList<>();
      for (Leaf leaf : listTestedLeaves(state)) {
        if (matchesByLeaf.next().stream().anyMatch(this::appliesToBackup)) {
          matches.add(leaf.revision());
        }
      }
      results.add(
          matches.isEmpty()
              ? clampFenceNumbers(state)
              : RestoreMerge.suppressLeaves(state, leaf -> matches.contains(leaf.revision())));
    }
    return results;
  }

  /**
   * The restored counter may be as low as {@code backupNumber}, and later orders continue from it.
   */
  private Document clampFenceNumbers(Document state) {
    List<Leaf> leaves = new ArrayList<>(state.leaves());
    leaves.replaceAll(leaf -> leaf.withFences(leaf.fences().clampNumbers(backupNumber)));
    return state.withLeaves(leaves);
  }

  private static List<Leaf> listTestedLeaves(Document state) {
    return IncomingRevision.isSelectable(state.id()) ? state.leaves() : List.of();
  }

  private boolean appliesToBackup(EntryMatcher.Match match) {
    return backupNumber <= match.lastBackupNumber();
  }

  static Document applyEdit(Document state, Edit edit) {
    return EditRules.evaluate(state, edit, 1) instanceof Verdict.Admitted admitted
        ? admitted.mutation().applyTo(state)
        : state;
  }
}
