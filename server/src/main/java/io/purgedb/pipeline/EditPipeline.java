package io.purgedb.pipeline;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.coordinator.attachment.AttachmentService;
import io.purgedb.coordinator.document.DeferredChunks;
import io.purgedb.coordinator.document.DocumentService;
import io.purgedb.coordinator.document.EditCaller;
import io.purgedb.coordinator.document.EditChain;
import io.purgedb.coordinator.document.EditContext;
import io.purgedb.coordinator.document.EditStage;
import io.purgedb.coordinator.document.EditWindow;
import io.purgedb.coordinator.query.QueryService;
import io.purgedb.migration.suppression.BranchSuppression;
import io.purgedb.model.Document;
import io.purgedb.model.Edit;
import io.purgedb.model.EditResult;
import io.purgedb.model.UserLease;
import io.purgedb.runtime.EventLoop;
import io.purgedb.users.PasswordHash;
import io.purgedb.users.UserWriter;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The path of every edit that a client requests. */
public final class EditPipeline {
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

  private final DocumentService documents;
  private final LongSupplier nanoClock;
  private final List<EditStage> stages;

  /** An edit passes through {@code stages} in order, and then to {@code documents}. */
  public EditPipeline(DocumentService documents, LongSupplier nanoClock, List<EditStage> stages) {
    this.documents = documents;
    this.nanoClock = nanoClock;
    this.stages = List.copyOf(stages);
  }

  /**
   * Returns the pipeline of a node. Erasure rules are no stage, because each copy enforces them.
   */
  public static EditPipeline createForNode(
      EventLoop loop,
      DocumentService documents,
      QueryService queries,
      AttachmentService attachments) {
    Executor afterUserLease =
        task -> loop.execute(() -> loop.schedule(UserLease.EXPIRY_NANOS, task));
    return new EditPipeline(
        documents,
        loop::getNanos,
        List.of(
            new DesignDocumentRights(),
            new LocalDocumentWriter(loop::getNanos),
            new EditWindow(),
            queries.getBulkThrottle(),
            new ScriptCompiler(queries.getScripts()),
            queries.getIndexSynchronizer(),
            new UserWriter(PasswordHash.DEFAULT_ITERATION_COUNT, afterUserLease),
            new DocumentValidator(loop, queries.getScripts(), documents),
            attachments,
            new BranchSuppression(loop, documents)));
  }

  /** Returns the service below the stages, for reads. */
  public DocumentService getDocuments() {
    return documents;
  }

  /** Returns the service for the reads whose content a client receives. */
  public DocumentService getClientReads() {
    return bindCaller(new EditCaller(null, List.of(), false));
  }

  /**
   * Returns a service whose edits pass through the stages as those of {@code caller}, and whose
   * reads are {@linkplain DocumentService#readResolved resolved}.
   */
  public DocumentService bindCaller(EditCaller caller) {
    return new CallerDocuments(caller, null);
  }

  /** As {@link #bindCaller}, for the edits of a bulk write. None starts after {@code isAborted}. */
  public DocumentService bindBulkCaller(EditCaller caller, BooleanSupplier isAborted) {
    return new CallerDocuments(caller, isAborted);
  }

  /** Saves an edit whose attachments were streamed, except for the chunks in {@code deferred}. */
  public CompletableFuture<EditResult> saveUpload(
      DatabaseInfo database, EditCaller caller, Edit edit, DeferredChunks deferred) {
    return createChain(database, caller, null, deferred).edit(database, edit);
  }

  /** See {@link EditStage#checkUpload}. */
  public CompletableFuture<Void> checkUpload(
      DatabaseInfo database, EditCaller caller, Document owner, Edit edit) {
    return createChain(database, caller, null, null).checkUpload(owner, edit);
  }

  private EditChain createChain(
      DatabaseInfo database,
      EditCaller caller,
      @Nullable BooleanSupplier isBulkAborted,
      @Nullable DeferredChunks deferred) {
    return new EditChain(
        new EditContext(
            database,
            caller,
            isBulkAborted != null,
            isBulkAborted != null ? isBulkAborted : () -> false,
            nanoClock.getAsLong() + TIMEOUT_NANOS,
            deferred),
        stages,
        0,
        documents);
  }

  private final class CallerDocuments implements DocumentService {
    private final EditCaller caller;

    /** Null unless the edits are those of a bulk write. */
    private final @Nullable BooleanSupplier isBulkAborted;

    CallerDocuments(EditCaller caller, @Nullable BooleanSupplier isBulkAborted) {
      this.caller = caller;
      this.isBulkAborted = isBulkAborted;
    }

    @Override
    public CompletableFuture<Document> read(
        DatabaseInfo database, byte[] id, boolean needsFullHistory) {
      return documents.readResolved(database, id, needsFullHistory);
    }

    @Override
    public CompletableFuture<EditResult> edit(DatabaseInfo database, Edit edit) {
      return createChain(database, caller, isBulkAborted, null).edit(database, edit);
    }
  }
}
