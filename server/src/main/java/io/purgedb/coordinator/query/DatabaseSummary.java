package io.purgedb.coordinator.query;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.model.DocumentKey;
import io.purgedb.shard.SummaryEvaluator.ShardSummary;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;

/**
 * The totals of a database over one current copy of each shard.
 *
 * @param changeToken the head of the change feed; ASCII that needs no escaping
 * @param purgeToken equal in two summaries only if no purge was saved between them
 * @param liveBytes the bytes that compaction would keep
 */
public record DatabaseSummary(
    long documentCount, long deletedCount, byte[] changeToken, String purgeToken, long liveBytes) {
  /** Each copy has its own purge sequence, so the hash includes which copy answered. */
  static String computePurgeToken(DatabaseInfo database, List<ShardSummary> summaries) {
    ByteBuffer input =
        ByteBuffer.allocate(Long.BYTES + summaries.size() * (Integer.BYTES + Long.BYTES))
            .putLong(database.id());
    summaries.stream()
        .sorted(Comparator.comparingInt(ShardSummary::shard))
        .forEach(summary -> input.putInt(summary.head().issuer()).putLong(summary.purgeSequence()));
    DocumentKey hash = DocumentKey.compute(database.hashKey(), input.array());
    return HexFormat.of().toHexDigits(hash.high()) + HexFormat.of().toHexDigits(hash.low());
  }
}
