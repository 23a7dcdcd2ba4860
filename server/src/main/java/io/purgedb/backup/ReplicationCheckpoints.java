package io.purgedb.backup;

import io.purgedb.model.Document;
import io.purgedb.model.HiddenIds;
import io.purgedb.model.Leaf;
import io.purgedb.selector.JsonTrees;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import tools.jackson.databind.JsonNode;

/**
 * The local documents of replicators, which no other database may receive. A replicator that finds
 * its session in both checkpoints resumes from the source's sequence, and would never resend what
 * that database lacks.
 */
public final class ReplicationCheckpoints {
  private static final Set<String> MEMBER_NAMES =
      Set.of("session_id", "history", "last_seq", "source_last_seq");

  private ReplicationCheckpoints() {}

  /** CouchDB stores its sequence as {@code source_last_seq}, and PouchDB as {@code last_seq}. */
  public static boolean isCheckpoint(Document document) {
    Leaf winner = document.getWinner();
    if (winner == null || !document.isLocal() || HiddenIds.isHidden(document.id())) {
      return false;
    }
    JsonNode body = JsonTrees.parseMembers(winner.content().body(), MEMBER_NAMES::contains);
    return (body.has("last_seq") || body.has("source_last_seq"))
        && body.path("session_id").isString()
        && body.path("history").path(0).path("session_id").equals(body.path("session_id"));
  }

  /**
   * Returns {@code state}, with tombstones if it is a checkpoint. They supersede the earlier
   * revisions that a following database holds.
   */
  public static Document deleteCheckpoint(Document state) {
    if (!isCheckpoint(state)) {
      return state;
    }
    List<Leaf> leaves = new ArrayList<>(state.leaves());
    leaves.replaceAll(leaf -> leaf.withContent(Document.FINAL_TOMBSTONE, leaf.contentStamp()));
    return state.withLeaves(leaves);
  }
}
