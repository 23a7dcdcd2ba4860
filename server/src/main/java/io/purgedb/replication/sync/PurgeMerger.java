package io.purgedb.replication.sync;

import io.purgedb.model.RuleRecords;
import io.purgedb.replication.copy.CopyWriter;
import io.purgedb.replication.copy.ShardCopy;
import io.purgedb.runtime.scheduler.WorkClass;
import io.purgedb.storage.PurgeRecord;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Applies the purge records of one page to a local copy. */
record PurgeMerger(CopyWriter writer, DocumentPuller puller) {
  /**
   * Merges the {@code records} that {@code copy} may lack, and completes with their number. Rules
   * are merged only after every cover.
   */
  CompletableFuture<Integer> applyPurges(
      ShardCopy copy, List<PurgeRecord> records, WorkClass workClass) {
    return applyCovers(copy, records, workClass)
        .thenCompose(
            coverCount ->
                mergeMissing(copy, selectRecords(records, true), workClass)
                    .thenApply(ruleCount -> coverCount + ruleCount));
  }

  /** As {@link #applyPurges}, without the rules. */
  CompletableFuture<Integer> applyCovers(
      ShardCopy copy, List<PurgeRecord> records, WorkClass workClass) {
    return mergeMissing(copy, selectRecords(records, false), workClass);
  }

  /** As {@link #applyPurges}, without the covers that name no order, on which no rule depends. */
  CompletableFuture<Integer> applyOrders(
      ShardCopy copy, List<PurgeRecord> records, WorkClass workClass) {
    return applyPurges(
        copy,
        records.stream()
            .filter(
                record ->
                    RuleRecords.isRule(record.state())
                        || !record.state().covers().orderIds().isEmpty())
            .toList(),
        workClass);
  }

  private static List<PurgeRecord> selectRecords(List<PurgeRecord> records, boolean isRule) {
    return records.stream().filter(record -> RuleRecords.isRule(record.state()) == isRule).toList();
  }

  private CompletableFuture<Integer> mergeMissing(
      ShardCopy copy, List<PurgeRecord> records, WorkClass workClass) {
    if (records.isEmpty()) {
      return CompletableFuture.completedFuture(0);
    }
    DigestComparison comparison = new DigestComparison(writer, copy);
    records.forEach(
        record -> comparison.addState(record.state().key(), record.state().computeDigest()));
    return comparison
        .findMissingIndexes()
        .thenCompose(
            indexes ->
                puller
                    .mergeInSlices(
                        indexes.stream().mapToObj(records::get).toList(),
                        record -> writer.merge(copy, record.state(), record.id()),
                        workClass)
                    .thenApply(_ -> indexes.cardinality()));
  }
}
