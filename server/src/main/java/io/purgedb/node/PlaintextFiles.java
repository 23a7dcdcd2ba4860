package io.purgedb.node;

import io.purgedb.runtime.encryption.DirectoryEncryption;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.regex.Pattern;

/** Finds the files of a running node that have yet to be encrypted, apart from its logs. */
final class PlaintextFiles {
  /** The paths, from the data directory, of the files that get a key of their own. */
  private static final Pattern ENCRYPTED_PATH =
      Pattern.compile(
          String.join(
              "|",
              "worker\\d+/indexes/[^/]+/\\d+\\.segment",
              "worker\\d+/store/(snapshot.*|.*\\.registry)",
              "metadata/(?!reserve$|witness-).*",
              "access-log/[0-9-]+\\.jsonl"));

  private PlaintextFiles() {}

  /** Returns their total size. Blocks. */
  static long measureBytes(Path dataDirectory) throws IOException {
    long totalBytes = 0;
    for (Path file : DataDirectory.listFiles(dataDirectory)) {
      if (ENCRYPTED_PATH.matcher(dataDirectory.relativize(file).toString()).matches()) {
        try (InputStream content = Files.newInputStream(file)) {
          totalBytes += DirectoryEncryption.hasFileKey(content) ? 0 : Files.size(file);
        } catch (NoSuchFileException _) {
          // It may have a new name, so the next measurement must decide.
          totalBytes++;
        }
      }
    }
    return totalBytes;
  }
}
