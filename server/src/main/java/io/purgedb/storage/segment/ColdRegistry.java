package io.purgedb.storage.segment;

import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.storage.ColdEntry;
import io.purgedb.storage.ColdPage;
import io.purgedb.storage.log.LogSegmentFiles;
import io.purgedb.storage.registry.DamagedFileException;
import io.purgedb.storage.registry.PageReader;
import io.purgedb.storage.registry.RegistryFile;
import io.purgedb.storage.registry.RegistryFormat;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Reads the registry files of one copy. Its answers are current only for keys that the key table
 * lacks. A read that needs a damaged page fails with status 503 until the file is repaired.
 */
final class ColdRegistry {
  private static final int MAX_CACHED_COUNT = 256;
  private static final int MAX_READ_PAGE_COUNT = 256;

  /** The ids of the files that {@link RegistryMaintenance} must repair. */
  final Set<Long> damagedFileIds = new HashSet<>();

  private final SegmentStore store;
  private final SegmentShard shard;

  /**
   * The results of recent lookups in the current files, absent ones too. They let a caller that has
   * loaded a state get its digest and replace it, even if the page cache has evicted the file.
   */
  private final LinkedHashMap<DocumentKey, Document> cache = new LinkedHashMap<>(0, 0.75f, true);

  /** Oldest first, which is sequence order. The array is replaced, never modified. */
  private RegistryFile[] files = {};

  ColdRegistry(SegmentStore store, SegmentShard shard) {
    this.store = store;
    this.shard = shard;
  }

  List<RegistryFile> getFiles() {
    return List.of(files);
  }

  void setFiles(List<RegistryFile> newFiles) {
    files = newFiles.toArray(RegistryFile[]::new);
    cache.clear();
  }

  /** Returns false only if no file has an entry for {@code key}. */
  boolean mightContain(DocumentKey key) {
    long fingerprint = RegistryFormat.computeFingerprint(key);
    boolean isPossible = false;
    for (RegistryFile file : files) {
      isPossible |= file.mightContain(fingerprint);
    }
    return isPossible;
  }

  /** Returns the latest or the absent state of {@code key}, or null if that needs the disk. */
  @Nullable Document tryFindState(DocumentKey key) {
    if (!mightContain(key)) {
      return Document.createAbsent(key);
    }
    Document state = cache.get(key);
    if (state == null && !store.log.getFiles().isClosed()) {
      try {
        state = findState(files, key, PageReader.CACHED);
        addToCache(state);
      } catch (IOException _) {
        // Only a blocking read tells damage from an I/O error.
        return null;
      }
    }
    return state;
  }

  /** Reads from the disk what {@link #tryFindState} needs, unless the files change meanwhile. */
  CompletableFuture<Void> fetchState(DocumentKey key) {
    RegistryFile[] snapshot = files;
    return read(_ -> findState(snapshot, key, PageReader.BLOCKING))
        .thenAccept(
            state -> {
              if (Arrays.equals(snapshot, files)) {
                addToCache(state);
              }
            });
  }

  /** See {@link io.purgedb.storage.ShardStore#readColdDigests}. */
  CompletableFuture<long[]> readDigests(List<DocumentKey> keys) {
    long[] digests = new long[keys.size()];
    if (keys.stream().noneMatch(this::mightContain)) {
      Arrays.fill(digests, Document.ABSENT_DIGEST);
      return CompletableFuture.completedFuture(digests);
    }
    RegistryFile[] snapshot = files;
    return read(
        _ -> {
          for (int index = 0; index < digests.length; index++) {
            digests[index] =
                findState(snapshot, keys.get(index), PageReader.BLOCKING).computeDigest();
          }
          return digests;
        });
  }

  /** See {@link io.purgedb.storage.ShardStore#readColdEntries}. */
  CompletableFuture<ColdPage> readEntries(long afterSequence, int maxCount) {
    if (afterSequence >= getLastSequence(files)) {
      return CompletableFuture.completedFuture(ColdPage.EMPTY);
    }
    RegistryFile[] snapshot = files;
    return read(_ -> readPage(snapshot, afterSequence, maxCount))
        .thenApply(
            page ->
                page.throughSequence() >= getLastSequence(files)
                    ? new ColdPage(page.entries(), ColdPage.END)
                    : page);
  }

  /** Like {@link #readEntries}, without superseded entries. The files must not change meanwhile. */
  CompletableFuture<ColdPage> readLatestEntries(long afterSequence, int maxCount) {
    return readEntries(afterSequence, maxCount)
        .thenCompose(
            page -> {
              RegistryFile[] snapshot = files;
              return read(_ -> selectLatestEntries(snapshot, page));
            });
  }

  private static ColdPage selectLatestEntries(RegistryFile[] files, ColdPage page)
      throws IOException {
    List<ColdEntry> entries = new ArrayList<>();
    for (ColdEntry entry : page.entries()) {
      ColdEntry latest = findEntry(files, entry.state().key(), PageReader.BLOCKING);
      if (latest != null && latest.sequence() == entry.sequence()) {
        entries.add(entry);
      }
    }
    return new ColdPage(entries, page.throughSequence());
  }

  long estimateCount(long afterSequence) {
    long count = 0;
    for (RegistryFile file : files) {
      count += file.estimateCount(afterSequence);
    }
    return count;
  }

  /** Has the file that {@code damage} names repaired, if it is still in use. */
  void reportDamage(DamagedFileException damage) {
    long fileId = damage.getFileId();
    if (getFiles().stream().anyMatch(file -> file.getDescriptor().id() == fileId)
        && damagedFileIds.add(fileId)) {
      store.registries.reportDamage(shard, damage);
    }
  }

  private <T> CompletableFuture<T> read(LogSegmentFiles.Task<T> task) {
    return store
        .registries
        .offloadRead(task)
        .exceptionallyCompose(
            failure -> {
              if (DatabaseException.unwrap(failure) instanceof DamagedFileException damage) {
                reportDamage(damage);
                return CompletableFuture.failedFuture(shard.createDamageFailure());
              }
              return store.log.handleReadFailure(failure);
            });
  }

  private void addToCache(Document state) {
    cache.put(state.key(), state);
    if (cache.size() > MAX_CACHED_COUNT) {
      cache.pollFirstEntry();
    }
  }

  private static long getLastSequence(RegistryFile[] files) {
    return files.length == 0 ? 0 : files[files.length - 1].getDescriptor().lastSequence();
  }

  private static Document findState(RegistryFile[] files, DocumentKey key, PageReader reader)
      throws IOException {
    ColdEntry entry = findEntry(files, key, reader);
    return entry != null ? entry.state() : Document.createAbsent(key);
  }

  private static @Nullable ColdEntry findEntry(
      RegistryFile[] files, DocumentKey key, PageReader reader) throws IOException {
    ColdEntry entry = null;
    for (int index = files.length - 1; index >= 0 && entry == null; index--) {
      entry = files[index].findEntry(key, reader);
    }
    return entry;
  }

  private static ColdPage readPage(RegistryFile[] files, long afterSequence, int maxCount)
      throws IOException {
    List<ColdEntry> entries = new ArrayList<>();
    for (RegistryFile file : files) {
      if (file.getDescriptor().lastSequence() > afterSequence
          && !file.readEntries(afterSequence, maxCount, MAX_READ_PAGE_COUNT, entries)) {
        return new ColdPage(entries, entries.getLast().sequence());
      }
    }
    return new ColdPage(entries, getLastSequence(files));
  }
}
