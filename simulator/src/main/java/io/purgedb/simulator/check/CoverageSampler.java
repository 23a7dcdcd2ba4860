package io.purgedb.simulator.check;

import io.purgedb.replication.copy.CopyStatus;
import io.purgedb.simulator.cluster.Coverage.Event;
import io.purgedb.simulator.cluster.SimulatedCluster;
import io.purgedb.simulator.cluster.SimulatedCopy;
import io.purgedb.storage.PurgeCheckpoint;
import io.purgedb.storage.PurgeLog;
import io.purgedb.storage.ShardStore;
import io.purgedb.storage.segment.RegistryFiles;
import io.purgedb.storage.segment.StrippedSegments;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;

/** Counts the internal events of the copies, from the changes between two samples. */
final class CoverageSampler implements Checker {
  private record Sample(
      CopyStatus.State state,
      long floor,
      boolean isCompacting,
      long strippedBytes,
      RegistryFiles.Counts registry,
      List<String> expiredConsumers) {}

  private final SimulatedCluster cluster;
  private final IdentityHashMap<ShardStore, Sample> samples = new IdentityHashMap<>();

  CoverageSampler(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  @Override
  public void checkCopies(List<SimulatedCopy> copies) {
    for (SimulatedCopy copy : copies) {
      PurgeLog log = copy.store().getPurgeLog();
      List<String> expiredConsumers = new ArrayList<>(0);
      for (PurgeCheckpoint checkpoint : log.getCheckpoints()) {
        if (checkpoint.isExpired()) {
          expiredConsumers.add(checkpoint.consumer());
        }
      }
      Sample sample =
          new Sample(
              copy.status().state(),
              log.getFloor(),
              copy.worker().getStore().isCompacting(),
              StrippedSegments.getStrippedBytes(copy.worker().getStore()),
              RegistryFiles.getCounts(copy.store()),
              expiredConsumers);
      Sample previous = samples.put(copy.store(), sample);
      if (previous != null && !previous.equals(sample)) {
        cluster.trace(copy, sample);
        recordChanges(previous, sample);
      }
    }
  }

  private void recordChanges(Sample previous, Sample next) {
    for (String consumer : next.expiredConsumers()) {
      recordIf(
          !previous.expiredConsumers().contains(consumer),
          consumer.startsWith(PurgeCheckpoint.PEER_PREFIX)
              ? Event.PEER_EXPIRY
              : Event.INDEX_EXPIRY);
    }
    for (String consumer : previous.expiredConsumers()) {
      recordIf(
          consumer.startsWith(PurgeCheckpoint.PEER_PREFIX)
              && !next.expiredConsumers().contains(consumer),
          Event.RESEED);
    }
    if (previous.state() != next.state()) {
      recordIf(previous.state() == CopyStatus.State.RESEEDING, Event.REFUSAL_DURING_RESEED);
      recordIf(previous.state() == CopyStatus.State.RECOVERING, Event.RECOVERY);
    }
    recordIf(next.floor() > previous.floor(), Event.PURGE_LOG_TRUNCATION);
    recordIf(previous.isCompacting() && !next.isCompacting(), Event.SEGMENT_COMPACTION);
    recordIf(next.strippedBytes() > previous.strippedBytes(), Event.SEGMENT_STRIPPING);
    RegistryFiles.Counts before = previous.registry();
    RegistryFiles.Counts after = next.registry();
    recordIf(after.entryCount() > before.entryCount(), Event.REGISTRY_FLUSH);
    recordIf(
        after.entryCount() >= before.entryCount()
            && after.largestEntryCount() > before.largestEntryCount()
            && before.entryCount() > 0
            && after.fileCount() <= before.fileCount(),
        Event.REGISTRY_MERGE);
    recordIf(after.keyCount() < before.keyCount(), Event.COLD_KEY_CHANGE);
  }

  private void recordIf(boolean condition, Event event) {
    if (condition) {
      cluster.coverage.record(event);
    }
  }
}
