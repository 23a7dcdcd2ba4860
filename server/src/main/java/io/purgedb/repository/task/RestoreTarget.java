package io.purgedb.repository.task;

import io.purgedb.backup.RestoreService;
import io.purgedb.model.ShardSplit;
import io.purgedb.transfer.DocumentUploader;
import io.purgedb.transfer.FrameSource;
import io.purgedb.transfer.LaterOrderFilter;
import io.purgedb.transfer.RestoreSink;
import java.io.IOException;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.LongConsumer;

/**
 * A restore that accepts documents.
 *
 * @param keepIds the documents to admit if they are unresolved
 * @param erasedRules the rules of a {@link LaterOrderFilter}
 */
public record RestoreTarget(
    long stagingId, byte[] hashKey, int shardCount, Set<String> keepIds, EncodedRules erasedRules) {
  /** {@code batchResults} omits the results that have nothing to report. */
  public record Result(long entryCount, List<RestoreService.UploadResult> batchResults) {}

  /** Uploads {@code frames}, whose keys refer to {@code sourceShardCount} shards. */
  public Result uploadDocuments(
      FrameSource frames,
      int sourceShardCount,
      int maxRequestCount,
      ClusterAccess cluster,
      LongConsumer progressListener)
      throws IOException, InterruptedException {
    Queue<RestoreService.UploadResult> results = new ConcurrentLinkedQueue<>();
    RestoreSink sink =
        cluster.openSink(
            stagingId,
            keepIds,
            result -> {
              if (!result.unresolved().isEmpty()
                  || !result.keptIds().isEmpty()
                  || !result.indexErrors().isEmpty()) {
                results.add(result);
              }
            });
    DocumentUploader uploader =
        new DocumentUploader(
            sink,
            new ShardSplit(hashKey, sourceShardCount, shardCount),
            maxRequestCount,
            progressListener);
    frames.readFrames(new LaterOrderFilter(erasedRules.decodeRuleSet(hashKey), uploader));
    long entryCount = uploader.finishUpload();
    return new Result(entryCount, List.copyOf(results));
  }
}
