package io.purgedb.coordinator.attachment;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.coordinator.document.ChunkService;
import io.purgedb.coordinator.document.DeferredChunks;
import io.purgedb.coordinator.document.DocumentService;
import io.purgedb.coordinator.document.EditChain;
import io.purgedb.coordinator.document.EditContext;
import io.purgedb.coordinator.document.EditStage;
import io.purgedb.model.Attachment;
import io.purgedb.model.Chunks;
import io.purgedb.model.Content;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.Edit;
import io.purgedb.model.EditResult;
import io.purgedb.model.EditRules;
import io.purgedb.model.Leaf;
import io.purgedb.model.Mutation;
import io.purgedb.model.Revision;
import io.purgedb.model.UnresolvedPurges;
import io.purgedb.model.Verdict;
import io.purgedb.replication.chunk.ChunkPermit;
import io.purgedb.rule.LegalHold;
import io.purgedb.runtime.Futures;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gives the attachments of each edit their stored form: it replaces a stub by the attachment that
 * it names, and moves large inline data into chunks.
 */
public final class AttachmentService implements EditStage {
  /** An attachment of up to {@code maxInlineBytes} is stored in its revision. */
  public record Sizes(int maxInlineBytes, int chunkSizeBytes) {
    public static final Sizes DEFAULT = new Sizes(4 << 10, 256 << 10);
  }

  /** The number of chunks that an upload or download has in flight. */
  static final int WINDOW_CHUNK_COUNT = 4;

  private final DocumentService documents;
  private final ChunkService chunks;
  private final Sizes sizes;

  public AttachmentService(DocumentService documents, ChunkService chunks, Sizes sizes) {
    this.documents = documents;
    this.chunks = chunks;
    this.sizes = sizes;
  }

  public CompletableFuture<Document> read(
      DatabaseInfo database, byte[] id, boolean needsFullHistory) {
    return documents.read(database, id, needsFullHistory);
  }

  public int getChunkSizeBytes() {
    return sizes.chunkSizeBytes();
  }

  /** Returns a bound of the memory that one upload or download holds. */
  public int getBufferSizeBytes() {
    return 2 * WINDOW_CHUNK_COUNT * sizes.chunkSizeBytes();
  }

  /**
   * Starts to store the bytes of {@code declared}.
   *
   * @param owner the result of a {@link #read} that preceded the upload
   * @param deferred must be part of the {@link EditContext} of the write that uses the attachment
   */
  public AttachmentUpload startUpload(
      DatabaseInfo database, Document owner, DeferredChunks deferred, Attachment declared) {
    return new AttachmentUpload(chunks, sizes, database, owner, deferred, declared);
  }

  /**
   * Reads from {@code startOffset} to the exclusive {@code endOffset} of an attachment of {@code
   * revision}, which is a leaf or an ancestor with the same bytes.
   */
  public AttachmentDownload startDownload(
      DatabaseInfo database,
      Document owner,
      Revision revision,
      Attachment attachment,
      long startOffset,
      long endOffset) {
    return new AttachmentDownload(
        documents,
        chunks,
        database,
        new AttachmentDownload.Origin(owner.id(), owner.key(), owner.covers(), revision),
        attachment.location(),
        startOffset,
        endOffset);
  }

  @Override
  public boolean appliesTo(EditContext context, Edit edit) {
    return getContent(edit).hasAttachments();
  }

  @Override
  public CompletableFuture<EditResult> processEdit(EditContext context, Edit edit, EditChain next) {
    DatabaseInfo database = context.database();
    Content content = getContent(edit);
    if (!content.hasAttachments()) {
      return next.edit(database, edit);
    }
    List<Attachment> declared = Attachment.decodeAll(content);
    CompletableFuture<Document> owner =
        declared.stream().anyMatch(each -> needsOwner(each) || claimsInheritance(edit, each))
            ? read(database, edit.id(), EditRules.needsFullHistory(edit))
            : completedFuture(null);
    return owner.thenCompose(
        document -> {
          if (document == null) {
            return saveEdit(
                next, Document.createAbsent(database.computeKey(edit.id())), edit, declared);
          }
          EditResult stored = checkEdit(database, document, edit);
          return stored != null
              ? next.checkUpload(document, edit).thenApply(_ -> stored)
              : next.checkUpload(document, edit)
                  .thenCompose(
                      _ -> saveEdit(next, document, edit, resolveStubs(document, edit, declared)));
        });
  }

  /**
   * Throws the refusal that {@code edit} gets in the state {@code owner} whatever its attachments
   * are, so that they need no upload.
   *
   * @return the result if {@code owner} already has the revision, or null
   */
  public static @Nullable EditResult checkEdit(DatabaseInfo database, Document owner, Edit edit) {
    return switch (EditRules.evaluate(
        owner, withAttachments(edit, List.of()), database.revsLimit())) {
      case Verdict.Refused(DatabaseException error) -> throw error;
      case Verdict.Unchanged(EditResult result) ->
          UnresolvedPurges.blocksEdit(owner, edit) ? null : result;
      case Verdict.Admitted _ -> {
        checkHolds(database, owner);
        yield null;
      }
    };
  }

  /** Throws status 403 if a legal hold covers {@code owner}. The copies test that again. */
  public static void checkHolds(DatabaseInfo database, Document owner) {
    List<String> names = database.getHolds().findHoldNames(owner);
    if (!names.isEmpty()) {
      throw LegalHold.createRefusal("The document", names);
    }
  }

  /** Returns the write {@code edit} with other attachments. */
  public static Edit withAttachments(Edit edit, List<Attachment> attachments) {
    Content content = getContent(edit).withAttachments(attachments);
    return switch (edit) {
      case Edit.Update update -> update.withContent(content);
      case Edit.Replicate replicate ->
          new Edit.Replicate(replicate.id(), replicate.path(), content);
      case Edit.Purge _, Edit.PurgeAll _ -> throw new IllegalArgumentException("edit is a purge");
    };
  }

  /** A purge has the content of a tombstone. */
  public static Content getContent(Edit edit) {
    return switch (edit) {
      case Edit.Update update -> update.content();
      case Edit.Replicate replicate -> replicate.content();
      case Edit.Purge _, Edit.PurgeAll _ -> Content.TOMBSTONE;
    };
  }

  private boolean needsOwner(Attachment attachment) {
    return attachment.location() instanceof Attachment.Stub
        || attachment.location() instanceof Attachment.Following
        || needsChunks(attachment);
  }

  private boolean needsChunks(Attachment attachment) {
    return attachment.location() instanceof Attachment.Inline(byte[] bytes)
        && bytes.length > sizes.maxInlineBytes();
  }

  private CompletableFuture<EditResult> saveEdit(
      EditChain next, Document owner, Edit edit, List<Attachment> attachments) {
    DeferredChunks deferred = new DeferredChunks(null);
    DatabaseInfo database = next.context().database();
    List<Attachment> stored = new ArrayList<>();
    CompletableFuture<Void> uploads = completedFuture(null);
    for (Attachment attachment : attachments) {
      uploads =
          uploads
              .thenCompose(_ -> storeAttachment(database, owner, deferred, attachment))
              .thenAccept(stored::add);
    }
    return deferred.releaseOnFailure(
        uploads
            .thenApply(_ -> withAttachments(edit, verifyPositions(owner, edit, stored)))
            .thenCompose(
                write ->
                    storeDeferredChunks(database, write, deferred)
                        .thenCompose(
                            _ ->
                                storeDeferredChunks(
                                    database, write, next.context().deferredChunks()))
                        .thenCompose(_ -> next.edit(database, write))));
  }

  /**
   * Stops at a refusal by the copies' rules, and leaves the verdict to the admission of {@code
   * edit}.
   */
  private CompletableFuture<Void> storeDeferredChunks(
      DatabaseInfo database, Edit edit, @Nullable DeferredChunks deferred) {
    Document owner = deferred == null ? null : deferred.findOwner();
    if (deferred == null || owner == null) {
      return completedFuture(null);
    }
    return read(database, edit.id(), true)
        .thenCompose(
            current -> {
              if (!(EditRules.evaluate(current, edit, database.revsLimit())
                  instanceof Verdict.Admitted(Mutation.AddLeaf write, _))) {
                return completedFuture(null);
              }
              ChunkPermit permit = ChunkPermit.createForWrite(write, deferred.getClaim());
              return Futures.awaitAll(
                  Stream.generate(() -> storeNextChunks(database, owner, deferred, permit))
                      .limit(WINDOW_CHUNK_COUNT)
                      .toList());
            });
  }

  private CompletableFuture<Void> storeNextChunks(
      DatabaseInfo database, Document owner, DeferredChunks deferred, ChunkPermit permit) {
    return deferred
        .takeChunk()
        .thenCompose(
            bytes ->
                bytes.length == 0
                    ? completedFuture(false)
                    : chunks.storeChunk(
                        database,
                        owner,
                        Chunks.computeHash(owner.key(), bytes).id(),
                        bytes,
                        permit))
        .thenCompose(
            isStored ->
                isStored
                    ? storeNextChunks(database, owner, deferred, permit)
                    : completedFuture(null));
  }

  private static boolean claimsInheritance(Edit edit, Attachment attachment) {
    return edit instanceof Edit.Replicate replicate
        && attachment.revisionPosition() != 0
        && attachment.revisionPosition() < replicate.path().getFirst().generation();
  }

  /**
   * PouchDB and CouchDB send new bytes with an old {@code revpos}, so only the replaced leaf proves
   * it.
   */
  private static List<Attachment> verifyPositions(
      Document owner, Edit edit, List<Attachment> attachments) {
    if (!(edit instanceof Edit.Replicate(_, List<Revision> path, _))) {
      return attachments;
    }
    Leaf ancestor =
        owner.leaves().stream()
            .filter(leaf -> path.indexOf(leaf.revision()) > 0)
            .max(Comparator.comparing(Leaf::revision))
            .orElse(null);
    Map<String, Attachment> inheritedByName = new HashMap<>();
    if (ancestor != null) {
      Attachment.decodeAll(ancestor.content())
          .forEach(each -> inheritedByName.put(each.name(), each));
    }
    List<Attachment> verified = new ArrayList<>();
    for (Attachment attachment : attachments) {
      Attachment inherited = inheritedByName.get(attachment.name());
      verified.add(
          ancestor != null && inherited != null && inherited.hasEqualBytes(attachment)
              ? attachment.withAncestorsOf(inherited, ancestor, path.getFirst())
              : attachment.withoutAncestors());
    }
    return verified;
  }

  private CompletableFuture<Attachment> storeAttachment(
      DatabaseInfo database, Document owner, DeferredChunks deferred, Attachment attachment) {
    if (attachment.location() instanceof Attachment.Following) {
      throw DatabaseException.createBadRequest(
          "An attachment with `follows` needs a multipart/related request.");
    }
    if (attachment.length() >= 0
        || !(attachment.location() instanceof Attachment.Inline(byte[] bytes))) {
      return completedFuture(attachment);
    }
    AttachmentUpload upload = startUpload(database, owner, deferred, attachment);
    CompletableFuture<Void> progress = completedFuture(null);
    for (int offset = 0; offset < bytes.length; offset += sizes.chunkSizeBytes()) {
      int start = offset;
      int end = Math.min(bytes.length, offset + sizes.chunkSizeBytes());
      progress =
          progress.thenCompose(_ -> upload.appendChunk(Arrays.copyOfRange(bytes, start, end)));
    }
    return progress.thenCompose(_ -> upload.finishUpload());
  }

  /**
   * Replaces each stub of {@code declared} by the attachment of {@code owner} that it names, or
   * throws status 412.
   */
  public static List<Attachment> resolveStubs(
      Document owner, Edit edit, List<Attachment> declared) {
    Map<Revision, List<Attachment>> storedByRevision = new HashMap<>();
    return declared.stream().map(each -> resolveStub(owner, edit, each, storedByRevision)).toList();
  }

  private static Attachment resolveStub(
      Document owner,
      Edit edit,
      Attachment declared,
      Map<Revision, List<Attachment>> storedByRevision) {
    if (!(declared.location() instanceof Attachment.Stub)) {
      return declared;
    }
    Revision ancestor = findNearestAncestor(owner, edit);
    Attachment match = null;
    for (Leaf leaf : owner.leaves()) {
      for (Attachment stored :
          storedByRevision.computeIfAbsent(leaf.revision(), _ -> Attachment.inheritAll(leaf))) {
        if (stored.name().equals(declared.name())
            && isNamedByStub(edit, ancestor, declared, leaf, stored)
            && (match == null
                || (hasDigestOf(stored, declared) && !hasDigestOf(match, declared)))) {
          match = stored;
        }
      }
    }
    if (match != null) {
      if (edit instanceof Edit.Replicate && !declared.contentType().isEmpty()) {
        match = match.withContentType(declared.contentType());
      }
      return edit instanceof Edit.Replicate && declared.revisionPosition() != 0
          ? match.withRevisionPosition(declared.revisionPosition())
          : match;
    }
    throw new DatabaseException(
        412,
        "missing_stub",
        "No stored revision has the data of the stub `" + declared.name() + "`.");
  }

  /**
   * An older ancestor proves nothing, because a later one may have changed bytes without {@code
   * revpos}.
   */
  private static @Nullable Revision findNearestAncestor(Document owner, Edit edit) {
    return edit instanceof Edit.Replicate replicate
        ? owner.findBranchPoint(replicate.path())
        : null;
  }

  private static boolean hasDigestOf(Attachment stored, Attachment stub) {
    return !stub.digest().isEmpty() && stub.digest().equals(stored.digest());
  }

  /** Only leaves have content, so a replicated stub may name that of a conflicting branch. */
  private static boolean isNamedByStub(
      Edit edit, @Nullable Revision ancestor, Attachment stub, Leaf leaf, Attachment stored) {
    if (!(edit instanceof Edit.Replicate)) {
      return edit instanceof Edit.Update update
          && leaf.revision().equals(update.parent())
          && (stub.revisionPosition() == 0 || stub.revisionPosition() == stored.revisionPosition());
    }
    boolean hasEqualLength = stub.length() < 0 || stub.length() == stored.length();
    if (hasDigestOf(stored, stub)) {
      // With a foreign digest, the length may be that of the compressed form too.
      return hasEqualLength || stored.hasForeignDigest();
    }
    // Each CouchDB has its own digest of a compressed attachment, so ancestry also counts.
    return (stub.digest().isEmpty() || stub.hasForeignDigest() || stored.hasForeignDigest())
        && hasEqualLength
        && (stub.revisionPosition() == 0 || stub.revisionPosition() == stored.revisionPosition())
        && ancestor != null
        && leaf.contains(ancestor)
        && stored.isVerifiedAt(leaf, ancestor.generation());
  }
}
