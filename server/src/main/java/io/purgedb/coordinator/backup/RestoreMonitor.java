package io.purgedb.coordinator.backup;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.MetadataService;
import io.purgedb.cluster.RestoreRules;
import io.purgedb.runtime.EventLoop;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Aborts a restore whose command has stopped its heartbeats, because it blocks erasure orders and
 * may have frozen its survivor. An abort is always safe, so only availability depends on the clock.
 */
public final class RestoreMonitor {
  public static final Duration HEARTBEAT_PERIOD = Duration.ofSeconds(15);

  private static final Logger LOGGER = LoggerFactory.getLogger(RestoreMonitor.class);

  /** Counts checks instead of time, so that a pause of this node adds nothing. */
  private static final int MAX_CHECK_COUNT = 20;

  private final BackupService backups;
  private final MetadataService metadata;
  private Map<String, Integer> checkCountsByHeartbeat = Map.of();

  public RestoreMonitor(BackupService backups, MetadataService metadata) {
    this.backups = backups;
    this.metadata = metadata;
  }

  public void scheduleChecks(EventLoop loop) {
    loop.execute(() -> loop.scheduleRepeatedly(HEARTBEAT_PERIOD.toNanos(), this::checkRestores));
  }

  private void checkRestores() {
    Map<String, Integer> checkCounts = new HashMap<>();
    for (DatabaseInfo staging : RestoreRules.listStagingDatabases(metadata.getCurrent())) {
      String heartbeat = getHeartbeat(staging);
      int checkCount = checkCountsByHeartbeat.getOrDefault(heartbeat, 0) + 1;
      if (checkCount <= MAX_CHECK_COUNT) {
        checkCounts.put(heartbeat, checkCount);
      } else {
        abortIfUnchanged(staging.id(), heartbeat);
      }
    }
    checkCountsByHeartbeat = checkCounts;
  }

  /** The creation of {@code staging} counts as its first heartbeat. */
  private static String getHeartbeat(DatabaseInfo staging) {
    return staging
        .properties()
        .getOrDefault(RestoreRules.HEARTBEAT_PROPERTY, Long.toString(staging.id()));
  }

  /** After a failure, the count starts again. */
  private void abortIfUnchanged(long stagingId, String heartbeat) {
    metadata
        .readLatest()
        .thenAccept(
            state -> {
              DatabaseInfo staging = RestoreRules.getStagingDatabase(state, stagingId);
              if (heartbeat.equals(getHeartbeat(staging))) {
                LOGGER.warn("Aborting restore {}, whose command sends no heartbeat", stagingId);
                backups.abortRestore(staging);
              }
            });
  }
}
