package io.purgedb.repository;

import io.purgedb.model.Chunks;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.HiddenIds;
import io.purgedb.model.RegistryRecords;
import io.purgedb.model.RestoreMerge;
import io.purgedb.repository.KeyTable.Extent;
import io.purgedb.repository.KeyTable.Version;
import io.purgedb.rule.RuleSet;
import io.purgedb.shard.ShardPosition;
import io.purgedb.shard.StateScan;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Builds the next {@link KeyTable} of one shard from the states that changed. Not thread-safe. */
public final class ShardUpdate implements AutoCloseable {
  /** Returns the bytes of one chunk of an attachment. */
  @FunctionalInterface
  public interface ChunkSource {
    byte[] readChunk(Document owner, long chunkId) throws IOException, InterruptedException;
  }

  /**
   * {@code purgedCount} is the number of versions whose keys the new table lacks because of purges.
   */
  public record Result(
      Manifest.Shard shard, Set<String> packNames, long documentCount, long purgedCount) {}

  private final Repository repository;
  private final Manifest.@Nullable StoredObject previousTable;
  private final int backupNumber;
  private final boolean isFull;
  private final Packs packs;
  private final List<Version> addedVersions = new ArrayList<>();
  private final Set<DocumentKey> changedKeys = new HashSet<>();
  private final Map<DocumentKey, Document> changedEntries = new LinkedHashMap<>();
  private long purgedCount;

  /** If {@code isFull}, the new backup has only the states that are added. */
  public ShardUpdate(
      Repository repository, Manifest.@Nullable StoredObject previousTable, boolean isFull) {
    this.repository = repository;
    this.previousTable = previousTable;
    this.isFull = isFull;
    backupNumber = repository.getManifest().version() + 1;
    packs = new Packs(repository.store);
  }

  /** A key may get several states, in any order. A restore merges them. */
  public void addState(Document state, ChunkSource chunks)
      throws IOException, InterruptedException {
    if (!state.leaves().isEmpty() && !HiddenIds.isHidden(state.id())) {
      addedVersions.add(writeVersion(state.key(), state, backupNumber, Version.NO_END, chunks));
    }
    if (!isFull) {
      changedKeys.add(state.key());
    }
    for (Document entry :
        StateScan.projectStates(List.of(state), StateScan.Scope.REGISTRY_AND_HIDDEN)) {
      changedEntries.merge(entry.key(), entry, Document::merge);
    }
  }

  /**
   * Stores the table, without the purged versions and those that only expired backups have.
   *
   * @param position the position through which all changes were added
   * @param rules the erasure rules, or null if they are those of the previous backup
   */
  public Result writeTable(ShardPosition position, @Nullable RuleSet rules, int oldestBackupNumber)
      throws IOException, InterruptedException {
    packs.flushPack();
    KeyTable previous =
        previousTable == null
            ? new KeyTable(List.of(), List.of())
            : repository.readTable(previousTable);
    Map<DocumentKey, Document> registry = new LinkedHashMap<>();
    Map<DocumentKey, Document> newPurges = mergeRegistry(previous.registry(), registry);
    List<Version> candidates = new ArrayList<>();
    for (Version version : previous.versions()) {
      boolean isReplaced =
          version.isCurrent() && (isFull || changedKeys.contains(version.documentKey()));
      candidates.add(isReplaced ? version.withEnd(backupNumber) : version);
    }
    candidates.removeIf(version -> version.endBackup() <= oldestBackupNumber);
    candidates.addAll(addedVersions);
    List<Version> versions = new ArrayList<>();
    for (Version version : candidates) {
      // A version that was current until now may have been retained as unresolved.
      Map<DocumentKey, Document> entries =
          version.endBackup() == backupNumber ? registry : newPurges;
      // The cluster has applied the rules to the current versions.
      Version remainder =
          removePurgedLeaves(
              version, entries.get(version.documentKey()), version.isCurrent() ? null : rules);
      if (remainder != null) {
        versions.add(remainder);
      }
    }
    packs.flushPack();
    Manifest.StoredObject table =
        repository.writeObject(
            new KeyTable(versions, List.copyOf(registry.values())).encodeTable());
    return new Result(
        new Manifest.Shard(table, position.issuer(), position.sequences()),
        versions.stream()
            .flatMap(version -> version.extents().stream())
            .map(Extent::packId)
            .distinct()
            .map(Packs::formatName)
            .collect(Collectors.toSet()),
        versions.stream().filter(Version::isCurrent).count(),
        purgedCount);
  }

  @Override
  public void close() {
    packs.close();
  }

  /** Fills {@code registry}, and returns those of its entries that have new covers. */
  private Map<DocumentKey, Document> mergeRegistry(
      List<Document> previousEntries, Map<DocumentKey, Document> registry) {
    for (Document entry : previousEntries) {
      if (!isFull || entry.leaves().isEmpty() || RegistryRecords.isPermanent(entry)) {
        registry.put(entry.key(), entry);
      }
    }
    Map<DocumentKey, Document> newPurges = new HashMap<>();
    for (Document entry : changedEntries.values()) {
      Document previous = registry.get(entry.key());
      Document merged =
          previous != null && previous.leaves().isEmpty() && entry.leaves().isEmpty()
              ? RestoreMerge.mergeStates(previous, entry).state()
              : entry;
      registry.put(entry.key(), merged);
      if (previous == null || !merged.covers().equals(previous.covers())) {
        newPurges.put(entry.key(), merged);
      }
    }
    return newPurges;
  }

  /** Returns what remains of {@code version}, under a new key if it lost a leaf. */
  private @Nullable Version removePurgedLeaves(
      Version version, @Nullable Document entry, @Nullable RuleSet rules)
      throws IOException, InterruptedException {
    if (entry == null && rules == null) {
      return version;
    }
    Document state = packs.readState(version);
    if (rules != null
        && state.leaves().stream()
            .anyMatch(leaf -> !rules.findViolatedRules(state.id(), leaf).isEmpty())) {
      purgedCount++;
      return null;
    }
    if (entry == null) {
      return version;
    }
    RestoreMerge merge = RestoreMerge.mergeStates(entry, state);
    // The database serves a current version, so a restore must be able to report it as unresolved.
    if (merge.state().leaves().size() == state.leaves().size()
        || (version.isCurrent() && merge.outcome() != RestoreMerge.Outcome.CLEAN)) {
      return version;
    }
    purgedCount++;
    if (merge.state().leaves().isEmpty()) {
      return null;
    }
    long[] chunkIds = listChunkIds(state);
    return writeVersion(
        version.documentKey(),
        merge.state(),
        version.firstBackup(),
        version.endBackup(),
        (_, id) ->
            packs.readBlock(
                version.key(), version.extents().get(1 + Arrays.binarySearch(chunkIds, id))));
  }

  private Version writeVersion(
      DocumentKey documentKey, Document state, int firstBackup, int endBackup, ChunkSource chunks)
      throws IOException, InterruptedException {
    byte[] key = packs.createKey();
    List<Extent> extents = new ArrayList<>(List.of(packs.writeState(key, state)));
    for (long chunkId : listChunkIds(state)) {
      extents.add(packs.writeBlock(key, chunks.readChunk(state, chunkId)));
    }
    return new Version(documentKey, firstBackup, endBackup, key, List.copyOf(extents));
  }

  /** Returns the ids in the order of their extents. */
  private static long[] listChunkIds(Document state) {
    long[] ids = Chunks.collectIds(state).toLongArray();
    Arrays.sort(ids);
    return ids;
  }
}
