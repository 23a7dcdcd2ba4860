package io.purgedb.cli;

import io.purgedb.admin.LossResult;
import io.purgedb.node.ConfigException;
import java.io.IOException;
import java.util.Map;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** Tells the surviving nodes to stop waiting for a node whose disk is gone. */
@Command(
    name = "declare-lost",
    description = "Let recovering copies and metadata voters continue without a node.",
    footer = {
      "It is refused if another copy of one of the node's shards lost data or does not answer.",
      "The node can then rejoin only with an empty data directory."
    })
final class DeclareLostCommand extends AdminCommand<LossResult> {
  @Parameters(paramLabel = "NODE", description = "The id of the lost node.")
  int nodeId;

  @Option(
      names = "--confirm",
      required = true,
      description = "Confirm that the node's disk will never return.")
  boolean isConfirmed;

  @Option(
      names = "--accept-loss",
      description =
          "Continue although saved writes may be lost and purged documents may come back.")
  boolean acceptsLoss;

  @Option(
      names = "--confirm-stopped",
      description = "Confirm that the lost nodes are stopped, and do not wait for their leases.")
  boolean areLostNodesStopped;

  DeclareLostCommand() {
    super(LossResult.class);
  }

  @Override
  JsonNode sendRequest(ApiClient client) throws IOException, InterruptedException {
    if (!isConfirmed) {
      throw new ConfigException("--confirm must be true");
    }

    String path =
        "/_cluster/declare_lost?node=%d&accept_loss=%s&confirm_stopped=%s"
            .formatted(nodeId, acceptsLoss, areLostNodesStopped);
    // Status 409 means that the node has returned, which must end the wait.
    return FenceRetries.callUntilFenced(() -> client.sendJson("POST", path, Map.of()), Set.of(503));
  }

  @Override
  boolean isSuccessful(LossResult result) {
    return result.unreachableNodes().isEmpty();
  }

  @Override
  void printResult(LossResult result) {
    System.out.printf(
        "%d copies and the metadata voters %s stopped waiting for node %d.%n",
        result.releasedCopyCount(), result.releasedVoters(), nodeId);
    if (result.warning() != null) {
      System.out.println(result.warning());
    }
    printUnreachable(result.unreachableNodes());
  }
}
