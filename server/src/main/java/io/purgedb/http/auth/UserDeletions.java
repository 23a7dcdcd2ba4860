package io.purgedb.http.auth;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.coordinator.document.DocumentService;
import io.purgedb.model.Content;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.Edit;
import io.purgedb.model.EditResult;
import io.purgedb.model.Leaf;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import tools.jackson.databind.node.ObjectNode;

/**
 * Keeps a deleted user deleted when an unsaved edit appears beside its tombstone. The tombstone of
 * the winning leaf is final, unlike that of a losing one: the user has no account while it is a
 * leaf.
 */
final class UserDeletions {
  private static final String FINAL_MEMBER = "account_deleted";

  private final DocumentService documents;

  UserDeletions(DocumentService documents) {
    this.documents = documents;
  }

  static boolean isFinalTombstone(Leaf leaf) {
    return leaf.isDeleted() && UserDocuments.parseBody(leaf.content()).has(FINAL_MEMBER);
  }

  CompletableFuture<EditResult> saveUpdate(DatabaseInfo database, Edit.Update update) {
    return documents
        .read(database, update.id(), false)
        .thenCompose(
            document ->
                update.content().isDeleted()
                    ? saveTombstone(database, document, update)
                    : saveUser(database, document, update));
  }

  private CompletableFuture<EditResult> saveTombstone(
      DatabaseInfo database, Document document, Edit.Update update) {
    Leaf parent = update.parent() == null ? null : document.findLeaf(update.parent());
    ObjectNode body = UserDocuments.parseBody(update.content());
    body.remove(FINAL_MEMBER);
    Leaf winner = document.getWinner();
    if ((parent != null && isFinalTombstone(parent))
        || winner == null
        || winner.isDeleted()
        || winner.revision().equals(update.parent())) {
      body.put(FINAL_MEMBER, true);
    }
    Content content = UserDocuments.replaceBody(update.content(), body);
    return documents.edit(
        database, new Edit.Update(update.id(), update.parent(), content, update.arrivalNanos()));
  }

  /** A re-creation extends a final tombstone last, so that a failure before it revives no leaf. */
  private CompletableFuture<EditResult> saveUser(
      DatabaseInfo database, Document document, Edit.Update update) {
    List<Leaf> tombstones =
        document.leaves().stream().filter(UserDeletions::isFinalTombstone).toList();
    if (tombstones.isEmpty()) {
      return documents.edit(database, update);
    }
    Leaf parent =
        update.parent() == null ? tombstones.getFirst() : document.findLeaf(update.parent());
    if (parent == null || !isFinalTombstone(parent)) {
      throw new DatabaseException(
          409, "conflict", "The user was deleted. To create it again, write it without `_rev`.");
    }
    CompletableFuture<?> cleanup = completedFuture(null);
    for (Leaf leaf : document.leaves()) {
      if (!leaf.revision().equals(parent.revision())
          && (!leaf.isDeleted() || isFinalTombstone(leaf))) {
        Edit deletion = new Edit.Update(update.id(), leaf.revision(), Content.TOMBSTONE);
        cleanup = cleanup.thenCompose(_ -> documents.edit(database, deletion));
      }
    }
    Edit creation =
        new Edit.Update(update.id(), parent.revision(), update.content(), update.arrivalNanos());
    return cleanup.thenCompose(_ -> documents.edit(database, creation));
  }
}
