package io.purgedb.system.history;

import io.purgedb.system.history.RecordedExchange.Outcome;
import org.jspecify.annotations.Nullable;

/**
 * A request to store one revision.
 *
 * @param writeId the unique member of the body; null for {@code DELETE}, which has no body
 * @param parent null for a create
 * @param revision the result; null unless the edit is saved
 */
public record RecordedEdit(
    RecordedExchange exchange,
    Outcome outcome,
    @Nullable String writeId,
    @Nullable RecordedRevision parent,
    boolean isDeletion,
    @Nullable RecordedRevision revision) {

  public boolean isReplicated() {
    return exchange.kind() == RecordedExchange.Kind.CONFLICT;
  }

  /** Returns whether the edit may have been stored before {@code other} ended. */
  public boolean mayAffect(RecordedExchange other) {
    return outcome != Outcome.REFUSED && !other.precedes(exchange);
  }
}
