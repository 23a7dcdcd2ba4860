package io.purgedb.cli;

import static io.purgedb.cli.TextTable.formatBytes;
import static io.purgedb.cli.TextTable.formatCount;
import static io.purgedb.cli.TextTable.formatSeconds;

import io.purgedb.admin.AdminJson;
import io.purgedb.admin.ClusterStatus;
import io.purgedb.admin.Convergence;
import io.purgedb.admin.CopyReport;
import io.purgedb.admin.EncryptionReport;
import io.purgedb.admin.WaitingMove;
import io.purgedb.cluster.load.LoadReport;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import tools.jackson.databind.JsonNode;

/** Prints {@code GET /_cluster/status}. */
@Command(name = "status", description = "Show the nodes, copies, catch-up, indexes and disks.")
final class StatusCommand extends AdminCommand<ClusterStatus> {
  /** The copies of one node that are out of service for one reason. */
  private record Condition(int node, String database, String state, String reason) {}

  StatusCommand() {
    super(ClusterStatus.class);
  }

  @Override
  JsonNode sendRequest(ApiClient client) throws IOException, InterruptedException {
    return client.getJson("/_cluster/status");
  }

  @Override
  boolean isSuccessful(ClusterStatus status) {
    return true;
  }

  @Override
  void printResult(ClusterStatus status) {
    printNodes(status.nodes());
    printLoads(status.nodes());
    printEncryption(status.nodes());
    TextTable databases =
        new TextTable("DATABASE", "SHARDS", "COPIES", "MOVES", "SHARDS WITHOUT QUORUM");
    for (ClusterStatus.Database each : status.databases()) {
      databases.addRow(
          each.name(),
          each.placement().size(),
          formatStates(each.copies()),
          each.moveCount(),
          each.shardsWithoutQuorum().size());
    }
    databases.printRows();
    printConditions(status.copies());
    printWaitingMoves(status.waitingMoves());
    printUnreachable(status.unreachableNodes());
    if (!status.hasMetadataMajority()) {
      System.out.println("The metadata voters have no majority.");
    }
    System.out.println(
        status.isConverged() ? "The cluster has converged." : "The cluster has not converged.");
  }

  private static void printNodes(List<ClusterStatus.Node> nodes) {
    TextTable states =
        new TextTable(
            "NODE", "HOST", "ZONE", "MEMBERSHIP", "STATE", "METADATA", "COPIES", "INDEXES");
    TextTable sizes =
        new TextTable(
            "NODE",
            "DOCUMENTS",
            "REGISTRY",
            "PURGE LOG",
            "LIVE DATA",
            "LOG FILES",
            "INDEX FILES",
            "DISK FREE");
    TextTable catchUp =
        new TextTable(
            "NODE",
            "CATCH-UP PENDING",
            "RATE/S",
            "LIMIT/S",
            "ELAPSED",
            "REMAINING",
            "LAST TIME TO CONVERGE");
    for (ClusterStatus.Node node : nodes) {
      ClusterStatus.Totals totals = node.totals();
      String zone = node.zone().isEmpty() ? "-" : node.zone();
      String membership = AdminJson.formatConstant(node.membership());
      if (totals == null) {
        states.addRow(node.id(), node.host(), zone, membership, "unreachable");
        continue;
      }
      states.addRow(
          node.id(),
          node.host(),
          zone,
          membership,
          totals.acceptsWrites() ? "up" : "disk full",
          AdminJson.formatConstant(totals.voterState()),
          formatStates(totals.copies()),
          formatStates(totals.indexes()));
      sizes.addRow(
          node.id(),
          formatCount(totals.documentCount()),
          formatCount(totals.registryCount()),
          formatCount(totals.purgeLogCount()) + " (" + formatBytes(totals.purgeLogBytes()) + ")",
          formatBytes(totals.liveBytes()),
          formatBytes(totals.logBytes()),
          formatBytes(totals.indexBytes()),
          formatBytes(totals.freeBytes()));
      Convergence convergence = totals.convergence();
      if (convergence.elapsedSeconds() != null || convergence.lastDurationSeconds() != null) {
        catchUp.addRow(
            node.id(),
            formatCount(convergence.pendingCount()),
            formatCount(convergence.rate()),
            formatCount(convergence.rateLimit()),
            formatSeconds(convergence.elapsedSeconds()),
            formatSeconds(convergence.estimatedSeconds()),
            formatSeconds(convergence.lastDurationSeconds()));
      }
    }
    states.printRows();
    sizes.printRows();
    catchUp.printRows();
  }

  /** Prints nothing unless a node is slow or has a reduced weight. */
  private static void printLoads(List<ClusterStatus.Node> nodes) {
    TextTable table =
        new TextTable("NODE", "SLOW", "WEIGHT", "CPU WAIT", "DISK SYNC", "ROUND TRIP");
    boolean hasAffectedNode = false;
    for (ClusterStatus.Node node : nodes) {
      ClusterStatus.Load load = node.load();
      if (load != null) {
        hasAffectedNode |= load.slowResource() != null || load.weight() < LoadReport.FULL_WEIGHT;
        table.addRow(
            node.id(),
            load.slowResource() == null ? "-" : AdminJson.formatConstant(load.slowResource()),
            load.weight(),
            formatMicros(load.delays().loopMicros()),
            formatMicros(load.delays().syncMicros()),
            formatMicros(load.delays().roundTripMicros()));
      }
    }
    if (hasAffectedNode) {
      table.printRows();
    }
  }

  private static String formatMicros(int micros) {
    return String.format(Locale.ROOT, "%.1f ms", micros / 1e3);
  }

  private static void printEncryption(List<ClusterStatus.Node> nodes) {
    TextTable table = new TextTable("NODE", "ENCRYPTION", "KEY ID", "PLAINTEXT LEFT");
    for (ClusterStatus.Node node : nodes) {
      ClusterStatus.Totals totals = node.totals();
      if (totals == null) {
        continue;
      }
      EncryptionReport report = totals.encryption();
      if (report == null) {
        table.addRow(node.id(), "off", "-", "all");
      } else if (!report.isActive()) {
        table.addRow(node.id(), "awaits feature level 7", formatKeyId(report), "all");
      } else {
        String state = report.plaintextBytes() == 0 ? "complete" : "in progress";
        table.addRow(node.id(), state, formatKeyId(report), formatBytes(report.plaintextBytes()));
      }
    }
    table.printRows();
  }

  private static String formatKeyId(EncryptionReport report) {
    return Objects.requireNonNullElse(report.keyId(), "changing");
  }

  private static void printConditions(List<CopyReport> copies) {
    Map<Condition, Integer> counts = new LinkedHashMap<>();
    for (CopyReport copy : copies) {
      String reason = copy.reason();
      if (reason != null) {
        String state = AdminJson.formatConstant(copy.state());
        counts.merge(new Condition(copy.node(), copy.database(), state, reason), 1, Integer::sum);
      }
    }
    TextTable table = new TextTable("NODE", "DATABASE", "COPIES", "STATE", "REASON");
    counts.forEach(
        (each, count) ->
            table.addRow(each.node(), each.database(), count, each.state(), each.reason()));
    table.printRows();
  }

  private static void printWaitingMoves(List<WaitingMove> moves) {
    TextTable table = new TextTable("DATABASE", "SHARD", "FROM", "TO", "MOVE WAITS FOR CONSUMER");
    for (WaitingMove move : moves) {
      table.addRow(
          move.database(),
          move.shard(),
          move.from(),
          move.to(),
          String.join(", ", move.consumers()));
    }
    table.printRows();
  }

  private static String formatStates(Map<String, Long> counts) {
    return counts.isEmpty()
        ? "0"
        : counts.entrySet().stream()
            .map(entry -> entry.getValue() + " " + entry.getKey())
            .collect(Collectors.joining(", "));
  }
}
