package io.purgedb.cli;

import io.purgedb.node.ConfigException;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.node.ObjectNode;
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

  /**
   * Returns the file's text for a request's body, or null without {@code --selector}. A parser
   * keeps only the last of two equal members, which would widen the selector, so those are refused.
   */
  @Nullable RawValue readSelector() throws IOException {
    if (selectorPath == null) {
      return null;
    }
    try {
      String json = Files.readString(selectorPath).replaceFirst("^\uFEFF", "");
      ApiClient.MAPPER
          .readerFor(ObjectNode.class)
          .with(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .with(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .readValue(json);
      return new RawValue(json);
    } catch (CharacterCodingException _) {
      throw new ConfigException(selectorPath + " is not UTF-8");
    } catch (JacksonException error) {
      throw new ConfigException(selectorPath + " is not a selector: " + error.getOriginalMessage());
    }
  }
}
