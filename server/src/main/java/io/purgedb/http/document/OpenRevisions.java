package io.purgedb.http.document;

import io.purgedb.coordinator.attachment.AttachmentService;
import io.purgedb.coordinator.document.DocumentService;
import io.purgedb.http.DocumentRenderer;
import io.purgedb.http.JsonWriter;
import io.purgedb.http.Parameters;
import io.purgedb.http.Request;
import io.purgedb.http.Response;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.Leaf;
import io.purgedb.model.Revision;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Serves {@code GET /{db}/{id}?open_revs=...}, as a JSON array or as {@code multipart/mixed}. */
final class OpenRevisions {
  private final LeafWriter output;
  private final @Nullable List<Revision> knownRevisions;
  private final Document document;
  private final List<Leaf> leaves = new ArrayList<>();
  private final List<Revision> missingRevisions = new ArrayList<>();

  private OpenRevisions(
      LeafWriter output, @Nullable List<Revision> knownRevisions, Document document) {
    this.output = output;
    this.knownRevisions = knownRevisions;
    this.document = document;
  }

  static CompletableFuture<Response> respond(
      DocumentService documents, AttachmentService attachments, Request request, byte[] id) {
    Parameters parameters = request.getParameters();
    List<Revision> revisions =
        "all".equals(parameters.findString("open_revs"))
            ? null
            : parseRevisions(
                Objects.requireNonNull(parameters.findJson("open_revs")), "`open_revs`");
    boolean followsDescendants = parameters.getBoolean("latest", false);
    DocumentRenderer renderer = DocumentRenderer.create(request);
    boolean isMultipart = LeafWriter.acceptsType(request, "multipart/mixed");
    List<Revision> knownRevisions = LeafWriter.findKnownRevisions(parameters);
    return documents
        .read(
            request.getDatabase(),
            id,
            followsDescendants
                || renderer.needsFullHistory()
                || LeafWriter.needsFullHistory(knownRevisions))
        .thenApply(
            document -> {
              DocumentRequests.checkReadable(request, document);
              OpenRevisions result =
                  new OpenRevisions(
                      new LeafWriter(attachments, request, renderer), knownRevisions, document);
              result.selectLeaves(revisions, followsDescendants);
              return isMultipart ? result.renderMultipart() : result.renderJson();
            });
  }

  /** Returns the distinct revisions of {@code array}. {@code subject} starts the error message. */
  static List<Revision> parseRevisions(JsonNode array, String subject) {
    if (!array.isArray()) {
      throw DatabaseException.createBadRequest(subject + " must be an array of revisions.");
    }
    return array
        .valueStream()
        .map(next -> Revision.parse(next.stringValue("")))
        .distinct()
        .toList();
  }

  /** Returns the leaf {@code revision}, or with {@code followsDescendants} every leaf above it. */
  static List<Leaf> findLeaves(Document document, Revision revision, boolean followsDescendants) {
    return document.leaves().stream()
        .filter(
            leaf -> followsDescendants ? leaf.contains(revision) : leaf.revision().equals(revision))
        .toList();
  }

  static JsonWriter writeMissing(JsonWriter writer, Revision revision) {
    return writer.beginObject().writeName("missing").writeRevision(revision).endObject();
  }

  /** Null {@code revisions} select every leaf. */
  private void selectLeaves(@Nullable List<Revision> revisions, boolean followsDescendants) {
    if (revisions == null) {
      if (document.leaves().isEmpty()) {
        throw DatabaseException.createNotFound("missing");
      }
      leaves.addAll(document.leaves());
      return;
    }
    Set<Revision> selected = new HashSet<>();
    for (Revision revision : revisions) {
      List<Leaf> found = findLeaves(document, revision, followsDescendants);
      if (found.isEmpty()) {
        missingRevisions.add(revision);
      }
      found.stream().filter(leaf -> selected.add(leaf.revision())).forEach(leaves::add);
    }
  }

  private Response renderJson() {
    JsonWriter writer = output.getJson().beginArray();
    for (Leaf leaf : leaves) {
      writer.beginObject().writeName("ok");
      output.writeJson(document, leaf, knownRevisions);
      writer.endObject();
    }
    missingRevisions.forEach(revision -> writeMissing(writer, revision));
    writer.endArray();
    return output.createJsonResponse();
  }

  /** As in CouchDB, this form includes attachments without {@code attachments=true}. */
  private Response renderMultipart() {
    String boundary = LeafWriter.createBoundary();
    CompositeBody body = output.flushJson();
    body.appendText("--" + boundary);
    for (Leaf leaf : leaves) {
      output.writeMixedPart(
          document,
          leaf,
          Objects.requireNonNullElse(knownRevisions, LeafWriter.NO_KNOWN_REVISIONS));
      body.appendText("\r\n--" + boundary);
    }
    for (Revision revision : missingRevisions) {
      output.writeErrorPart(writeMissing(new JsonWriter(), revision));
      body.appendText("\r\n--" + boundary);
    }
    body.appendText("--");
    return AttachmentRoutes.addSandboxHeaders(
        output.finishResponse(LeafWriter.formatMultipartType("multipart/mixed", boundary)));
  }
}
