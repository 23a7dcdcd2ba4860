package io.purgedb.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.purgedb.admin.AdminJson;
import io.purgedb.backup.RestoreService;
import io.purgedb.http.backup.BackupProtocol;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.repository.task.ClusterAccess;
import io.purgedb.shard.StateScan;
import io.purgedb.transfer.BlockingOperation;
import io.purgedb.transfer.RestoreSink;
import io.purgedb.transfer.StateSource;
import io.purgedb.transfer.Waiter;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Reaches the cluster through the private backup protocol of one node. Thread-safe. */
record HttpClusterAccess(ApiClient client) implements ClusterAccess {
  @Override
  public StateSource openSource(String name, long databaseId) {
    String path = "/" + ApiClient.encodeComponent(name) + "/_backup";
    return new StateSource() {
      @Override
      public StateScan.Page readPage(int shardIndex, StateScan.Request request)
          throws IOException, InterruptedException {
        byte[] body = BackupProtocol.encodeBody(StateScan.Request.CODEC, request);
        return BackupProtocol.decodeBody(
            StateScan.Page.CODEC,
            client.sendBytes(
                "PUT", path + "/states?id=" + databaseId + "&shard=" + shardIndex, body));
      }

      @Override
      public byte[] readUncheckedChunk(DocumentKey owner, long chunkId)
          throws IOException, InterruptedException {
        byte[] body =
            BackupProtocol.encodeBody(
                BackupProtocol.CHUNK_ADDRESS, new BackupProtocol.ChunkAddress(owner, chunkId));
        return client.sendBytes("PUT", path + "/chunk?id=" + databaseId, body);
      }

      @Override
      public <T> T callWithRetries(BlockingOperation<T> operation)
          throws IOException, InterruptedException {
        return Retries.callWithRetries(operation);
      }
    };
  }

  @Override
  public RestoreSink openSink(
      long stagingId, Set<String> keepIds, Consumer<RestoreService.UploadResult> resultListener) {
    RestoreClient restore = new RestoreClient(client, stagingId);
    return new RestoreSink() {
      @Override
      public CompletableFuture<long[]> findNeededChunks(Document owner) {
        return startRequest(
            () ->
                BackupProtocol.decodeBody(
                    BackupProtocol.CHUNK_IDS,
                    restore.sendRequest("needed_chunks", encodeUpload(List.of(owner), keepIds))));
      }

      @Override
      public CompletableFuture<?> storeChunk(DocumentKey owner, byte[] bytes) {
        return startRequest(
            () ->
                restore.sendRequest(
                    "chunk",
                    BackupProtocol.encodeBody(
                        BackupProtocol.CHUNK, new BackupProtocol.Chunk(owner, bytes))));
      }

      @Override
      public CompletableFuture<?> storeDocuments(List<Document> documents) {
        return startRequest(
                () -> restore.sendRequest("documents", encodeUpload(documents, keepIds)))
            .thenApply(
                response -> AdminJson.MAPPER.readValue(response, RestoreService.UploadResult.class))
            .thenAccept(resultListener);
      }

      @Override
      public Waiter getWaiter() {
        return Waiter.BLOCKING;
      }
    };
  }

  private static byte[] encodeUpload(List<Document> documents, Set<String> keepIds) {
    Set<String> ids =
        documents.stream()
            .map(document -> new String(document.id(), UTF_8))
            .filter(keepIds::contains)
            .collect(Collectors.toSet());
    return BackupProtocol.encodeBody(
        BackupProtocol.UPLOAD, new BackupProtocol.Upload(documents, ids));
  }

  private static <T> CompletableFuture<T> startRequest(BlockingOperation<T> request) {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return request.call();
          } catch (IOException | InterruptedException failure) {
            throw new CompletionException(failure);
          }
        },
        Thread::startVirtualThread);
  }
}
