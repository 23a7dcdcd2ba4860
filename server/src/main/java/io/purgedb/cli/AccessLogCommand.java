package io.purgedb.cli;

import java.io.IOException;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Prints the matching entries of every node's access log. */
@Command(name = "access-log", description = "Show who accessed the documents of a database.")
final class AccessLogCommand implements Callable<Integer> {
  @Mixin ConnectionOptions connection = new ConnectionOptions();

  @Parameters(paramLabel = "DATABASE", description = "The database.")
  String database = "";

  @Option(names = "--id", description = "Only the entries of this document.")
  @Nullable String id;

  @Option(names = "--by", paramLabel = "USER", description = "Only the entries of this account.")
  @Nullable String account;

  @Option(
      names = "--end-user",
      paramLabel = "NAME",
      description = "Only the entries with this X-End-User.")
  @Nullable String endUser;

  @Option(
      names = "--since",
      paramLabel = "DATE",
      description = "The first UTC day, such as 2027-01-31.")
  LocalDate firstDay = LocalDate.EPOCH;

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (ApiClient client = connection.createClient();
        TaskPool pool = new TaskPool()) {
      String path = "/" + ApiClient.encodeComponent(database) + "/_access_log";
      JsonNode setting = client.getJson(path);
      if (!setting.required("enabled").booleanValue()) {
        System.err.println("purgedb: the access log of this database is off");
      }
      if (setting.has("has_peer_entries")) {
        System.err.println(
            "purgedb: the peer cluster has the entries of the time when it served this database; run the command there too");
      }
      for (JsonNode nodeId : setting.path("former_disk_nodes")) {
        System.out.printf("{\"former_disk_node\":%d,\"event\":\"gap\"}%n", nodeId.intValue());
      }
      List<CompletableFuture<Boolean>> searches = new ArrayList<>();
      for (JsonNode node : client.getJson("/_cluster/nodes").required("nodes")) {
        searches.add(
            pool.submitTask(
                () -> printEntries(client, path + "/_search", node.required("id").intValue())));
      }
      pool.awaitTasks();
      return searches.stream().allMatch(CompletableFuture::join)
          ? 0
          : PurgeDbCommand.FAILURE_EXIT_CODE;
    }
  }

  /** Returns whether the node's entries are complete. */
  private boolean printEntries(ApiClient client, String path, int nodeId)
      throws InterruptedException {
    ObjectNode query = ApiClient.MAPPER.createObjectNode();
    query
        .put("node", nodeId)
        .put("id", id)
        .put("user", account)
        .put("end_user", endUser)
        .removeNulls();
    try {
      for (String bookmark = firstDay.toString(); !bookmark.isEmpty(); ) {
        JsonNode page = client.sendJson("POST", path, query.put("bookmark", bookmark));
        page.required("lines")
            .forEach(line -> System.out.println(TextTable.removeControls(line.stringValue())));
        bookmark = page.path("bookmark").asString("");
      }
      return true;
    } catch (IOException failure) {
      System.err.printf(
          "purgedb: the entries of node %d are incomplete: %s%n",
          nodeId, FailureMessages.describeFailure(failure));
      return false;
    }
  }
}
