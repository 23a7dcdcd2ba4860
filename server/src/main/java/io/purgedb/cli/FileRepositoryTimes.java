package io.purgedb.cli;

import io.purgedb.backup.AuditedOrders;
import io.purgedb.cluster.RepositoryProperties;
import io.purgedb.http.backup.BackupProtocol.Header;
import io.purgedb.runtime.encryption.WrappingKey;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;

/**
 * A backup and its registry file may come from different clusters. A repository that one of them
 * lists then lacks the orders that only the other has.
 */
record FileRepositoryTimes(
    Path backupPath, Path registryPath, Header registryHeader, List<WrappingKey> keys) {
  /** Returns {@code merged}, the header of both files, with times that precede those orders. */
  Header limitTimes(Header merged) throws IOException, InterruptedException {
    List<String> names =
        merged.properties().keySet().stream()
            .filter(name -> name.startsWith(RepositoryProperties.PREFIX))
            .toList();
    if (names.isEmpty()) {
      return merged;
    }
    AuditedOrders backup = readOrders(backupPath);
    AuditedOrders registry = readOrders(registryPath);
    Header limited = merged;
    for (String name : names) {
      long limit =
          registryHeader.properties().containsKey(name)
              ? backup.computeTimeLimit(registry)
              : registry.computeTimeLimit(backup);
      if (limit < Long.parseLong(Objects.requireNonNull(merged.properties().get(name)))) {
        limited = limited.withProperty(name, Long.toString(limit));
      }
    }
    return limited;
  }

  private AuditedOrders readOrders(Path path) throws IOException, InterruptedException {
    AuditedOrders orders = new AuditedOrders();
    try (BackupFile.Reader reader = new BackupFile.Reader(path, keys)) {
      reader.readHeader();
      reader.readFrames(frame -> orders.addReceipts(frame.listStates()));
    }
    return orders;
  }
}
