package io.purgedb.http.document;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.RestoreRules;
import io.purgedb.http.Json;
import io.purgedb.model.Content;
import io.purgedb.selector.JsonTrees;
import io.purgedb.shard.ChangeToken;
import java.util.List;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * A PouchDB push that was idle during a restore re-creates its checkpoint at a position whose
 * documents the restore may have removed. Its requests equal those of a new push, so a restored
 * database stores no position of a checkpoint's first session, and the next one starts at 0.
 */
final class PushCheckpoints {
  /** Above the size of a checkpoint, which has at most six change tokens of its source. */
  private static final int MAX_BODY_BYTES = 64 << 10;

  /** Keeps a session in the stored history from matching that in the device's. */
  private static final String UNVERIFIED_PREFIX = "unverified:";

  /** Holds the position of the last write in the stored history, while that is unverified. */
  private static final String POSITION_MEMBER = "unverified_seq";

  /** The length of PouchDB's history. A session that fills it counts at any position. */
  private static final int MAX_SESSION_COUNT = 5;

  private PushCheckpoints() {}

  /**
   * Returns the content to store for a local document.
   *
   * @param isStored false if its history can only come from the replaced database
   */
  static Content removeUnverifiedPosition(
      DatabaseInfo database, Content content, boolean isStored) {
    if (!database.properties().containsKey(RestoreRules.INSTANCE_PROPERTY)
        || content.body().length > MAX_BODY_BYTES) {
      return content;
    }
    ObjectNode checkpoint = JsonTrees.parseMembers(content.body(), _ -> true);
    JsonNode position = checkpoint.path("last_seq");
    // The position of a pull is a change token of this database.
    if (!"pouchdb".equals(checkpoint.path("replicator").stringValue(""))
        || position.isMissingNode()
        || ChangeToken.isIssuedBy(database, position.stringValue(""))) {
      return content;
    }
    List<String> sessionIds =
        checkpoint
            .path("history")
            .valueStream()
            .map(entry -> entry.path("session_id").stringValue(""))
            .toList();
    if (sessionIds.isEmpty()) {
      return content;
    }
    if (isStored
        && sessionIds.size() > 1
        && !sessionIds.contains(UNVERIFIED_PREFIX + sessionIds.getFirst())) {
      JsonNode previous = checkpoint.path("history").path(1);
      JsonNode previousPosition = previous.path(POSITION_MEMBER);
      if (!previousPosition.isNumber()) {
        return content;
      }
      // A session that starts at 0 is below that position after its first batch, unless one batch
      // holds every document. It is then cheap to compare them again.
      if (sessionIds.size() >= MAX_SESSION_COUNT
          || position.asDouble(0) < previousPosition.asDouble(0)) {
        ((ObjectNode) previous).remove(POSITION_MEMBER);
        return new Content(false, Json.serialize(checkpoint), content.attachments());
      }
    }
    // The sessions that overlap an unverified one may be as old.
    ArrayNode history = checkpoint.putArray("history");
    sessionIds.stream()
        .map(id -> id.startsWith(UNVERIFIED_PREFIX) ? id : UNVERIFIED_PREFIX + id)
        .distinct()
        .forEach(id -> history.addObject().put("session_id", id));
    if (position.isNumber()) {
      ((ObjectNode) history.get(0)).set(POSITION_MEMBER, position);
    }
    // PouchDB ignores the device's checkpoint too if its version differs from this one's.
    checkpoint.remove(List.of("last_seq", "version"));
    return new Content(false, Json.serialize(checkpoint), content.attachments());
  }
}
