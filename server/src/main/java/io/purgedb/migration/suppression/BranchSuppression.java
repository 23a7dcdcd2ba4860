package io.purgedb.migration.suppression;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.coordinator.document.DocumentService;
import io.purgedb.coordinator.document.EditChain;
import io.purgedb.coordinator.document.EditContext;
import io.purgedb.coordinator.document.EditStage;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.Edit;
import io.purgedb.model.EditResult;
import io.purgedb.model.Leaf;
import io.purgedb.model.Revision;
import io.purgedb.rule.IncomingRevision;
import io.purgedb.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Refuses an external revision that matches a suppression entry and branches from a revision that
 * was superseded before its order. A new document and an edit of a leaf are tested only against the
 * entries of a {@link HistoryGap}. A database without entries costs one quorum read in the lifetime
 * of the process. Thread-safe.
 */
public final class BranchSuppression implements EditStage {

  private final EventLoop loop;
  private final DocumentService documents;

  /** Empty for a database without entries. Entries and gaps are final before a database serves. */
  private final Map<Long, Optional<List<HistoryGap>>> gapsByDatabaseId = new ConcurrentHashMap<>();

  public BranchSuppression(EventLoop loop, DocumentService documents) {
    this.documents = documents;
    this.loop = loop;
  }

  @Override
  public boolean appliesTo(EditContext context, Edit edit) {
    return edit instanceof Edit.Replicate && IncomingRevision.isSelectable(edit.id());
  }

  @Override
  public CompletableFuture<EditResult> processEdit(EditContext context, Edit edit, EditChain next) {
    DatabaseInfo database = context.database();
    return loadGaps(database)
        .thenCompose(
            gaps ->
                gaps.isEmpty()
                    ? completedFuture(null)
                    : documents
                        .read(database, edit.id(), true)
                        .thenCompose(document -> checkUpload(context, document, edit)))
        .thenCompose(_ -> next.edit(database, edit));
  }

  @Override
  public CompletableFuture<Void> checkUpload(EditContext context, Document document, Edit edit) {
    DatabaseInfo database = context.database();
    Edit.Replicate external = (Edit.Replicate) edit;
    return loadGaps(database)
        .thenCompose(
            gaps ->
                gaps.isPresent() && needsTest(gaps.get(), document, external)
                    ? isSuppressed(database, gaps.get(), document, external)
                    : completedFuture(false))
        .thenAccept(
            isRefused -> {
              if (isRefused) {
                throw DatabaseException.createForbidden(
                    "The revision branches from a superseded revision and matches an erasure order.");
              }
            });
  }

  private CompletableFuture<Boolean> isSuppressed(
      DatabaseInfo database, List<HistoryGap> storedGaps, Document document, Edit.Replicate edit) {
    SuppressionRecords records = new SuppressionRecords(loop, documents, database);
    List<IncomingRevision> revisions = new ArrayList<>();
    revisions.add(new IncomingRevision(edit.id(), edit.path().getFirst(), edit.content()));
    Revision branchPoint = document.findBranchPoint(edit.path());
    Leaf editedLeaf = findLeaf(document, branchPoint);
    (editedLeaf != null ? List.of(editedLeaf) : listSiblingLeaves(document, branchPoint))
        .forEach(leaf -> revisions.add(new IncomingRevision(document, leaf)));
    return new EntryMatcher(records)
        .findMatches(revisions)
        .thenCombine(
            FormerDocuments.resolveGaps(records, storedGaps, edit.id()),
            (matches, gaps) ->
                matches.getFirst().stream()
                    .anyMatch(
                        entry ->
                            isSuppressedBy(
                                entry,
                                gaps,
                                document,
                                branchPoint,
                                matches.subList(1, matches.size()))));
  }

  /**
   * The branch point counts as superseded before the order unless the tree proves otherwise. The
   * fence numbers of its children do, unless a restore may have lost an earlier child. So does a
   * match of each child as a leaf, because the order would have purged those.
   */
  private static boolean isSuppressedBy(
      EntryMatcher.Match entry,
      List<HistoryGap> gaps,
      Document document,
      @Nullable Revision branchPoint,
      List<List<EntryMatcher.Match>> matchesByLeaf) {
    boolean mayLackHistory = gaps.stream().anyMatch(gap -> gap.overlapsEntry(entry));
    if (document.leaves().isEmpty()) {
      return mayLackHistory;
    }
    if (findLeaf(document, branchPoint) != null) {
      // A leaf that matches was written after the order. Any other may have lost its children.
      return mayLackHistory && !matchesByLeaf.getFirst().contains(entry);
    }
    boolean hasLaterChildren =
        !mayLackHistory
            && computeSupersessionNumber(document, branchPoint) > entry.lastBackupNumber();
    boolean hasMatchingChildren =
        !matchesByLeaf.isEmpty() && matchesByLeaf.stream().allMatch(each -> each.contains(entry));
    return !hasLaterChildren && !hasMatchingChildren;
  }

  /**
   * A revision is superseded after it is stored, even if its first child was purged. Once a history
   * is stemmed, a device can store a former revision again, with a new number.
   */
  private static int computeSupersessionNumber(Document document, @Nullable Revision branchPoint) {
    int storedNumber =
        branchPoint == null || document.stemVersion() > 0
            ? 0
            : document.leaves().stream()
                .filter(leaf -> leaf.contains(branchPoint))
                .mapToInt(leaf -> leaf.fences().getNumber(branchPoint.generation()))
                .min()
                .orElse(0);
    return Math.max(storedNumber, document.computeSupersessionNumber(branchPoint));
  }

  private CompletableFuture<Optional<List<HistoryGap>>> loadGaps(DatabaseInfo database) {
    Optional<List<HistoryGap>> cached = gapsByDatabaseId.get(database.id());
    if (cached != null) {
      return completedFuture(cached);
    }
    SuppressionRecords records = new SuppressionRecords(loop, documents, database);
    return records
        .readSet(SuppressionRecords.FIELD_SET)
        .thenCompose(
            fields ->
                fields.isEmpty()
                    ? completedFuture(Optional.<List<HistoryGap>>empty())
                    : HistoryGap.readGaps(records).thenApply(Optional::of))
        .thenApply(gaps -> gapsByDatabaseId.computeIfAbsent(database.id(), _ -> gaps));
  }

  /** A revision that attaches to no stored tree may descend from a stemmed one, so it is tested. */
  private static boolean needsTest(List<HistoryGap> gaps, Document document, Edit.Replicate edit) {
    Revision branchPoint = document.findBranchPoint(edit.path());
    if (document.leaves().isEmpty() || findLeaf(document, branchPoint) != null) {
      return !gaps.isEmpty();
    }
    return !edit.path().getFirst().equals(branchPoint);
  }

  private static @Nullable Leaf findLeaf(Document document, @Nullable Revision revision) {
    return revision == null ? null : document.findLeaf(revision);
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
