package io.purgedb.bench.couchdb;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.purgedb.bench.data.DocumentId;
import io.purgedb.bench.data.KeySpace;
import io.purgedb.bench.data.RevisionId;
import io.purgedb.bench.driver.DocumentRevision;
import io.purgedb.bench.driver.DriverRequest;
import io.purgedb.bench.driver.DriverResponse;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Maps an HTTP status and body to a {@link DriverResponse}. Immutable. */
final class ResponseDecoder {
  private static final int MAX_EXCERPT_BYTES = 300;

  /** The per-document errors of {@code _bulk_docs} that state that nothing was stored. */
  private static final Set<String> REFUSALS =
      Set.of("forbidden", "unauthorized", "bad_request", "doc_validation", "document_too_large");

  private final KeySpace keySpace;

  ResponseDecoder(KeySpace keySpace) {
    this.keySpace = keySpace;
  }

  /** {@code body} is a heap buffer that starts at array offset 0; it may be modified. */
  DriverResponse decodeResponse(DriverRequest request, int status, ByteBuf body) {
    // CouchDB answers 202 when fewer copies than the quorum have stored the change.
    if (status >= 500 || status == 429 || status == 408 || status == 202) {
      return new DriverResponse.Failed("HTTP " + status, getExcerpt(body));
    }
    try {
      return switch (request) {
        case DriverRequest.Read read -> decodeRead(read.id(), status, body);
        case DriverRequest.Write write -> decodeWrite(write.edits(), status, parseJson(body));
        case DriverRequest.Purge _ -> {
          requireStatus(201, status);
          JsonNode json = parseJson(body);
          yield new DriverResponse.Purged(
              decodeRevisionMap(json.required("purged")),
              decodeRevisionMap(json.path("remaining")));
        }
        case DriverRequest.Query _ -> {
          requireStatus(200, status);
          JsonNode json = parseJson(body);
          JsonNode hits = json.required("hits");
          yield new DriverResponse.Hits(
              decodeRows(hits, "/rev"), hits.size(), json.required("total_hits").longValue());
        }
        case DriverRequest.ReadChanges _ -> {
          requireStatus(200, status);
          JsonNode json = parseJson(body);
          yield new DriverResponse.Changes(
              decodeRows(json.required("results"), "/changes/0/rev"),
              json.required("last_seq").asString());
        }
        case DriverRequest.ListRange _ -> {
          requireStatus(200, status);
          yield new DriverResponse.Rows(decodeRows(parseJson(body).required("rows"), "/value/rev"));
        }
      };
    } catch (JacksonException | IllegalArgumentException exception) {
      return new DriverResponse.Invalid(
          exception.getMessage() + "; HTTP " + status + " " + getExcerpt(body));
    }
  }

  private DriverResponse decodeRead(DocumentId id, int status, ByteBuf body) {
    if (status == 404 && parseJson(body).path("reason").asString().equals("missing")) {
      return new DriverResponse.Missing();
    }
    requireStatus(200, status);
    DriverResponse.Found found = sliceCompactDocument(id, body);
    if (found != null) {
      return found;
    }
    JsonNode json = parseJson(body);
    requireId(id, json.required("_id"));
    RevisionId revision = RevisionId.parse(json.required("_rev").stringValue());
    ((ObjectNode) json).remove(List.of("_id", "_rev"));
    return new DriverResponse.Found(
        revision, Unpooled.wrappedBuffer(JsonMapper.shared().writeValueAsBytes(json)));
  }

  /** Avoids parsing a compact document that starts with its id and revision; otherwise null. */
  private DriverResponse.@Nullable Found sliceCompactDocument(DocumentId id, ByteBuf body) {
    byte[] prefix = ("{\"_id\":\"" + keySpace.formatId(id) + "\",\"_rev\":\"").getBytes(US_ASCII);
    byte[] bytes = body.array();
    int length = body.writerIndex();
    if (length <= prefix.length
        || !Arrays.equals(bytes, 0, prefix.length, prefix, 0, prefix.length)) {
      return null;
    }
    int quoteOffset = body.indexOf(prefix.length, length - 1, (byte) '"');
    if (quoteOffset < 0 || bytes[quoteOffset + 1] != ',') {
      return null;
    }
    RevisionId revision =
        RevisionId.parse(new String(bytes, prefix.length, quoteOffset - prefix.length, US_ASCII));
    int start = quoteOffset + 1;
    int end = bytes[length - 1] == '\n' ? length - 1 : length;
    bytes[start] = '{';
    return new DriverResponse.Found(revision, body.slice(start, end - start));
  }

  private DriverResponse decodeWrite(List<DriverRequest.Edit> edits, int status, JsonNode json) {
    if (edits.size() == 1 && status == 409) {
      return new DriverResponse.Written(List.of(new DriverResponse.Conflict()));
    }
    requireStatus(201, status);
    if (edits.size() == 1) {
      return new DriverResponse.Written(List.of(decodeEditResult(edits.getFirst(), json)));
    }
    if (!json.isArray() || json.size() != edits.size()) {
      throw new IllegalArgumentException("expected an array of " + edits.size() + " results");
    }
    List<DriverResponse> results = new ArrayList<>(edits.size());
    for (int index = 0; index < edits.size(); index++) {
      results.add(decodeEditResult(edits.get(index), json.get(index)));
    }
    return new DriverResponse.Written(results);
  }

  private DriverResponse decodeEditResult(DriverRequest.Edit edit, JsonNode result) {
    requireId(edit.id(), result.required("id"));
    if (!result.has("error")) {
      return new DriverResponse.Saved(RevisionId.parse(result.required("rev").stringValue()));
    }
    String error = result.required("error").asString();
    if (error.equals("conflict")) {
      return new DriverResponse.Conflict();
    }
    return REFUSALS.contains(error)
        ? new DriverResponse.Invalid(result.toString())
        : new DriverResponse.Failed(error, result.path("reason").toString());
  }

  private List<DocumentRevision> decodeRows(JsonNode rows, String revisionPointer) {
    List<DocumentRevision> decoded = new ArrayList<>(rows.size());
    for (JsonNode row : rows) {
      addRow(decoded, row.required("id").stringValue(), row.requiredAt(revisionPointer));
    }
    return decoded;
  }

  private List<DocumentRevision> decodeRevisionMap(JsonNode revisionsById) {
    List<DocumentRevision> decoded = new ArrayList<>();
    for (Map.Entry<String, JsonNode> entry : revisionsById.properties()) {
      entry.getValue().forEach(revision -> addRow(decoded, entry.getKey(), revision));
    }
    return decoded;
  }

  private void addRow(List<DocumentRevision> rows, String idText, JsonNode revision) {
    DocumentId id = keySpace.parseId(idText);
    if (id != null) {
      rows.add(new DocumentRevision(id, RevisionId.parse(revision.stringValue())));
    }
  }

  private void requireId(DocumentId expected, JsonNode actual) {
    if (!keySpace.formatId(expected).equals(actual.stringValue())) {
      throw new IllegalArgumentException("expected id " + keySpace.formatId(expected));
    }
  }

  private static void requireStatus(int expected, int actual) {
    if (expected != actual) {
      throw new IllegalArgumentException("expected status " + expected);
    }
  }

  private static String getExcerpt(ByteBuf body) {
    return body.toString(0, Math.min(body.writerIndex(), MAX_EXCERPT_BYTES), UTF_8).strip();
  }

  private static JsonNode parseJson(ByteBuf body) {
    return JsonMapper.shared().readTree(body.array(), 0, body.writerIndex());
  }
}
