package io.purgedb.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.purgedb.model.Document;
import io.purgedb.model.Leaf;
import io.purgedb.model.LegacyForks;
import io.purgedb.shard.StateScan;
import java.io.IOException;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentSkipListSet;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Lists the {@link LegacyForks} of a database for an upgrade step of release 0.5.0. */
@Command(
    name = "list-unverified-forks",
    description =
        "Print the id and revision of each leaf from before 0.5.0 that may be a stemmed ancestor.")
final class UnverifiedForksCommand implements Callable<Integer> {
  @Mixin private ConnectionOptions connection = new ConnectionOptions();

  @Parameters(paramLabel = "DATABASE")
  private String database = "";

  @Override
  public Integer call() throws IOException, InterruptedException {
    Set<String> lines = new ConcurrentSkipListSet<>();
    try (ApiClient client = connection.createClient()) {
      new DatabaseScanner(client, database)
          .scanStates(
              StateScan.Scope.ALL,
              (_, documents) -> documents.forEach(document -> addLines(document, lines)));
    }
    lines.forEach(System.out::println);
    return 0;
  }

  private static void addLines(Document document, Set<String> lines) {
    for (Leaf leaf : LegacyForks.listUnverifiedLeaves(document)) {
      lines.add(new String(document.id(), UTF_8) + "\t" + leaf.revision());
    }
  }
}
