package io.purgedb.http.document;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.purgedb.coordinator.DocumentService;
import io.purgedb.http.DocumentRenderer;
import io.purgedb.http.JsonWriter;
import io.purgedb.http.Parameters;
import io.purgedb.http.Request;
import io.purgedb.http.Response;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.Leaf;
import io.purgedb.model.Revision;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Serves {@code GET /{db}/{id}?open_revs=...}, as a JSON array or as {@code multipart/mixed}. */
final class OpenRevisions {
  private final DocumentRenderer renderer;
  private final Document document;
  private final List<Leaf> leaves = new ArrayList<>();
  private final List<Revision> missingRevisions = new ArrayList<>();

  private OpenRevisions(DocumentRenderer renderer, Document document) {
    this.renderer = renderer;
    this.document = document;
  }

  static CompletableFuture<Response> respond(
      DocumentService documents, Request request, byte[] id) {
    Parameters parameters = request.getParameters();
    List<Revision> revisions =
        "all".equals(parameters.findString("open_revs"))
            ? null
            : parseRevisions(
                Objects.requireNonNull(parameters.findJson("open_revs")), "`open_revs`");
    boolean followsDescendants = parameters.getBoolean("latest", false);
    DocumentRenderer renderer = DocumentRenderer.create(request);
    String accept = Objects.requireNonNullElse(request.findHeader(HttpHeaderNames.ACCEPT), "");
    boolean isMultipart = accept.toLowerCase(Locale.ROOT).contains("multipart/mixed");
    return documents
        .read(request.getDatabase(), id, followsDescendants || renderer.needsFullHistory())
        .thenApply(
            document -> {
              OpenRevisions result = new OpenRevisions(renderer, document);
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
    JsonWriter writer = new JsonWriter().beginArray();
    for (Leaf leaf : leaves) {
      renderer.render(writer.beginObject().writeName("ok"), document, leaf);
      writer.endObject();
    }
    missingRevisions.forEach(revision -> writeMissing(writer, revision));
    return Response.createJson(200, writer.endArray());
  }

  private Response renderMultipart() {
    String boundary = new String(DocumentIds.generate(), StandardCharsets.US_ASCII);
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    writeText(body, "--" + boundary);
    for (Leaf leaf : leaves) {
      JsonWriter writer = new JsonWriter();
      renderer.render(writer, document, leaf);
      writePart(body, "application/json", writer, boundary);
    }
    for (Revision revision : missingRevisions) {
      writePart(
          body,
          "application/json; error=\"true\"",
          writeMissing(new JsonWriter(), revision),
          boundary);
    }
    writeText(body, "--");
    return Response.create(
        200, "multipart/mixed; boundary=\"" + boundary + "\"", body.toByteArray());
  }

  private static void writePart(
      ByteArrayOutputStream body, String contentType, JsonWriter content, String boundary) {
    writeText(body, "\r\nContent-Type: " + contentType + "\r\n\r\n");
    body.writeBytes(content.takeBytes());
    writeText(body, "\r\n--" + boundary);
  }

  private static void writeText(ByteArrayOutputStream body, String text) {
    body.writeBytes(text.getBytes(StandardCharsets.US_ASCII));
  }
}
