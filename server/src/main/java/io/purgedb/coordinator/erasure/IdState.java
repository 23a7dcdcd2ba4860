package io.purgedb.coordinator.erasure;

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
    boolean hasCovers = !document.covers().isEmpty();
    if (document.leaves().isEmpty()) {
      return new IdState(id, hasCovers ? State.PURGED : State.UNKNOWN, hasCovers);
    }
    boolean isDeleted = document.leaves().stream().allMatch(Leaf::isDeleted);
    return new IdState(id, isDeleted ? State.DELETED : State.LIVE, hasCovers);
  }
}
