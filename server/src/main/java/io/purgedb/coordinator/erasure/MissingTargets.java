package io.purgedb.coordinator.erasure;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.purgedb.model.DiscardedHistory;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.rule.HoldSet;
import io.purgedb.rule.LegalHold;
import io.purgedb.runtime.Futures;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/**
 * Finds the retained targets of an order whose held revisions the database lacks, as after the
 * restore of an earlier backup. No copy refuses their purge, which would remove them from every
 * later backup. Thread-safe.
 */
final class MissingTargets {
  /** A read returns the bodies of the document. */
  private static final int MAX_CONCURRENT_READ_COUNT = 16;

  /** {@code idHashes} is sorted, and empty for a hold by content or partition. */
  private record NamedHold(String name, long[] idHashes) {}

  private record MissingTarget(long stateHash, List<String> holdNames) {}

  private final OrderResources resources;
  private final OrderRecords records;
  private final OrderRecord order;
  private final boolean isRestored;
  private final HoldSet currentHolds;
  private final List<NamedHold> holds;

  /** Whether no hold has ended since the last attempt, when each unpurged target had one. */
  private final boolean hasAllRecordedHolds;

  private final Set<Long> recordedStateHashes;
  private final Map<DocumentKey, MissingTarget> missingTargetsByKey = new ConcurrentSkipListMap<>();
  private final Set<Long> foundIdHashes = ConcurrentHashMap.newKeySet();
  private final Set<Long> coveredStateHashes = ConcurrentHashMap.newKeySet();
  private final Set<Long> revertedStateHashes = ConcurrentHashMap.newKeySet();
  private final Set<String> coveringHoldNames = ConcurrentHashMap.newKeySet();

  /** {@code isRestored} says whether a restore has brought {@code order} into the database. */
  MissingTargets(
      OrderResources resources, OrderRecords records, OrderRecord order, boolean isRestored) {
    this.resources = resources;
    this.records = records;
    this.order = order;
    this.isRestored = isRestored;
    currentHolds = records.getCurrentDatabase().getHolds();
    holds =
        currentHolds.listHolds().stream()
            .filter(this::mayCoverTarget)
            .map(MissingTargets::decodeHold)
            .toList();
    OrderRecord.Retention retention = order.getRetention();
    hasAllRecordedHolds =
        !retention.holdNames().isEmpty()
            && retention.holdNames().stream().allMatch(name -> currentHolds.findHold(name) != null);
    HoldFindings findings = retention.findings();
    recordedStateHashes = findings == null ? Set.of() : Set.copyOf(findings.missingStateHashes());
  }

  /**
   * No selector can be tested against a missing revision, so each hold counts that no attempt has
   * found to cover no target. A record from before feature level 6 has no such findings, but names
   * each hold that preceded the order and covers a target.
   */
  private boolean mayCoverTarget(LegalHold hold) {
    List<String> names = order.getRetention().holdNames();
    if (names.isEmpty()) {
      return isRestored;
    }
    HoldFindings findings = order.getRetention().findings();
    return names.contains(hold.name())
        || (findings == null
            ? Instant.parse(hold.createdAt()).toEpochMilli()
                >= OrderIds.getEpochMillis(order.getId())
            : Collections.binarySearch(findings.unrelatedHoldHashes(), hashHold(hold)) < 0);
  }

  /** A released name can be used again. */
  private long hashHold(LegalHold hold) {
    return hashText(hold.name() + " " + hold.createdAt());
  }

  /** Changes with each purge of the target, and with each restore of other leaves. */
  private long hashState(Document state) {
    return hashText(
        state.leaves().stream()
            .map(leaf -> leaf.revision().toString())
            .collect(
                Collectors.joining(
                    " ", state.key().low() + " " + state.covers().getRootEpoch() + " ", "")));
  }

  private long hashText(String text) {
    return DocumentKey.compute(records.database().hashKey(), text.getBytes(UTF_8)).low();
  }

  private static NamedHold decodeHold(LegalHold hold) {
    return new NamedHold(hold.name(), hold.scope().decodeIdHashes());
  }

  /** Returns {@code keys} without those that a hold may cover in a backup. */
  CompletableFuture<List<DocumentKey>> removeMissingKeys(List<DocumentKey> keys) {
    return visitStates(
            holds.isEmpty() ? List.of() : removeClassifiedKeys(keys), this::classifyState)
        .thenApply(_ -> removeClassifiedKeys(keys));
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

  private List<DocumentKey> removeClassifiedKeys(List<DocumentKey> keys) {
    return keys.stream().filter(key -> !missingTargetsByKey.containsKey(key)).toList();
  }

  private void classifyState(Document state) {
    if (state.covers().orderIds().contains(order.getRuleId())) {
      return;
    }
    long idHash = state.key().low();
    long stateHash = hashState(state);
    List<String> coveringNames = currentHolds.findHoldNames(state);
    coveringHoldNames.addAll(coveringNames);
    boolean isKnownMissing =
        recordedStateHashes.contains(stateHash)
            || (isRestored && hasAllRecordedHolds && coveringNames.isEmpty());
    boolean hasNoLeaf = state.leaves().isEmpty();
    boolean mayBeMissing =
        isKnownMissing || hasNoLeaf || isBelowHeldLeaf(state, stateHash, coveringNames);
    // Another order may have purged the target since its own hold ended.
    boolean mayBePurged =
        !isKnownMissing && hasNoLeaf && DiscardedHistory.hasPurges(state.covers());
    List<String> names =
        !mayBeMissing
            ? List.of()
            : holds.stream()
                .filter(
                    hold ->
                        hold.idHashes.length == 0
                            ? !mayBePurged
                            : Arrays.binarySearch(hold.idHashes, idHash) >= 0)
                .map(NamedHold::name)
                .toList();
    if (!names.isEmpty()) {
      missingTargetsByKey.put(state.key(), new MissingTarget(stateHash, names));
    } else if (!hasNoLeaf) {
      foundIdHashes.add(idHash);
      if (!coveringNames.isEmpty()) {
        coveredStateHashes.add(stateHash);
        if (DiscardedHistory.lacksLatestLeaf(state)) {
          revertedStateHashes.add(stateHash);
        }
      }
    }
  }

  /** A discarded leaf above {@code state} was not held if that restore preceded the order. */
  private boolean isBelowHeldLeaf(Document state, long stateHash, List<String> coveringNames) {
    HoldFindings findings = order.getRetention().findings();
    return isRestored
        && DiscardedHistory.lacksLatestLeaf(state)
        && (findings == null
            ? coveringNames.isEmpty()
            : Collections.binarySearch(findings.revertedStateHashes(), stateHash) < 0);
  }

  /**
   * Returns the removed keys of the targets that were found under another key. After a reshard, a
   * target has each key that its id can have. Call it after every shard's {@link
   * #removeMissingKeys}.
   */
  List<DocumentKey> listUnusedKeys() {
    return missingTargetsByKey.keySet().stream()
        .filter(key -> foundIdHashes.contains(key.low()))
        .toList();
  }

  /**
   * Returns the names of the holds of each missing target. Call it like {@link #listUnusedKeys}.
   */
  Map<DocumentKey, List<String>> collectHoldNames() {
    Set<Long> countedIdHashes = new HashSet<>(foundIdHashes);
    Map<DocumentKey, List<String>> holdNamesByKey = new TreeMap<>();
    missingTargetsByKey.forEach(
        (key, target) -> {
          if (countedIdHashes.add(key.low())) {
            holdNamesByKey.put(key, target.holdNames);
          }
        });
    return holdNamesByKey;
  }

  /**
   * Returns the recorded holds that cover no target, although other holds cover them all. Any of
   * those targets may lack a held revision. It returns none once a target was missing, because the
   * record may then name holds that never covered one. Call it like {@link #listUnusedKeys}.
   */
  List<String> listUnmatchedHoldNames() {
    return isRestored
            && hasAllRecordedHolds
            && recordedStateHashes.isEmpty()
            && !coveredStateHashes.isEmpty()
            && collectHoldNames().isEmpty()
        ? order.getRetention().holdNames().stream()
            .filter(name -> !coveringHoldNames.contains(name))
            .toList()
        : List.of();
  }

  /**
   * Call it after the purges.
   *
   * @param isUnrelated tests whether the hold of a name retains no target
   */
  HoldFindings createFindings(Predicate<String> isUnrelated) {
    List<Long> stateHashes = new ArrayList<>();
    missingTargetsByKey.forEach(
        (key, target) -> {
          if (!foundIdHashes.contains(key.low())) {
            stateHashes.add(target.stateHash);
          }
        });
    if (!listUnmatchedHoldNames().isEmpty()) {
      stateHashes.addAll(coveredStateHashes);
    }
    return new HoldFindings(
        currentHolds.listHolds().stream()
            .filter(hold -> hold.scope().idHashes().isEmpty() && isUnrelated.test(hold.name()))
            .map(this::hashHold)
            .toList(),
        stateHashes,
        List.copyOf(revertedStateHashes));
  }
}
