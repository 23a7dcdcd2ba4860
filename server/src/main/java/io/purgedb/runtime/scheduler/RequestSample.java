package io.purgedb.runtime.scheduler;

/** The tenants of a node's latest sampled requests. Not thread-safe. */
final class RequestSample {
  private static final int CAPACITY = 128;

  private final long[] tenantIds = new long[CAPACITY];
  private long totalCount;

  void addRequest(long tenantId) {
    tenantIds[(int) (totalCount++ % CAPACITY)] = tenantId;
  }

  long getTotalCount() {
    return totalCount;
  }

  /** Returns the fraction of the requests that {@code scopeId} includes, or 1 if there are none. */
  double computeShare(long scopeId) {
    int sampleCount = (int) Math.min(totalCount, CAPACITY);
    int includedCount = 0;
    for (int index = 0; index < sampleCount; index++) {
      includedCount += TenantIds.includesTenant(scopeId, tenantIds[index]) ? 1 : 0;
    }
    return sampleCount == 0 ? 1 : (double) includedCount / sampleCount;
  }
}
