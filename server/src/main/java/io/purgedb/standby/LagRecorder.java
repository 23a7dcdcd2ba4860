package io.purgedb.standby;

import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Stores the {@link LagOrigin} of a {@link LinkJob} in the background. Use it on the loop. */
final class LagRecorder {
  /** A crash of the job's node during the loss of the link overstates the lag by at most this. */
  private static final long STORE_PERIOD_MILLIS = TimeUnit.SECONDS.toMillis(30);

  private final LinkSession session;
  private LagOrigin origin;
  private @Nullable LagOrigin storedOrigin;
  private boolean isStoring;

  LagRecorder(LinkSession session) {
    this.session = session;
    origin = new LagOrigin(false, session.context().loop().getEpochMillis());
  }

  void recordPass(Checkpoint checkpoint) {
    if (checkpoint.hasFirstCopy()) {
      origin = new LagOrigin(true, checkpoint.completeThroughMillis());
    }
  }

  /** A failed write is repeated by the next call. */
  void storeOrigin(boolean hasAttemptFailed) {
    LagOrigin next = origin;
    boolean isDue =
        storedOrigin == null
            || hasAttemptFailed
            || next.isComplete() != storedOrigin.isComplete()
            || next.millis() - storedOrigin.millis() >= STORE_PERIOD_MILLIS;
    if (!isDue || isStoring || next.equals(storedOrigin)) {
      return;
    }
    isStoring = true;
    LagOrigin.openDocument(session)
        .updateValue(stored -> stored.map(next::mergeOrigin).orElse(next))
        .whenCompleteAsync(
            (_, failure) -> {
              isStoring = false;
              if (failure == null) {
                storedOrigin = next;
              }
            },
            session.context().loop());
  }
}
