package io.purgedb.cli;

import io.purgedb.admin.StopSafety;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** Exits with status 0 only if the given nodes can stop together. */
@Command(
    name = "safe-to-stop",
    description = "Check that each shard and the metadata keep a quorum without some nodes.")
final class SafeToStopCommand extends AdminCommand<StopSafety> {
  @Parameters(paramLabel = "NODE", arity = "1..*", description = "The ids of the nodes.")
  List<Integer> nodeIds = new ArrayList<>();

  SafeToStopCommand() {
    super(StopSafety.class);
  }

  @Override
  JsonNode sendRequest(ApiClient client) throws IOException, InterruptedException {
    return client.getJson(
        "/_cluster/safe_to_stop?nodes="
            + nodeIds.stream().map(String::valueOf).collect(Collectors.joining(",")));
  }

  @Override
  boolean isSuccessful(StopSafety safety) {
    return safety.isSafe();
  }

  @Override
  void printResult(StopSafety safety) {
    safety.reasons().forEach(System.out::println);
    printUnreachable(safety.unreachableNodes());
    System.out.println((safety.isSafe() ? "Safe" : "Not safe") + " to stop " + nodeIds + ".");
  }
}
