package io.purgedb.index.feed;

import io.purgedb.index.feed.ManagedIndex.FedCopy;
import io.purgedb.index.segment.IndexAudit;
import io.purgedb.index.segment.IndexResources;
import io.purgedb.runtime.Futures;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Reads the postings of one index for its audits. The copies share the index's files, and a read
 * decodes all of them, so a verification that goes through the copies in shard order gets the
 * audits of the following copies from the same read.
 */
public final class AuditReader {
  private static final long RETENTION_NANOS = TimeUnit.MINUTES.toNanos(3);

  private final IndexResources resources;
  private final ManagedIndex index;

  /** The audits that were started ahead of their request, all for the run {@link #lastRunId}. */
  private final Map<FedCopy, CompletableFuture<IndexAudit>> preparedAudits = new HashMap<>();

  private int lastRunId;

  AuditReader(IndexResources resources, ManagedIndex index) {
    this.resources = resources;
    this.index = index;
  }

  /** See {@code IndexQueries#startAudit}. */
  public CompletableFuture<IndexAudit> startAudit(
      FedCopy fed, int firstOrdinal, int endOrdinal, int runId) {
    if (runId != lastRunId) {
      lastRunId = runId;
      preparedAudits.clear();
    }
    CompletableFuture<IndexAudit> prepared = firstOrdinal == 0 ? preparedAudits.remove(fed) : null;
    if (prepared != null) {
      return prepared;
    }
    Map<FedCopy, IndexAudit> audits = new LinkedHashMap<>();
    audits.put(fed, createAudit(fed, firstOrdinal, endOrdinal));
    if (runId != 0 && firstOrdinal == 0) {
      addFollowingCopies(audits, fed, IndexAudit.MAX_ORDINAL_COUNT - endOrdinal);
    }
    Map<FedCopy, CompletableFuture<Void>> waits = new LinkedHashMap<>();
    audits.keySet().forEach(copy -> waits.put(copy, copy.feeder().awaitCurrent(true)));
    CompletableFuture<?> read =
        Futures.collectAll(List.copyOf(waits.values()))
            .handle((_, _) -> List.copyOf(audits.values()))
            .thenCompose(index.segments::readForAudits);
    waits.forEach(
        (copy, wait) -> {
          IndexAudit audit = Objects.requireNonNull(audits.get(copy));
          preparedAudits.put(copy, wait.thenCompose(_ -> read).thenApply(_ -> audit));
        });
    scheduleRelease(audits.keySet().stream().toList(), runId);
    return Objects.requireNonNull(preparedAudits.remove(fed));
  }

  private void addFollowingCopies(Map<FedCopy, IndexAudit> audits, FedCopy first, int maxCount) {
    List<FedCopy> following =
        index.copies.stream()
            .filter(copy -> copy.member().shard > first.member().shard)
            .sorted(Comparator.comparingInt(copy -> copy.member().shard))
            .toList();
    int remainingCount = maxCount;
    for (FedCopy copy : following) {
      int ordinalCount = copy.member().copy.getOrdinalCount();
      remainingCount -= ordinalCount;
      if (remainingCount < 0 || preparedAudits.containsKey(copy)) {
        return;
      }
      audits.put(copy, createAudit(copy, 0, ordinalCount));
    }
  }

  private IndexAudit createAudit(FedCopy fed, int firstOrdinal, int endOrdinal) {
    return new IndexAudit(resources.loop, fed.member(), index.analyzer, firstOrdinal, endOrdinal);
  }

  private void scheduleRelease(List<FedCopy> copies, int runId) {
    resources.loop.schedule(
        RETENTION_NANOS,
        () -> {
          if (runId == lastRunId) {
            copies.forEach(preparedAudits::remove);
          }
        });
  }
}
