package io.purgedb.cli;

import static io.purgedb.cli.TextTable.formatBytes;
import static io.purgedb.cli.TextTable.formatCount;
import static io.purgedb.cli.TextTable.formatSeconds;

import io.purgedb.admin.AdminJson;
import io.purgedb.admin.CheckpointFilter;
import io.purgedb.admin.CheckpointListing;
import io.purgedb.admin.CheckpointReport;
import io.purgedb.admin.ExpiryResult;
import java.io.IOException;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** Lists and expires the purge checkpoints of the whole cluster. */
@Command(
    name = "checkpoints",
    description = "List or expire purge checkpoints.",
    subcommands = {CheckpointsCommand.ListCommand.class, CheckpointsCommand.ExpireCommand.class})
final class CheckpointsCommand {
  /** The options that select checkpoints. */
  static final class FilterOptions {
    @Option(names = "--database", paramLabel = "NAME", description = "Only in this database.")
    @Nullable String database;

    @Option(names = "--shard", paramLabel = "INDEX", description = "Only in this shard.")
    @Nullable Integer shard;

    @Option(names = "--node", paramLabel = "ID", description = "Only in the logs on this node.")
    @Nullable Integer node;

    @Option(
        names = "--consumer",
        paramLabel = "NAME",
        description = "Only this consumer, such as index/7 or external/warehouse.")
    @Nullable String consumer;

    @Option(
        names = "--consumer-node",
        paramLabel = "ID",
        description = "Only what this node pins on its peers.")
    @Nullable Integer consumerNode;

    String formatQuery() {
      JsonNode filter =
          AdminJson.MAPPER.valueToTree(
              new CheckpointFilter(database, shard, node, consumer, consumerNode));
      return filter
          .propertyStream()
          .filter(entry -> !entry.getValue().isNull())
          .map(
              entry ->
                  entry.getKey() + "=" + ApiClient.encodeComponent(entry.getValue().asString()))
          .collect(Collectors.joining("&"));
    }
  }

  @Command(name = "list", description = "Show the totals of each consumer and node.")
  static final class ListCommand extends AdminCommand<CheckpointListing> {
    @Mixin FilterOptions filter = new FilterOptions();

    @Option(names = "--all", description = "Also show each checkpoint.")
    boolean printsRows;

    ListCommand() {
      super(CheckpointListing.class);
    }

    @Override
    JsonNode sendRequest(ApiClient client) throws IOException, InterruptedException {
      return client.getJson(
          "/_cluster/checkpoints?summary_only="
              + !(printsRows || printsJson)
              + "&"
              + filter.formatQuery());
    }

    @Override
    boolean isSuccessful(CheckpointListing listing) {
      return true;
    }

    @Override
    void printResult(CheckpointListing listing) {
      TextTable rows =
          new TextTable(
              "DATABASE", "SHARD", "NODE", "CONSUMER", "STATE", "SEQUENCE", "LAG", "PINNED", "AGE");
      for (CheckpointReport each : listing.checkpoints()) {
        rows.addRow(
            each.database(),
            each.shard(),
            each.node(),
            each.consumer()
                + (each.consumerNode() == null ? "" : " (node " + each.consumerNode() + ")"),
            AdminJson.formatConstant(each.state()),
            each.sequence(),
            formatCount(each.lag()),
            formatBytes(each.pinnedBytes()),
            formatSeconds(each.ageSeconds()));
      }
      rows.printRows();
      TextTable summary =
          new TextTable(
              "CONSUMER",
              "DATABASE",
              "NODE",
              "CHECKPOINTS",
              "LAGGING",
              "EXPIRED",
              "LAG",
              "PINNED",
              "STALLED");
      for (CheckpointListing.Summary each : listing.summary()) {
        summary.addRow(
            each.consumer(),
            Objects.requireNonNullElse(each.database(), "all"),
            each.node(),
            each.checkpointCount(),
            each.laggingCount(),
            each.expiredCount(),
            formatCount(each.lag()),
            formatBytes(each.pinnedBytes()),
            formatSeconds(each.maxStalledSeconds()));
      }
      summary.printRows();
      if (listing.summary().isEmpty()) {
        System.out.println("No checkpoint matches.");
      }
      printUnreachable(listing.unreachableNodes());
    }
  }

  @Command(
      name = "expire",
      description = "Expire checkpoints, so that their consumer must reseed.",
      footer = "--consumer or --consumer-node is required.")
  static final class ExpireCommand extends AdminCommand<ExpiryResult> {
    @Mixin FilterOptions filter = new FilterOptions();

    ExpireCommand() {
      super(ExpiryResult.class);
    }

    @Override
    JsonNode sendRequest(ApiClient client) throws IOException, InterruptedException {
      return client.sendJson(
          "POST", "/_cluster/checkpoints/expire?" + filter.formatQuery(), Map.of());
    }

    @Override
    boolean isSuccessful(ExpiryResult result) {
      return result.refusals().isEmpty() && result.unreachableNodes().isEmpty();
    }

    @Override
    void printResult(ExpiryResult result) {
      TextTable table = new TextTable("DATABASE", "SHARD", "NODE", "CONSUMER", "REFUSAL");
      for (ExpiryResult.Refusal each : result.refusals()) {
        table.addRow(
            each.database(),
            each.shard(),
            each.node(),
            each.consumer(),
            Objects.requireNonNullElse(each.database(), "all"),
            each.reason());
      }
      table.printRows();
      System.out.printf(
          "Expired %d checkpoint(s); %d already expired; %d refused.%n",
          result.expiredCount(), result.alreadyExpiredCount(), result.refusals().size());
      printUnreachable(result.unreachableNodes());
    }
  }
}
