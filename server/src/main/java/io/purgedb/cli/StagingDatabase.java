package io.purgedb.cli;

import static io.purgedb.http.backup.BackupProtocol.decodeBody;
import static io.purgedb.http.backup.BackupProtocol.encodeBody;

import io.netty.buffer.Unpooled;
import io.purgedb.http.backup.BackupProtocol;
import io.purgedb.model.Chunks;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Encoding;
import io.purgedb.model.RestoreMerge;
import io.purgedb.shard.StateScan;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.UnaryOperator;

/**
 * The hidden database that a restore fills. Thread-safe.
 *
 * @param hasDroppedLeaves set once a {@link RestoreMerge} was ambiguous
 */
record StagingDatabase(
    ApiClient client, long id, int backupNumber, AtomicBoolean hasDroppedLeaves) {
  StagingDatabase(ApiClient client, long id) {
    this(client, id, 0, new AtomicBoolean());
  }

  /** The requests that store the chunks of one document. */
  private record Upload(CompletableFuture<LongSet> neededIds, List<CompletableFuture<?>> chunks) {}

  byte[] sendStep(String step, byte[] body) throws IOException, InterruptedException {
    String path = "/_restores/" + step + "?id=" + id + "&backup_number=" + backupNumber;
    try {
      return Retries.callWithRetries(() -> client.sendBytes("PUT", path, body));
    } catch (ApiException error) {
      if (!error.getError().equals(RestoreMerge.AMBIGUITY_ERROR)) {
        throw error;
      }
      // The restore continues up to its rename, so that one run lists every such document.
      hasDroppedLeaves.set(true);
      System.err.println(TextTable.removeControls(String.valueOf(error.getMessage())));
      return Retries.callWithRetries(
          () -> client.sendBytes("PUT", path + "&drop_ambiguous=true", body));
    }
  }

  void sendStep(String step) throws IOException, InterruptedException {
    sendStep(step, new byte[0]);
  }

  /**
   * Renames the database. An attempt with an unknown outcome may have done that, so that its retry
   * gets 404. A node that missed the rename could then still serve the survivor.
   */
  void publishAs(String targetName, boolean replacesSurvivor)
      throws IOException, InterruptedException {
    try {
      sendStep("finish");
    } catch (ApiException error) {
      if (error.getStatus() != 404
          || new DatabaseScanner(client, targetName).getHeader().databaseId() != id) {
        throw error;
      }
      if (replacesSurvivor) {
        sendStep("confirm");
      }
    }
  }

  byte[] storeStates(List<Document> documents) throws IOException, InterruptedException {
    return sendStep("states", encodeBody(StateScan.DOCUMENTS, documents));
  }

  /** Merges the covers and the hidden documents of a registry export or of a backup. */
  void loadRegistry(BackupFile.Reader reader, RegistryObserver observer)
      throws IOException, InterruptedException {
    sendStates(
        reader,
        "states",
        "Registry entries merged",
        states ->
            observer.recordStates(
                StateScan.projectStates(states, StateScan.Scope.REGISTRY_AND_HIDDEN)));
  }

  /** Purges the loaded documents of a backup that match a suppression entry. */
  void recheckBackup(BackupFile.Reader reader) throws IOException, InterruptedException {
    sendStates(reader, "recheck", "Entries rechecked", UnaryOperator.identity());
  }

  /** Runs the steps that need the final registry. */
  void completeDocuments(BackupInventory inventory) throws IOException, InterruptedException {
    coverErasedIds(inventory);
    for (Document user : inventory.listBranchedUsers()) {
      sendStep("user", encodeBody(BackupProtocol.DOCUMENT, user));
    }
    createIndexes(inventory.listDesignIds());
  }

  /** Covers the re-created documents whose ids were purged after the backup, loaded or not. */
  private void coverErasedIds(BackupInventory inventory) throws IOException, InterruptedException {
    StagingDatabase atEnd =
        new StagingDatabase(
            client, id, Math.max(backupNumber, inventory.getEndNumber()), hasDroppedLeaves);
    List<List<Document>> batches = inventory.listRecreatedBatches();
    if (batches.isEmpty()) {
      return;
    }
    try (TaskPool pool = new TaskPool()) {
      for (List<Document> batch : batches) {

        pool.submitTask(() -> atEnd.sendStep("erased_ids", encodeBody(StateScan.DOCUMENTS, batch)));
      }
      pool.awaitTasks();
    }
  }

  /** Defines the indexes of loaded design documents, and names those that the metadata refuses. */
  private void createIndexes(List<String> designIds) throws IOException, InterruptedException {
    for (String designId : designIds) {
      try {
        sendStep("indexes", designId.getBytes(StandardCharsets.UTF_8));
      } catch (ApiException error) {
        if (error.getStatus() != 400 && error.getStatus() != 413) {
          throw error;
        }
        System.err.println(
            TextTable.removeControls(
                "purgedb: "
                    + designId
                    + " is restored without its indexes: "
                    + error.getMessage()));
      }
    }
  }

  private void sendStates(
      BackupFile.Reader reader,
      String step,
      String progressLabel,
      UnaryOperator<List<Document>> projection)
      throws IOException, InterruptedException {
    Progress progress = new Progress(progressLabel);
    try (TaskPool pool = new TaskPool()) {
      for (BackupFile.Frame frame = reader.readFrame(); frame != null; frame = reader.readFrame()) {
        List<Document> states = projection.apply(frame.decodeStates());
        if (!states.isEmpty()) {
          pool.submitTask(() -> sendStep(step, encodeBody(StateScan.DOCUMENTS, states)));
          progress.addCount(states.size());
        }
      }
      pool.awaitTasks();
    }
  }

  /** Merges the states of a backup, and returns their number. */
  long loadBackup(BackupFile.Reader reader, RegistryObserver observer, BackupInventory inventory)
      throws IOException, InterruptedException {
    Progress progress = new Progress("Entries restored");
    Map<DocumentKey, Upload> uploads = new HashMap<>();
    try (TaskPool pool = new TaskPool()) {
      for (BackupFile.Frame frame = reader.readFrame(); frame != null; frame = reader.readFrame()) {
        byte[] payload = frame.payload();
        switch (frame.type()) {
          case STATES -> {
            pool.submitTask(
                () -> {
                  inventory.recordStates(
                      observer.recordStates(decodeBody(StateScan.DOCUMENTS, payload)));
                  return sendStep("states", payload);
                });
            progress.addCount(Encoding.readVarLong(Unpooled.wrappedBuffer(payload)));
          }
          case OWNER_START ->
              uploads.put(
                  decodeBody(BackupProtocol.DOCUMENT, payload).key(),
                  new Upload(pool.submitTask(() -> findNeededChunks(payload)), new ArrayList<>()));
          case CHUNK -> {
            BackupProtocol.Chunk chunk = decodeBody(BackupProtocol.CHUNK, payload);
            Upload upload = Objects.requireNonNull(uploads.get(chunk.owner()));
            long chunkId = Chunks.computeHash(chunk.owner(), chunk.bytes()).id();
            upload
                .chunks()
                .add(
                    pool.submitTask(
                        () ->
                            upload.neededIds().join().contains(chunkId)
                                ? sendStep("chunk", payload)
                                : new byte[0]));
          }
          case OWNER_END -> {
            Document owner = decodeBody(BackupProtocol.DOCUMENT, payload);
            inventory.recordStates(List.of(owner));
            Upload upload = Objects.requireNonNull(uploads.remove(owner.key()));
            pool.submitTask(
                () -> {
                  upload.chunks().forEach(CompletableFuture::join);
                  return storeStates(List.of(owner));
                });
            progress.addCount(1);
          }
          case END_NUMBER -> inventory.setEndNumber(decodeBody(BackupProtocol.NUMBER, payload));
          default -> throw new IOException("the backup has a second header");
        }
      }
      pool.awaitTasks();
    }
    return progress.getCount();
  }

  private LongSet findNeededChunks(byte[] owner) throws IOException, InterruptedException {
    return new LongOpenHashSet(
        decodeBody(BackupProtocol.CHUNK_IDS, sendStep("needed_chunks", owner)));
  }
}
