package io.purgedb.http.document;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.RestoreRules;
import io.purgedb.http.Json;
import io.purgedb.model.Content;
import io.purgedb.selector.JsonTrees;
import java.util.List;
import tools.jackson.databind.node.ObjectNode;

/**
 * A PouchDB push that was idle during a restore re-creates its checkpoint at a position whose
 * documents the restore may have removed. Its requests equal those of a new push, so a restored
 * database stores no position of a checkpoint's first session, and the next one starts at 0.
 */
final class PushCheckpoints {
  /** Far above the size of a checkpoint with one session. */
  private static final int MAX_BODY_BYTES = 1024;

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
        || !checkpoint.path("last_seq").isNumber()
        || checkpoint.path("history").size() != 1) {
      return content;
    }
    // PouchDB ignores the device's checkpoint too if its version differs from this one's.
    checkpoint.remove(List.of("last_seq", "version"));
    return new Content(false, Json.serialize(checkpoint), content.attachments());
  }
}
