package io.purgedb.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import tools.jackson.databind.util.RawValue;

/** Confines a command to some documents of a database; include it with {@code @Mixin}. */
final class ScopeOptions {
  @Option(names = "--partition", paramLabel = "NAME", description = "Only this partition.")
  @Nullable String partitionName;

  @Option(
      names = "--selector",
      paramLabel = "FILE",
      description = "Only the matches of the JSON selector in this file.")
  @Nullable Path selectorPath;

  /** Returns the path of the partition, or else of {@code database}. */
  String getPath(String database) {
    String path = "/" + ApiClient.encodeComponent(database);
    return partitionName == null
        ? path
        : path + "/_partition/" + ApiClient.encodeComponent(partitionName);
  }

  /** Returns the checked selector for a request's body, or null without {@code --selector}. */
  @Nullable RawValue readSelector() throws IOException {
    return selectorPath == null
        ? null
        : new RawValue(
            new String(VerifyReceiptCommand.readSelector(selectorPath).getJson(), UTF_8));
  }
}
