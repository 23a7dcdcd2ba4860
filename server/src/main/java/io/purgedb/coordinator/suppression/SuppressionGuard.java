package io.purgedb.coordinator.suppression;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.coordinator.document.DocumentService;
import io.purgedb.coordinator.document.DocumentServiceDecorator;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.Edit;
import io.purgedb.model.EditResult;
import io.purgedb.model.Leaf;
import io.purgedb.model.Revision;
import io.purgedb.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Refuses an external revision that starts a branch and matches a suppression entry. A new document
 * is tested only against the entries of a {@link HistoryGap}. An edit of a leaf passes, and so does
 * every other request.
 */
public final class SuppressionGuard extends DocumentServiceDecorator {
  private final EventLoop loop;

  /** The gaps of a database are final before it serves. */
  private final Map<Long, List<HistoryGap>> gapsByDatabaseId = new ConcurrentHashMap<>();

  public SuppressionGuard(EventLoop loop, DocumentService documents) {
    super(documents);
    this.loop = loop;
  }

  @Override
  public CompletableFuture<EditResult> edit(DatabaseInfo database, Edit edit) {
    if (!(edit instanceof Edit.Replicate external) || !IncomingRevision.isSelectable(edit.id())) {
      return documents.edit(database, edit);
    }
    return read(database, edit.id(), true)
        .thenCompose(
            document ->
                needsTest(database, document, external)
                    ? checkContent(database, document, edit)
                        .thenCompose(_ -> saveBranch(database, document, external))
                    : documents.edit(database, edit));
  }

  @Override
  public CompletableFuture<Void> checkContent(DatabaseInfo database, Document document, Edit edit) {
    if (!(edit instanceof Edit.Replicate external)
        || !IncomingRevision.isSelectable(edit.id())
        || !needsTest(database, document, external)) {
      return completedFuture(null);
    }
    return isSuppressed(database, document, external)
        .thenAccept(
            isRefused -> {
              if (isRefused) {
                throw DatabaseException.createForbidden(
                    "The revision branches from a superseded revision and matches an erasure order.");
              }
            });
  }

  /**
   * An order may save its entry and finish its scan between the test and the write. So the test is
   * repeated afterwards, also after an unknown outcome, and a match is purged for that order.
   */
  private CompletableFuture<EditResult> saveBranch(
      DatabaseInfo database, Document document, Edit.Replicate edit) {
    CompletableFuture<EditResult> write = documents.edit(database, edit);
    Edit purge = new Edit.Purge(edit.id(), List.of(edit.path().getFirst()));
    return write
        .handle((_, _) -> edit)
        .thenCompose(_ -> isSuppressed(database, document, edit))
        .thenCompose(isErased -> isErased ? documents.edit(database, purge) : write)
        .thenCompose(_ -> write);
  }

  private CompletableFuture<Boolean> isSuppressed(
      DatabaseInfo database, Document document, Edit.Replicate edit) {
    SuppressionRecords records = new SuppressionRecords(loop, documents, database);
    List<IncomingRevision> revisions = new ArrayList<>();
    revisions.add(new IncomingRevision(edit.id(), edit.path().getFirst(), edit.content()));
    listSiblingLeaves(document, findBranchPoint(document, edit))
        .forEach(leaf -> revisions.add(new IncomingRevision(document, leaf)));
    CompletableFuture<List<List<EntryMatcher.Match>>> lookup =
        new EntryMatcher(records).findMatches(revisions);
    return document.leaves().isEmpty()
        ? lookup.thenCombine(
            loadGaps(records),
            (matches, gaps) ->
                gaps.stream()
                    .anyMatch(gap -> matches.getFirst().stream().anyMatch(gap::overlapsEntry)))
        : lookup.thenApply(
            matches -> isBranchSuppressed(matches.getFirst(), matches.subList(1, matches.size())));
  }

  /**
   * A tree does not record when a revision was superseded, so the branch point counts as superseded
   * before the order unless the tree proves otherwise. It does if all children of the branch point
   * are leaves that match the entry, because the order would have purged those.
   */
  private static boolean isBranchSuppressed(
      List<EntryMatcher.Match> matches, List<List<EntryMatcher.Match>> matchesBySibling) {
    return !matches.isEmpty()
        && (matchesBySibling.isEmpty()
            || !matchesBySibling.stream().allMatch(each -> each.containsAll(matches)));
  }

  private CompletableFuture<List<HistoryGap>> loadGaps(SuppressionRecords records) {
    long databaseId = records.database().id();
    List<HistoryGap> cached = gapsByDatabaseId.get(databaseId);
    return cached != null
        ? completedFuture(cached)
        : HistoryGap.readGaps(records)
            .thenApply(gaps -> gapsByDatabaseId.computeIfAbsent(databaseId, _ -> gaps));
  }

  /** A revision that attaches to no stored tree may descend from a stemmed one, so it is tested. */
  private boolean needsTest(DatabaseInfo database, Document document, Edit.Replicate edit) {
    if (document.leaves().isEmpty()) {
      List<HistoryGap> gaps = gapsByDatabaseId.get(database.id());
      return gaps == null || !gaps.isEmpty();
    }
    Revision branchPoint = findBranchPoint(document, edit);
    return branchPoint == null
        || !(branchPoint.equals(edit.path().getFirst()) || document.findLeaf(branchPoint) != null);
  }

  /** Returns the newest revision of the edit's path that {@code document} holds. */
  private static @Nullable Revision findBranchPoint(Document document, Edit.Replicate edit) {
    return edit.path().stream()
        .filter(revision -> document.findDescendant(revision) != null)
        .findFirst()
        .orElse(null);
  }

  /** Returns the children of {@code branchPoint}, or the roots, if all are leaves; else none. */
  private static List<Leaf> listSiblingLeaves(Document document, @Nullable Revision branchPoint) {
    List<Leaf> descendants =
        document.leaves().stream()
            .filter(leaf -> branchPoint == null || leaf.contains(branchPoint))
            .toList();
    return descendants.stream()
            .allMatch(
                leaf ->
                    branchPoint == null
                        ? leaf.getAncestorCount() == 0
                        : leaf.getAncestor(1).equals(branchPoint))
        ? descendants
        : List.of();
  }
}
