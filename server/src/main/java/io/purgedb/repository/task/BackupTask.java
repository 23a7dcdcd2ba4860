package io.purgedb.repository.task;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.model.Document;
import io.purgedb.model.RegistryRecords;
import io.purgedb.model.RuleId;
import io.purgedb.repository.Manifest;
import io.purgedb.repository.PurgeReport;
import io.purgedb.repository.ShardUpdate;
import io.purgedb.shard.ShardPosition;
import io.purgedb.shard.StateScan;
import io.purgedb.transfer.ShardScan;
import io.purgedb.transfer.StateSource;
import io.purgedb.users.UserDeletions;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import org.graalvm.polyglot.Context;
import org.jspecify.annotations.Nullable;

/**
 * Adds the changes of one shard to its table, and applies the purges to the earlier versions.
 *
 * @param previous the position of the previous backup, or null for a full one
 * @param shardRules the rules to test, or null if every version was tested against them
 */
public record BackupTask(
    Settings settings,
    int shardIndex,
    Manifest.@Nullable StoredObject previousTable,
    Manifest.@Nullable Shard previous,
    @Nullable EncodedRules shardRules)
    implements ShardTask<BackupTask.Result> {

  /** What the shards of one backup share. See {@link ShardUpdate.Plan} and {@link PurgeReport}. */
  public record Settings(
      String databaseName,
      long databaseId,
      byte[] hashKey,
      int revsLimit,
      int backupNumber,
      int oldestBackupNumber,
      boolean testsAllVersions,
      PurgeReport.Decisions decisions,
      List<Manifest.KeptVersion> keptVersions,
      Set<RuleId> standingOrderIds,
      EncodedRules allRules) {}

  public record Result(
      ShardUpdate.Result update, long changedCount, PurgeReport.Findings findings) {}

  /** No later scan returns these changes again, so it stores the states unfiltered. */
  @Override
  public Result runTask(Context context) throws IOException, InterruptedException {
    ShardUpdate.Plan plan = createPlan();
    StateSource source = context.cluster().openSource(settings.databaseName, settings.databaseId);
    long[] changedCount = {0};
    try (ShardUpdate update = new ShardUpdate(context.objects(), previousTable, plan)) {
      ShardScan.PageConsumer consumer =
          (_, states) -> {
            context.objects().memory().reserveVersions(states.size());
            long previousCount = changedCount[0];
            for (Document state : states) {
              // The preamble of each backup has all erasure records.
              if (!RegistryRecords.isErasureRecord(state)) {
                update.addState(state, source::readChunk);
                changedCount[0]++;
              }
            }
            context.progressListener().accept(changedCount[0] - previousCount);
          };
      ShardPosition since = previous == null ? ShardPosition.INITIAL : previous.toPosition();
      ShardPosition position =
          new ShardScan(source, shardIndex, StateScan.Scope.ALL, since, consumer).readPages();
      ShardUpdate.Result result =
          update.writeTable(
              position, shardRules == null ? null : shardRules.decodeRuleSet(settings.hashKey));
      return new Result(result, changedCount[0], plan.report().getFindings());
    }
  }

  private ShardUpdate.Plan createPlan() {
    PurgeReport report = new PurgeReport(settings.decisions);
    report.addKeptVersions(settings.keptVersions);
    report.setOrders(settings.standingOrderIds, settings.allRules.decodeRuleSet(settings.hashKey));
    return new ShardUpdate.Plan(
        settings.backupNumber,
        previous == null,
        settings.testsAllVersions,
        settings.oldestBackupNumber,
        this::finishPurge,
        report);
  }

  /** A purge of a user's winning leaf deletes the user, in every backup as in a restore. */
  private Document finishPurge(Document state, Document remainder) {
    return settings.databaseName.equals(DatabaseInfo.USER_DATABASE_NAME)
        ? UserDeletions.applyRestoredPurges(state, remainder, settings.revsLimit)
        : remainder;
  }
}
