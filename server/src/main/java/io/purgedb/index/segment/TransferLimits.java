package io.purgedb.index.segment;

/**
 * The limits of a segment transfer. They scale with the size of a batch, so that a simulation with
 * small batches reaches each of them.
 *
 * @param minDocumentCount a smaller backlog is indexed locally
 * @param maxDocumentCount of one transferred segment
 * @param pageDocumentCount of one request that selects documents, and of one event loop task
 * @param chunkBytes of one response
 * @param maxDurationNanos a transfer delays the erasure passes of both copies by at most this time
 */
public record TransferLimits(
    int minDocumentCount,
    int maxDocumentCount,
    int pageDocumentCount,
    int chunkBytes,
    long maxDurationNanos) {
  static TransferLimits createFor(IndexConfig config) {
    int count = Math.min(config.maxBatchDocumentCount(), 32);
    return new TransferLimits(
        count * count,
        16 * count * count * count,
        2 * count * count,
        32 * count * count * count,
        config.erasureDeadlineNanos() / 10);
  }
}
