package io.purgedb.cli;

import io.purgedb.coordinator.backup.RestoreMonitor;
import io.purgedb.coordinator.suppression.ErasedIds;
import io.purgedb.http.Json;
import io.purgedb.http.backup.BackupProtocol;
import io.purgedb.node.ConfigException;
import io.purgedb.shard.StateScan;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * Fills a staging database and publishes it. The registry goes first, so that no purged content
 * reaches a disk. A survivor's registry is merged again once it is frozen.
 */
@Command(
    name = "restore",
    description = "Restore a backup without the documents that were purged since.",
    footer = "It needs --replace if the database still exists, and otherwise --registry.")
final class RestoreCommand implements Callable<Integer> {
  private static final Duration POLL_PERIOD = Duration.ofMillis(100);

  @Mixin ConnectionOptions connection = new ConnectionOptions();

  @Parameters(paramLabel = "FILE", description = "The backup.")
  Path path = Path.of("");

  @Option(names = "--name", description = "The new name. Default: the name in the backup.")
  @Nullable String name;

  @Option(
      names = "--replace",
      description = "Replace the database that the backup came from. Its later writes are lost.")
  boolean replacesSurvivor;

  @Option(
      names = "--registry",
      paramLabel = "FILE",
      description = "The latest registry export or backup of the database.")
  @Nullable Path registryPath;

  @Option(
      names = "--confirm-registry-time",
      paramLabel = "TIME",
      description = "The time of --registry. It confirms that nothing was purged later.")
  @Nullable String confirmedTime;

  @Option(
      names = "--drop-ambiguous",
      description = "Omit the revisions that may be stemmed ancestors of purged ones.")
  boolean dropsAmbiguous;

  /**
   * Completes with 0 if the request that begins the restore was refused, and with null if its
   * outcome is unknown.
   */
  private final CompletableFuture<@Nullable Long> stagingId = new CompletableFuture<>();

  private final Map<String, Path> pathsByUnfinishedOrderId = new TreeMap<>();
  private final RegistryObserver observer = new RegistryObserver();
  private boolean isAborted;

  @Override
  public Integer call() throws IOException, InterruptedException {
    BackupFile.Frame headerFrame = BackupFile.verifyFile(path);
    if (headerFrame.type() != BackupFile.FrameType.BACKUP_HEADER) {
      throw new ConfigException(path + " is a registry export, not a backup");
    }
    BackupProtocol.Header header = decodeHeader(headerFrame);
    if (registryPath != null && !registryPath.equals(path)) {
      BackupFile.verifyFile(registryPath);
    }
    String targetName = name != null ? name : header.name();
    try (BackupFile.Reader backup = new BackupFile.Reader(path);
        BackupFile.Reader secondPass = new BackupFile.Reader(path);
        BackupFile.Reader registry =
            registryPath == null ? null : new BackupFile.Reader(registryPath);
        ApiClient client = connection.createClient()) {
      if (!Arrays.equals(backup.readHeader().payload(), headerFrame.payload())
          || !Arrays.equals(secondPass.readHeader().payload(), headerFrame.payload())) {
        throw new IOException(path + " changed while it was read");
      }
      BackupProtocol.Header registryHeader =
          registry == null ? null : decodeHeader(registry.readHeader());
      checkRegistry(header, registryHeader);
      NodeVersion.checkVersion(client);
      // The registry is the newer file, so its security object has the later revocations.
      byte[] beginBody =
          BackupProtocol.encodeBody(
              BackupProtocol.HEADER,
              registryHeader == null ? header : header.withSecurityOf(registryHeader));
      String beginPath =
          "/_restores?replace="
              + replacesSurvivor
              + "&name="
              + ApiClient.encodeComponent(targetName);
      if (!replacesSurvivor) {
        Retries.callWithRetries(
            () ->
                client.sendBytes(
                    "PUT",
                    "/_restores/deletion?name=" + ApiClient.encodeComponent(targetName),
                    beginBody));
      }
      long previousId = readStagingId(client, targetName);
      Thread abortHook = new Thread(() -> abortRestore(client, targetName, previousId));
      Runtime.getRuntime().addShutdownHook(abortHook);
      ExecutorService heartbeatExecutor = Executors.newVirtualThreadPerTaskExecutor();
      long entryCount;
      try {
        heartbeatExecutor.execute(() -> sendHeartbeats(client, targetName, previousId));
        StagingDatabase staging =
            new StagingDatabase(
                client,
                beginRestore(client, beginPath, beginBody, targetName),
                header.getBackupNumber(),
                new AtomicBoolean());
        entryCount = fillDatabase(staging, targetName, header, backup, secondPass, registry);
        if (staging.hasDroppedLeaves().get() && !dropsAmbiguous) {
          throw new ConfigException(
              "nothing was restored, because the documents above may have been purged; add --drop-ambiguous to restore the backup without those revisions");
        }
        staging.publishAs(targetName, replacesSurvivor);
      } catch (IOException | RuntimeException failure) {
        abortRestore(client, targetName, previousId);
        throw failure;
      } finally {
        heartbeatExecutor.shutdownNow();
        removeHook(abortHook);
      }
      System.out.printf(
          "Restored %s from %d entries of %s.%n", targetName, entryCount, header.time());
      resumeOrders(client, targetName);
      return 0;
    }
  }

  private long beginRestore(ApiClient client, String beginPath, byte[] body, String targetName)
      throws IOException, InterruptedException {
    try {
      long id = Json.parse(client.sendBytes("PUT", beginPath, body)).path(targetName).asLong(0);
      stagingId.complete(id);
      return id;
    } catch (ApiException error) {
      if (error.getStatus() < 500) {
        stagingId.complete(0L);
      }
      throw error;
    } finally {
      stagingId.complete(null);
    }
  }

  /** Returns 0 unless a restore into {@code targetName} is unfinished. */
  private static long readStagingId(ApiClient client, String targetName)
      throws IOException, InterruptedException {
    return Retries.callWithRetries(() -> client.getJson("/_restores")).path(targetName).asLong(0);
  }

  /**
   * Returns 0 if no restore began. The response to its first request follows a merge of any length.
   */
  private long resolveStagingId(ApiClient client, String targetName, long previousId)
      throws IOException, InterruptedException {
    while (true) {
      boolean hasRequestEnded = stagingId.isDone();
      Long knownId = stagingId.getNow(null);
      if (knownId != null) {
        return knownId;
      }
      long listedId = readStagingId(client, targetName);
      if (listedId > previousId) {
        return listedId;
      }
      if (hasRequestEnded) {
        return 0;
      }
      Thread.sleep(POLL_PERIOD);
    }
  }

  /**
   * Keeps the {@link RestoreMonitor} from aborting the restore, until the thread is interrupted.
   */
  private void sendHeartbeats(ApiClient client, String targetName, long previousId) {
    try {
      while (true) {
        try {
          new StagingDatabase(client, resolveStagingId(client, targetName, previousId))
              .sendStep("heartbeat");
        } catch (IOException _) {
          // A lasting failure also fails the next step of the restore.
        }
        Thread.sleep(RestoreMonitor.HEARTBEAT_PERIOD);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void resumeOrders(ApiClient client, String targetName)
      throws IOException, InterruptedException {
    for (String orderId : pathsByUnfinishedOrderId.keySet()) {
      String resumePath =
          "/" + ApiClient.encodeComponent(targetName) + "/_backup/resume/" + orderId;
      Retries.callWithRetries(() -> client.sendBytes("PUT", resumePath, new byte[0]));
      if (!observer.isOrderFinished(orderId)) {
        System.out.printf(
            "Erasure order %s was unfinished in %s. Submit it again if its receipt becomes failed.%n",
            orderId, pathsByUnfinishedOrderId.get(orderId));
      }
    }
  }

  private void checkRegistry(
      BackupProtocol.Header backup, BackupProtocol.@Nullable Header registry) {
    if (registry == null) {
      if (confirmedTime != null) {
        throw new ConfigException(
            "--confirm-registry-time needs --registry with the file of that time");
      }
      if (!replacesSurvivor) {
        throw new ConfigException(
            "a restore needs the purges since %s: use --replace if %s still exists, or else --registry with its latest registry export or backup"
                .formatted(backup.time(), backup.name()));
      }
    } else if (!Arrays.equals(registry.hashKey(), backup.hashKey())) {
      throw new ConfigException(
          "%s has another hash key than %s, so it belongs to another database"
              .formatted(registryPath, path));
    } else if (!replacesSurvivor && registry.time().isBefore(backup.time())) {
      throw new ConfigException(
          "%s of %s is older than the backup of %s; if nothing is newer, pass the backup as --registry"
              .formatted(registryPath, registry.time(), backup.time()));
    } else if ((!replacesSurvivor || confirmedTime != null)
        && !registry.time().toString().equals(confirmedTime)) {
      throw new ConfigException(
          "%s has the purges until %s, and a document that was purged later would return. If none was, add --confirm-registry-time %s"
              .formatted(registryPath, registry.time(), registry.time()));
    }
  }

  private long fillDatabase(
      StagingDatabase staging,
      String targetName,
      BackupProtocol.Header header,
      BackupFile.Reader backup,
      BackupFile.Reader secondPass,
      BackupFile.@Nullable Reader registry)
      throws IOException, InterruptedException {

    if (registry != null) {
      staging.loadRegistry(registry, observer);
      observer
          .listUnfinishedOrderIds()
          .forEach(id -> pathsByUnfinishedOrderId.put(id, Objects.requireNonNull(registryPath)));
    }
    RegistryObserver backupObserver = new RegistryObserver();
    BackupInventory inventory = new BackupInventory(targetName);
    if (header.getBackupNumber() == 0) {
      inventory.setEndNumber(ErasedIds.computeNumber(header.time()));
    }
    if (!replacesSurvivor) {
      long entryCount = staging.loadBackup(backup, backupObserver, inventory);
      staging.completeDocuments(inventory);
      return entryCount;
    }
    DatabaseScanner survivor = new DatabaseScanner(staging.client(), targetName);
    DatabaseScanner.PageConsumer mergePage =
        states -> staging.storeStates(observer.recordStates(states));
    survivor.scanStates(StateScan.Scope.REGISTRY, mergePage);
    int appliedStateCount = observer.getSuppressionStateCount();
    long entryCount = staging.loadBackup(backup, backupObserver, inventory);
    // A backup may hold an unfinished receipt and the later purge of its order's marker.
    backupObserver
        .listUnfinishedOrderIds()
        .forEach(id -> pathsByUnfinishedOrderId.putIfAbsent(id, path));
    System.err.println("Freezing " + targetName + " to merge its latest purges");
    staging.sendStep("freeze");
    survivor.scanStates(StateScan.Scope.REGISTRY_AND_HIDDEN, mergePage);
    if (observer.getSuppressionStateCount() > appliedStateCount) {
      System.err.println("Applying the selector orders that arrived during the restore");
      staging.recheckBackup(secondPass);
    }
    staging.completeDocuments(inventory);
    return entryCount;
  }

  /** Runs once, so that the main thread does not close the client under the shutdown hook. */
  private synchronized void abortRestore(ApiClient client, String targetName, long previousId) {
    if (isAborted) {
      return;
    }
    isAborted = true;
    try {
      long id = resolveStagingId(client, targetName, previousId);
      if (id != 0) {
        new StagingDatabase(client, id).sendStep("abort");
      }
    } catch (IOException | InterruptedException failure) {
      if (!(failure instanceof ApiException error && error.getStatus() == 404)) {
        System.err.println("purgedb: the restore is unfinished; run abort-restore " + targetName);
      }
    }
  }

  private static void removeHook(Thread hook) {
    try {
      Runtime.getRuntime().removeShutdownHook(hook);
    } catch (IllegalStateException shuttingDown) {
      // The hook is running.
    }
  }

  private static BackupProtocol.Header decodeHeader(BackupFile.Frame frame) {
    return BackupProtocol.decodeBody(BackupProtocol.HEADER, frame.payload());
  }
}
