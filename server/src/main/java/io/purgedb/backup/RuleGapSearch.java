package io.purgedb.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.coordinator.job.JobSource;
import io.purgedb.erasure.RuleGap;
import io.purgedb.runtime.Futures;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Closes the gaps in the rules of partitions, once for each serving database after the start of a
 * node. Release 0.5.0 kept such a rule in only some children of a split shard.
 */
final class RuleGapSearch implements JobSource {
  static final String KIND = "rule_gaps";

  private final BackupContext context;
  private final Set<Long> checkedDatabaseIds = new HashSet<>();

  RuleGapSearch(BackupContext context) {
    this.context = context;
  }

  /** The check stores no job, so it runs beside the search, which repeats it after a failure. */
  @Override
  public CompletableFuture<List<String>> listUnfinishedJobs(
      DatabaseInfo database, @Nullable String beforeName, int limit) {
    if (database.getState().isServing() && checkedDatabaseIds.add(database.id())) {
      new RuleGaps(context.reader(), context.writer())
          .findPartitionGaps(database)
          .thenCompose(gaps -> repairGaps(database, gaps))
          .exceptionallyAsync(
              _ -> {
                checkedDatabaseIds.remove(database.id());
                return null;
              },
              context.loop());
    }
    return completedFuture(List.of());
  }

  @Override
  public boolean resumeJob(DatabaseInfo database, String name) {
    return false;
  }

  /** Attempts every gap, and fails if one remains. */
  private CompletableFuture<Void> repairGaps(DatabaseInfo database, List<RuleGap> gaps) {
    List<CompletableFuture<?>> repairs = new ArrayList<>();
    return Futures.runInSequence(
            gaps,
            gap -> {
              CompletableFuture<?> repair = context.erasures().repairRule(database, gap);
              repairs.add(repair);
              return repair.exceptionally(_ -> null);
            })
        .thenCompose(_ -> Futures.awaitAll(repairs));
  }
}
