package io.purgedb.users;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.model.Content;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.Leaf;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** The format of the documents in {@code _users}, which is CouchDB's. */
public final class UserDocuments {
  public static final String DATABASE_NAME = DatabaseInfo.USER_DATABASE_NAME;
  public static final String ID_PREFIX = "org.couchdb.user:";
  public static final String PASSWORD_MEMBER = "password";
  public static final List<String> HASH_MEMBERS =
      List.of("password_scheme", "pbkdf2_prf", "iterations", "salt", "derived_key", "password_sha");

  static final int MAX_NAME_BYTES = 256;
  static final int MAX_PASSWORD_BYTES = 1024;

  /** A node parses the document of each active user twice a second. */
  private static final int MAX_BODY_BYTES = 64 << 10;

  /**
   * An administrator's client must be able to write back any user, also with escapes for all text.
   */
  private static final int MAX_REWRITTEN_BODY_BYTES = 8 * MAX_BODY_BYTES;

  private static final JsonMapper MAPPER =
      JsonMapper.builder().enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS).build();

  private UserDocuments() {}

  public static byte[] encodeId(String name) {
    return (ID_PREFIX + name).getBytes(UTF_8);
  }

  /**
   * Throws status 413 for a submitted user. A stored one may be larger by its password hash.
   *
   * @param isRewrittenByAdmin whether the administrator changes or deletes an existing user
   */
  public static void checkSize(Content content, boolean isRewrittenByAdmin) {
    int maxBytes = isRewrittenByAdmin ? MAX_REWRITTEN_BODY_BYTES : MAX_BODY_BYTES;
    if (content.body().length > maxBytes) {
      throw new DatabaseException(
          413, "document_too_large", "A user exceeds the limit of " + maxBytes + " bytes.");
    }
  }

  /** Returns the body of {@code content} as a tree, or throws status 400. */
  public static ObjectNode parseBody(Content content) {
    try {
      return MAPPER.readValue(content.body(), ObjectNode.class);
    } catch (JacksonException | NumberFormatException exception) {
      throw DatabaseException.createBadRequest("A JSON name or number is too long.");
    }
  }

  /** Throws status 400 if serialization extends a number beyond the limit of {@link #parseBody}. */
  public static Content replaceBody(Content content, ObjectNode body) {
    Content replaced =
        new Content(content.isDeleted(), MAPPER.writeValueAsBytes(body), content.attachments());
    ObjectNode _ = parseBody(replaced);
    return replaced;
  }

  public static boolean isValidName(String name) {
    return !name.isEmpty()
        && !name.startsWith("_")
        && !name.contains(":")
        && name.getBytes(UTF_8).length <= MAX_NAME_BYTES;
  }

  /** Throws status 403 unless {@code body} describes the user that {@code id} names. */
  public static void validate(String id, ObjectNode body) {
    String name = body.path("name").stringValue("");
    requireCondition(body.path("type").stringValue("").equals("user"), "`type` must be \"user\".");
    requireCondition(
        isValidName(name),
        "`name` must have 1 to " + MAX_NAME_BYTES + " bytes, no colon and no leading underscore.");
    requireCondition(
        id.equals(ID_PREFIX + name), "The id must be " + ID_PREFIX + " followed by `name`.");
    JsonNode roles = body.path("roles");
    requireCondition(
        roles.isArray()
            && roles.valueStream().allMatch(role -> isAssignableRole(role.stringValue("_"))),
        "`roles` must be an array of strings without a leading underscore, except _metrics and _backup.");
    if (body.has(PASSWORD_MEMBER)) {
      int sizeBytes = body.get(PASSWORD_MEMBER).stringValue("").getBytes(UTF_8).length;
      requireCondition(
          sizeBytes > 0 && sizeBytes <= MAX_PASSWORD_BYTES,
          "`password` must be a string of 1 to " + MAX_PASSWORD_BYTES + " bytes.");
    } else {
      requireCondition(
          HASH_MEMBERS.stream().noneMatch(body::has) || findPasswordHash(body) != null,
          "The password hash must be PBKDF2 with fewer than 10,000,000 iterations.");
    }
  }

  /** Replaces the password and any previous hash in {@code body} with {@code hash}. */
  public static ObjectNode setPasswordHash(ObjectNode body, PasswordHash hash) {
    body.remove(PASSWORD_MEMBER);
    return body.remove(HASH_MEMBERS)
        .put("password_scheme", "pbkdf2")
        .put("pbkdf2_prf", hash.digestName())
        .put("iterations", hash.iterationCount())
        .put("salt", new String(HexFormat.of().parseHex(hash.salt()), UTF_8))
        .put("derived_key", hash.derivedKey());
  }

  /**
   * Returns the account in {@code document}. As in CouchDB, a user with conflicts has none, because
   * the winning revision could hold a revoked password or role.
   */
  public static Optional<Account> findAccount(String name, Document document) {
    List<Leaf> liveLeaves = document.leaves().stream().filter(leaf -> !leaf.isDeleted()).toList();
    if (liveLeaves.size() != 1
        || document.leaves().stream()
            .anyMatch(leaf -> UserDeletions.isFinalTombstone(document, leaf))) {
      return Optional.empty();
    }
    return parseAccount(name, liveLeaves.getFirst());
  }

  public static Optional<Account> parseAccount(String name, Leaf leaf) {
    ObjectNode body = parseBody(leaf.content());
    List<String> roles =
        body.path("roles")
            .valueStream()
            .map(role -> role.stringValue("_"))
            .filter(UserDocuments::isAssignableRole)
            .toList();
    String sessionRevision = SessionOrigin.getRevision(leaf, body);
    return Optional.ofNullable(findPasswordHash(body))
        .map(hash -> new Account(name, roles, hash, 0, sessionRevision, false));
  }

  private static @Nullable PasswordHash findPasswordHash(JsonNode body) {
    String digestName = body.path("pbkdf2_prf").stringValue("sha");
    try {
      return PasswordHash.parse(
          String.join(
              ":",
              body.path("password_scheme").stringValue("")
                  + "-"
                  + (digestName.equals("sha") ? "sha1" : digestName),
              body.path("iterations").toString(),
              HexFormat.of().formatHex(body.path("salt").stringValue("").getBytes(UTF_8)),
              body.path("derived_key").stringValue("")));
    } catch (IllegalArgumentException unsupportedHash) {
      return null;
    }
  }

  private static void requireCondition(boolean isValid, String reason) {
    if (!isValid) {
      throw DatabaseException.createForbidden(reason);
    }
  }

  private static boolean isAssignableRole(String role) {
    return !role.startsWith("_")
        || role.equals(Account.METRICS_ROLE)
        || role.equals(Account.BACKUP_ROLE);
  }
}
