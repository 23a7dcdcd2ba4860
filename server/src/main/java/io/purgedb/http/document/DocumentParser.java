package io.purgedb.http.document;

import io.purgedb.http.JsonScanner;
import io.purgedb.model.Attachment;
import io.purgedb.model.Content;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Revision;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Splits one JSON document into its reserved members and its body. The body keeps the client's
 * bytes except for whitespace between tokens, so formatting does not change the revision, and a
 * body never has a line break.
 */
public final class DocumentParser {
  static final int MAX_BODY_BYTES = 8 << 20;

  /** Leaves room for whitespace and reserved members around a body of the maximum size. */
  static final int MAX_REQUEST_BYTES = 2 * MAX_BODY_BYTES;

  static final int MAX_HISTORY_LENGTH = 100_000;

  /** The names with a leading underscore that CouchDB stores as ordinary members of the body. */
  private static final Set<String> STORED_SPECIAL_NAMES =
      Set.of(
          "_access",
          "_replication_id",
          "_replication_state",
          "_replication_state_reason",
          "_replication_state_time",
          "_replication_stats");

  private static final byte[] NO_ATTACHMENTS = {};

  private final JsonScanner scanner;
  private final List<String> reservedNames = new ArrayList<>(4);

  /** The start and end offset of each run of adjacent body members. */
  private final IntArrayList memberRuns = new IntArrayList(4);

  private byte @Nullable [] id;
  private @Nullable Revision revision;
  private List<Revision> history = List.of();
  private byte[] attachments = NO_ATTACHMENTS;
  private @Nullable String expectedPurgeState;
  private @Nullable String creationToken;
  private boolean isDeleted;
  private boolean hasLocalRevision;

  private DocumentParser(JsonScanner scanner) {
    this.scanner = scanner;
  }

  /** Parses a request body that is one document. */
  static ParsedDocument parse(byte[] bytes) {
    JsonScanner scanner = new JsonScanner(bytes);
    ParsedDocument document = parse(scanner);
    scanner.expectEnd();
    return document;
  }

  /** Returns the content of the document {@code bytes}, without its other reserved members. */
  public static Content parseContent(byte[] bytes) {
    return parse(bytes).content();
  }

  /** Parses the next value of {@code scanner}. */
  static ParsedDocument parse(JsonScanner scanner) {
    return new DocumentParser(scanner).parseDocument();
  }

  /** Throws status 400 unless the next value starts with {@code firstByte}. */
  static void requireValue(JsonScanner scanner, char firstByte, String reason) {
    if (scanner.peekByte() != firstByte) {
      // A syntax error is the more precise cause.
      scanner.skipValue();
      throw DatabaseException.createBadRequest(reason);
    }
  }

  static Revision readRevision(JsonScanner scanner) {
    requireValue(scanner, '"', "Invalid rev format");
    return Revision.parse(scanner.readString());
  }

  private ParsedDocument parseDocument() {
    requireValue(scanner, '{', "Document must be a JSON object");
    int initialWhitespaceCount = scanner.getWhitespaceCount();
    for (boolean hasNext = scanner.beginObject(); hasNext; hasNext = scanner.continueObject()) {
      parseMember();
    }
    byte[] body = copyBodyMembers();
    if (scanner.getWhitespaceCount() != initialWhitespaceCount) {
      body = JsonScanner.removeWhitespace(body);
    }
    if (body.length > MAX_BODY_BYTES) {
      throw new DatabaseException(
          413,
          "document_too_large",
          "The document exceeds the limit of " + MAX_BODY_BYTES + " bytes.");
    }
    if (revision != null && history.isEmpty()) {
      history = List.of(revision);
    } else if (revision != null && !revision.equals(history.getFirst())) {
      throw DatabaseException.createBadRequest("`_rev` differs from the first of `_revisions`.");
    }
    return new ParsedDocument(
        id,
        history,
        hasLocalRevision,
        new Content(isDeleted, body, attachments),
        expectedPurgeState,
        creationToken);
  }

  private void parseMember() {
    byte[] bytes = scanner.getBytes();
    int start = scanner.getOffset();
    scanner.peekByte();
    int nameStart = scanner.getOffset() + 1;
    if (nameStart < bytes.length && (bytes[nameStart] == '_' || bytes[nameStart] == '\\')) {
      String name = scanner.readName();
      if (name.startsWith("_") && !STORED_SPECIAL_NAMES.contains(name)) {
        parseReservedMember(name);
        return;
      }
    } else {
      scanner.skipName();
    }
    scanner.skipValue();
    if (!memberRuns.isEmpty() && memberRuns.topInt() == start - 1) {
      memberRuns.popInt();
    } else {
      memberRuns.add(start);
    }
    scanner.peekByte();
    memberRuns.add(scanner.getOffset());
  }

  private void parseReservedMember(String name) {
    if (reservedNames.contains(name)) {
      throw createValidationError("Duplicate special document member: " + name);
    }
    reservedNames.add(name);
    switch (name) {
      case "_id" -> {
        if (scanner.peekByte() != '"') {
          throw DocumentIds.createError("Document id must be a string");
        }
        id = DocumentIds.encode(scanner.readString());
      }
      case "_rev" -> {
        requireValue(scanner, '"', "Invalid rev format");
        String text = scanner.readString();
        hasLocalRevision |= LocalDocuments.isLocalRevision(text);
        revision = hasLocalRevision ? null : Revision.parse(text);
      }
      case "_deleted" -> isDeleted = scanner.readBoolean(name);
      case "_revisions" -> history = readHistory();
      case "_attachments" -> attachments = Attachment.encodeAll(AttachmentParser.parseAll(scanner));
      case "_if_purge_state" -> {
        requireValue(scanner, '"', "`_if_purge_state` must be a string.");
        expectedPurgeState = scanner.readString();
      }
      case "_creation_token" -> {
        requireValue(scanner, '"', "`_creation_token` must be a string.");
        creationToken = scanner.readString();
      }
      // Reads add these members, and clients send them back.
      case "_conflicts", "_deleted_conflicts", "_revs_info", "_local_seq" -> scanner.skipValue();
      default -> throw createValidationError("Bad special document member: " + name);
    }
  }

  private List<Revision> readHistory() {
    requireValue(scanner, '{', "`_revisions` must be an object.");
    int start = -1;
    List<String> hashes = new ArrayList<>();
    for (boolean hasNext = scanner.beginObject(); hasNext; hasNext = scanner.continueObject()) {
      String name = scanner.readName();
      if (name.equals("start") && start < 0) {
        start = readGeneration();
      } else if (name.equals("ids") && hashes.isEmpty()) {
        readHashes(hashes);
      } else {
        throw createValidationError("`_revisions` has an unknown or duplicate member: " + name);
      }
    }
    if (start == 0 && hashes.size() == 1) {
      // CouchDB's replicator sends the revision of its checkpoint in this form too.
      hasLocalRevision = true;
      return List.of();
    }
    if (hashes.isEmpty() || start < hashes.size()) {
      throw createValidationError("`_revisions.ids` must have from 1 to `start` elements.");
    }
    List<Revision> path = new ArrayList<>(hashes.size());
    for (String hash : hashes) {
      path.add(Revision.parse(start - path.size(), hash));
    }
    return path;
  }

  private int readGeneration() {
    Integer generation = findInteger(scanner);
    if (generation == null) {
      throw createValidationError("`_revisions.start` must be an integer.");
    }
    return generation;
  }

  /** Reads the next value, and returns null unless it is an integer of 32 bits. */
  static @Nullable Integer findInteger(JsonScanner scanner) {
    scanner.peekByte();
    int start = scanner.getOffset();
    scanner.skipValue();
    try {
      return Integer.parseInt(
          new String(
              scanner.getBytes(), start, scanner.getOffset() - start, StandardCharsets.UTF_8));
    } catch (NumberFormatException exception) {
      return null;
    }
  }

  private void readHashes(List<String> hashes) {
    requireValue(scanner, '[', "`_revisions.ids` must be an array.");
    for (boolean hasNext = scanner.beginArray(); hasNext; hasNext = scanner.continueArray()) {
      if (hashes.size() == MAX_HISTORY_LENGTH) {
        throw createValidationError(
            "`_revisions.ids` exceeds the limit of " + MAX_HISTORY_LENGTH + " elements.");
      }
      requireValue(scanner, '"', "`_revisions.ids` must hold strings.");
      hashes.add(scanner.readString());
    }
  }

  private byte[] copyBodyMembers() {
    int sizeBytes = 1;
    for (int index = 0; index < memberRuns.size(); index += 2) {
      sizeBytes += memberRuns.getInt(index + 1) - memberRuns.getInt(index) + 1;
    }
    byte[] body = new byte[Math.max(sizeBytes, 2)];
    int offset = 0;
    for (int index = 0; index < memberRuns.size(); index += 2) {
      int length = memberRuns.getInt(index + 1) - memberRuns.getInt(index);
      body[offset++] = ',';
      System.arraycopy(scanner.getBytes(), memberRuns.getInt(index), body, offset, length);
      offset += length;
    }
    body[0] = '{';
    body[body.length - 1] = '}';
    return body;
  }

  /** Overwrites {@code json}, which must be valid. */
  private static DatabaseException createValidationError(String reason) {
    return new DatabaseException(400, "doc_validation", reason);
  }
}
