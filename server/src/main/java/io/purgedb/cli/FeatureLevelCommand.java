package io.purgedb.cli;

import io.purgedb.cluster.FeatureLevelService.NodeLevels;
import io.purgedb.cluster.FeatureLevelService.Report;
import java.io.IOException;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** Shows or raises the cluster's feature level. */
@Command(name = "feature-level", description = "Show the feature level, or finish an upgrade.")
final class FeatureLevelCommand extends AdminCommand<Report> {
  @Option(
      names = "--raise",
      description =
          "Start to use the new release's formats. No node can be rolled back afterwards.")
  boolean raisesLevel;

  FeatureLevelCommand() {
    super(Report.class);
  }

  @Override
  JsonNode sendRequest(ApiClient client) throws IOException, InterruptedException {
    return raisesLevel
        ? client.sendJson("POST", "/_cluster/feature_level/raise", Map.of())
        : client.getJson("/_cluster/feature_level");
  }

  @Override
  boolean isSuccessful(Report report) {
    return report.nodes().stream().allMatch(node -> node.levels() != null);
  }

  @Override
  void printResult(Report report) {
    System.out.println("The cluster has feature level " + report.level() + ".");
    for (NodeLevels node : report.nodes()) {
      System.out.println(
          "Node "
              + node.id()
              + (node.levels() == null ? " is unreachable." : " supports " + node.levels() + "."));
    }
  }
}
