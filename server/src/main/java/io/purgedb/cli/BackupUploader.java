package io.purgedb.cli;

import static io.purgedb.http.backup.BackupProtocol.decodeBody;
import static io.purgedb.http.backup.BackupProtocol.encodeBody;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.Unpooled;
import io.purgedb.coordinator.admin.AdminJson;
import io.purgedb.coordinator.backup.RestoreService;
import io.purgedb.http.backup.BackupProtocol;
import io.purgedb.model.Chunks;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Encoding;
import io.purgedb.model.HiddenIds;
import io.purgedb.shard.StateScan;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** Sends the frames of backups and registry exports to one restore. */
final class BackupUploader {
  /** The requests that store the chunks of one document. */
  private record ChunkUploads(
      CompletableFuture<LongSet> neededIds, List<CompletableFuture<?>> requests) {}

  /** The cluster discards a restore whose client sends no request for 5 minutes. */
  private static final long MAX_IDLE_NANOS = TimeUnit.SECONDS.toNanos(15);

  private static final int MAX_READER_COUNT = 12;
  private static final int MAX_REQUEST_COUNT = 48;

  private final RestoreClient restore;
  private final Set<String> keepIds;
  private final RestoreReport report;
  private long lastRequestNanos = System.nanoTime();

  BackupUploader(RestoreClient restore, Set<String> keepIds, RestoreReport report) {
    this.restore = restore;
    this.keepIds = keepIds;
    this.report = report;
  }

  /** Sends the covers, the rules and the hidden documents of a registry export or of a backup. */
  void uploadRegistry(FrameSource source) throws IOException, InterruptedException {
    Progress progress = new Progress("Entries searched for purges");
    try (TaskPool pool = new TaskPool()) {
      source.readFrames(
          frame -> {
            byte[] payload = frame.payload();
            List<Document> states = frame.decodeStates();
            List<Document> entries =
                StateScan.projectStates(states, StateScan.Scope.REGISTRY_AND_HIDDEN);
            progress.addCount(states.size());
            if (frame.type() == BackupFile.FrameType.RULES) {
              pool.submitTask(() -> restore.sendRequest("rules", payload));
            } else if (!entries.isEmpty()
                || System.nanoTime() - lastRequestNanos > MAX_IDLE_NANOS) {
              lastRequestNanos = System.nanoTime();
              pool.submitTask(
                  () -> restore.sendRequest("registry", encodeBody(StateScan.DOCUMENTS, entries)));
            }
          });
      pool.awaitTasks();
    }
  }

  /**
   * Sends the documents of the independent {@code parts} of a backup, and returns the number of its
   * entries.
   */
  long uploadDocuments(List<FrameSource> parts, long expectedCount)
      throws IOException, InterruptedException {
    Progress progress = new Progress("Entries restored", expectedCount);
    try (TaskPool readers = new TaskPool(MAX_READER_COUNT);
        TaskPool requests = new TaskPool(MAX_REQUEST_COUNT)) {
      for (FrameSource part : parts) {
        readers.submitTask(
            () -> {
              submitRequests(part, requests, progress);
              return true;
            });
      }
      readers.awaitTasks();
      requests.awaitTasks();
    }
    return progress.getCount();
  }

  private void submitRequests(FrameSource source, TaskPool pool, Progress progress)
      throws IOException, InterruptedException {
    Map<DocumentKey, ChunkUploads> uploadsByOwner = new HashMap<>();
    source.readFrames(
        frame -> {
          byte[] payload = frame.payload();
          switch (frame.type()) {
            case STATES -> {
              pool.submitTask(() -> storeDocuments(decodeBody(StateScan.DOCUMENTS, payload)));
              progress.addCount(Encoding.readVarLong(Unpooled.wrappedBuffer(payload)));
            }
            case OWNER_START -> {
              Document owner = decodeBody(BackupProtocol.DOCUMENT, payload);
              uploadsByOwner.put(
                  owner.key(),
                  new ChunkUploads(
                      pool.submitTask(() -> findNeededChunks(owner)), new ArrayList<>()));
            }
            case CHUNK -> {
              BackupProtocol.Chunk chunk = decodeBody(BackupProtocol.CHUNK, payload);
              ChunkUploads uploads = Objects.requireNonNull(uploadsByOwner.get(chunk.owner()));
              long chunkId = Chunks.computeHash(chunk.owner(), chunk.bytes()).id();
              uploads
                  .requests()
                  .add(
                      pool.submitTask(
                          () ->
                              uploads.neededIds().join().contains(chunkId)
                                  ? restore.sendRequest("chunk", payload)
                                  : new byte[0]));
            }
            case OWNER_END -> {
              Document owner = decodeBody(BackupProtocol.DOCUMENT, payload);
              ChunkUploads uploads = Objects.requireNonNull(uploadsByOwner.remove(owner.key()));
              pool.submitTask(
                  () -> {
                    uploads.requests().forEach(CompletableFuture::join);
                    return storeDocuments(List.of(owner));
                  });
              progress.addCount(1);
            }
            case RULES, END_NUMBER -> {}
            default -> throw new IOException("the backup has a second header");
          }
        });
  }

  private boolean storeDocuments(List<Document> states) throws IOException, InterruptedException {
    byte[] response = restore.sendRequest("documents", encodeUpload(states));
    report.addResult(AdminJson.MAPPER.readValue(response, RestoreService.UploadResult.class));
    return true;
  }

  private LongSet findNeededChunks(Document owner) throws IOException, InterruptedException {
    byte[] response = restore.sendRequest("needed_chunks", encodeUpload(List.of(owner)));
    return new LongOpenHashSet(decodeBody(BackupProtocol.CHUNK_IDS, response));
  }

  /** Omits the states that {@link #uploadRegistry} has sent whole. */
  private byte[] encodeUpload(List<Document> states) {
    List<Document> documents =
        states.stream()
            .filter(state -> !state.leaves().isEmpty() && !HiddenIds.isHidden(state.id()))
            .toList();
    Set<String> ids =
        documents.stream()
            .map(document -> new String(document.id(), UTF_8))
            .filter(keepIds::contains)
            .collect(Collectors.toSet());
    return encodeBody(BackupProtocol.UPLOAD, new BackupProtocol.Upload(documents, ids));
  }
}
