package io.purgedb.cli;

import io.purgedb.http.Json;
import io.purgedb.http.backup.BackupProtocol;
import io.purgedb.model.Chunks;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.shard.ShardPosition;
import io.purgedb.shard.StateScan;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Reads the states of a serving database, several shards at a time. */
final class DatabaseScanner {
  /**
   * Thread-safe. After an {@link ApiException} with status 503 it gets the page's remaining states.
   */
  @FunctionalInterface
  interface PageConsumer {
    void acceptPage(int shardIndex, List<Document> documents)
        throws IOException, InterruptedException;
  }

  /** A shard starts again on another copy after this many failures of one page. */
  private static final int MAX_CURSOR_FAILURE_COUNT = 3;

  private final ApiClient client;
  private final String path;
  private final BackupProtocol.Header header;

  DatabaseScanner(ApiClient client, String name) throws IOException, InterruptedException {
    this.client = client;
    path = "/" + ApiClient.encodeComponent(name) + "/_backup";
    header =
        BackupProtocol.decodeBody(
            BackupProtocol.HEADER,
            Retries.callWithRetries(() -> client.sendBytes("GET", path, new byte[0])));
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

  /** Passes every state that was saved before the call, or a newer one, at least once. */
  void scanStates(StateScan.Scope scope, PageConsumer consumer)
      throws IOException, InterruptedException {
    try (TaskPool pool = new TaskPool()) {
      for (int shard = 0; shard < header.shardCount(); shard++) {
        ShardScan scan = new ShardScan(shard, scope, ShardPosition.INITIAL, consumer);
        pool.submitTask(scan::readPages);
      }
      pool.awaitTasks();
    }
  }

  /** As {@link #scanStates}, for one shard. */
  void scanShard(int shardIndex, StateScan.Scope scope, PageConsumer consumer)
      throws IOException, InterruptedException {
    new ShardScan(shardIndex, scope, ShardPosition.INITIAL, consumer).readPages();
  }

  /**
   * As {@link #scanStates}, for the changes of one shard. Returns the next scan's {@code since}.
   */
  ShardPosition scanChanges(int shardIndex, ShardPosition since, PageConsumer consumer)
      throws IOException, InterruptedException {
    ShardScan scan = new ShardScan(shardIndex, StateScan.Scope.ALL, since, consumer);
    scan.readPages();
    return scan.cursor.head();
  }

  /** Fails with status 503 if a purge has erased the chunk. */
  byte[] readChunk(Document owner, long chunkId) throws IOException, InterruptedException {
    byte[] bytes =
        client.sendBytes(
            "PUT",
            path + "/chunk?id=" + header.databaseId(),
            BackupProtocol.encodeBody(
                BackupProtocol.CHUNK_ADDRESS,
                new BackupProtocol.ChunkAddress(owner.key(), chunkId)));
    if (!Chunks.matchesLeaves(owner, chunkId, bytes)) {
      throw new IOException(
          "A chunk of an attachment does not match its checksum. Run the backup through another node.");
    }
    return bytes;
  }

  private final class ShardScan {
    private final int shard;
    private final StateScan.Scope scope;
    private final PageConsumer consumer;
    private final ShardPosition since;
    private StateScan.Cursor cursor;
    private int failureCount;

    /**
     * The states with chunks that the consumer has accepted since the last complete page. A
     * repeated page may have a later head, so it must pass a newer state of the same key.
     */
    private final Map<DocumentKey, Document> acceptedStates = new HashMap<>();

    ShardScan(int shard, StateScan.Scope scope, ShardPosition since, PageConsumer consumer) {
      this.shard = shard;
      this.since = since;
      cursor = StateScan.Cursor.createStart(since.getPreferredCopy());
      this.scope = scope;
      this.consumer = consumer;
    }

    boolean readPages() throws IOException, InterruptedException {
      while (!cursor.isFinished()) {
        cursor = Retries.callWithRetries(this::readPage);
      }
      return true;
    }

    private StateScan.Cursor readPage() throws IOException, InterruptedException {
      if (failureCount++ >= MAX_CURSOR_FAILURE_COUNT) {
        cursor = StateScan.Cursor.START;
      }
      byte[] response =
          client.sendBytes(
              "PUT",
              path + "/states?id=" + header.databaseId() + "&shard=" + shard,
              BackupProtocol.encodeBody(
                  StateScan.Request.CODEC, new StateScan.Request(scope, cursor, since)));
      failureCount = 0;
      StateScan.Page page = BackupProtocol.decodeBody(StateScan.Page.CODEC, response);
      int previousCount = acceptedStates.size();
      try {
        consumeDocuments(page.documents());
      } catch (ApiException error) {
        if (error.getStatus() != 503 || acceptedStates.size() == previousCount) {
          throw error;
        }
        // An attempt that made progress restarts the retry timeout.
        return cursor;
      }
      acceptedStates.clear();
      return page.cursor();
    }

    private void consumeDocuments(List<Document> documents)
        throws IOException, InterruptedException {
      List<Document> withoutChunks = new ArrayList<>();
      for (Document document : documents) {
        if (scope == StateScan.Scope.RULES || Chunks.collectIds(document).isEmpty()) {
          withoutChunks.add(document);
        } else if (!document.equals(acceptedStates.get(document.key()))) {
          consumer.acceptPage(shard, List.of(document));
          acceptedStates.put(document.key(), document);
        }
      }
      if (!withoutChunks.isEmpty()) {
        consumer.acceptPage(shard, withoutChunks);
      }
    }
  }
}
