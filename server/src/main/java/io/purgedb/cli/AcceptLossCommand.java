package io.purgedb.cli;

import io.purgedb.coordinator.admin.AcceptedLoss;
import io.purgedb.node.ConfigException;
import java.io.IOException;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** Returns the damaged copies of a one-node cluster to service. */
@Command(
    name = "accept-loss",
    description = "Let the copies of a one-node cluster serve although they lost records.",
    footer = {
      "A document may then be missing or have an earlier revision, and a purge may be undone.",
      "Repeat the recent purges and erasure orders before clients return."
    })
final class AcceptLossCommand extends AdminCommand<AcceptedLoss> {
  @Option(
      names = "--confirm",
      required = true,
      description = "Confirm that the lost changes will never return.")
  boolean isConfirmed;

  AcceptLossCommand() {
    super(AcceptedLoss.class);
  }

  @Override
  JsonNode sendRequest(ApiClient client) throws IOException, InterruptedException {
    if (!isConfirmed) {
      throw new ConfigException("--confirm must be true");
    }
    return client.sendJson("POST", "/_cluster/accept_loss", Map.of());
  }

  @Override
  boolean isSuccessful(AcceptedLoss result) {
    return true;
  }

  @Override
  void printResult(AcceptedLoss result) {
    System.out.printf("%d copies returned to service.%n", result.copyCount());
  }
}
