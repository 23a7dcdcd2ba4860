package io.purgedb.system.history;

import io.purgedb.system.history.RecordedExchange.Outcome;
import java.util.regex.Matcher;
import org.jspecify.annotations.Nullable;

/**
 * A request to store one revision.
 *
 * @param writeId the unique member of the body; null for {@code DELETE}, which has no body
 * @param parent null for a create
 * @param revision the result; null unless the edit is saved
 * @param subject the member of the body that selector orders test
 * @param forbiddenReason null unless the response or its row has the error {@code forbidden}
 */
public record RecordedEdit(
    RecordedExchange exchange,
    Outcome outcome,
    @Nullable String writeId,
    @Nullable RecordedRevision parent,
    boolean isDeletion,
    @Nullable RecordedRevision revision,
    @Nullable String subject,
    @Nullable String forbiddenReason) {

  public boolean isReplicated() {
    return exchange.kind() == RecordedExchange.Kind.CONFLICT
        || exchange.kind() == RecordedExchange.Kind.REPLAY;
  }

  /** Returns the id of the order that {@code forbiddenReason} names, or null. */
  public @Nullable String parseRefusingOrderId() {
    if (forbiddenReason == null) {
      return null;
    }
    Matcher matcher = RecordedOrder.ID_PATTERN.matcher(forbiddenReason);
    return matcher.find() ? matcher.group() : null;
  }

  public boolean isRefusedBy(RecordedOrder order) {
    String orderId = parseRefusingOrderId();
    return orderId != null && orderId.equals(order.getId());
  }

  /** Returns whether the edit may have been stored before {@code other} ended. */
  public boolean mayAffect(RecordedExchange other) {
    return outcome != Outcome.REFUSED && !other.precedes(exchange);
  }
}
