package io.purgedb.users;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.netty.util.concurrent.DefaultThreadFactory;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.coordinator.document.EditChain;
import io.purgedb.coordinator.document.EditContext;
import io.purgedb.coordinator.document.EditStage;
import io.purgedb.model.Content;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Edit;
import io.purgedb.model.EditResult;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import tools.jackson.databind.node.ObjectNode;

/**
 * Applies the rules of {@code _users} beneath every route: it validates users, replaces a password
 * with its hash, and acknowledges a change once every {@link io.purgedb.model.UserLease} has
 * expired.
 */
public final class UserWriter implements EditStage {
  private final int iterationCount;
  private final Executor afterLease;

  /** Only the server administrator's edits use it, and the in-flight budget bounds those. */
  private final Executor hashExecutor =
      Executors.newSingleThreadExecutor(new DefaultThreadFactory("password-hash", true));

  /** {@code afterLease} delays a task by {@link io.purgedb.model.UserLease#EXPIRY_NANOS}. */
  public UserWriter(int iterationCount, Executor afterLease) {
    this.iterationCount = iterationCount;
    this.afterLease = afterLease;
  }

  @Override
  public boolean appliesTo(EditContext context, Edit edit) {
    return context.database().name().equals(UserDocuments.DATABASE_NAME)
        && !isReservedId(edit.id());
  }

  @Override
  public CompletableFuture<EditResult> processEdit(EditContext context, Edit edit, EditChain next) {
    DatabaseInfo database = context.database();
    UserDeletions deletions = new UserDeletions(next, database);
    CompletableFuture<EditResult> saved =
        completedFuture(edit)
            .thenCompose(this::prepareEdit)
            .thenCompose(
                prepared ->
                    switch (prepared) {
                      case Edit.Update update -> deletions.saveUpdate(update);
                      case Edit.Purge purge -> deletions.savePurge(purge);
                      case Edit.Replicate replicate when !replicate.content().isDeleted() ->
                          deletions.saveReplicatedUser(replicate);
                      default -> next.edit(database, prepared);
                    });
    boolean isCreation = edit instanceof Edit.Update update && update.parent() == null;
    return isCreation ? saved : saved.thenApplyAsync(result -> result, afterLease);
  }

  /** Design documents and local documents. */
  private static boolean isReservedId(byte[] id) {
    return id.length > 0 && id[0] == '_';
  }

  private CompletableFuture<Edit> prepareEdit(Edit edit) {
    if (edit instanceof Edit.Update update) {
      return removePassword(
              parseUser(update.id(), update.content(), update.parent() != null), update.content())
          .thenApply(update::withContent);
    }
    // Hashing would give one revision different bodies in different databases.
    if (edit instanceof Edit.Replicate replicate
        && parseUser(
                replicate.id(), replicate.content(), replicate.path().getFirst().generation() > 1)
            .has(UserDocuments.PASSWORD_MEMBER)) {
      throw DatabaseException.createForbidden(
          "With `new_edits=false`, a user must have a password hash instead of `password`.");
    }
    return completedFuture(edit);
  }

  /** The route for a user's own document applies the lower size limit itself. */
  private static ObjectNode parseUser(byte[] id, Content content, boolean hasParent) {
    UserDocuments.checkSize(content, hasParent);
    ObjectNode body = UserDocuments.parseBody(content);
    if (!content.isDeleted()) {
      UserDocuments.validate(new String(id, UTF_8), body);
    }
    return body;
  }

  private CompletableFuture<Content> removePassword(ObjectNode body, Content content) {
    if (!body.has(UserDocuments.PASSWORD_MEMBER)) {
      return completedFuture(content);
    }
    if (content.isDeleted()) {
      return completedFuture(
          UserDocuments.replaceBody(content, body.without(UserDocuments.PASSWORD_MEMBER)));
    }
    String password = body.required(UserDocuments.PASSWORD_MEMBER).stringValue();
    return CompletableFuture.supplyAsync(
            () -> PasswordHash.create(password, iterationCount), hashExecutor)
        .thenApply(
            hash -> UserDocuments.replaceBody(content, UserDocuments.setPasswordHash(body, hash)));
  }
}
