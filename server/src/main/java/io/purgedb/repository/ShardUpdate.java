package io.purgedb.repository;

import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.HiddenIds;
import io.purgedb.model.RegistryRecords;
import io.purgedb.model.RestoreMerge;
import io.purgedb.repository.KeyTable.Version;
import io.purgedb.rule.RuleSet;
import io.purgedb.shard.ShardPosition;
import io.purgedb.shard.StateScan;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/** Builds the next {@link KeyTable} of one shard from the states that changed. Not thread-safe. */
public final class ShardUpdate implements AutoCloseable {
  /** Returns the bytes of one chunk of an attachment. */
  @FunctionalInterface
  public interface ChunkSource {
    byte[] readChunk(Document owner, long chunkId) throws IOException, InterruptedException;
  }

  /**
   * What the shards of one backup share.
   *
   * @param isFull whether the new backup has only the states that are added
   * @param testsAllVersions whether the covers of earlier backups are applied again
   * @param oldestBackupNumber the versions that only earlier backups have are omitted
   * @param finishPurge maps a state and what a purge leaves of it to the state to store
   */
  public record Plan(
      int backupNumber,
      boolean isFull,
      boolean testsAllVersions,
      int oldestBackupNumber,
      BinaryOperator<Document> finishPurge,
      PurgeReport report) {}

  public record Result(Manifest.Shard shard, Set<String> packNames, long documentCount) {}

  private final StoredObjects objects;
  private final Manifest.@Nullable StoredObject previousTable;
  private final int backupNumber;
  private final Plan plan;
  private final Packs packs;
  private final List<Version> addedVersions = new ArrayList<>();
  private final Set<DocumentKey> changedKeys = new HashSet<>();
  private final Map<DocumentKey, Document> changedEntries = new LinkedHashMap<>();

  public ShardUpdate(
      StoredObjects objects, Manifest.@Nullable StoredObject previousTable, Plan plan) {
    this.objects = objects;
    this.previousTable = previousTable;
    this.plan = plan;
    backupNumber = plan.backupNumber;
    packs = new Packs(objects.store());
  }

  /** A key may get several states, in any order. A restore merges them. */
  public void addState(Document state, ChunkSource chunks)
      throws IOException, InterruptedException {
    if (!state.leaves().isEmpty() && !HiddenIds.isHidden(state.id())) {
      addedVersions.add(
          packs.writeVersion(state.key(), state, backupNumber, Version.NO_END, chunks));
    }
    if (!plan.isFull) {
      changedKeys.add(state.key());
    }
    for (Document entry : projectEntries(state)) {
      changedEntries.merge(entry.key(), entry, Document::merge);
    }
  }

  /**
   * Stores the table, without the purged versions and those that only expired backups have.
   *
   * @param position the position through which all changes were added
   * @param rules the erasure rules, or null if every version was tested against them
   */
  public Result writeTable(ShardPosition position, @Nullable RuleSet rules)
      throws IOException, InterruptedException {
    packs.flushPack();
    KeyTable previous =
        previousTable == null
            ? new KeyTable(List.of(), List.of())
            : objects.readTable(previousTable);
    Map<DocumentKey, Document> registry = new LinkedHashMap<>();
    Set<DocumentKey> purgedKeys = mergeRegistry(previous.registry(), registry);
    List<Version> candidates = listCandidates(previous);
    Map<DocumentKey, Integer> currentCounts = new HashMap<>();
    candidates.stream()
        .filter(Version::isCurrent)
        .forEach(version -> currentCounts.merge(version.documentKey(), 1, Integer::sum));
    Map<DocumentKey, Document> purges = new HashMap<>(registry);
    for (Version version : candidates) {
      if (version.isCurrent() && (plan.testsAllVersions || version.firstBackup() == backupNumber)) {
        checkServedVersion(version, registry, purges);
      }
    }
    VersionPurger purger = new VersionPurger(packs, plan.report, plan.finishPurge, registry);
    List<Version> versions = new ArrayList<>();
    for (Version version : candidates) {
      DocumentKey key = version.documentKey();
      Version remainder = version;
      if (!version.isCurrent()) {
        // A version that was current until now may have been retained as unresolved.
        boolean needsEntry =
            plan.testsAllVersions
                || purgedKeys.contains(key)
                || version.endBackup() == backupNumber;
        remainder = purger.purgeVersion(version, needsEntry ? purges.get(key) : null, rules);
      } else if (purgedKeys.contains(key) || currentCounts.getOrDefault(key, 0) > 1) {
        // The cluster has applied its covers and rules to only the newest state of the key.
        remainder = purger.purgeVersion(version, changedEntries.get(key), rules);
      }
      if (remainder != null) {
        versions.add(remainder);
      }
    }
    packs.flushPack();
    KeyTable table = new KeyTable(versions, List.copyOf(registry.values()));
    return new Result(
        new Manifest.Shard(
            objects.writeObject(table.encodeTable()), position.issuer(), position.sequences()),
        table.collectPackNames(),
        versions.stream().filter(Version::isCurrent).map(Version::documentKey).distinct().count());
  }

  @Override
  public void close() {
    packs.close();
  }

  private static List<Document> projectEntries(Document state) {
    return StateScan.projectStates(List.of(state), StateScan.Scope.REGISTRY_AND_HIDDEN);
  }

  /** Returns the versions of the remaining backups, the new one included. */
  private List<Version> listCandidates(KeyTable previous) {
    List<Version> candidates = new ArrayList<>();
    for (Version version : previous.versions()) {
      boolean isReplaced =
          version.isCurrent() && (plan.isFull || changedKeys.contains(version.documentKey()));
      candidates.add(isReplaced ? version.withEnd(backupNumber) : version);
    }
    candidates.removeIf(version -> version.endBackup() <= plan.oldestBackupNumber);
    candidates.addAll(addedVersions);
    return candidates;
  }

  /** Fills {@code registry}, and returns the keys of those of its entries that have new covers. */
  private Set<DocumentKey> mergeRegistry(
      List<Document> previousEntries, Map<DocumentKey, Document> registry) {
    for (Document entry : previousEntries) {
      if (!plan.isFull || entry.leaves().isEmpty() || RegistryRecords.isPermanent(entry)) {
        registry.put(entry.key(), entry);
      }
    }
    Set<DocumentKey> purgedKeys = new HashSet<>();
    for (Document entry : changedEntries.values()) {
      Document previous = registry.get(entry.key());
      Document merged =
          previous != null && previous.leaves().isEmpty() && entry.leaves().isEmpty()
              ? RestoreMerge.mergeStates(previous, entry).state()
              : entry;
      registry.put(entry.key(), merged);
      if (previous == null || !merged.covers().equals(previous.covers())) {
        purgedKeys.add(entry.key());
      }
    }
    return purgedKeys;
  }

  /**
   * Reports a current version that a restore would silently omit, because {@code registry} has a
   * purge that the source lacks. Then {@code purges} gets only the source's covers of that key.
   */
  private void checkServedVersion(
      Version version, Map<DocumentKey, Document> registry, Map<DocumentKey, Document> purges)
      throws IOException {
    DocumentKey key = version.documentKey();
    Document entry = registry.get(key);
    Document changedEntry = changedEntries.get(key);
    if (entry == null || (changedEntry != null && entry.covers().equals(changedEntry.covers()))) {
      return;
    }
    try {
      Document state = packs.readState(version);
      Document sourceEntry =
          changedEntry != null ? changedEntry : RestoreMerge.createRegistryEntry(state);
      if (countUnpurgedLeaves(state, entry) < countUnpurgedLeaves(state, sourceEntry)) {
        Document ownPurges = sourceEntry.covers().isEmpty() ? null : sourceEntry;
        purges.compute(key, (_, _) -> ownPurges);
        if (plan.report.resolveForeignPurge(state)) {
          registry.compute(key, (_, _) -> ownPurges);
        }
      }
    } catch (DamagedObjectException damage) {
      plan.report.resolveDamage(version, damage);
    }
  }

  private static int countUnpurgedLeaves(Document state, Document entry) {
    return VersionPurger.listUnpurgedLeaves(state, RestoreMerge.mergeStates(entry, state)).size();
  }
}
