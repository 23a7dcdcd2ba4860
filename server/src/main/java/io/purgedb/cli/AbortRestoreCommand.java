package io.purgedb.cli;

import io.purgedb.node.ConfigException;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** Deletes the staging database of a restore whose command was killed. */
@Command(name = "abort-restore", description = "Discard an unfinished restore and erase its files.")
final class AbortRestoreCommand implements Callable<Integer> {
  @Mixin ConnectionOptions connection = new ConnectionOptions();

  @Parameters(paramLabel = "DATABASE", description = "The name that the restore would create.")
  String name = "";

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (ApiClient client = connection.createClient()) {
      JsonNode idsByName = client.getJson("/_restores");
      if (!idsByName.has(name)) {
        throw new ConfigException(
            name + " is not among the unfinished restores " + idsByName.propertyNames());
      }
      new RestoreClient(client, idsByName.required(name).asLong()).sendRequest("abort");
      System.out.println("Discarded the restore of " + name + ".");
      return 0;
    }
  }
}
