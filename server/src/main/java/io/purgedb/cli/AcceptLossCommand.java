package io.purgedb.cli;

import io.purgedb.admin.AcceptedLoss;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** Returns the shards that lost saved changes to service. */
@Command(
    name = "accept-loss",
    description = "Let shards serve although they may have lost saved changes.",
    footer = {
      "A document may then be missing or have an earlier revision, and a purge may be undone.",
      "Without --confirm, the command names the shards, changes nothing and exits with status 1."
    })
final class AcceptLossCommand extends AdminCommand<AcceptedLoss> {

  @Option(names = "--confirm", description = "Confirm that the lost changes will never return.")
  boolean isConfirmed;

  @Option(
      names = "--database",
      paramLabel = "NAME",
      description = "Only the shards of this database.")
  @Nullable String database;

  @Option(
      names = "--metadata-from",
      paramLabel = "NODE",
      description = "If the metadata has diverged, keep the history of this node.")
  @Nullable Integer metadataNodeId;

  @Option(
      names = "--confirm-stopped",
      description = "Confirm that the lost nodes are stopped, and do not wait for their leases.")
  boolean areLostNodesStopped;

  AcceptLossCommand() {
    super(AcceptedLoss.class);
  }

  @Override
  JsonNode sendRequest(ApiClient client) throws IOException, InterruptedException {
    String filter =
        database == null ? "" : "&database=" + URLEncoder.encode(database, StandardCharsets.UTF_8);
    String source = metadataNodeId == null ? "" : "&metadata_from=" + metadataNodeId;
    String path =
        "/_cluster/accept_loss?dry_run=%s&confirm_stopped=%s%s%s"
            .formatted(!isConfirmed, areLostNodesStopped, filter, source);
    return FenceRetries.callUntilFenced(() -> client.sendJson("POST", path, Map.of()));
  }

  @Override
  boolean isSuccessful(AcceptedLoss result) {
    return isConfirmed;
  }

  @Override
  void printResult(AcceptedLoss result) {
    System.out.println(
        Objects.requireNonNullElse(
            result.warning(), "No shard refuses service because of a loss."));
    if (isConfirmed) {
      System.out.printf("%d copies returned to service.%n", result.copyCount());
    } else {
      System.out.println("Nothing was changed without --confirm.");
    }
  }
}
