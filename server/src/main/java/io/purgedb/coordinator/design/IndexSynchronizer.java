package io.purgedb.coordinator.design;

import io.purgedb.cluster.ClusterMetadata;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.IndexArbiter;
import io.purgedb.cluster.IndexDefinition;
import io.purgedb.cluster.IndexReservations;
import io.purgedb.cluster.IndexVersions;
import io.purgedb.cluster.MetadataCommand;
import io.purgedb.cluster.MetadataService;
import io.purgedb.coordinator.document.DocumentService;
import io.purgedb.coordinator.document.EditChain;
import io.purgedb.coordinator.document.EditContext;
import io.purgedb.coordinator.document.EditStage;
import io.purgedb.model.Content;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Edit;
import io.purgedb.model.EditResult;
import io.purgedb.model.Leaf;
import io.purgedb.runtime.Futures;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps {@link DatabaseInfo#indexes} equal to the design documents, which are the source of truth.
 * As a {@link DocumentService} it acknowledges an edit of one only once the metadata has its
 * indexes. If that step is lost, the next search of the index or the {@link IndexAuditor} repeats
 * it. Thread-safe.
 */
public final class IndexSynchronizer implements DocumentService, EditStage {
  /** Each further attempt follows a concurrent change of an index of the same database. */
  private static final int MAX_ATTEMPT_COUNT = 512;

  private final DocumentService documents;
  private final MetadataService metadata;
  private final DefinitionCache definitionCache;
  private final PublishedRevisions publishedRevisions = new PublishedRevisions();

  private final IndexReservations reservations;
  private final IndexArbiter arbiter;
  final IndexReplacer replacer;

  public IndexSynchronizer(
      DocumentService documents,
      MetadataService metadata,
      IndexArbiter arbiter,
      IndexReplacer replacer) {
    this.replacer = replacer;
    this.documents = documents;
    this.arbiter = arbiter;
    this.metadata = metadata;
    definitionCache = new DefinitionCache();
    reservations = new IndexReservations(metadata);
  }

  @Override
  public CompletableFuture<Document> read(
      DatabaseInfo database, byte[] id, boolean needsFullHistory) {
    return documents.read(database, id, needsFullHistory);
  }

  @Override
  public CompletableFuture<EditResult> edit(DatabaseInfo database, Edit edit) {
    return saveEdit(database, edit, documents);
  }

  @Override
  public boolean appliesTo(EditContext context, Edit edit) {
    return Document.isDesignId(edit.id());
  }

  @Override
  public CompletableFuture<EditResult> processEdit(EditContext context, Edit edit, EditChain next) {
    return saveEdit(context.database(), edit, next);
  }

  private CompletableFuture<EditResult> saveEdit(
      DatabaseInfo database, Edit edit, DocumentService next) {
    if (edit instanceof Edit.PurgeAll(byte[] id, _, DocumentKey key, _)
        && id.length == 0
        && key != null) {
      return next.edit(database, edit)
          .thenCompose(
              result ->
                  publishIndexesByKey(database, key::equals, metadata.getCurrent())
                      .thenApply(_ -> result));
    }
    if (!Document.isDesignId(edit.id())) {
      return next.edit(database, edit);
    }
    try {
      DesignDocuments.checkValidation(edit);
      if (edit instanceof Edit.Update update && !update.content().isDeleted()) {
        DesignDocuments.checkLevel(
            DesignDocuments.validate(update.content().body()), metadata.getCurrent());
      }
    } catch (DatabaseException exception) {
      return CompletableFuture.failedFuture(exception);
    }
    String designId = new String(edit.id(), StandardCharsets.UTF_8);
    Supplier<CompletableFuture<EditResult>> saveEdit =
        () ->
            next.edit(database, edit)
                .thenCompose(
                    result ->
                        publishIndexes(database, designId)
                            .thenCompose(_ -> endReplacements(database, designId, edit))
                            .thenApply(_ -> result));
    MetadataCommand.SetIndexes command = findIndexChange(database, designId, edit);
    if (command == null) {
      return saveEdit.get();
    }
    // An edit that waited for earlier ones could outlast a revocation, or a purge of its id.
    CompletableFuture<Runnable> reservation = reserveIndexes(command, edit);
    return reservation
        .thenCompose(_ -> saveEdit.get())
        .whenComplete((_, _) -> reservation.thenAccept(Runnable::run));
  }

  /** In a small database, a new definition is thus in effect when its edit is acknowledged. */
  private CompletableFuture<?> endReplacements(DatabaseInfo database, String designId, Edit edit) {
    return edit instanceof Edit.Purge
        ? replacer.dropPredecessors(database, designId)
        : switchReadyIndexes(database, designId);
  }

  private CompletableFuture<?> switchReadyIndexes(DatabaseInfo database, String designId) {
    return replacer.switchReadyIndexes(
        database, index -> index.designDocumentId().equals(designId));
  }

  /**
   * As {@link #publishIndexes}, for a request that saved nothing. It needs no command if this node
   * has published the same revisions, because each command restarts the others of its bucket.
   */
  public CompletableFuture<?> confirmIndexes(DatabaseInfo database, String designId) {
    return documents
        .read(database, designId.getBytes(StandardCharsets.UTF_8), false)
        .thenCompose(
            document ->
                publishedRevisions.containsDocument(database.id(), document)
                        && DesignDocuments.hasIndexes(
                            metadata.getCurrent().getCurrentState(database),
                            designId,
                            getDefinitions(document))
                    ? CompletableFuture.completedFuture(null)
                    : publishIndexes(database, designId)
                        .thenRun(() -> publishedRevisions.addDocument(database.id(), document)));
  }

  /**
   * Completes once no node serves with the indexes of a design document that was purged by a key
   * that {@code isPurged} accepts. Such a purge recognizes one only by its cached indexes, which an
   * earlier attempt may have removed on some nodes alone.
   */
  public CompletableFuture<?> publishPurgesByKey(
      DatabaseInfo database, Predicate<DocumentKey> isPurged) {
    return arbiter
        .fenceEarlierChanges(database.id(), IndexVersions.ALL_BUCKETS)
        .thenCompose(state -> publishIndexesByKey(database, isPurged, state));
  }

  /**
   * Completes once every node serves with the indexes of the saved design document {@code
   * designId}, or fails with status 503.
   */
  private CompletableFuture<?> publishIndexes(DatabaseInfo database, String designId) {
    return commitIndexes(database, designId, metadata.getCurrent(), 1)
        .exceptionally(
            failure -> {
              throw DatabaseException.createUnavailable(
                  "The design document is saved, but its indexes are not in effect yet: "
                      + DatabaseException.unwrap(failure).getMessage());
            });
  }

  /**
   * Equal definitions in {@code state} need a command too: some nodes may lack them, and a command
   * for an earlier revision may still commit.
   */
  private CompletableFuture<DatabaseInfo> commitIndexes(
      DatabaseInfo database, String designId, ClusterMetadata state, int attemptNumber) {
    return documents
        .read(database, designId.getBytes(StandardCharsets.UTF_8), false)
        .thenCompose(
            document -> {
              checkAttemptNumber(attemptNumber);
              DatabaseInfo current = state.getCurrentState(database);
              List<IndexDefinition> definitions = getDefinitions(document);
              if (!DesignDocuments.hasIndexes(current, designId, definitions)) {
                return submitIndexes(
                    current,
                    designId,
                    definitions,
                    state.version(),
                    next -> synchronize(current, designId, next, attemptNumber + 1),
                    next -> commitIndexes(current, designId, next, attemptNumber + 1));
              }
              if (definitions.isEmpty() && isFirstRevision(document)) {
                return CompletableFuture.completedFuture(current);
              }
              return arbiter
                  .fenceEarlierChanges(
                      current.id(), IndexVersions.computeBucketMask(current, designId))
                  .thenCompose(
                      next ->
                          DesignDocuments.hasIndexes(
                                  next.getCurrentState(current), designId, definitions)
                              ? CompletableFuture.completedFuture(current)
                              : commitIndexes(current, designId, next, attemptNumber + 1));
            });
  }

  /** Returns whether {@code document} has never had another revision. */
  private static boolean isFirstRevision(Document document) {
    return document.covers().isEmpty()
        && document.leaves().size() == 1
        && document.leaves().getFirst().revision().generation() == 1;
  }

  /**
   * As {@link #publishIndexes}, for the selected design documents with indexes in {@code state}.
   */
  private CompletableFuture<?> publishIndexesByKey(
      DatabaseInfo database, Predicate<DocumentKey> isSelected, ClusterMetadata state) {
    return Futures.collectAll(
        state.getCurrentState(database).indexes().stream()
            .map(IndexDefinition::designDocumentId)
            .distinct()
            .filter(
                designId ->
                    isSelected.test(database.computeKey(designId.getBytes(StandardCharsets.UTF_8))))
            .map(designId -> publishIndexes(database, designId).thenApply(_ -> designId))
            .toList());
  }

  /** Returns null if {@code edit} changes no index, and for a purge, which is never refused. */
  private MetadataCommand.@Nullable SetIndexes findIndexChange(
      DatabaseInfo database, String designId, Edit edit) {
    Content content = DesignDocuments.findContent(edit);
    if (content == null) {
      return null;
    }
    List<IndexDefinition> definitions =
        DesignDocuments.restrictToLevel(
            DesignDocuments.getDefinitions(designId, content), metadata.getCurrent());
    return DesignDocuments.hasIndexes(database, designId, definitions)
        ? null
        : new MetadataCommand.SetIndexes(database.id(), designId, definitions, Long.MAX_VALUE);
  }

  /** Returns the action that releases the reservations on this node and on the arbiter. */
  private CompletableFuture<Runnable> reserveIndexes(
      MetadataCommand.SetIndexes command, Edit edit) {
    return metadata
        .readLatest()
        .thenRun(() -> reservations.reserveIndexes(command))
        .thenCompose(_ -> reserveOnArbiter(command))
        .exceptionallyCompose(
            failure ->
                CompletableFuture.failedFuture(
                    edit instanceof Edit.Replicate && DatabaseException.hasStatus(failure, 413)
                        ? DatabaseException.createForbidden(
                            ((DatabaseException) DatabaseException.unwrap(failure)).getReason())
                        : failure));
  }

  private CompletableFuture<Runnable> reserveOnArbiter(MetadataCommand.SetIndexes command) {
    return arbiter
        .reserveIndexes(command)
        .exceptionallyCompose(
            failure -> {
              reservations.releaseIndexes(command);
              return CompletableFuture.failedFuture(failure);
            })
        .thenApply(
            releaseOnArbiter ->
                () -> {
                  reservations.releaseIndexes(command);
                  releaseOnArbiter.run();
                });
  }

  /**
   * Returns the index that the current design document defines under {@code name}, or fails with
   * status 404. The metadata alone could be behind a saved edit of that document.
   */
  public CompletableFuture<IndexDefinition> resolveIndex(
      DatabaseInfo database, String designId, String name, IndexDefinition.Type type) {
    return readDefinitions(database, designId)
        .thenCompose(
            definitions -> {
              for (IndexDefinition definition : definitions) {
                if (definition.type() == type && definition.name().equals(name)) {
                  IndexDefinition index = DesignDocuments.findIndex(database, definition);
                  return index != null
                      ? CompletableFuture.completedFuture(index)
                      : synchronize(database, designId)
                          .thenCompose(
                              current ->
                                  switchReadyIndexes(database, designId)
                                      .thenApply(_ -> getIndex(current, designId, name, type)));
                }
              }
              throw createMissingIndexError();
            });
  }

  /**
   * As {@link #resolveIndex}. Without the design document's shard, it asks the metadata, which has
   * every acknowledged edit.
   */
  public CompletableFuture<IndexDefinition> resolvePartitionIndex(
      DatabaseInfo database, String designId, String name, IndexDefinition.Type type) {
    return resolveIndex(database, designId, name, type)
        .exceptionallyCompose(
            failure ->
                DatabaseException.hasStatus(failure, 503)
                    ? metadata
                        .readFromQuorum(database)
                        .thenApply(
                            state ->
                                getIndex(state.getCurrentState(database), designId, name, type))
                    : CompletableFuture.failedFuture(failure));
  }

  /**
   * Returns the database once its indexes of {@code designId} equal that design document in this
   * node's metadata. Only {@link #publishIndexes} justifies an acknowledgement.
   */
  public CompletableFuture<DatabaseInfo> synchronize(DatabaseInfo database, String designId) {
    return synchronize(database, designId, metadata.getCurrent(), 1);
  }

  private CompletableFuture<DatabaseInfo> synchronize(
      DatabaseInfo database, String designId, ClusterMetadata state, int attemptNumber) {
    DatabaseInfo current = state.databases().get(database.name());
    if (current == null || current.id() != database.id()) {
      return CompletableFuture.failedFuture(DatabaseException.createDatabaseNotFound());
    }
    return readDefinitions(current, designId)
        .thenCompose(
            definitions -> {
              if (DesignDocuments.hasIndexes(current, designId, definitions)) {
                return CompletableFuture.completedFuture(current);
              }
              checkAttemptNumber(attemptNumber);
              // The document is read again afterwards, because an edit during the command may
              // have found the earlier metadata equal to itself.
              Function<ClusterMetadata, CompletableFuture<DatabaseInfo>> repetition =
                  next -> synchronize(current, designId, next, attemptNumber + 1);
              return submitIndexes(
                  current, designId, definitions, state.version(), repetition, repetition);
            });
  }

  private static void checkAttemptNumber(int attemptNumber) {
    if (attemptNumber >= MAX_ATTEMPT_COUNT) {
      throw DatabaseException.createUnavailable("The index definitions keep changing.");
    }
  }

  /** Continues with the state after the command, or with the latest one after status 409. */
  private CompletableFuture<DatabaseInfo> submitIndexes(
      DatabaseInfo database,
      String designId,
      List<IndexDefinition> definitions,
      long readVersion,
      Function<ClusterMetadata, CompletableFuture<DatabaseInfo>> onCommit,
      Function<ClusterMetadata, CompletableFuture<DatabaseInfo>> onConflict) {
    return metadata
        .submit(new MetadataCommand.SetIndexes(database.id(), designId, definitions, readVersion))
        .handle(
            (next, failure) -> {
              if (failure == null) {
                return onCommit.apply(next);
              }
              DatabaseException.requireStatus(failure, 409);
              return metadata.readLatest().thenCompose(onConflict);
            })
        .thenCompose(Function.identity());
  }

  /** Returns the body of the design document {@code designId}, or fails with status 404. */
  public CompletableFuture<byte[]> readBody(DatabaseInfo database, String designId) {
    return documents
        .read(database, designId.getBytes(StandardCharsets.UTF_8), false)
        .thenApply(
            document -> {
              Leaf winner = document.getWinner();
              if (winner == null || winner.isDeleted()) {
                throw DatabaseException.createNotFound(winner == null ? "missing" : "deleted");
              }
              return winner.content().body();
            });
  }

  private CompletableFuture<List<IndexDefinition>> readDefinitions(
      DatabaseInfo database, String designId) {
    return documents
        .read(database, designId.getBytes(StandardCharsets.UTF_8), false)
        .thenApply(this::getDefinitions);
  }

  List<IndexDefinition> getDefinitions(Document document) {
    return DesignDocuments.restrictToLevel(
        definitionCache.getDefinitions(document), metadata.getCurrent());
  }

  public static @Nullable IndexDefinition findTextIndex(
      DatabaseInfo database, String designId, String name) {
    return findIndex(database, designId, name, IndexDefinition.Type.TEXT);
  }

  public static @Nullable IndexDefinition findIndex(
      DatabaseInfo database, String designId, String name, IndexDefinition.Type type) {
    for (IndexDefinition index : database.indexes()) {
      if (index.isCurrent()
          && index.type() == type
          && index.designDocumentId().equals(designId)
          && index.name().equals(name)) {
        return index;
      }
    }
    return null;
  }

  private static IndexDefinition getIndex(
      DatabaseInfo database, String designId, String name, IndexDefinition.Type type) {
    IndexDefinition index = findIndex(database, designId, name, type);
    if (index == null) {
      throw createMissingIndexError();
    }
    return index;
  }

  private static DatabaseException createMissingIndexError() {
    return DatabaseException.createNotFound("The design document or its index does not exist.");
  }
}
