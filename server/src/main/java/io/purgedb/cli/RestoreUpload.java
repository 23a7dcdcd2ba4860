package io.purgedb.cli;

import io.purgedb.admin.AdminJson;
import io.purgedb.cluster.lifecycle.RestorePhase;
import io.purgedb.erasure.RestoredOrders.ErasedSelector;
import io.purgedb.http.Json;
import io.purgedb.http.backup.BackupProtocol;
import io.purgedb.model.Partition;
import io.purgedb.node.ConfigException;
import io.purgedb.repository.task.ClusterAccess;
import io.purgedb.repository.task.EncodedRules;
import io.purgedb.repository.task.RestoreTarget;
import io.purgedb.rule.Rule;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** Uploads a backup to the restore job of a cluster, and reports its result. */
final class RestoreUpload {
  /** Uploads the documents of the backup. The restore is discarded if it throws. */
  @FunctionalInterface
  interface DocumentUpload {
    List<RestoreTarget.Result> uploadDocuments(RestoreTarget target, ClusterAccess cluster)
        throws IOException, InterruptedException;
  }

  @Mixin ConnectionOptions connection = new ConnectionOptions();
  @Mixin ErasedSelectorOptions erasedSelectors = new ErasedSelectorOptions();

  @Option(names = "--name", description = "The new name. Default: the name in the backup.")
  @Nullable String name;

  @Option(
      names = "--replace",
      description = "Replace the database that the backup came from. Its later writes are lost.")
  boolean replacesDatabase;

  @Option(
      names = "--confirm-registry-time",
      paramLabel = "TIME",
      description =
          "The time of the latest known purges. It confirms that nothing was purged later.")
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

  @Option(
      names = "--confirm-stopped",
      description = "Confirm that the lost nodes of the deleted database are stopped.")
  boolean areLostNodesStopped;

  /** Identifies this restore, even if the response to its first request is lost. */
  private final String instanceId = UUID.randomUUID().toString();

  private volatile boolean needsAbort;
  private volatile boolean isUploaded;

  /** {@code partition} is the only one in {@code documents}, or null. */
  void restoreDatabase(
      BackupProtocol.Header header,
      List<RestoreSource> sources,
      DocumentUpload documents,
      @Nullable Partition partition)
      throws IOException, InterruptedException {
    Set<String> keepIds = keepPath == null ? Set.of() : RestoreReport.readIds(keepPath);
    String targetName = name != null ? name : header.name();
    try (ApiClient client = connection.createClient()) {
      NodeVersion.checkVersion(client);
      byte[] beginBody = BackupProtocol.encodeBody(BackupProtocol.HEADER, header);
      if (!replacesDatabase) {
        String path =
            "/_restores/deletion?name=%s&confirm_stopped=%b"
                .formatted(ApiClient.encodeComponent(targetName), areLostNodesStopped);
        FenceRetries.callUntilFenced(
            () -> Retries.callWithRetries(() -> client.sendBytes("PUT", path, beginBody)));
      }
      Thread abortHook = new Thread(() -> abortRestore(client, targetName));
      Runtime.getRuntime().addShutdownHook(abortHook);
      try {
        RestoreClient restore = beginRestore(client, targetName, beginBody);
        restore.waitWhileInPhase(RestorePhase.MERGING_REGISTRY);
        RestoreReport report = new RestoreReport();
        BackupUploader uploader = new BackupUploader(restore, header.hashKey());
        for (RestoreSource source : sources) {
          source.uploadRegistry(uploader, header.time());
        }
        restore.sendRequest("finish_registry");

        ErasedSelector[] laterOrders =
            AdminJson.MAPPER.readValue(
                restore.sendRequest("later_orders", encodeOrderRequest(header, Set.of())),
                ErasedSelector[].class);
        List<Rule> erasedRules =
            erasedSelectors.createRules(header.hashKey(), List.of(laterOrders), partition);
        RestoreTarget target =
            new RestoreTarget(
                restore.id(),
                header.hashKey(),
                uploader.getShardCount(),
                keepIds,
                EncodedRules.encodeRules(erasedRules));
        long entryCount = 0;
        for (RestoreTarget.Result result :
            documents.uploadDocuments(target, new HttpClusterAccess(client))) {
          entryCount += result.entryCount();
          result.batchResults().forEach(report::addResult);
        }
        report.printDocuments(keepIds);
        if (report.hasUnresolvedDocuments() && !dropsUnresolved) {
          throw new ConfigException(
              "nothing was restored, because the documents above may have been purged; list those to restore in --keep FILE, and add --drop-unresolved (or --drop-ambiguous) to omit the others");
        }
        Set<String> idsWithHistory = new TreeSet<>();
        for (RestoreSource source : sources) {
          idsWithHistory.addAll(source.uploadHistory(uploader));
        }
        JsonNode orderIds = restore.sendRequest("unfinished_orders");
        JsonNode repeatedIds =
            Json.parse(
                restore.sendRequest("repeated_orders", encodeOrderRequest(header, idsWithHistory)));
        finishRestore(restore);
        // Standard output has only unresolved ids, because it may be redirected to a keep file.
        System.err.printf(
            "Restored %s from %d entries of %s.%n", targetName, entryCount, header.time());
        for (JsonNode orderId : orderIds) {
          System.err.printf(
              "Erasure order %s was unfinished. Submit it again if its receipt becomes failed.%n",
              orderId.asString());
        }
        repeatedIds.forEachEntry(
            (releasedId, newId) ->
                System.err.printf(
                    "The released erasure order %s stands again as %s, for replicated revisions only. Release that before devices connect if they may hold later records that match.%n",
                    releasedId, newId.asString()));
      } finally {
        abortRestore(client, targetName);
        removeHook(abortHook);
      }
    }
  }

  private static byte[] encodeOrderRequest(
      BackupProtocol.Header header, Set<String> idsWithHistory) {
    return AdminJson.MAPPER.writeValueAsBytes(
        Map.of(
            "backup_time_millis",
            header.time().toEpochMilli(),
            "orders_with_history",
            idsWithHistory));
  }

  /** {@code sourceName} holds the purges until the time of {@code registry}. */
  void checkConfirmedTime(String sourceName, BackupProtocol.Header registry) {
    if ((!replacesDatabase || confirmedTime != null)
        && !registry.time().toString().equals(confirmedTime)) {
      throw new ConfigException(
          "%s has the purges until %s, and a document that was purged later would return. If none was, add --confirm-registry-time %s"
              .formatted(sourceName, registry.time(), registry.time()));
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
    restore.waitWhileInPhase(
        RestorePhase.FREEZING, RestorePhase.COMPLETING, RestorePhase.PUBLISHING);
    needsAbort = false;
    restore.sendRequest("confirm");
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
}
