package io.purgedb.http.auth;

import static io.purgedb.http.auth.UserDocuments.GENERATION_MEMBER;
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
import io.purgedb.model.Verdict;
import io.purgedb.runtime.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import tools.jackson.databind.node.ObjectNode;

/**
 * Keeps a deleted user deleted when an unsaved edit appears beside its tombstone. The tombstone of
 * the winning leaf is final, unlike that of a losing one: the user has no account while it is a
 * leaf. So is a tombstone whose parent a live leaf descends from, which resolves no conflict.
 */
public final class UserDeletions {
  private static final String FINAL_MEMBER = "account_deleted";
  private static final Content FINAL_TOMBSTONE =
      UserDocuments.replaceBody(
          Content.TOMBSTONE, UserDocuments.parseBody(Content.TOMBSTONE).put(FINAL_MEMBER, true));

  private final DocumentService documents;

  UserDeletions(DocumentService documents) {
    this.documents = documents;
  }

  /** Needs the full history of {@code document}. */
  static boolean isFinalTombstone(Document document, Leaf leaf) {
    return leaf.isDeleted()
        && (UserDocuments.parseBody(leaf.content()).has(FINAL_MEMBER)
            || document.leaves().stream()
                .anyMatch(other -> !other.isDeleted() && containsParent(other, leaf)));
  }

  private static boolean containsParent(Leaf leaf, Leaf tombstone) {
    return tombstone.getAncestorCount() > 0 && leaf.contains(tombstone.getAncestor(1));
  }

  CompletableFuture<EditResult> saveUpdate(DatabaseInfo database, Edit.Update update) {
    return documents
        .read(database, update.id(), true)
        .thenCompose(
            document ->
                update.content().isDeleted()
                    ? saveTombstone(database, document, update)
                    : saveUser(database, document, update));
  }

  /**
   * Saves {@code edit} over the user {@code deleted}. A descendant of the winning tombstone is a
   * re-creation and no overlapping edit, so the other tombstones then cease to be final.
   */
  CompletableFuture<EditResult> saveReplicatedRecreation(
      DatabaseInfo database, Document deleted, Edit.Replicate edit) {
    Leaf winner = deleted.getWinner();
    CompletableFuture<EditResult> saved = documents.edit(database, edit);
    return winner == null
            || deleted.leaves().size() == 1
            || !edit.path().contains(winner.revision())
        ? saved
        : saved.thenCompose(
            result -> extendFinalTombstones(database, deleted, edit.id()).thenApply(_ -> result));
  }

  /** Extends only leaves of {@code deleted}, so a concurrent deletion stays final. */
  private CompletableFuture<?> extendFinalTombstones(
      DatabaseInfo database, Document deleted, byte[] id) {
    return documents
        .read(database, id, true)
        .thenCompose(
            current -> {
              List<Edit> extensions =
                  current.leaves().stream()
                      .filter(
                          leaf ->
                              deleted.findLeaf(leaf.revision()) != null
                                  && isFinalTombstone(current, leaf))
                      .<Edit>map(leaf -> new Edit.Update(id, leaf.revision(), Content.TOMBSTONE))
                      .toList();
              return Futures.collectAll(
                  extensions.stream().map(each -> documents.edit(database, each)).toList());
            })
        .exceptionally(
            failure -> {
              throw DatabaseException.createUnavailable(
                  "The user was stored, but may be unable to log in: "
                      + DatabaseException.unwrap(failure).getMessage());
            });
  }

  /** A purge of the winner or of a final tombstone first deletes the live leaves that it spares. */
  CompletableFuture<EditResult> savePurge(DatabaseInfo database, Edit.Purge purge) {
    return documents
        .read(database, purge.id(), true)
        .thenCompose(
            document -> {
              Predicate<Leaf> isPurged = leaf -> purge.revisions().contains(leaf.revision());
              List<Edit> deletions =
                  endsAccount(document, isPurged)
                      ? createFinalDeletions(document, isPurged)
                      : List.of();
              return editAfterDeletions(database, deletions, purge);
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
      if (!(EditRules.evaluate(result, deletion, revsLimit) instanceof Verdict.Admitted admitted)) {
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

  private CompletableFuture<EditResult> saveTombstone(
      DatabaseInfo database, Document document, Edit.Update update) {
    Leaf parent = update.parent() == null ? null : document.findLeaf(update.parent());
    ObjectNode body = UserDocuments.parseBody(update.content());
    body.remove(FINAL_MEMBER);
    Leaf winner = document.getWinner();
    if ((parent != null && isFinalTombstone(document, parent))
        || winner == null
        || winner.isDeleted()
        || winner.revision().equals(update.parent())) {
      body.put(FINAL_MEMBER, true);
    }
    Content content = UserDocuments.replaceBody(update.content(), body);
    return documents.edit(database, new Edit.Update(update.id(), update.parent(), content));
  }

  /** A re-creation extends a final tombstone last, so that a failure before it revives no leaf. */
  private CompletableFuture<EditResult> saveUser(
      DatabaseInfo database, Document document, Edit.Update update) {
    List<Leaf> tombstones =
        document.leaves().stream().filter(leaf -> isFinalTombstone(document, leaf)).toList();
    Leaf winner = document.getWinner();
    Leaf parent =
        update.parent() != null
            ? document.findLeaf(update.parent())
            : tombstones.isEmpty() ? winner : tombstones.getFirst();
    if (tombstones.isEmpty() && (parent == null || winner == null || !winner.isDeleted())) {
      return documents.edit(
          database,
          update.parent() == null || parent == null
              ? update
              : setAccountGeneration(update, parent));
    }
    if (parent == null || (!tombstones.isEmpty() && !isFinalTombstone(document, parent))) {
      throw new DatabaseException(
          409, "conflict", "The user was deleted. To create it again, write it without `_rev`.");
    }
    List<Edit> deletions = new ArrayList<>();
    for (Leaf leaf : document.leaves()) {
      if (!leaf.revision().equals(parent.revision())
          && (!leaf.isDeleted()
              || isFinalTombstone(document, leaf)
              || containsParent(parent, leaf))) {
        deletions.add(new Edit.Update(update.id(), leaf.revision(), Content.TOMBSTONE));
      }
    }
    return editAfterDeletions(database, deletions, setAccountGeneration(update, parent));
  }

  /**
   * Returns {@code update} as an edit of {@code parent}. A re-creation takes a new {@link
   * UserDocuments#GENERATION_MEMBER}, and any other edit inherits it.
   */
  private static Edit.Update setAccountGeneration(Edit.Update update, Leaf parent) {
    ObjectNode body = UserDocuments.parseBody(update.content());
    ObjectNode expectedBody = body.deepCopy().without(GENERATION_MEMBER);
    if (!parent.isDeleted()) {
      expectedBody.setAll(UserDocuments.parseBody(parent.content()).retain(GENERATION_MEMBER));
    } else {
      expectedBody.put(GENERATION_MEMBER, parent.revision().generation() + 1);
    }
    Content content =
        body.equals(expectedBody)
            ? update.content()
            : UserDocuments.replaceBody(update.content(), expectedBody);
    return new Edit.Update(update.id(), parent.revision(), content);
  }

  /** A status of 4xx means that nothing was stored, so a refusal after a deletion becomes 503. */
  private CompletableFuture<EditResult> editAfterDeletions(
      DatabaseInfo database, List<Edit> deletions, Edit edit) {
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
