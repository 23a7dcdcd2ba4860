package io.purgedb.cli;

import io.purgedb.admin.AdminJson;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** A command that sends one administrative request, and prints its result as text or as JSON. */
abstract class AdminCommand<T> implements Callable<Integer> {
  @Mixin ConnectionOptions connection = new ConnectionOptions();

  @Option(names = "--json", description = "Print the response of the HTTP API.")
  boolean printsJson;

  private final Class<T> resultType;

  AdminCommand(Class<T> resultType) {
    this.resultType = resultType;
  }

  abstract JsonNode sendRequest(ApiClient client) throws IOException, InterruptedException;

  abstract void printResult(T result);

  /** Returns whether the command exits with status 0. */
  abstract boolean isSuccessful(T result);

  @Override
  public final Integer call() throws IOException, InterruptedException {
    try (ApiClient client = connection.createClient()) {
      JsonNode response = sendRequest(client);
      T result = AdminJson.MAPPER.treeToValue(response, resultType);
      if (printsJson) {
        System.out.println(response.toPrettyString());
      } else {
        printResult(result);
      }
      return isSuccessful(result) ? 0 : PurgeDbCommand.FAILURE_EXIT_CODE;
    }
  }

  static void printUnreachable(List<Integer> nodeIds) {
    if (!nodeIds.isEmpty()) {
      System.out.println("Unreachable nodes: " + nodeIds);
    }
  }
}
