package io.purgedb.coordinator.erasure;

import io.purgedb.model.DiscardedHistory;
import io.purgedb.model.Document;
import io.purgedb.model.Leaf;

/** What the database knows of an id. */
public record IdState(String id, State state, boolean hasPurgedRevisions) {
  /** Only a live or a deleted id has a revision. */
  public enum State {
    LIVE,
    DELETED,
    PURGED,
    UNKNOWN
  }

  static IdState describeDocument(String id, Document document) {
    boolean hasPurges = DiscardedHistory.hasPurges(document.covers());
    if (document.leaves().isEmpty()) {
      return new IdState(id, hasPurges ? State.PURGED : State.UNKNOWN, hasPurges);
    }
    boolean isDeleted = document.leaves().stream().allMatch(Leaf::isDeleted);
    return new IdState(id, isDeleted ? State.DELETED : State.LIVE, hasPurges);
  }
}
