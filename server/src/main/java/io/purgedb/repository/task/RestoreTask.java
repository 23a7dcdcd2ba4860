package io.purgedb.repository.task;

import io.purgedb.model.Document;
import io.purgedb.model.Partition;
import io.purgedb.model.RuleId;
import io.purgedb.repository.Manifest;
import io.purgedb.repository.ShardReader;
import java.io.IOException;
import java.util.Set;
import java.util.function.Predicate;
import org.graalvm.polyglot.Context;
import org.jspecify.annotations.Nullable;

/**
 * Uploads the documents that one table has in the backup {@code backupNumber}.
 *
 * @param backupShardCount the shard count at that backup, to which the keys in its packs refer
 * @param orderIds the orders that have a receipt in the repository
 * @param partitionName the only partition to upload besides the design documents, or null for all
 */
public record RestoreTask(
    RestoreTarget target,
    Manifest.StoredObject table,
    int backupNumber,
    int backupShardCount,
    Set<RuleId> orderIds,
    @Nullable String partitionName)
    implements ShardTask<RestoreTask.Result> {
  private static final int MAX_REQUEST_COUNT = 4;

  public record Result(RestoreTarget.Result upload, boolean hasPartitionDocument) {}

  /**
   * Returns the filter of a restore of {@code partitionName}, or of all documents if it is null.
   */
  public static Predicate<byte[]> createIdFilter(@Nullable String partitionName) {
    if (partitionName == null) {
      return _ -> true;
    }
    Partition partition = new Partition(partitionName);
    return id -> partition.containsId(id) || Document.isDesignId(id);
  }

  @Override
  public Result runTask(Context context) throws IOException, InterruptedException {
    boolean[] hasPartitionDocument = {false};
    Predicate<byte[]> filter = createIdFilter(partitionName);
    Predicate<byte[]> isSelectedId =
        id -> {
          boolean isSelected = filter.test(id);
          hasPartitionDocument[0] |= isSelected && !Document.isDesignId(id);
          return isSelected;
        };
    RestoreTarget.Result upload =
        target.uploadDocuments(
            sink ->
                new ShardReader(context.objects(), table, orderIds, isSelectedId, sink)
                    .readDocuments(backupNumber),
            backupShardCount,
            MAX_REQUEST_COUNT,
            context.cluster(),
            context.progressListener());
    return new Result(upload, hasPartitionDocument[0]);
  }
}
