package io.purgedb.cli;

import io.purgedb.cluster.lifecycle.RestorePhase;
import io.purgedb.http.Json;
import io.purgedb.http.backup.BackupProtocol;
import io.purgedb.node.ConfigException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** Uploads a backup to the restore job of a cluster, and reports its result. */
@Command(
    name = "restore",
    description = "Restore a backup without the documents that were purged since.",
    footer = "It needs --replace if the database still exists, and otherwise --registry.")
final class RestoreCommand implements Callable<Integer> {

  @Mixin ConnectionOptions connection = new ConnectionOptions();

  @Parameters(paramLabel = "FILE", description = "The backup.")
  Path path = Path.of("");

  @Option(names = "--name", description = "The new name. Default: the name in the backup.")
  @Nullable String name;

  @Option(
      names = "--replace",
      description = "Replace the database that the backup came from. Its later writes are lost.")
  boolean replacesDatabase;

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
      names = "--keep",
      paramLabel = "FILE",
      description =
          "Restore the listed conflicts and ambiguous documents, as new revisions. One id on each line.")
  @Nullable Path keepPath;

  @Option(
      names = {"--drop-unresolved", "--drop-ambiguous"},
      description = "Omit the conflicts and ambiguous revisions that --keep does not list.")
  boolean dropsUnresolved;

  /** Identifies this restore, even if the response to its first request is lost. */
  private final String instanceId = UUID.randomUUID().toString();

  private volatile boolean needsAbort;
  private volatile boolean isUploaded;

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
    Set<String> keepIds = keepPath == null ? Set.of() : RestoreReport.readIds(keepPath);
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

      if (!replacesDatabase) {
        Retries.callWithRetries(
            () ->
                client.sendBytes(
                    "PUT",
                    "/_restores/deletion?name=" + ApiClient.encodeComponent(targetName),
                    beginBody));
      }
      Thread abortHook = new Thread(() -> abortRestore(client, targetName));
      Runtime.getRuntime().addShutdownHook(abortHook);
      try {
        RestoreClient restore = beginRestore(client, targetName, beginBody);
        restore.waitWhileInPhase(RestorePhase.MERGING_REGISTRY);
        RestoreReport report = new RestoreReport();
        BackupUploader uploader = new BackupUploader(restore, keepIds, report);
        if (registry != null && !path.equals(registryPath)) {
          uploader.uploadRegistry(registry);
        }
        uploader.uploadRegistry(backup);
        restore.sendRequest("finish_registry");

        long entryCount = uploader.uploadDocuments(secondPass);
        report.printDocuments(keepIds);
        if (report.hasUnresolvedDocuments() && !dropsUnresolved) {
          throw new ConfigException(
              "nothing was restored, because the documents above may have been purged; list those to restore in --keep FILE, and add --drop-unresolved (or --drop-ambiguous) to omit the others");
        }
        JsonNode orderIds = restore.sendRequest("unfinished_orders");
        finishRestore(restore);
        System.out.printf(
            "Restored %s from %d entries of %s.%n", targetName, entryCount, header.time());
        for (JsonNode orderId : orderIds) {
          System.out.printf(
              "Erasure order %s was unfinished. Submit it again if its receipt becomes failed.%n",
              orderId.asString());
        }
        return 0;
      } finally {
        abortRestore(client, targetName);
        removeHook(abortHook);
      }
    }
  }

  /** The shutdown hook waits for this request, so that it finds the staging database. */
  private synchronized RestoreClient beginRestore(ApiClient client, String targetName, byte[] body)
      throws IOException, InterruptedException {
    String beginPath =
        "/_restores?name=%s&replace=%b&drop_unresolved=%b&instance=%s"
            .formatted(
                ApiClient.encodeComponent(targetName),
                replacesDatabase,
                dropsUnresolved,
                instanceId);
    needsAbort = true;
    byte[] response = Retries.callWithRetries(() -> client.sendBytes("PUT", beginPath, body));
    return new RestoreClient(client, Json.parse(response).required(targetName).asLong());
  }

  private void finishRestore(RestoreClient restore) throws IOException, InterruptedException {
    isUploaded = true;
    restore.sendRequest("finish");
    restore.waitWhileInPhase(RestorePhase.FREEZING, RestorePhase.COMPLETING);
    needsAbort = false;
    restore.sendRequest("confirm");
  }

  private void checkRegistry(
      BackupProtocol.Header backup, BackupProtocol.@Nullable Header registry) {
    if (registry == null) {
      if (confirmedTime != null) {
        throw new ConfigException(
            "--confirm-registry-time needs --registry with the file of that time");
      }
      if (!replacesDatabase) {
        throw new ConfigException(
            "a restore needs the purges since %s: use --replace if %s still exists, or else --registry with its latest registry export or backup"
                .formatted(backup.time(), backup.name()));
      }
    } else if (!Arrays.equals(registry.hashKey(), backup.hashKey())) {
      throw new ConfigException(
          "%s has another hash key than %s, so it belongs to another database"
              .formatted(registryPath, path));
    } else if (!replacesDatabase && registry.time().isBefore(backup.time())) {
      throw new ConfigException(
          "%s of %s is older than the backup of %s; if nothing is newer, pass the backup as --registry"
              .formatted(registryPath, registry.time(), backup.time()));
    } else if ((!replacesDatabase || confirmedTime != null)
        && !registry.time().toString().equals(confirmedTime)) {
      throw new ConfigException(
          "%s has the purges until %s, and a document that was purged later would return. If none was, add --confirm-registry-time %s"
              .formatted(registryPath, registry.time(), registry.time()));
    }
  }

  /** Runs once, so that the main thread does not close the client under the shutdown hook. */
  private synchronized void abortRestore(ApiClient client, String targetName) {
    if (!needsAbort) {
      return;
    }
    needsAbort = false;
    try {
      JsonNode id =
          Retries.callWithRetries(() -> client.getJson("/_restores?instance=" + instanceId))
              .path(targetName);
      if (id.isNumber()) {
        new RestoreClient(client, id.asLong()).sendRequest("abort");
        return;
      }
    } catch (IOException | InterruptedException _) {
      System.err.println("purgedb: the restore may be unfinished; run abort-restore " + targetName);
    }
    if (isUploaded) {
      System.err.println(
          "purgedb: the upload was complete, so the cluster may have finished the restore");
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
