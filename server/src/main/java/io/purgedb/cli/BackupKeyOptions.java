package io.purgedb.cli;

import io.purgedb.node.SecretFiles;
import io.purgedb.node.WrappingKeySource;
import io.purgedb.runtime.encryption.WrappingKey;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The keys of backup files and registry exports; include them with {@code @Mixin}. */
final class BackupKeyOptions {
  @Option(
      names = "--key-file",
      paramLabel = "FILE",
      defaultValue = "${env:PURGEDB_BACKUP_KEY_FILE}",
      description =
          "One key on each line. The first encrypts, and any decrypts. Default: PURGEDB_BACKUP_KEY_FILE, or no encryption.")
  @Nullable Path keyFile;

  /** Call it once, because the file may be a pipe. */
  List<WrappingKey> readKeys() {
    return keyFile == null
        ? List.of()
        : WrappingKeySource.parseKeys(
            "--key-file " + keyFile, SecretFiles.readSecret("--key-file", keyFile));
  }
}
