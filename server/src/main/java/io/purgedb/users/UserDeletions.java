package io.purgedb.users;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.coordinator.document.DocumentService;
import io.purgedb.model.Content;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.Edit;
import io.purgedb.model.EditResult;
import io.purgedb.model.EditRules;
import io.purgedb.model.Leaf;
import io.purgedb.model.Revision;
import io.purgedb.model.Verdict;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/**
 * Keeps a deleted user deleted when a late edit appears beside its tombstone. A tombstone is
 * <em>final</em>, and the user has no account while it is a leaf, unless it names a surviving
 * revision from which a live leaf descends. A plain flag would not suffice: two concurrent conflict
 * resolutions can delete each other's leaf.
 */
public final class UserDeletions {
  public static final String SURVIVOR_MEMBER = "surviving_rev";

  /** Marks the tombstones that are known to be deletions of the account, for the administrator. */
  public static final String DELETION_MEMBER = "account_deleted";

  private static final Content FINAL_TOMBSTONE = markTombstone(Content.TOMBSTONE, null);

  private final DocumentService documents;
  private final DatabaseInfo database;

  UserDeletions(DocumentService documents, DatabaseInfo database) {
    this.documents = documents;
    this.database = database;
  }

  /** Needs the full history of {@code document}. */
  public static boolean isFinalTombstone(Document document, Leaf leaf) {
    if (!leaf.isDeleted()) {
      return false;
    }
    Revision survivor = findSurvivor(leaf.content());
    // An ancestor is no survivor: the tombstone has copied the member from its parent.
    return survivor == null
        || leaf.contains(survivor)
        || document.leaves().stream()
            .noneMatch(other -> !other.isDeleted() && other.contains(survivor));
  }

  private static @Nullable Revision findSurvivor(Content tombstone) {
    String text = UserDocuments.parseBody(tombstone).path(SURVIVOR_MEMBER).stringValue(null);
    try {
      return text == null ? null : Revision.parse(text);
    } catch (DatabaseException invalidRevision) {
      return null;
    }
  }

  /**
   * Returns {@code tombstone} with the name of {@code survivor}, or as a final one if that is null.
   */
  private static Content markTombstone(Content tombstone, @Nullable Revision survivor) {
    ObjectNode body =
        UserDocuments.parseBody(tombstone).remove(List.of(SURVIVOR_MEMBER, DELETION_MEMBER));
    return UserDocuments.replaceBody(
        tombstone,
        survivor == null
            ? body.put(DELETION_MEMBER, true)
            : body.put(SURVIVOR_MEMBER, survivor.toString()));
  }

  /** A client that deletes the user would copy these members from a live revision. */
  private static Content removeMarks(Content content) {
    ObjectNode body = UserDocuments.parseBody(content);
    return body.has(SURVIVOR_MEMBER) || body.has(DELETION_MEMBER)
        ? UserDocuments.replaceBody(content, body.remove(List.of(SURVIVOR_MEMBER, DELETION_MEMBER)))
        : content;
  }

  /**
   * Returns a tombstone that names {@code survivor} for each other leaf that {@code isSelected}
   * accepts.
   */
  private static List<Edit> createResolutions(
      Document document, Leaf survivor, Predicate<Leaf> isSelected) {
    Content tombstone = markTombstone(Content.TOMBSTONE, survivor.revision());
    return document.leaves().stream()
        .filter(leaf -> !leaf.revision().equals(survivor.revision()))
        .filter(isSelected)
        .<Edit>map(leaf -> new Edit.Update(document.id(), leaf.revision(), tombstone))
        .toList();
  }

  /**
   * Selects the tombstones that are not final, and whose surviving revision {@code isOutdated}
   * accepts.
   */
  private static Predicate<Leaf> selectResolutions(
      Document document, Predicate<Revision> isOutdated) {
    return leaf ->
        leaf.isDeleted()
            && !isFinalTombstone(document, leaf)
            && isOutdated.test(Objects.requireNonNull(findSurvivor(leaf.content())));
  }

  CompletableFuture<EditResult> saveUpdate(Edit.Update update) {
    return documents
        .read(database, update.id(), true)
        .thenCompose(
            document -> {
              // A creation may become the update of a tombstone, which has no condition.
              DatabaseException conflict = update.findPurgeConflict(document);
              if (conflict != null) {
                throw conflict;
              }
              return update.content().isDeleted()
                  ? saveTombstone(document, update)
                  : saveUser(document, update);
            });
  }

  /**
   * A descendant of the winning tombstone is a re-creation and no late edit, so the other
   * tombstones name that one.
   */
  CompletableFuture<EditResult> saveReplicatedUser(Edit.Replicate edit) {
    return documents
        .read(database, edit.id(), true)
        .thenCompose(
            document -> {
              Leaf winner = document.getWinner();
              return winner != null
                      && winner.isDeleted()
                      && edit.path().indexOf(winner.revision()) > 0
                  ? editAfterDeletions(createResolutions(document, winner, _ -> true), edit)
                  : documents.edit(database, edit);
            });
  }

  /** A purge of the winner or of a final tombstone first deletes the live leaves that it spares. */
  CompletableFuture<EditResult> savePurge(Edit.Purge purge) {
    return documents
        .read(database, purge.id(), true)
        .thenCompose(
            document -> {
              Predicate<Leaf> isPurged = leaf -> purge.revisions().contains(leaf.revision());
              List<Edit> deletions =
                  endsAccount(document, isPurged)
                      ? createFinalDeletions(document, isPurged)
                      : List.of();
              return editAfterDeletions(deletions, purge);
            });
  }

  /**
   * Returns {@code restored} with the tombstones that {@link #savePurge} writes for the leaves of
   * {@code backupState} that it lacks. Needs full history.
   */
  public static Document applyRestoredPurges(
      Document backupState, Document restored, int revsLimit) {
    Predicate<Leaf> isPurged = leaf -> restored.findLeaf(leaf.revision()) == null;
    if (!endsAccount(backupState, isPurged)) {
      return restored;
    }
    Document result = restored;
    for (Edit deletion : createFinalDeletions(restored, isPurged)) {
      if (!(EditRules.evaluate(result, deletion, revsLimit, false)
          instanceof Verdict.Admitted admitted)) {
        throw DatabaseException.createConflict("A leaf of a purged user cannot be deleted.");
      }
      result = admitted.mutation().applyTo(result);
    }
    return result;
  }

  private static boolean endsAccount(Document document, Predicate<Leaf> isPurged) {
    return document.leaves().stream()
        .filter(isPurged)
        .anyMatch(leaf -> leaf.equals(document.getWinner()) || isFinalTombstone(document, leaf));
  }

  private static List<Edit> createFinalDeletions(Document document, Predicate<Leaf> isPurged) {
    return document.leaves().stream()
        .filter(leaf -> !leaf.isDeleted() && !isPurged.test(leaf))
        .<Edit>map(leaf -> new Edit.Update(document.id(), leaf.revision(), FINAL_TOMBSTONE))
        .toList();
  }

  /**
   * The survivor is the live leaf that {@code update} names, or the winner if it deletes a
   * conflict.
   */
  private CompletableFuture<EditResult> saveTombstone(Document document, Edit.Update update) {
    Leaf parent = update.parent() == null ? null : document.findLeaf(update.parent());
    Revision named = findNamedSurvivor(update.content(), parent);
    Leaf survivor = named == null ? document.getWinner() : document.findLeaf(named);
    if (parent == null
        || survivor == null
        || survivor.isDeleted()
        || survivor.revision().equals(parent.revision())
        || (named == null && isFinalTombstone(document, parent))) {
      if (named != null) {
        throw DatabaseException.createConflict(
            "`_rev` must be a leaf, and `" + SURVIVOR_MEMBER + "` another, live leaf.");
      }
      return documents.edit(database, update.withContent(markTombstone(update.content(), null)));
    }
    Predicate<Leaf> namesDeletedBranch =
        selectResolutions(
            document, revision -> parent.contains(revision) && !survivor.contains(revision));
    return editAfterDeletions(
        createResolutions(document, survivor, namesDeletedBranch.and(leaf -> !leaf.equals(parent))),
        update.withContent(markTombstone(update.content(), survivor.revision())));
  }

  /** Ignores the member if {@code tombstone} has only copied it from a live {@code parent}. */
  private static @Nullable Revision findNamedSurvivor(Content tombstone, @Nullable Leaf parent) {
    Revision named = findSurvivor(tombstone);
    return parent != null
            && !parent.isDeleted()
            && Objects.equals(named, findSurvivor(parent.content()))
        ? null
        : named;
  }

  private CompletableFuture<EditResult> saveUser(Document document, Edit.Update update) {
    List<Leaf> tombstones =
        document.leaves().stream().filter(leaf -> isFinalTombstone(document, leaf)).toList();
    Leaf parent =
        update.parent() != null
            ? document.findLeaf(update.parent())
            : tombstones.stream().findFirst().orElse(null);
    if (!tombstones.isEmpty() && (parent == null || !tombstones.contains(parent))) {
      throw DatabaseException.createConflict(
          "The user was deleted. To create it again, write it without `_rev`.");
    }
    Content content = SessionOrigin.recordParent(removeMarks(update.content()), parent);
    if (parent == null) {
      return documents.edit(database, update.withContent(content));
    }
    // A re-creation extends a final tombstone last, so that a failure before it revives no leaf.
    // Any other edit first renews the surviving revisions that it may stem.
    int minGeneration = parent.revision().generation() + 1 - database.revsLimit();
    Predicate<Leaf> needsResolution =
        parent.isDeleted()
            ? _ -> true
            : selectResolutions(document, revision -> revision.generation() < minGeneration);
    return editAfterDeletions(
        parent.isDeleted() && tombstones.isEmpty()
            ? List.of()
            : createResolutions(document, parent, needsResolution),
        new Edit.Update(update.id(), parent.revision(), content));
  }

  /** A status of 4xx means that nothing was stored, so a refusal after a deletion becomes 503. */
  private CompletableFuture<EditResult> editAfterDeletions(List<Edit> deletions, Edit edit) {
    if (deletions.isEmpty()) {
      return documents.edit(database, edit);
    }
    CompletableFuture<?> cleanup = completedFuture(null);
    for (Edit deletion : deletions) {
      cleanup = cleanup.thenCompose(_ -> documents.edit(database, deletion));
    }
    return cleanup
        .thenCompose(_ -> documents.edit(database, edit))
        .exceptionallyCompose(
            failure ->
                CompletableFuture.failedFuture(
                    DatabaseException.unwrap(failure) instanceof DatabaseException error
                            && error.getStatus() < 500
                        ? DatabaseException.createUnavailable(
                            "The user's other leaves may have been deleted: " + error.getReason())
                        : failure));
  }
}
