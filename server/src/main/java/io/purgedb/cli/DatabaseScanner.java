package io.purgedb.cli;

import io.purgedb.http.Json;
import io.purgedb.http.backup.BackupProtocol;
import io.purgedb.model.Document;
import io.purgedb.shard.ShardPosition;
import io.purgedb.shard.StateScan;
import io.purgedb.transfer.ShardScan;
import io.purgedb.transfer.StateSource;
import java.io.IOException;

/** Reads the states of a serving database, several shards at a time. */
final class DatabaseScanner {

  private final ApiClient client;
  private final String path;
  private final StateSource source;
  private final BackupProtocol.Header header;

  DatabaseScanner(ApiClient client, String name) throws IOException, InterruptedException {
    this.client = client;
    path = "/" + ApiClient.encodeComponent(name) + "/_backup";
    header =
        BackupProtocol.decodeBody(
            BackupProtocol.HEADER,
            Retries.callWithRetries(() -> client.sendBytes("GET", path, new byte[0])));
    source = new HttpClusterAccess(client).openSource(name, header.databaseId());
  }

  BackupProtocol.Header getHeader() {
    return header;
  }

  /** Returns the header of a backup whose scan starts after the call. */
  BackupProtocol.Header startBackup() throws IOException, InterruptedException {

    byte[] response =
        Retries.callWithRetries(
            () -> client.sendBytes("PUT", path + "/number?id=" + header.databaseId(), new byte[0]));
    return header.withBackupNumber(Json.parse(response).required("number").intValue());
  }

  /** Tells the cluster that the file is complete. The file is valid even if that fails. */
  void reportCompletion(boolean isRegistryExport) throws InterruptedException {
    String query =
        "?id=%d&time=%d&registry=%b"
            .formatted(header.databaseId(), header.time().getEpochSecond(), isRegistryExport);
    try {
      client.sendBytes("PUT", path + "/completion" + query, new byte[0]);
    } catch (IOException failure) {
      System.err.println(
          "Warning: the status page will not show this backup: " + failure.getMessage());
    }
  }

  /** Runs a {@link ShardScan} of each shard. {@code consumer} must be thread-safe. */
  void scanStates(StateScan.Scope scope, ShardScan.PageConsumer consumer)
      throws IOException, InterruptedException {
    try (TaskPool pool = new TaskPool()) {
      for (int shard = 0; shard < header.shardCount(); shard++) {
        ShardScan scan = new ShardScan(source, shard, scope, ShardPosition.INITIAL, consumer);
        pool.submitTask(scan::readPages);
      }
      pool.awaitTasks();
    }
  }

  /** As {@link #scanStates}, for one shard. */
  void scanShard(int shardIndex, StateScan.Scope scope, ShardScan.PageConsumer consumer)
      throws IOException, InterruptedException {
    new ShardScan(source, shardIndex, scope, ShardPosition.INITIAL, consumer).readPages();
  }

  /** Fails with status 503 if a purge has erased the chunk. */
  byte[] readChunk(Document owner, long chunkId) throws IOException, InterruptedException {
    return source.readChunk(owner, chunkId);
  }
}
