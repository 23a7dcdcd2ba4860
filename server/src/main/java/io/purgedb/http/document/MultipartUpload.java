package io.purgedb.http.document;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.coordinator.attachment.AttachmentService;
import io.purgedb.coordinator.document.DeferredChunks;
import io.purgedb.http.Request;
import io.purgedb.model.Attachment;
import io.purgedb.model.Covers;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.Edit;
import io.purgedb.model.EditRules;
import io.purgedb.pipeline.EditPipeline;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import org.apache.james.mime4j.MimeException;
import org.apache.james.mime4j.codec.DecodeMonitor;
import org.apache.james.mime4j.stream.EntityState;
import org.apache.james.mime4j.stream.MimeConfig;
import org.apache.james.mime4j.stream.MimeTokenStream;
import org.apache.james.mime4j.stream.RecursionMode;

/**
 * Reads a {@code multipart/related} request: a document, then one part for each attachment that has
 * {@code follows}, in their order. As in CouchDB, the headers of the parts are ignored.
 */
final class MultipartUpload {
  static final String CONTENT_TYPE = "multipart/related";
  static final int MAX_BODY_BYTES = 1 << 30;

  private static final int JSON_READ_BYTES = 64 << 10;
  private static final MimeConfig CONFIG =
      MimeConfig.custom()
          .setStrictParsing(true)
          .setMaxContentLen(-1)
          .setMaxLineLen(8 << 10)
          .setMaxHeaderCount(32)
          .build();

  private final EditPipeline pipeline;
  private final AttachmentService attachments;
  private final Request request;
  private final DeferredChunks deferred;
  private final Covers initialCovers;

  /** The default monitor would refuse a part without headers. A truncated part still fails. */
  private final MimeTokenStream tokens = new MimeTokenStream(CONFIG, DecodeMonitor.SILENT, null);

  private MultipartUpload(
      EditPipeline pipeline,
      AttachmentService attachments,
      Request request,
      DeferredChunks deferred,
      Covers initialCovers) {
    this.pipeline = pipeline;
    this.attachments = attachments;
    this.request = request;
    this.deferred = deferred;
    this.initialCovers = initialCovers;
  }

  static boolean isMultipart(Request request) {
    String contentType = request.findHeader(HttpHeaderNames.CONTENT_TYPE);
    return contentType != null
        && contentType.regionMatches(true, 0, CONTENT_TYPE, 0, CONTENT_TYPE.length());
  }

  /** Stores the parts, and returns the edit of {@code editFactory} with their attachments. */
  static CompletableFuture<Edit> readEdit(
      EditPipeline pipeline,
      AttachmentService attachments,
      SpoolDirectory spoolDirectory,
      Request request,
      byte[] id,
      DeferredChunks deferred,
      Function<ParsedDocument, Edit> editFactory) {
    return UploadStream.readBody(
        request,
        attachments,
        spoolDirectory,
        id,
        (body, initialCovers) ->
            new MultipartUpload(pipeline, attachments, request, deferred, initialCovers)
                .readToEnd(body, editFactory));
  }

  /**
   * Reads the rest of a refused body before the refusal. CouchDB's replicator takes an earlier
   * response for a lost connection, and its retries can then stall the whole replication.
   */
  private Edit readToEnd(InputStream body, Function<ParsedDocument, Edit> editFactory)
      throws IOException {
    try {
      return readParts(body, editFactory);
    } catch (DatabaseException | CompletionException failure) {
      body.transferTo(OutputStream.nullOutputStream());
      throw failure;
    }
  }

  private Edit readParts(InputStream body, Function<ParsedDocument, Edit> editFactory)
      throws IOException {
    tokens.setRecursionMode(RecursionMode.M_NO_RECURSE);
    tokens.parseHeadless(body, request.findHeader(HttpHeaderNames.CONTENT_TYPE));
    Edit edit = editFactory.apply(DocumentParser.parse(readJson(getNextPart())));
    DatabaseInfo database = request.getDatabase();
    Document owner = attachments.read(database, edit.id(), EditRules.needsFullHistory(edit)).join();
    boolean isStored = AttachmentService.checkEdit(database, owner, edit) != null;
    pipeline.checkUpload(database, request.getEditCaller(), owner, edit).join();
    if (isStored && edit instanceof Edit.Replicate) {
      // No leaf would use the parts, which may be the erased bytes of a purged ancestor.
      return edit;
    }
    UploadStream.checkCovers(initialCovers, owner.covers());
    List<Attachment> stored = new ArrayList<>();
    for (Attachment declared : Attachment.decodeAll(AttachmentService.getContent(edit))) {
      stored.add(
          declared.location() instanceof Attachment.Following(boolean isCompressed)
              ? storePart(owner, declared, isCompressed)
              : declared);
    }
    if (advanceToNextPart()) {
      throw createPartCountError();
    }
    return AttachmentService.withAttachments(edit, stored);
  }

  private Attachment storePart(Document owner, Attachment declared, boolean isCompressed)
      throws IOException {
    Attachment stored =
        UploadStream.storeAttachment(
            attachments,
            request,
            owner,
            declared,
            UploadStream.decompress(getNextPart(), isCompressed),
            deferred);
    // CouchDB reports the compressed length of an attachment that was uploaded compressed.
    if (!isCompressed && declared.length() >= 0 && declared.length() != stored.length()) {
      throw DatabaseException.createBadRequest(
          "The part of `%s` has %d bytes, but `length` is %d."
              .formatted(declared.name(), stored.length(), declared.length()));
    }
    return stored;
  }

  private byte[] readJson(InputStream part) throws IOException {
    // The first block fits the upload's buffers.
    byte[] firstBlock = part.readNBytes(JSON_READ_BYTES);
    if (firstBlock.length < JSON_READ_BYTES) {
      return firstBlock;
    }
    request
        .getResources()
        .awaitTransferMemory(
            UploadStream.computeBufferBytes(request, DocumentParser.MAX_REQUEST_BYTES))
        .join();
    ByteArrayOutputStream json = new ByteArrayOutputStream();
    json.writeBytes(firstBlock);
    json.writeBytes(part.readNBytes(DocumentParser.MAX_REQUEST_BYTES + 1 - JSON_READ_BYTES));
    if (json.size() > DocumentParser.MAX_REQUEST_BYTES) {
      throw DatabaseException.createTooLarge(
          "The first part exceeds the limit of " + DocumentParser.MAX_REQUEST_BYTES + " bytes.");
    }
    request.getResources().shrinkTransferMemory(json.size());
    return json.toByteArray();
  }

  private InputStream getNextPart() throws IOException {
    if (!advanceToNextPart()) {
      throw createPartCountError();
    }
    return tokens.getInputStream();
  }

  /** Returns false after the last part. */
  private boolean advanceToNextPart() throws IOException {
    try {
      for (EntityState state = tokens.next();
          state != EntityState.T_END_OF_STREAM;
          state = tokens.next()) {
        if (state == EntityState.T_START_BODYPART) {
          // The content of a part is opaque, even if its own type is multipart.
          tokens.setRecursionMode(RecursionMode.M_FLAT);
        } else if (state == EntityState.T_BODY) {
          return true;
        } else if (state == EntityState.T_EPILOGUE) {
          checkEpilogue(tokens.getInputStream());
        }
      }
      return false;
    } catch (MimeException exception) {
      throw new IOException(exception);
    }
  }

  /**
   * The parser also accepts a closing delimiter after a bare line feed, which a part may contain.
   * That truncates the part, and leaves the sender's closing delimiter in the epilogue.
   */
  private static void checkEpilogue(InputStream epilogue) throws IOException {
    int previous = 0;
    for (int next = epilogue.read(); next >= 0; next = epilogue.read()) {
      if (previous == '-' && next == '-') {
        throw DatabaseException.createBadRequest(
            "The body has a delimiter after the closing one. Use a `boundary` that no part contains.");
      }
      previous = next;
    }
  }

  private static DatabaseException createPartCountError() {
    return DatabaseException.createBadRequest(
        "The body must have the document, and one part for each attachment with `follows`.");
  }
}
