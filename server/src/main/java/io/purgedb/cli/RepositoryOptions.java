package io.purgedb.cli;

import io.purgedb.node.ConfigException;
import io.purgedb.repository.ObjectStore;
import io.purgedb.runtime.linux.NativeLibraries;
import java.io.IOException;
import java.nio.file.Files;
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
        ? location.replaceFirst("/+$", "")
        : Path.of(location).toAbsolutePath().normalize().toString();
  }

  ObjectStore openStore() throws IOException {
    NativeLibraries.loadLibraries();
    if (location.startsWith("s3:")) {
      return ObjectStore.open(location);
    }
    if (location.matches("(?s)[A-Za-z][A-Za-z0-9+.-]*:.*")) {
      throw new ConfigException(
          "--repository must be s3:https://HOST/BUCKET/PREFIX or a directory; write a directory with this name as ./"
              + location);
    }
    Path directory = resolveLinks(Path.of(location).toAbsolutePath());
    for (Path keyDirectory : keyDirectories) {
      if (resolveLinks(keyDirectory.toAbsolutePath()).startsWith(directory)) {
        throw new ConfigException(
            "--key-directory must be outside the repository, or its copies would keep the keys of purged documents");
      }
    }
    return ObjectStore.open(location);
  }

  /** Returns the real path that the absolute {@code path} has once its directories exist. */
  private static Path resolveLinks(Path path) throws IOException {
    Path parent = path.getParent();
    return parent == null || Files.exists(path)
        ? path.toRealPath()
        : resolveLinks(parent).resolve(parent.relativize(path)).normalize();
  }
}
