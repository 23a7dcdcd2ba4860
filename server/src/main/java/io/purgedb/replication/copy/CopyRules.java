package io.purgedb.replication.copy;

import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Mutation;
import io.purgedb.model.RuleRecords;
import io.purgedb.rule.IncomingRevision;
import io.purgedb.rule.RefusedWrites;
import io.purgedb.rule.Rule;
import io.purgedb.rule.RuleAdmission;
import io.purgedb.rule.RuleCodec;
import io.purgedb.rule.RuleIndex;
import io.purgedb.rule.RuleSet;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.Futures;
import io.purgedb.runtime.scheduler.WorkClass;
import io.purgedb.storage.ShardStore;
import io.purgedb.storage.Store;
import io.purgedb.storage.UnreadableRecords;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * The erasure rules of one copy, and the keys that have a pending leaf. Each rule is one of the
 * store's {@link RuleRecords}, and each change of it appends a purge record that holds the rule.
 * The copy is inactive until its rules are loaded.
 */
public final class CopyRules {
  private static final int LOAD_BATCH_COUNT = 64;
  private static final long UNREADABLE_RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final ShardCopy copy;
  private final EventLoop loop;
  private final RuleSet ruleSet;
  private final FieldHistory fieldHistory;
  private final Set<DocumentKey> pendingKeys = new LinkedHashSet<>(0);
  private final RefusedWrites refusedWrites = new RefusedWrites();
  private boolean isLoaded;
  private long filteredChangeCount;

  /** Whether a pending leaf may be older than the latest change of a rule. */
  boolean hasOutdatedPendingLeaf;

  /** Requires the store of {@code copy}. */
  CopyRules(ShardCopy copy, RuleIndex index, EventLoop loop) {
    this.copy = copy;
    this.loop = loop;
    ruleSet = new RuleSet(index);
    fieldHistory = new FieldHistory(copy.store, index.getScanner());
    List<DocumentKey> ruleKeys = new ArrayList<>();
    for (int ordinal = 0; ordinal < copy.store.getOrdinalCount(); ordinal++) {
      int flags = copy.store.getFlags(ordinal);
      if ((flags & ShardStore.IS_RULE) != 0) {
        ruleKeys.add(copy.store.getKey(ordinal));
      } else if ((flags & ShardStore.HAS_PENDING) != 0) {
        pendingKeys.add(copy.store.getKey(ordinal));
      }
    }
    hasOutdatedPendingLeaf = !pendingKeys.isEmpty();
    isLoaded = ruleKeys.isEmpty();
    if (!isLoaded) {
      // A load may report damage, whose listener must find the constructed copy.
      loop.execute(WorkClass.QUERY, () -> loadRules(ruleKeys));
    }
  }

  private void loadRules(List<DocumentKey> keys) {
    if (keys.isEmpty()) {
      isLoaded = true;
      copy.recordChange();
      return;
    }
    int batchCount = Math.min(keys.size(), LOAD_BATCH_COUNT);
    Futures.awaitAll(keys.subList(0, batchCount).stream().map(this::loadRule).toList())
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                loop.halt(failure);
              } else {
                loop.execute(
                    WorkClass.QUERY, () -> loadRules(keys.subList(batchCount, keys.size())));
              }
            });
  }

  /**
   * Skips a damaged record, which starts a recovery that fetches the rule from the peers. An
   * unreadable one starts none, so the copy refuses service until it is readable or damaged.
   */
  private CompletableFuture<Boolean> loadRule(DocumentKey key) {
    return copy.store
        .load(key, false)
        .thenApply(
            record ->
                RuleRecords.isRule(record) && ruleSet.mergeRule(RuleCodec.decodeRecord(record)))
        .exceptionallyCompose(
            failure -> {
              DatabaseException.requireStatus(failure, 503);
              return UnreadableRecords.isUnreadable(failure)
                  ? loop.delay(UNREADABLE_RETRY_NANOS).thenCompose(_ -> loadRule(key))
                  : CompletableFuture.completedFuture(false);
            });
  }

  public boolean isLoaded() {
    return isLoaded;
  }

  /** Returns the rules, including unsynced changes. Only {@link CopyWriter} may change them. */
  public RuleSet getRuleSet() {
    return ruleSet;
  }

  public RefusedWrites getRefusedWrites() {
    return refusedWrites;
  }

  public FieldHistory getFieldHistory() {
    return fieldHistory;
  }

  /**
   * Stores the current state of {@code key} again, in the log of {@code store}, and lets the eraser
   * overwrite its earlier records.
   */
  public CompletableFuture<Void> eraseHistory(Store store, DocumentKey key) {
    return store
        .awaitAllocation(copy.store.getRecordSizeBytes(key))
        .thenCompose(_ -> copy.store.load(key, false))
        .thenCompose(
            document -> {
              CopyWriter.checkActive(copy);
              if (!store.hasReadySpace(copy.store.getRecordSizeBytes(key))) {
                throw Refusals.createCopyUnavailable(
                    "The log of shard " + copy.getShard() + " has no space.");
              }
              if (!document.leaves().isEmpty()) {
                copy.unsyncedChanges.putDocument(
                    document, document, FieldHistory.RECORD_ID, true, () -> {});
              }
              return copy.store.awaitSync();
            });
  }

  public RuleAdmission getAdmission() {
    return new RuleAdmission(ruleSet);
  }

  /**
   * Returns whether the copy may store {@code mutation} of {@code document} in this task.
   *
   * @param testedRuleDigest the rule digest of the proposer when it tested {@code mutation}. It
   *     must be the copy's own if that can no longer test a rule
   */
  public boolean permitsProposal(Document document, Mutation mutation, long testedRuleDigest) {
    boolean needsProposerTest =
        ruleSet.hasErasedSelector()
            && mutation instanceof Mutation.AddLeaf
            && IncomingRevision.isSelectable(mutation.id());
    return (!needsProposerTest || testedRuleDigest == ruleSet.getRuleDigest())
        && getAdmission().findRefusal(document, mutation) == null
        && !copy.holds.forbidsMutation(document, mutation);
  }

  public boolean hasPendingLeaf(DocumentKey key) {
    return !pendingKeys.isEmpty() && pendingKeys.contains(key);
  }

  /** Returns a view of the keys whose state has a pending leaf. */
  public Set<DocumentKey> getPendingKeys() {
    return Collections.unmodifiableSet(pendingKeys);
  }

  /**
   * Counts the changes in this process that dropped a leaf by a rule, or involved a pending one.
   */
  public long getFilteredChangeCount() {
    return filteredChangeCount;
  }

  /** Records that {@code next} has become the state of its key. */
  void recordChange(Document next, boolean hasDroppedLeaf) {
    boolean wasPending = pendingKeys.remove(next.key());
    boolean isPending = next.hasPendingLeaf() && pendingKeys.add(next.key());
    if (wasPending || isPending || hasDroppedLeaf) {
      filteredChangeCount++;
    }
  }

  /** Merges {@code rule} into the rule set and the store. */
  void mergeRule(Rule rule) {
    Rule previous = ruleSet.findRule(rule.id());
    if (ruleSet.mergeRule(rule)) {
      Document next = RuleCodec.encodeRecord(previous == null ? rule : previous.mergeRule(rule));
      putRecord(
          previous != null && hasFlag(next.key(), ShardStore.IS_RULE)
              ? RuleCodec.encodeRecord(previous)
              : Document.createAbsent(next.key()),
          next);
      hasOutdatedPendingLeaf |= !pendingKeys.isEmpty();
    }
  }

  /** Follows a loss of records: in a later task, stores the lost rules again from memory. */
  void scheduleRepair() {
    if (ruleSet.getStateDigest() == 0 && pendingKeys.isEmpty()) {
      return;
    }
    loop.execute(
        () -> {
          pendingKeys.removeIf(key -> !hasFlag(key, ShardStore.HAS_PENDING));
          for (Rule rule : copy.isClosed() ? List.<Rule>of() : ruleSet.listRules()) {
            DocumentKey key = RuleRecords.computeKey(rule.id());
            if (!hasFlag(key, ShardStore.IS_RULE)) {
              putRecord(Document.createAbsent(key), RuleCodec.encodeRecord(rule));
            }
          }
        });
  }

  private boolean hasFlag(DocumentKey key, int flag) {
    int ordinal = copy.store.findOrdinal(key);
    return ordinal >= 0 && (copy.store.getFlags(ordinal) & flag) != 0;
  }

  /** The purge record replicates the rule, and erases a plain selector of {@code previous}. */
  private void putRecord(Document previous, Document next) {
    copy.unsyncedChanges.putDocument(previous, next, next.id(), true, () -> {});
  }
}
