package io.purgedb.cli;

import io.purgedb.cluster.lifecycle.RestorePhase;
import io.purgedb.transfer.ApiException;
import java.io.IOException;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Starts the job that gives a database more shards, and waits for its result. */
@Command(
    name = "reshard",
    description = "Give a database more shards while it serves.",
    footer = "The cluster continues if the command is interrupted; abort-restore ends it.")
final class ReshardCommand implements Callable<Integer> {
  @Mixin ConnectionOptions connection = new ConnectionOptions();

  @Parameters(paramLabel = "DATABASE", description = "The database.")
  String name = "";

  @Option(names = "--q", required = true, description = "The new shard count, a power of two.")
  int shardCount;

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (ApiClient client = connection.createClient()) {
      NodeVersion.checkVersion(client);
      String path =
          "/%s/_reshard?q=%s&instance=%s"
              .formatted(ApiClient.encodeComponent(name), shardCount, UUID.randomUUID());
      RestoreClient job =
          new RestoreClient(
              client,
              Retries.callWithRetries(() -> client.sendJson("PUT", path, Map.of()))
                  .required(name)
                  .asLong());
      try {
        job.waitWhileInPhase(
            RestorePhase.RESHARDING,
            RestorePhase.FINISHING_RESHARD,
            RestorePhase.PUBLISHING_RESHARD);
      } catch (ApiException failure) {
        if (failure.getStatus() == 409) {
          job.sendRequest("abort");
        }
        throw failure;
      }
      job.sendRequest("confirm");
      System.out.printf("%s has %d shards.%n", name, shardCount);
      return 0;
    }
  }
}
