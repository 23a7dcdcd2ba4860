package io.purgedb.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.purgedb.http.JsonScanner;
import io.purgedb.http.document.DocumentIds;
import io.purgedb.model.DatabaseException;
import io.purgedb.selector.JsonTrees;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * One document of an {@link ImportFile}, and the number of the line on which it starts.
 *
 * @param json the line, with {@code _id} added if it had none, so that a retry stores no duplicate
 * @param revision its {@code _rev}, if it has one
 */
record ImportLine(long number, byte[] json, String id, @Nullable String revision) {
  private static final List<String> METADATA_MEMBERS =
      List.of(
          "_id",
          "_rev",
          "_revisions",
          "_revs_info",
          "_conflicts",
          "_deleted_conflicts",
          "_local_seq");

  /** Returns null for a blank line, and throws a {@link DatabaseException} for a malformed one. */
  static @Nullable ImportLine parseLine(long number, byte[] bytes) {
    JsonScanner scanner = new JsonScanner(bytes);
    if (scanner.peekByte() < 0) {
      return null;
    }
    if (scanner.peekByte() != '{') {
      throw DatabaseException.createBadRequest("Expected one complete JSON object on the line.");
    }
    int start = scanner.getOffset();
    String id = null;
    String revision = null;
    boolean hasMembers = scanner.beginObject();
    for (boolean hasNext = hasMembers; hasNext; hasNext = scanner.continueObject()) {
      switch (scanner.readName()) {
        case "_id" -> id = readStringMember(scanner, "_id");
        case "_rev" -> revision = readStringMember(scanner, "_rev");
        default -> scanner.skipValue();
      }
    }
    scanner.expectEnd();
    if (id != null) {
      return new ImportLine(number, Arrays.copyOfRange(bytes, start, bytes.length), id, revision);
    }
    if (revision != null) {
      throw DatabaseException.createBadRequest("A document with `_rev` needs `_id`.");
    }
    String newId = new String(DocumentIds.generate(), UTF_8);
    ByteArrayOutputStream json = new ByteArrayOutputStream();
    json.writeBytes(("{\"_id\":\"" + newId + (hasMembers ? "\"," : "\"")).getBytes(UTF_8));
    json.write(bytes, start + 1, bytes.length - start - 1);
    return new ImportLine(number, json.toByteArray(), newId, null);
  }

  /** Returns whether {@code stored}, read with its attachments, has the content of this line. */
  boolean hasContentOf(JsonNode stored) {
    JsonNode document = JsonTrees.parseWithRawNumbers(json);
    document
        .path("_attachments")
        .forEachEntry(
            (name, attachment) -> resolveStub(attachment, stored.path("_attachments").path(name)));
    return extractContent(document).equals(extractContent(stored.deepCopy()));
  }

  /** Returns whether the body of {@code stored} equals this line's, in member order too. */
  boolean hasBodyOf(JsonNode stored) {
    return Arrays.equals(
        serializeBody(JsonTrees.parseWithRawNumbers(json)), serializeBody(stored.deepCopy()));
  }

  boolean hasAttachmentStub() {
    return JsonTrees.parseWithRawNumbers(json)
        .path("_attachments")
        .valueStream()
        .anyMatch(attachment -> !attachment.has("data"));
  }

  private static byte[] serializeBody(JsonNode document) {
    return ApiClient.MAPPER.writeValueAsBytes(
        ((ObjectNode) document).remove(METADATA_MEMBERS).without("_attachments"));
  }

  /** Gives a stub the members of {@code stored} that it lacks, unless their digests differ. */
  private static void resolveStub(JsonNode attachment, JsonNode stored) {
    if (attachment instanceof ObjectNode stub
        && !stub.has("data")
        && (!stub.has("digest") || stub.path("digest").equals(stored.path("digest")))) {
      stored.forEachEntry(stub::putIfAbsent);
    }
  }

  private static JsonNode extractContent(JsonNode document) {
    ObjectNode content = ((ObjectNode) document).remove(METADATA_MEMBERS);
    if (content.path("_attachments").isEmpty()) {
      content.remove("_attachments");
    }
    if (!content.path("_deleted").asBoolean(false)) {
      content.remove("_deleted");
    }
    for (JsonNode attachment : content.path("_attachments")) {
      if (attachment instanceof ObjectNode members) {
        members.retain("data", "content_type");
        members.put(
            "content_type", members.path("content_type").asString("application/octet-stream"));
      }
    }
    return content;
  }

  private static String readStringMember(JsonScanner scanner, String name) {
    if (scanner.peekByte() != '"') {
      throw DatabaseException.createBadRequest("`" + name + "` must be a string.");
    }
    return scanner.readString();
  }
}
