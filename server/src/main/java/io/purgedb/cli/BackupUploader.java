package io.purgedb.cli;

import static io.purgedb.http.backup.BackupProtocol.encodeBody;

import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.ShardSplit;
import io.purgedb.shard.StateScan;
import io.purgedb.transfer.FrameSource;
import io.purgedb.transfer.RuleBatch;
import io.purgedb.transfer.TransferFrame;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Predicate;

/** Sends the registries and leaf markers of backups and registry exports to one restore. */
final class BackupUploader {
  /** Frames whose keys and shard indexes refer to {@code shardCount} shards. */
  record Part(int shardCount, FrameSource frames) {}

  /** The cluster discards a restore whose client sends no request for 5 minutes. */
  private static final long MAX_IDLE_NANOS = TimeUnit.SECONDS.toNanos(15);

  private final RestoreClient restore;
  private final byte[] hashKey;
  private final int shardCount;

  private long lastRequestNanos = System.nanoTime();

  BackupUploader(RestoreClient restore, byte[] hashKey) throws IOException, InterruptedException {
    this.restore = restore;
    this.hashKey = hashKey;
    shardCount = restore.sendRequest("status").required("q").intValue();
  }

  int getShardCount() {
    return shardCount;
  }

  /**
   * Sends the covers, the rules and the hidden documents of a registry export or of a backup.
   *
   * @param listener receives each frame with its decoded states
   */
  void uploadRegistry(Part part, BiConsumer<TransferFrame, List<Document>> listener)
      throws IOException, InterruptedException {
    ShardSplit split = new ShardSplit(hashKey, part.shardCount(), shardCount);
    Progress progress = new Progress("Entries searched for purges");
    ReleaseRequestFilter releases = new ReleaseRequestFilter();
    try (TaskPool pool = new TaskPool()) {
      part.frames()
          .readFrames(
              frame -> {
                List<Document> states = releases.filterStates(frame.listStates());
                List<Document> entries =
                    StateScan.projectStates(
                        split.convertStates(states), StateScan.Scope.REGISTRY_AND_HIDDEN);
                progress.addCount(states.size());
                listener.accept(frame, states);
                switch (frame) {
                  case TransferFrame.Rules(RuleBatch rules) -> {
                    for (RuleBatch batch : rules.splitFileBatch(split)) {
                      pool.submitTask(
                          () -> restore.sendRequest("rules", encodeBody(RuleBatch.CODEC, batch)));
                    }
                  }
                  // A frame without entries still shows that the client is alive.
                  case TransferFrame.States _,
                      TransferFrame.OwnerStart _,
                      TransferFrame.Chunk _,
                      TransferFrame.OwnerEnd _,
                      TransferFrame.LeafMarkers _ ->
                      submitEntries("registry", entries, pool);
                }
              });
      pool.awaitTasks();
    }
  }

  /** Sends the leaf markers of a registry export, or those of the documents of a backup. */
  void uploadLeafMarkers(Part part, Predicate<DocumentKey> isSelected)
      throws IOException, InterruptedException {
    ShardSplit split = new ShardSplit(hashKey, part.shardCount(), shardCount);
    try (TaskPool pool = new TaskPool()) {
      part.frames()
          .readFrames(
              frame -> {
                List<Document> entries =
                    frame instanceof TransferFrame.LeafMarkers(List<Document> markers)
                        ? split.convertStates(markers)
                        : StateScan.projectStates(
                            split.convertStates(frame.listStates()), StateScan.Scope.LEAF_MARKERS);
                submitEntries(
                    "leaf_markers",
                    entries.stream().filter(entry -> isSelected.test(entry.key())).toList(),
                    pool);
              });
      pool.awaitTasks();
    }
  }

  private void submitEntries(String stepName, List<Document> entries, TaskPool pool)
      throws IOException, InterruptedException {
    if (!entries.isEmpty() || System.nanoTime() - lastRequestNanos > MAX_IDLE_NANOS) {
      lastRequestNanos = System.nanoTime();
      pool.submitTask(
          () -> restore.sendRequest(stepName, encodeBody(StateScan.DOCUMENTS, entries)));
    }
  }
}
