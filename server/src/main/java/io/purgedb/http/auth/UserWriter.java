package io.purgedb.http.auth;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.netty.util.concurrent.DefaultThreadFactory;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.coordinator.document.DocumentService;
import io.purgedb.coordinator.document.DocumentServiceDecorator;
import io.purgedb.model.Content;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Edit;
import io.purgedb.model.EditResult;
import io.purgedb.model.Leaf;
import java.time.Duration;
import java.time.InstantSource;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import tools.jackson.databind.node.ObjectNode;

/**
 * Applies the rules of {@code _users} beneath every route: it validates users, replaces a password
 * with its hash, and acknowledges a change once the leases of {@link UserDirectory} have expired.
 * Other databases pass through.
 */
public final class UserWriter extends DocumentServiceDecorator {
  private final UserDeletions deletions;
  private final int iterationCount;
  private final Executor afterLease;
  private final InstantSource clock;

  /** Only the server administrator's edits use it, and the in-flight budget bounds those. */
  private final Executor hashExecutor =
      Executors.newSingleThreadExecutor(new DefaultThreadFactory("password-hash", true));

  public UserWriter(DocumentService documents, int iterationCount, Duration lease) {
    this(documents, iterationCount, lease, InstantSource.system());
  }

  UserWriter(DocumentService documents, int iterationCount, Duration lease, InstantSource clock) {
    super(documents);
    this.clock = clock;
    deletions = new UserDeletions(documents);
    this.iterationCount = iterationCount;
    afterLease = LeasedDocuments.createExpiryExecutor(lease);
  }

  @Override
  public CompletableFuture<EditResult> edit(DatabaseInfo database, Edit edit) {
    if (!database.name().equals(UserDocuments.DATABASE_NAME) || isReservedId(edit.id())) {
      return documents.edit(database, edit);
    }
    CompletableFuture<EditResult> saved =
        completedFuture(edit)
            .thenCompose(this::prepareEdit)
            .thenCompose(
                prepared ->
                    switch (prepared) {
                      case Edit.Update update -> deletions.saveUpdate(database, update);
                      case Edit.Purge purge -> deletions.savePurge(database, purge);
                      case Edit.Replicate replicate when !replicate.content().isDeleted() ->
                          saveReplicatedUser(database, replicate);
                      default -> documents.edit(database, prepared);
                    });
    boolean isCreation = edit instanceof Edit.Update update && update.parent() == null;
    return isCreation ? saved : saved.thenApplyAsync(result -> result, afterLease);
  }

  /**
   * A replicated body cannot take a new {@link UserDocuments#GENERATION_MEMBER}, so the sessions of
   * a deleted user end on every node before {@code edit} re-creates it.
   */
  private CompletableFuture<EditResult> saveReplicatedUser(
      DatabaseInfo database, Edit.Replicate edit) {
    return documents
        .read(database, edit.id(), true)
        .thenCompose(
            document -> {
              Leaf winner = document.getWinner();
              return winner == null
                      || !winner.isDeleted()
                      || document.findDescendant(edit.path().getFirst()) != null
                  ? documents.edit(database, edit)
                  : LogoutStore.endEarlierSessions(documents, database, edit.id(), clock.instant())
                      .thenComposeAsync(
                          _ -> deletions.saveReplicatedRecreation(database, document, edit),
                          afterLease);
            });
  }

  /** Design documents and local documents. */
  private static boolean isReservedId(byte[] id) {
    return id.length > 0 && id[0] == '_';
  }

  private CompletableFuture<Edit> prepareEdit(Edit edit) {
    if (edit instanceof Edit.Update update) {
      return removePassword(parseUser(update.id(), update.content()), update.content())
          .thenApply(update::withContent);
    }
    // Hashing would give one revision different bodies in different databases.
    if (edit instanceof Edit.Replicate replicate
        && parseUser(replicate.id(), replicate.content()).has(UserDocuments.PASSWORD_MEMBER)) {
      throw DatabaseException.createForbidden(
          "With `new_edits=false`, a user must have a password hash instead of `password`.");
    }
    return completedFuture(edit);
  }

  private static ObjectNode parseUser(byte[] id, Content content) {
    UserDocuments.checkSize(content);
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
