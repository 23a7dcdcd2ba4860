package io.purgedb.cli;

import io.purgedb.admin.AdminJson;
import io.purgedb.http.backup.StandbyRoutes;
import io.purgedb.node.ConfigException;
import io.purgedb.standby.LinkStatus;
import io.purgedb.transfer.ApiException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** The commands of {@code docs/guide/standby.md}. */
@Command(
    name = "standby",
    description = "Keep databases in a second cluster, and promote them there.",
    subcommands = {
      StandbyCommand.Status.class,
      StandbyCommand.Add.class,
      StandbyCommand.Promote.class,
      StandbyCommand.Rejoin.class,
      StandbyCommand.Remove.class
    })
final class StandbyCommand {
  private StandbyCommand() {}

  private static JsonNode sendCommand(
      ApiClient client, String action, String name, String query, Map<String, ?> body)
      throws IOException, InterruptedException {
    String path =
        StandbyRoutes.PATH + "/" + action + "?db=" + ApiClient.encodeComponent(name) + query;
    return Retries.callWithRetries(() -> client.sendJson("PUT", path, body));
  }

  /** Sends one request for each database, and stops at the first failure. */
  abstract static class DatabaseAction implements Callable<Integer> {
    @Mixin ConnectionOptions connection = new ConnectionOptions();

    @Parameters(paramLabel = "DB", arity = "1..*")
    List<String> names = List.of();

    /** Returns what to print after the name. */
    abstract String runAction(ApiClient client, String name)
        throws IOException, InterruptedException;

    @Override
    public Integer call() throws IOException, InterruptedException {
      try (ApiClient client = connection.createClient()) {
        for (String name : names) {
          System.out.println(name + ": " + runAction(client, name));
        }
      }
      return 0;
    }
  }

  @Command(name = "add", description = "On the primary: create a standby in the peer cluster.")
  static final class Add extends DatabaseAction {
    @Override
    String runAction(ApiClient client, String name) throws IOException, InterruptedException {
      sendCommand(client, "add", name, "", Map.of());
      return "the standby exists. `standby status` shows when its first copy is complete.";
    }
  }

  @Command(name = "promote", description = "On the standby: make it the primary.")
  static final class Promote extends DatabaseAction {
    @Option(names = "--force", description = "Do not wait for the primary and its last changes.")
    boolean isForced;

    @Option(
        names = "--confirm-time",
        paramLabel = "TIME",
        description = "With --force: accept the lack of the writes and purges after TIME.")
    @Nullable Instant confirmedTime;

    /** One time confirms all databases, so the operator needs the time of each. */
    @Override
    public Integer call() throws IOException, InterruptedException {
      if (!isForced || confirmedTime != null) {
        return super.call();
      }
      List<String> refusals = new ArrayList<>();
      try (ApiClient client = connection.createClient()) {
        for (String name : names) {
          try {
            System.out.println(name + ": " + runAction(client, name));
          } catch (ApiException refusal) {
            refusals.add(refusal.getMessage());
          }
        }
      }
      if (refusals.size() > 1) {
        refusals.add("To promote several databases at once, confirm the earliest of their times.");
      }
      if (!refusals.isEmpty()) {
        throw new ConfigException(String.join(System.lineSeparator(), refusals));
      }
      return 0;
    }

    @Override
    String runAction(ApiClient client, String name) throws IOException, InterruptedException {
      if (confirmedTime != null && !isForced) {
        throw new ConfigException("--confirm-time needs --force");
      }
      sendCommand(
          client,
          isForced ? "force_promote" : "promote",
          name,
          confirmedTime == null ? "" : "&confirm_time=" + confirmedTime,
          Map.of());
      return "this cluster is the primary.";
    }
  }

  @Command(name = "remove", description = "On the primary: erase the standby.")
  static final class Remove extends DatabaseAction {
    @Option(
        names = "--force",
        description =
            "Change only this cluster: a primary serves on alone, and any other database is erased.")
    boolean isForced;

    @Option(
        names = "--confirm-erasure",
        description = "With --force: erase a standby or former primary, despite its legal holds.")
    boolean isErasureConfirmed;

    @Override
    String runAction(ApiClient client, String name) throws IOException, InterruptedException {
      if (isErasureConfirmed && !isForced) {
        throw new ConfigException("--confirm-erasure needs --force");
      }
      sendCommand(
          client,
          isForced ? "force_remove" : "remove",
          name,
          isErasureConfirmed ? "&confirm_erasure=true" : "",
          Map.of());
      return "the link is removed.";
    }
  }

  @Command(
      name = "rejoin",
      description = "On a former primary: list or resolve the documents that delay its handover.")
  static final class Rejoin implements Callable<Integer> {
    @Mixin ConnectionOptions connection = new ConnectionOptions();

    @Parameters(paramLabel = "DB")
    String name = "";

    @Option(
        names = "--keep",
        paramLabel = "FILE",
        description = "Keep the unresolved documents whose ids FILE lists.")
    @Nullable Path keepFile;

    @Option(names = "--drop-unresolved", description = "Purge the other unresolved documents.")
    boolean dropsUnresolved;

    @Override
    public Integer call() throws IOException, InterruptedException {
      Map<String, ?> body =
          Map.of("keep", keepFile == null ? List.of() : RestoreReport.readIds(keepFile));
      try (ApiClient client = connection.createClient()) {
        JsonNode response =
            sendCommand(client, "rejoin", name, "&drop_unresolved=" + dropsUnresolved, body);
        JsonNode ids = response.required("unresolved");
        ids.forEach(id -> System.out.println(RestoreReport.formatId(id.asString())));
        response
            .path("causes")
            .forEachEntry(
                (id, cause) ->
                    System.err.println(cause.asString() + ": " + RestoreReport.formatId(id)));
        System.err.println(
            ids.isEmpty()
                ? name + " is a standby."
                : ids.size() + " documents are unresolved. Use --keep and --drop-unresolved.");
        return ids.isEmpty() ? 0 : PurgeDbCommand.FAILURE_EXIT_CODE;
      }
    }
  }

  @Command(name = "status", description = "Show the phase and the lag of each linked database.")
  static final class Status extends AdminCommand<StandbyRoutes.StatusList> {
    @Parameters(paramLabel = "DB", description = "Databases that must have a standby or be one.")
    List<String> expectedNames = List.of();

    Status() {
      super(StandbyRoutes.StatusList.class);
    }

    @Override
    JsonNode sendRequest(ApiClient client) throws IOException, InterruptedException {
      return client.getJson(StandbyRoutes.PATH);
    }

    @Override
    boolean isSuccessful(StandbyRoutes.StatusList list) {
      return !list.standbys().isEmpty()
          && listUnlinkedNames(list).isEmpty()
          && list.standbys().stream()
              .allMatch(status -> status.error() == null && status.completeThrough() != null);
    }

    private List<String> listUnlinkedNames(StandbyRoutes.StatusList list) {
      List<String> linkedNames = list.standbys().stream().map(LinkStatus::database).toList();
      return expectedNames.stream().filter(name -> !linkedNames.contains(name)).toList();
    }

    @Override
    void printResult(StandbyRoutes.StatusList list) {
      listUnlinkedNames(list)
          .forEach(name -> System.out.println(name + ": has no standby and is none."));
      if (list.standbys().isEmpty()) {
        System.out.println("No database has a standby or is one.");
      }
      for (LinkStatus status : list.standbys()) {
        System.out.printf(
            "%s: %s; %s%s%n",
            status.database(),
            AdminJson.formatConstant(status.phase()),
            status.completeThrough() == null
                ? "no complete standby is known."
                : String.format(
                    Locale.ROOT,
                    "the standby is complete through %s (lag %.1f s).",
                    status.completeThrough(),
                    status.lagSeconds()),
            status.error() == null ? "" : " " + status.error());
      }
    }
  }
}
