package io.purgedb.coordinator.suppression;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.coordinator.document.DocumentCoordinator;
import io.purgedb.coordinator.document.DocumentServiceDecorator;
import io.purgedb.coordinator.document.LateWriteCheck;
import io.purgedb.model.Content;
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
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Refuses an external revision that matches a suppression entry and branches from a revision that
 * was superseded before its order. A new document and an edit of a leaf are tested only against the
 * entries of a {@link HistoryGap}. Every other request passes, unless it is a match that started
 * before its order or repeats an unsaved write from before it.
 */
public final class SuppressionGuard extends DocumentServiceDecorator {
  /** Stands for the revision of an update, which only the admitting copy computes. */
  private static final Revision UNASSIGNED_REVISION = new Revision(1, 0, 0);

  private final EventLoop loop;
  private final DocumentCoordinator coordinator;
  private final OrderNotices notices;
  private final PauseDetector pauses;
  private final RetainedSelectors selectors;

  /** The gaps of a database are final before it serves. */
  private final Map<Long, List<HistoryGap>> gapsByDatabaseId = new ConcurrentHashMap<>();

  public SuppressionGuard(
      EventLoop loop,
      DocumentCoordinator coordinator,
      OrderNotices notices,
      PauseDetector pauses,
      RetainedSelectors selectors) {
    super(coordinator);
    this.pauses = pauses;
    this.selectors = selectors;
    this.notices = notices;
    this.coordinator = coordinator;
    this.loop = loop;
  }

  @Override
  public CompletableFuture<EditResult> edit(DatabaseInfo database, Edit edit) {
    if (!IncomingRevision.isSelectable(edit.id())) {
      return documents.edit(database, edit);
    }
    return switch (edit) {
      case Edit.Replicate external -> saveExternalRevision(database, external);
      case Edit.Update(byte[] id, _, Content content, _, _) ->
          sendWrite(
              database,
              edit,
              () -> completedFuture(null),
              new IncomingRevision(id, UNASSIGNED_REVISION, content));
      case Edit.Purge _, Edit.PurgeAll _ -> documents.edit(database, edit);
    };
  }

  /** A pause before the arrival counts only for the orders that this node did not answer. */
  private CompletableFuture<EditResult> sendWrite(
      DatabaseInfo database,
      Edit edit,
      Supplier<CompletableFuture<Void>> check,
      IncomingRevision revision) {
    long arrivalNanos = getArrivalNanos(edit);
    return coordinator.editAfterCheck(
        database,
        edit.withArrivalNanos(pauses.estimateEarliestArrival(arrivalNanos)),
        check,
        (arrivalNumber, isStalled) ->
            createMatcher(database, revision).checkWrite(arrivalNanos, arrivalNumber, isStalled));
  }

  private CompletableFuture<EditResult> saveExternalRevision(
      DatabaseInfo database, Edit.Replicate edit) {
    Revision revision = edit.path().getFirst();
    AtomicBoolean wasStoredAtCheck = new AtomicBoolean();
    return sendWrite(
            database,
            edit,
            () ->
                read(database, edit.id(), true)
                    .thenCompose(
                        document -> {
                          wasStoredAtCheck.set(document.findDescendant(revision) != null);
                          return checkContent(database, document, edit);
                        }),
            new IncomingRevision(edit.id(), revision, edit.content()))
        .thenCompose(
            result ->
                result.remaining().isEmpty() || wasStoredAtCheck.get()
                    ? completedFuture(result)
                    : checkConcurrentLeaf(database, edit).thenApply(_ -> result));
  }

  /**
   * Tests a revision that another write stored between the check of {@code edit} and its verdict.
   */
  private CompletableFuture<Void> checkConcurrentLeaf(DatabaseInfo database, Edit.Replicate edit) {
    Revision revision = edit.path().getFirst();
    return read(database, edit.id(), true)
        .thenCompose(
            document -> {
              Leaf stored = document.findLeaf(revision);
              return stored == null
                  ? completedFuture(document.findDescendant(revision) == null)
                  : mayBePurged(database, document, stored);
            })
        .thenAccept(LateWriteMatcher::refuseWriteIf);
  }

  /** A repeated write leaves the fence number of {@code leaf} unchanged. */
  private CompletableFuture<Boolean> mayBePurged(
      DatabaseInfo database, Document document, Leaf leaf) {
    return createMatcher(database, new IncomingRevision(document, leaf))
        .mayBePurged(leaf.fences().getLatestNumber(), selectors);
  }

  private LateWriteMatcher createMatcher(DatabaseInfo database, IncomingRevision revision) {
    return new LateWriteMatcher(
        new SuppressionRecords(loop, documents, database), notices, revision);
  }

  @Override
  public CompletableFuture<Void> checkContent(DatabaseInfo database, Document document, Edit edit) {
    if (!(edit instanceof Edit.Replicate external) || !IncomingRevision.isSelectable(edit.id())) {
      return documents.checkContent(database, document, edit);
    }
    Leaf stored = document.findLeaf(external.path().getFirst());
    if (stored != null) {
      return mayBePurged(database, document, stored)
          .thenAccept(
              isRefused -> {
                if (isRefused) {
                  throw DatabaseException.createForbidden(LateWriteMatcher.REASON);
                }
              });
    }
    if (!needsTest(database, document, external)) {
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

  @Override
  public CompletableFuture<Boolean> mayMatchOverlappingOrder(
      DatabaseInfo database, Edit edit, Throwable failure) {
    if (DatabaseException.unwrap(failure) instanceof DatabaseException error
        && LateWriteMatcher.REASON.equals(error.getReason())) {
      return completedFuture(true);
    }
    LateWriteMatcher matcher = createUploadMatcher(database, edit);
    return matcher == null
        ? completedFuture(false)
        : matcher.mayMatchFinishedUpload(getArrivalNanos(edit));
  }

  @Override
  public CompletableFuture<Void> checkNewOrders(DatabaseInfo database, Edit edit, long startNanos) {
    LateWriteMatcher matcher = createUploadMatcher(database, edit);
    return matcher == null ? completedFuture(null) : matcher.checkNotices(startNanos);
  }

  @Override
  public LateWriteCheck createChunkCheck(DatabaseInfo database, Edit edit) {
    long arrivalNanos = getArrivalNanos(edit);
    return (arrivalNumber, isStalled) -> {
      LateWriteMatcher matcher = createUploadMatcher(database, edit);
      return matcher == null
          ? completedFuture(null)
          : matcher
              .checkNotices(arrivalNanos)
              .thenCompose(
                  _ -> matcher.checkMissingNotices(arrivalNanos, arrivalNumber, isStalled));
    };
  }

  private long getArrivalNanos(Edit edit) {
    return Objects.requireNonNullElseGet(edit.arrivalNanos(), loop::getNanos);
  }

  /** Returns a matcher of {@code edit} without its attachments, or null if no order tests it. */
  private @Nullable LateWriteMatcher createUploadMatcher(DatabaseInfo database, Edit edit) {
    IncomingRevision revision =
        switch (edit) {
          case Edit.Replicate(byte[] id, List<Revision> path, Content content, _) ->
              new IncomingRevision(id, path.getFirst(), content.withAttachments(List.of()));
          case Edit.Update(byte[] id, _, Content content, _, _) ->
              new IncomingRevision(id, UNASSIGNED_REVISION, content.withAttachments(List.of()));
          case Edit.Purge _, Edit.PurgeAll _ -> null;
        };
    return revision != null && IncomingRevision.isSelectable(edit.id())
        ? createMatcher(database, revision)
        : null;
  }

  private CompletableFuture<Boolean> isSuppressed(
      DatabaseInfo database, Document document, Edit.Replicate edit) {
    SuppressionRecords records = new SuppressionRecords(loop, documents, database);
    List<IncomingRevision> revisions = new ArrayList<>();
    revisions.add(new IncomingRevision(edit.id(), edit.path().getFirst(), edit.content()));
    Revision branchPoint = document.findBranchPoint(edit.path());
    Leaf editedLeaf = findLeaf(document, branchPoint);
    (editedLeaf != null ? List.of(editedLeaf) : listSiblingLeaves(document, branchPoint))
        .forEach(leaf -> revisions.add(new IncomingRevision(document, leaf)));
    return new EntryMatcher(records, true)
        .findMatches(revisions)
        .thenCombine(
            loadGaps(records)
                .thenCompose(gaps -> FormerDocuments.resolveGaps(records, gaps, edit.id())),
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
    Revision branchPoint = document.findBranchPoint(edit.path());
    if (document.leaves().isEmpty() || findLeaf(document, branchPoint) != null) {
      List<HistoryGap> gaps = gapsByDatabaseId.get(database.id());
      return gaps == null || !gaps.isEmpty();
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
