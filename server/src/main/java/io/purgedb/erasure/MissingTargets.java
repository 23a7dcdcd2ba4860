package io.purgedb.erasure;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.model.DiscardedHistory;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.HeldLeaf;
import io.purgedb.rule.DeferredTargets;
import io.purgedb.rule.HoldSet;
import io.purgedb.rule.LegalHold;
import io.purgedb.runtime.Futures;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Records the held leaves of an order's deferred targets, and finds the targets that lack one, as
 * after the restore of an earlier backup. The order retains those while a hold may cover the
 * missing leaf, because its purge would remove that leaf from every later backup. Thread-safe.
 */
final class MissingTargets {
  /** A read returns the bodies of the document. */
  private static final int MAX_CONCURRENT_READ_COUNT = 16;

  /** {@code idHashes} is sorted, and empty for a hold by content or partition. */
  private record IndexedHold(LegalHold hold, long[] idHashes) {}

  /** {@code lacksLeaf} is false if only the lack of a record makes the target count as missing. */
  private record MissingTarget(List<String> holdNames, boolean lacksLeaf) {}

  private final OrderResources resources;
  private final OrderRecords records;
  private final OrderRecord order;
  private final boolean isRestored;
  private final HoldSet currentHolds;
  private final List<IndexedHold> relatedHolds;
  private final Map<DocumentKey, MissingTarget> missingTargetsByKey = new ConcurrentSkipListMap<>();
  private final Map<Long, DocumentKey> storedKeysByIdHash = new ConcurrentHashMap<>();

  /** {@code isRestored} says whether a restore has brought {@code order} into the database. */
  MissingTargets(
      OrderResources resources, OrderRecords records, OrderRecord order, boolean isRestored) {
    this.resources = resources;
    this.records = records;
    this.order = order;
    this.isRestored = isRestored;
    currentHolds = records.getCurrentDatabase().getHolds();
    relatedHolds =
        currentHolds.listHolds().stream()
            .filter(this::mayCoverTarget)
            .map(hold -> new IndexedHold(hold, hold.scope().decodeIdHashes()))
            .toList();
  }

  /**
   * No selector can be tested against a missing revision, so each hold counts that no attempt has
   * found to cover no target.
   */
  private boolean mayCoverTarget(LegalHold hold) {
    HoldFindings findings = order.getRetention().findings();
    return findings == null
        || order.getRetention().holdNames().contains(hold.name())
        || Collections.binarySearch(findings.unrelatedHoldHashes(), hashHold(hold)) < 0;
  }

  /** A released name can be used again. */
  private long hashHold(LegalHold hold) {
    byte[] text = (hold.name() + " " + hold.createdAt()).getBytes(UTF_8);
    return DocumentKey.compute(records.database().hashKey(), text).low();
  }

  /**
   * Returns the keys of the {@code targets} that a restored order must defer without an attempt to
   * purge them: those that it has deferred before, and those that lack their latest leaf.
   */
  CompletableFuture<Set<DocumentKey>> selectKeysToDefer(List<Target> targets) {
    if (!isRestored || relatedHolds.isEmpty()) {
      return completedFuture(Set.of());
    }
    Set<DocumentKey> keys = ConcurrentHashMap.newKeySet();
    Set<Long> intactIdHashes = ConcurrentHashMap.newKeySet();
    return visitStates(
            targets.stream().filter(Target::wasStored).map(Target::key).toList(),
            state -> {
              if (DiscardedHistory.lacksUnpurgedLeaf(state)) {
                keys.add(state.key());
              } else {
                intactIdHashes.add(state.key().low());
              }
            })
        .thenCompose(
            _ ->
                resources.readRules(
                    records.database(), order.submission().listRuleShards(), order.getRuleId()))
        .thenApply(
            rules -> {
              keys.removeIf(key -> intactIdHashes.contains(key.low()));
              Set<DocumentKey> deferredKeys = new HashSet<>();
              rules.forEach(rule -> deferredKeys.addAll(rule.deferredTargets().keys()));
              targets.stream().map(Target::key).filter(deferredKeys::contains).forEach(keys::add);
              return keys;
            });
  }

  /**
   * Classifies the {@code targets} of one shard, and returns the held leaves that are not recorded
   * yet.
   */
  CompletableFuture<List<HeldLeaf>> classifyTargets(DeferredTargets targets) {
    Queue<HeldLeaf> newLeaves = new ConcurrentLinkedQueue<>();
    return visitStates(
            currentHolds.isEmpty() ? List.of() : targets.keys(),
            state -> newLeaves.addAll(classifyState(state, targets)))
        .thenApply(_ -> List.copyOf(newLeaves));
  }

  private CompletableFuture<Void> visitStates(List<DocumentKey> keys, Consumer<Document> visitor) {
    return Futures.runInSequence(
        keys.stream().gather(Gatherers.windowFixed(MAX_CONCURRENT_READ_COUNT)).toList(),
        group ->
            Futures.awaitAll(
                group.stream()
                    .map(
                        key ->
                            resources
                                .rules()
                                .readTarget(records.database().getShard(key), key)
                                .thenAccept(visitor))
                    .toList()));
  }

  /** Returns the leaves of {@code state} to record. */
  private List<HeldLeaf> classifyState(Document state, DeferredTargets targets) {
    if (state.covers().orderIds().contains(order.getRuleId())) {
      return List.of();
    }
    if (!state.leaves().isEmpty()) {
      storedKeysByIdHash.put(state.key().low(), state.key());
    }
    List<HeldLeaf> recorded = targets.findHeldLeaves(state.key().low());
    boolean isHeld = currentHolds.coversDocument(state);
    boolean isMissing =
        recorded.isEmpty()
            ? mayBeMissingWithoutRecord(state, targets, isHeld)
            : HeldLeaf.lacksAnyLeaf(state, recorded);
    List<String> names = isMissing ? findHoldNames(state) : List.of();
    if (!names.isEmpty()) {
      missingTargetsByKey.put(
          state.key(), new MissingTarget(names, !recorded.isEmpty() || !isHeld));
    }
    // A first record of the restored leaves would make the target look intact.
    return isHeld && !(isMissing && recorded.isEmpty())
        ? HeldLeaf.listLeaves(state).stream()
            .filter(leaf -> Collections.binarySearch(recorded, leaf) < 0)
            .toList()
        : List.of();
  }

  /**
   * A restored target without a record, as below feature level 7, counts as missing, unless this is
   * its order's first attempt and a hold covers it. A forced promotion can only lack a whole
   * target.
   */
  private boolean mayBeMissingWithoutRecord(
      Document state, DeferredTargets targets, boolean isHeld) {
    if (targets.missingIdHashes().contains(state.key().low())) {
      return true;
    }
    boolean lacksLeaf = DiscardedHistory.lacksUnpurgedLeaf(state);
    return isRestored
        ? lacksLeaf || !isHeld || targets.outlastsRelease() || order.retainsTargets()
        : lacksLeaf && state.leaves().isEmpty() && !order.getRetention().holdNames().isEmpty();
  }

  /** Returns the holds that cover {@code state}, or that may cover a missing leaf of it. */
  private List<String> findHoldNames(Document state) {
    return Stream.concat(
            relatedHolds.stream()
                .filter(
                    related ->
                        related.idHashes.length > 0
                            ? Arrays.binarySearch(related.idHashes, state.key().low()) >= 0
                            : currentHolds.mayIncludePartitionOf(related.hold, state))
                .map(related -> related.hold.name()),
            currentHolds.findHoldNames(state).stream())
        .distinct()
        .toList();
  }

  /** Call it after {@link #classifyTargets} of the shard of {@code key}. */
  boolean isMissing(DocumentKey key) {
    return missingTargetsByKey.containsKey(key);
  }

  /**
   * Returns the missing keys of the targets that are stored under another key. After a reshard, a
   * target has each key that its id can have. Call it after every shard's {@link #classifyTargets}.
   */
  List<DocumentKey> listUnusedKeys() {
    return missingTargetsByKey.keySet().stream().filter(this::isUnusedKey).toList();
  }

  private boolean isUnusedKey(DocumentKey key) {
    return !storedKeysByIdHash.getOrDefault(key.low(), key).equals(key);
  }

  /** Returns the holds of each missing target. Call it like {@link #listUnusedKeys}. */
  Map<DocumentKey, List<String>> collectHoldNames() {
    Map<DocumentKey, List<String>> holdNamesByKey = new TreeMap<>();
    missingTargetsByKey.forEach(
        (key, target) -> {
          if (!isUnusedKey(key)) {
            holdNamesByKey.put(key, target.holdNames);
          }
        });
    return holdNamesByKey;
  }

  /**
   * Returns the keys for {@link DeferredTargets#createMissing}. Call it like {@link
   * #listUnusedKeys}.
   */
  List<DocumentKey> listKeysToMark() {
    return missingTargetsByKey.entrySet().stream()
        .filter(entry -> entry.getValue().lacksLeaf && !isUnusedKey(entry.getKey()))
        .map(Map.Entry::getKey)
        .toList();
  }

  /**
   * Call it after the purges.
   *
   * @param isUnrelated tests whether the hold of a name retains no target
   */
  HoldFindings createFindings(Predicate<String> isUnrelated) {
    return new HoldFindings(
        currentHolds.listHolds().stream()
            .filter(hold -> hold.scope().idHashes().isEmpty() && isUnrelated.test(hold.name()))
            .map(this::hashHold)
            .toList(),
        List.of(),
        List.of());
  }
}
