package io.purgedb.cli;

import static io.purgedb.http.backup.BackupProtocol.decodeBody;
import static io.purgedb.http.backup.BackupProtocol.encodeBody;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.Unpooled;
import io.purgedb.admin.AdminJson;
import io.purgedb.backup.RestoreService;
import io.purgedb.backup.RuleBatch;
import io.purgedb.http.backup.BackupProtocol;
import io.purgedb.model.Chunks;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Encoding;
import io.purgedb.model.HiddenIds;
import io.purgedb.model.ShardSplit;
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
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Sends the frames of backups and registry exports to one restore. */
final class BackupUploader {
  /** Frames whose keys and shard indexes refer to {@code shardCount} shards. */
  record Part(int shardCount, FrameSource frames) {}

  /** The requests that store the chunks of one document, whose restored key is {@code ownerKey}. */
  private record ChunkUploads(
      DocumentKey ownerKey,
      CompletableFuture<LongSet> neededIds,
      Map<Long, Chunks.Hash> hashesByFormerId,
      List<CompletableFuture<?>> requests) {}

  /** The cluster discards a restore whose client sends no request for 5 minutes. */
  private static final long MAX_IDLE_NANOS = TimeUnit.SECONDS.toNanos(15);

  private static final int MAX_READER_COUNT = 12;
  private static final int MAX_REQUEST_COUNT = 48;

  private final RestoreClient restore;
  private final byte[] hashKey;
  private final int shardCount;
  private final Set<String> keepIds;
  private final RestoreReport report;
  private long lastRequestNanos = System.nanoTime();

  BackupUploader(RestoreClient restore, byte[] hashKey, Set<String> keepIds, RestoreReport report)
      throws IOException, InterruptedException {
    this.restore = restore;
    this.hashKey = hashKey;
    shardCount = restore.sendRequest("status").required("q").intValue();
    this.keepIds = keepIds;
    this.report = report;
  }

  /**
   * Sends the covers, the rules and the hidden documents of a registry export or of a backup.
   *
   * @param listener receives each frame with its decoded states
   */
  void uploadRegistry(Part part, BiConsumer<BackupFile.Frame, List<Document>> listener)
      throws IOException, InterruptedException {
    ShardSplit split = new ShardSplit(hashKey, part.shardCount(), shardCount);
    Progress progress = new Progress("Entries searched for purges");
    ReleaseRequestFilter releases = new ReleaseRequestFilter();
    try (TaskPool pool = new TaskPool()) {
      part.frames()
          .readFrames(
              frame -> {
                byte[] payload = frame.payload();
                List<Document> states = releases.filterStates(frame.decodeStates());
                List<Document> entries =
                    StateScan.projectStates(
                        split.convertStates(states), StateScan.Scope.REGISTRY_AND_HIDDEN);
                progress.addCount(states.size());
                listener.accept(frame, states);
                if (frame.type() == BackupFile.FrameType.RULES) {
                  for (RuleBatch batch :
                      decodeBody(RuleBatch.CODEC, payload).splitFileBatch(split)) {
                    pool.submitTask(
                        () -> restore.sendRequest("rules", encodeBody(RuleBatch.CODEC, batch)));
                  }
                } else {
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
                    frame.type() == BackupFile.FrameType.LEAF_MARKERS
                        ? split.convertStates(decodeBody(StateScan.DOCUMENTS, frame.payload()))
                        : StateScan.projectStates(
                            split.convertStates(frame.decodeStates()),
                            StateScan.Scope.LEAF_MARKERS);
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

  /**
   * Sends the documents of the independent {@code parts} of a backup, and returns the number of its
   * entries.
   */
  long uploadDocuments(List<Part> parts, long expectedCount)
      throws IOException, InterruptedException {
    Progress progress = new Progress("Entries restored", expectedCount);
    try (TaskPool readers = new TaskPool(MAX_READER_COUNT);
        TaskPool requests = new TaskPool(MAX_REQUEST_COUNT)) {
      for (Part part : parts) {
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

  private void submitRequests(Part part, TaskPool pool, Progress progress)
      throws IOException, InterruptedException {
    ShardSplit split = new ShardSplit(hashKey, part.shardCount(), shardCount);
    Map<DocumentKey, ChunkUploads> uploadsByOwner = new HashMap<>();
    part.frames()
        .readFrames(
            frame -> {
              byte[] payload = frame.payload();
              switch (frame.type()) {
                case STATES -> {
                  pool.submitTask(
                      () ->
                          storeDocuments(
                              split.convertStates(decodeBody(StateScan.DOCUMENTS, payload))));
                  progress.addCount(Encoding.readVarLong(Unpooled.wrappedBuffer(payload)));
                }
                case OWNER_START -> {
                  Document owner = decodeBody(BackupProtocol.DOCUMENT, payload);
                  Document converted = split.convertState(owner).getFirst();
                  uploadsByOwner.put(
                      owner.key(),
                      new ChunkUploads(
                          converted.key(),
                          pool.submitTask(() -> findNeededChunks(converted)),
                          new HashMap<>(),
                          new ArrayList<>()));
                }
                case CHUNK -> {
                  BackupProtocol.Chunk chunk = decodeBody(BackupProtocol.CHUNK, payload);
                  submitChunk(
                      chunk, Objects.requireNonNull(uploadsByOwner.get(chunk.owner())), pool);
                }
                case OWNER_END -> {
                  Document owner = decodeBody(BackupProtocol.DOCUMENT, payload);
                  ChunkUploads uploads = Objects.requireNonNull(uploadsByOwner.remove(owner.key()));
                  Document converted =
                      uploads.ownerKey().equals(owner.key())
                          ? owner
                          : ShardSplit.replaceChunkHashes(
                              split.convertState(owner).getFirst(), uploads.hashesByFormerId());
                  pool.submitTask(
                      () -> {
                        uploads.requests().forEach(CompletableFuture::join);
                        return storeDocuments(List.of(converted));
                      });
                  progress.addCount(1);
                }
                case RULES, END_NUMBER -> {}
                default -> throw new IOException("the backup has a second header");
              }
            });
  }

  private void submitChunk(BackupProtocol.Chunk chunk, ChunkUploads uploads, TaskPool pool)
      throws IOException, InterruptedException {
    long formerId = Chunks.computeHash(chunk.owner(), chunk.bytes()).id();
    BackupProtocol.Chunk converted = new BackupProtocol.Chunk(uploads.ownerKey(), chunk.bytes());
    if (!converted.owner().equals(chunk.owner())) {
      uploads
          .hashesByFormerId()
          .put(formerId, Chunks.computeHash(converted.owner(), chunk.bytes()));
    }
    uploads
        .requests()
        .add(
            pool.submitTask(
                () ->
                    uploads.neededIds().join().contains(formerId)
                        ? restore.sendRequest("chunk", encodeBody(BackupProtocol.CHUNK, converted))
                        : new byte[0]));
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
