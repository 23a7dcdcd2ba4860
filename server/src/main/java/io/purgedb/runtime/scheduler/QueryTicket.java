package io.purgedb.runtime.scheduler;

import io.purgedb.model.DatabaseException;
import java.util.function.BooleanSupplier;

/**
 * How the queues of a copy treat one call of a query.
 *
 * @param isContinuation whether it completes a query for which other nodes have already worked, and
 *     so precedes new queries
 * @param isCancelled whether its caller no longer waits for it. Any thread may test that
 * @param tenantId see {@link TenantIds}
 */
public record QueryTicket(boolean isContinuation, BooleanSupplier isCancelled, long tenantId) {
  public static final QueryTicket DEFAULT = new QueryTicket(false, () -> false, TenantIds.ALL);

  /** Throws status 503 if the caller no longer waits. */
  public void checkNotCancelled() {
    if (isCancelled.getAsBoolean()) {
      throw createCancellationError();
    }
  }

  public static DatabaseException createCancellationError() {
    return DatabaseException.createUnavailable("The caller cancelled the call.");
  }
}
