package io.purgedb.system.scenario;

import io.purgedb.system.check.HistoryReport;
import io.purgedb.system.harness.HttpEndpoint;
import io.purgedb.system.harness.Polling;
import io.purgedb.system.harness.TestDatabase;
import io.purgedb.system.recorder.Recorder;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "record",
    description = {
      "Records and checks a history on a running cluster, while something else injects faults.",
      "It creates a new database. The credentials are PURGEDB_ADMIN_USER and PURGEDB_ADMIN_PASSWORD."
    })
final class RecordCommand implements Runnable {
  private static final int OVERLOAD_PERIOD_SECONDS = 20;
  private static final Duration OVERLOAD_DURATION = Duration.ofSeconds(5);

  @Parameters(
      paramLabel = "URL",
      arity = "1..*",
      split = ",",
      description = "Nodes of one cluster.")
  private List<String> urls = new ArrayList<>();

  @Option(names = "--seconds", description = "The duration of the load.")
  private int seconds = 120;

  @Option(
      names = "--recovery-seconds",
      description = "The timeout for every URL to serve after the load.")
  private int recoverySeconds = 300;

  @Option(names = "--clients", description = "Concurrent clients; at least one per URL.")
  private int clientCount = 12;

  @Option(names = "--shards", description = "The q of the database.")
  private int shardCount = 8;

  @Option(
      names = "--partitioned",
      description = "Uses a partitioned database, and adds partition queries.")
  private boolean isPartitioned;

  @Option(
      names = "--overload",
      description = "Overloads one URL after another, for 5 s of every 20 s.")
  private boolean overloadsNodes;

  @Option(names = "--seed", description = "Selects the clients' operations.")
  private long seed = 1;

  @Option(
      names = "--races",
      description = "Rounds of concurrent updates at the start, which need a healthy cluster.")
  private int raceCount;

  @Option(names = "--output", description = "The file for the history.")
  private Path outputFile = Path.of("history.jsonl");

  @Override
  public void run() {
    String user = System.getenv().getOrDefault("PURGEDB_ADMIN_USER", "admin");
    String password = System.getenv("PURGEDB_ADMIN_PASSWORD");
    if (password == null) {
      throw new AssertionError("the environment variable PURGEDB_ADMIN_PASSWORD is not set");
    }
    HttpClient client = HttpEndpoint.createClient();
    List<HttpEndpoint> endpoints =
        urls.stream()
            .map(url -> new HttpEndpoint(client, url.replaceFirst("/$", ""), user, password))
            .toList();
    String databaseName =
        TestDatabase.createDatabase(endpoints, shardCount, isPartitioned).getName();
    System.out.printf("Recording database %s for %d s in %s%n", databaseName, seconds, outputFile);
    HistoryReport.assertPromises(
        Recorder.recordHistory(
            endpoints,
            databaseName,
            outputFile,
            clientCount,
            seed,
            recorder -> {
              recorder.enableLogRewrites();
              recorder.runRaces(raceCount);
              runLoad(recorder, endpoints);
              System.out.println("Waiting for every URL to serve");
              endpoints.forEach(this::waitUntilUp);
            },
            _ -> {}));
  }

  private void runLoad(Recorder recorder, List<HttpEndpoint> endpoints) {
    int periodCount = overloadsNodes ? seconds / OVERLOAD_PERIOD_SECONDS : 0;
    for (int period = 0; period < periodCount; period++) {
      Polling.sleepFor(Duration.ofSeconds(OVERLOAD_PERIOD_SECONDS).minus(OVERLOAD_DURATION));
      recorder.overloadDuring(
          endpoints.get(period % endpoints.size()), () -> Polling.sleepFor(OVERLOAD_DURATION));
    }
    Polling.sleepFor(Duration.ofSeconds(seconds - (long) periodCount * OVERLOAD_PERIOD_SECONDS));
  }

  private void waitUntilUp(HttpEndpoint endpoint) {
    Polling.waitUntil(
        endpoint.getUrl() + " to serve",
        Duration.ofSeconds(recoverySeconds),
        () -> endpoint.sendRequest("GET", "/_up", null),
        reply -> reply.status() == 200);
  }
}
