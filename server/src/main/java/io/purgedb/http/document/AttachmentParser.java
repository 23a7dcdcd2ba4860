package io.purgedb.http.document;

import io.purgedb.http.JsonScanner;
import io.purgedb.model.Attachment;
import io.purgedb.model.Content;
import io.purgedb.model.DatabaseException;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Parses the member {@code _attachments} of a document. */
final class AttachmentParser {
  static final String DEFAULT_CONTENT_TYPE = "application/octet-stream";

  private static final int MAX_TEXT_BYTES = 1024;

  private AttachmentParser() {}

  /** An attachment with {@code data} has no length yet, which tells it from a stored one. */
  static List<Attachment> parseAll(JsonScanner scanner) {
    DocumentParser.requireValue(scanner, '{', "`_attachments` must be an object.");
    Map<String, Attachment> attachmentsByName = new LinkedHashMap<>();
    for (boolean hasNext = scanner.beginObject(); hasNext; hasNext = scanner.continueObject()) {
      String name = checkName(scanner.readName());
      if (attachmentsByName.put(name, parseAttachment(scanner, name)) != null) {
        throw DatabaseException.createBadRequest("`_attachments` has `" + name + "` twice.");
      }
      if (attachmentsByName.size() > Attachment.MAX_COUNT) {
        throw Attachment.createCountError();
      }
    }
    return List.copyOf(attachmentsByName.values());
  }

  /** Drops the members that the server assigns to the new attachments of an ordinary edit. */
  static Content clearAssignedMembers(Content content) {
    if (!content.hasAttachments()) {
      return content;
    }
    return content.withAttachments(
        Attachment.decodeAll(content).stream()
            .map(
                next ->
                    new Attachment(
                        next.name(),
                        next.contentType(),
                        next.location() instanceof Attachment.Stub ? next.revisionPosition() : 0,
                        "",
                        false,
                        next.length(),
                        next.location()))
            .toList());
  }

  static String checkName(String name) {
    if (name.isEmpty() || name.startsWith("_")) {
      throw DatabaseException.createBadRequest(
          "An attachment name must not be empty or start with an underscore.");
    }
    return checkLength("name", name);
  }

  /** The value becomes a header of downloads, so it must have no control character. */
  static String checkContentType(String contentType) {
    if (contentType.chars().anyMatch(Character::isISOControl)) {
      throw DatabaseException.createBadRequest(
          "The content type of an attachment must have no control character.");
    }
    return checkLength("content type", contentType);
  }

  private static Attachment parseAttachment(JsonScanner scanner, String name) {
    DocumentParser.requireValue(scanner, '{', "An attachment must be an object.");
    String contentType = null;
    String digest = "";
    String encoding = "identity";
    byte[] data = null;
    int position = 0;
    int length = -1;
    boolean isStub = false;
    boolean isFollowing = false;
    for (boolean hasNext = scanner.beginObject(); hasNext; hasNext = scanner.continueObject()) {
      String member = scanner.readName();
      switch (member) {
        case "content_type" -> contentType = checkContentType(readString(scanner, member));
        case "digest" -> digest = checkLength(member, readString(scanner, member));
        case "encoding" -> encoding = readString(scanner, member);
        case "data" -> data = decodeBase64(readString(scanner, member));
        case "revpos" -> position = readCount(scanner, member);
        case "length" -> length = readCount(scanner, member);
        case "stub" -> isStub = scanner.readBoolean(member);
        case "follows" -> isFollowing = scanner.readBoolean(member);
        default -> scanner.skipValue();
      }
    }
    Attachment.Location location;
    if (isStub) {
      location = new Attachment.Stub();
    } else if (isFollowing) {
      location = new Attachment.Following(isCompressed(encoding));
    } else if (data != null) {
      // CouchDB decompresses inline data, whatever `encoding` says.
      location = new Attachment.Inline(data);
      length = -1;
    } else {
      throw DatabaseException.createBadRequest(
          "The attachment `" + name + "` needs `data`, `stub` or `follows`.");
    }
    if (contentType == null) {
      contentType = isStub ? "" : DEFAULT_CONTENT_TYPE;
    }
    boolean hasForeignDigest = isStub && !encoding.equalsIgnoreCase("identity");
    return new Attachment(name, contentType, position, digest, hasForeignDigest, length, location);
  }

  static boolean isCompressed(String encoding) {
    boolean isGzip = encoding.equalsIgnoreCase("gzip") || encoding.equalsIgnoreCase("x-gzip");
    if (!isGzip && !encoding.equalsIgnoreCase("identity")) {
      throw new DatabaseException(
          415, "bad_content_type", "The encoding must be gzip or identity.");
    }
    return isGzip;
  }

  private static String checkLength(String subject, String text) {
    if (text.getBytes(StandardCharsets.UTF_8).length > MAX_TEXT_BYTES) {
      throw DatabaseException.createBadRequest(
          "The " + subject + " of an attachment exceeds " + MAX_TEXT_BYTES + " bytes.");
    }
    return text;
  }

  private static String readString(JsonScanner scanner, String member) {
    DocumentParser.requireValue(
        scanner, '"', "`" + member + "` of an attachment must be a string.");
    return scanner.readString();
  }

  private static int readCount(JsonScanner scanner, String member) {
    Integer count = DocumentParser.findInteger(scanner);
    if (count == null || count < 0) {
      throw DatabaseException.createBadRequest(
          "`" + member + "` of an attachment must be a non-negative integer.");
    }
    return count;
  }

  private static byte[] decodeBase64(String text) {
    try {
      return Base64.getDecoder().decode(text.replace("\n", "").replace("\r", ""));
    } catch (IllegalArgumentException exception) {
      throw DatabaseException.createBadRequest("`data` of an attachment must be Base64.");
    }
  }
}
