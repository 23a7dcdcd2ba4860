package io.purgedb.http.document;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.coordinator.attachment.AttachmentDownload;
import io.purgedb.coordinator.attachment.AttachmentService;
import io.purgedb.coordinator.document.DeferredChunks;
import io.purgedb.http.Access;
import io.purgedb.http.PartitionPaths;
import io.purgedb.http.Request;
import io.purgedb.http.Response;
import io.purgedb.http.Route;
import io.purgedb.http.RouteTable;
import io.purgedb.model.Attachment;
import io.purgedb.model.Content;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.Edit;
import io.purgedb.model.Leaf;
import io.purgedb.model.Revision;
import io.purgedb.pipeline.EditPipeline;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Serves the bytes of single attachments. */
final class AttachmentRoutes {
  /** One range of bytes. A header with several ranges or another unit is ignored. */
  private static final Pattern RANGE = Pattern.compile("bytes=([0-9]{0,18})-([0-9]{0,18})");

  private final EditPipeline pipeline;
  private final AttachmentService attachments;
  private final SpoolDirectory spoolDirectory;

  AttachmentRoutes(
      EditPipeline pipeline, AttachmentService attachments, SpoolDirectory spoolDirectory) {
    this.spoolDirectory = spoolDirectory;
    this.pipeline = pipeline;
    this.attachments = attachments;
  }

  void addTo(RouteTable routes, String prefix) {
    addRoutes(routes, prefix + "/{id}/{attachment...}", Access.MEMBER);
    addRoutes(routes, prefix + "/_design/{name}/{attachment...}", Access.DATABASE_ADMIN);
  }

  /** Keeps a browser from running a member's upload with the cookie of whoever opens it. */
  static Response addSandboxHeaders(Response response) {
    return response
        .addHeader("Content-Security-Policy", "sandbox")
        .addHeader("X-Content-Type-Options", "nosniff");
  }

  private void addRoutes(RouteTable routes, String pattern, Access writeAccess) {
    routes.add(HttpMethod.GET, pattern, Access.MEMBER, this::getAttachment);
    routes.add(
        new Route(
            HttpMethod.PUT,
            pattern,
            writeAccess,
            Attachment.MAX_LENGTH,
            true,
            this::putAttachment));
    routes.add(HttpMethod.DELETE, pattern, writeAccess, this::deleteAttachment);
  }

  private CompletableFuture<Response> getAttachment(Request request) {
    // If-Match holds a revision, as CouchDB documents, or the attachment's Base64 entity tag.
    String expectedTags =
        Objects.requireNonNullElse(request.findHeader(HttpHeaderNames.IF_MATCH), "*");
    boolean isRevisionExpected = expectedTags.contains("-");
    Revision revision =
        isRevisionExpected
            ? DocumentRequests.findNamedRevision(request)
            : DocumentRequests.findRevisionParameter(request);
    // PouchDB downloads the attachments of a revision that may have been updated since it read it.
    boolean acceptsAncestor = revision != null && !isRevisionExpected;
    return pipeline
        .getClientReads()
        .read(request.getDatabase(), getId(request), acceptsAncestor)
        .thenApply(
            document -> {
              DocumentRequests.checkReadable(request, document);
              Leaf leaf = revision == null ? document.getWinner() : document.findLeaf(revision);
              String name = getName(request);
              if (leaf == null && revision != null && acceptsAncestor) {
                leaf = document.findInheritingLeaf(revision, name);
              }
              if (leaf == null || (revision == null && leaf.isDeleted())) {
                throw DocumentResponses.createNotFound(leaf);
              }
              Attachment attachment = Attachment.findAttachment(leaf, name);
              if (attachment == null) {
                throw createMissingError();
              }
              // A replicated digest is the client's text, so only a computed one becomes a header.
              String entityTag =
                  "\""
                      + (attachment.hasForeignDigest()
                          ? leaf.revision()
                          : attachment.digest().substring("md5-".length()))
                      + "\"";
              if (!isRevisionExpected
                  && !DocumentRequests.matchesEntityTag(expectedTags, entityTag)) {
                throw new DatabaseException(
                    412, "precondition_failed", "The attachment does not match If-Match.");
              }
              return addSandboxHeaders(
                      createDownload(
                          request,
                          document,
                          Objects.requireNonNullElse(revision, leaf.revision()),
                          attachment,
                          entityTag))
                  .addHeader("ETag", entityTag)
                  .addHeader("Accept-Ranges", "bytes");
            });
  }

  private Response createDownload(
      Request request,
      Document document,
      Revision revision,
      Attachment attachment,
      String entityTag) {
    String cachedTags = request.findHeader(HttpHeaderNames.IF_NONE_MATCH);
    if (cachedTags != null && DocumentRequests.matchesEntityTag(cachedTags, entityTag)) {
      return Response.create(304, attachment.contentType(), new byte[0]);
    }
    long length = attachment.length();
    long startOffset = 0;
    long endOffset = length;
    Matcher range =
        RANGE.matcher(Objects.requireNonNullElse(request.findHeader(HttpHeaderNames.RANGE), ""));
    boolean isPartial =
        range.matches()
            && !(range.group(1) + range.group(2)).isEmpty()
            && entityTag.equals(
                Objects.requireNonNullElse(
                    request.findHeader(HttpHeaderNames.IF_RANGE), entityTag));
    if (isPartial && range.group(1).isEmpty()) {
      startOffset = Math.max(0, length - Long.parseLong(range.group(2)));
    } else if (isPartial) {
      startOffset = Long.parseLong(range.group(1));
      endOffset =
          range.group(2).isEmpty() ? length : Math.min(length, Long.parseLong(range.group(2)) + 1);
    }
    if (isPartial && startOffset >= endOffset) {
      return Response.createError(
              new DatabaseException(
                  416,
                  "requested_range_not_satisfiable",
                  "The attachment has " + length + " bytes."))
          .addHeader("Content-Range", "bytes */" + length);
    }
    request
        .getResources()
        .setDownloadBufferBytes(Math.min(attachments.getBufferSizeBytes(), 2 * length));
    AttachmentDownload download =
        attachments.startDownload(
            request.getDatabase(), document, revision, attachment, startOffset, endOffset);
    Response response =
        Response.createSizedStream(
            isPartial ? 206 : 200,
            attachment.contentType(),
            download::readBatch,
            endOffset - startOffset);
    return isPartial
        ? response.addHeader(
            "Content-Range", "bytes " + startOffset + "-" + (endOffset - 1) + "/" + length)
        : response;
  }

  private CompletableFuture<Response> putAttachment(Request request) {
    return ChunkSpool.runUpload(spoolDirectory, deferred -> saveAttachment(request, deferred));
  }

  private CompletableFuture<Response> saveAttachment(Request request, DeferredChunks deferred) {
    byte[] id = getId(request);
    String contentType =
        Objects.requireNonNullElse(
            request.findTextHeader(HttpHeaderNames.CONTENT_TYPE),
            AttachmentParser.DEFAULT_CONTENT_TYPE);
    Attachment declared =
        new Attachment(
            AttachmentParser.checkName(getName(request)),
            AttachmentParser.checkContentType(contentType),
            0,
            "",
            false,
            -1,
            new Attachment.Following(false));
    Revision revision = DocumentRequests.findNamedRevision(request);
    DatabaseInfo database = request.getDatabase();
    return UploadStream.readBody(
            request,
            attachments,
            spoolDirectory,
            id,
            (body, initialCovers) -> {
              Document owner = pipeline.getDocuments().read(database, id, false).join();
              Leaf parent = revision == null ? null : owner.findLeaf(revision);
              byte[] json =
                  (parent == null || parent.isDeleted() ? Content.TOMBSTONE : parent.content())
                      .body();
              Edit edit = new Edit.Update(id, revision, new Content(false, json, new byte[0]));
              AttachmentService.checkEdit(database, owner, edit);
              UploadStream.checkCovers(initialCovers, owner.covers());
              List<Attachment> next =
                  parent == null || parent.isDeleted()
                      ? new ArrayList<>()
                      : new ArrayList<>(Attachment.inheritAll(parent));
              next.removeIf(inherited -> inherited.name().equals(declared.name()));
              next.add(
                  UploadStream.storeAttachment(
                      attachments, request, owner, declared, body, deferred));
              return AttachmentService.withAttachments(edit, next);
            })
        .thenCompose(edit -> DocumentResponses.saveUpload(pipeline, request, edit, deferred));
  }

  private CompletableFuture<Response> deleteAttachment(Request request) {
    byte[] id = getId(request);
    Revision revision = DocumentRequests.findNamedRevision(request);
    return pipeline
        .getDocuments()
        .read(request.getDatabase(), id, false)
        .thenCompose(
            owner -> {
              Leaf parent = revision == null ? null : owner.findLeaf(revision);
              if (parent == null) {
                throw DocumentResponses.createDeletionError(owner);
              }
              AttachmentService.checkHolds(request.getDatabase(), owner);
              String name = getName(request);
              List<Attachment> next = new ArrayList<>(Attachment.inheritAll(parent));
              if (!next.removeIf(inherited -> inherited.name().equals(name))) {
                throw createMissingError();
              }
              return DocumentResponses.saveEdit(
                  pipeline,
                  request,
                  new Edit.Update(id, revision, parent.content().withAttachments(next)),
                  200);
            });
  }

  private static byte[] getId(Request request) {
    String id =
        String.join(
            "/",
            request
                .getSegments()
                .subList(PartitionPaths.countPrefixSegments(request), getNameIndex(request)));
    if (id.startsWith("_") && !id.startsWith(Document.DESIGN_PREFIX)) {
      throw DatabaseException.createNotFound("No endpoint has this path.");
    }
    return DocumentScope.fromRequest(request).checkId(DocumentIds.encode(id));
  }

  private static String getName(Request request) {
    return request.getPathSuffix(getNameIndex(request));
  }

  private static int getNameIndex(Request request) {
    int idIndex = PartitionPaths.countPrefixSegments(request);
    return idIndex + (request.getSegments().get(idIndex).equals("_design") ? 2 : 1);
  }

  private static DatabaseException createMissingError() {
    return DatabaseException.createNotFound("Document is missing attachment");
  }
}
