package io.purgedb.http.document;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.RestoreRules;
import io.purgedb.http.Json;
import io.purgedb.model.Content;
import io.purgedb.selector.JsonTrees;
import java.util.List;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * A PouchDB push that was idle during a restore re-creates its checkpoint at a position whose
 * documents the restore may have removed. Its requests equal those of a new push, so a restored
 * database stores no position of a checkpoint's first session, and the next one starts at 0.
 */
final class PushCheckpoints {
  /** Above the size of a checkpoint, which has at most five sessions. */
  private static final int MAX_BODY_BYTES = 1024;

  /** Keeps a session in the stored history from matching that in the device's. */
  private static final String UNVERIFIED_PREFIX = "unverified:";

  private PushCheckpoints() {}

  /** Returns the content to store for a local document. */
  static Content removeUnverifiedPosition(DatabaseInfo database, Content content) {
    if (!database.properties().containsKey(RestoreRules.INSTANCE_PROPERTY)
        || content.body().length > MAX_BODY_BYTES) {
      return content;
    }
    ObjectNode checkpoint = JsonTrees.parseMembers(content.body(), _ -> true);
    // The position of a pull is a change token, which is a string.
    if (!"pouchdb".equals(checkpoint.path("replicator").stringValue(""))
        || !checkpoint.path("last_seq").isNumber()) {
      return content;
    }
    List<String> sessionIds =
        checkpoint
            .path("history")
            .valueStream()
            .map(entry -> entry.path("session_id").stringValue(""))
            .toList();
    if (sessionIds.isEmpty()
        || (sessionIds.size() > 1
            && !sessionIds.contains(UNVERIFIED_PREFIX + sessionIds.getFirst()))) {
      return content;
    }
    // The sessions that overlap an unverified one may be as old.
    ArrayNode history = checkpoint.putArray("history");
    sessionIds.stream()
        .map(id -> id.startsWith(UNVERIFIED_PREFIX) ? id : UNVERIFIED_PREFIX + id)
        .distinct()
        .forEach(id -> history.addObject().put("session_id", id));
    // PouchDB ignores the device's checkpoint too if its version differs from this one's.
    checkpoint.remove(List.of("last_seq", "version"));
    return new Content(false, Json.serialize(checkpoint), content.attachments());
  }
}
