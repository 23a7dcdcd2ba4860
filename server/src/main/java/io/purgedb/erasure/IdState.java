package io.purgedb.erasure;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.purgedb.model.DiscardedHistory;
import io.purgedb.model.Document;
import io.purgedb.model.Leaf;
import io.purgedb.rule.HoldSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the database knows of an id. {@code legalHolds} is null unless a hold covers it. */
public record IdState(
    String id,
    State state,
    boolean hasPurgedRevisions,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<String> legalHolds) {
  /** Only a live or a deleted id has a revision. */
  public enum State {
    LIVE,
    DELETED,
    PURGED,
    UNKNOWN
  }

  static IdState describeDocument(String id, Document document, HoldSet holds) {
    boolean hasPurges = DiscardedHistory.hasPurges(document.covers());
    if (document.leaves().isEmpty()) {
      return new IdState(id, hasPurges ? State.PURGED : State.UNKNOWN, hasPurges, null);
    }
    boolean isDeleted = document.leaves().stream().allMatch(Leaf::isDeleted);
    List<String> holdNames = holds.findHoldNames(document);
    return new IdState(
        id,
        isDeleted ? State.DELETED : State.LIVE,
        hasPurges,
        holdNames.isEmpty() ? null : holdNames);
  }
}
