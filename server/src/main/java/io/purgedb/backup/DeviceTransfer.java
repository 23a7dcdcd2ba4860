package io.purgedb.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.shard.StateScan;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Carries the registered devices to the successor of a database, because they still hold its
 * records, and receipts count them.
 */
record DeviceTransfer(BackupContext context) {
  CompletableFuture<Boolean> hasDevices(List<StateReader.Source> sources) {
    return scanDevices(
            sources,
            (_, devices) ->
                completedFuture(
                    devices.stream()
                        .flatMap(device -> device.leaves().stream())
                        .allMatch(leaf -> leaf.isDeleted())))
        .thenApply(hasNone -> !hasNone);
  }

  /** {@code target} has the hash key and the shard count of {@code sources}. */
  CompletableFuture<Boolean> copyDevices(List<StateReader.Source> sources, DatabaseInfo target) {
    return scanDevices(
        sources,
        (_, devices) -> context.writer().storeStates(target, devices).thenApply(_ -> true));
  }

  private CompletableFuture<Boolean> scanDevices(
      List<StateReader.Source> sources, StateReader.PageVisitor visitor) {
    return context.reader().scanSources(sources, StateScan.Scope.DEVICES, visitor);
  }
}
