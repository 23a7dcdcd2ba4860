package io.purgedb.cli;

import io.purgedb.node.ConfigException;
import io.purgedb.repository.ObjectStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** The location of a repository and of its keys. */
final class RepositoryOptions {
  @Option(
      names = "--repository",
      required = true,
      paramLabel = "LOCATION",
      description = "A directory, or s3:https://HOST/BUCKET/PREFIX.")
  String location = "";

  @Option(
      names = "--key-directory",
      required = true,
      paramLabel = "DIR",
      description = "Holds the repository's key. Repeat it to keep several copies.")
  List<Path> keyDirectories = new ArrayList<>();

  String formatAbsoluteLocation() {
    return location.startsWith("s3:")
        ? location
        : Path.of(location).toAbsolutePath().normalize().toString();
  }

  ObjectStore openStore() throws IOException {
    Path directory = Path.of(location).toAbsolutePath().normalize();
    if (keyDirectories.stream()
        .anyMatch(keys -> keys.toAbsolutePath().normalize().startsWith(directory))) {
      throw new ConfigException(
          "--key-directory must be outside the repository, or its copies would keep the keys of purged documents");
    }
    return ObjectStore.open(location);
  }
}
