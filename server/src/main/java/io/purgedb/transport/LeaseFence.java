package io.purgedb.transport;

import java.util.concurrent.atomic.AtomicLong;

/**
 * The metadata version of the latest revocation that some node did not confirm, as far as this node
 * knows. Every request and response carries it. A quorum includes a node that has it, so a node
 * whose clock missed a pause learns that its leases are void before it can answer or store
 * anything. It is 0 below feature level 7. Thread-safe. See journal/bugs/leases-after-suspend.md.
 */
public final class LeaseFence {
  /** The fence version of work that depends on no lease. */
  public static final long UNCHECKED = Long.MAX_VALUE;

  private final AtomicLong version = new AtomicLong();

  public long getVersion() {
    return version.get();
  }

  public void raiseTo(long newVersion) {
    if (newVersion > version.get()) {
      version.accumulateAndGet(newVersion, Math::max);
    }
  }

  /** Returns whether rights that were checked at {@code checkedVersion} need another check. */
  public boolean isAbove(long checkedVersion) {
    return version.get() > checkedVersion;
  }
}
