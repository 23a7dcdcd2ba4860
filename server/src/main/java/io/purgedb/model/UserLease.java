package io.purgedb.model;

import java.time.Duration;

/** How long a node may reuse a document of {@code _users}, from the start of its quorum read. */
public final class UserLease {
  public static final Duration DURATION = Duration.ofSeconds(1);

  /** The time until every earlier lease has expired. The margin covers different clock rates. */
  public static final long EXPIRY_NANOS = DURATION.toNanos() + DURATION.toNanos() / 50;

  private UserLease() {}
}
