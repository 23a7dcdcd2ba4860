package io.purgedb.standby;

import io.purgedb.admin.AdminJson;
import io.purgedb.coordinator.job.MonotonicDocument;

/**
 * The time from which the lag of one term of a link counts. A serving database stores it, because
 * it cannot ask an unreachable standby.
 *
 * @param millis the start of the last complete pass, or else the earliest time known without one
 */
record LagOrigin(boolean isComplete, long millis) {
  private static final MonotonicDocument.Format<LagOrigin> FORMAT =
      new MonotonicDocument.Format<>(
          AdminJson.MAPPER.constructType(LagOrigin.class),
          body -> AdminJson.MAPPER.readValue(body, LagOrigin.class),
          LagOrigin::mergeOrigin);

  static MonotonicDocument<LagOrigin> openDocument(LinkSession session) {
    return new MonotonicDocument<>(
        session.context().indexes(),
        session.database(),
        session.openRecords(session.getLink().term()).formatDocumentName("lag_origin"),
        FORMAT);
  }

  LagOrigin mergeOrigin(LagOrigin other) {
    if (isComplete != other.isComplete) {
      return isComplete ? this : other;
    }
    return new LagOrigin(
        isComplete, isComplete ? Math.max(millis, other.millis) : Math.min(millis, other.millis));
  }
}
