package io.purgedb.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class InstallationDirectoryTest {
  /** The shell creates and deletes the directory, because this JVM's locale may be ASCII too. */
  private static final String SCRIPT =
      """
      set -e
      home=$1/$(printf 'Z\\303\\274rich')
      trap 'rm -r "$home"' EXIT
      mkdir -p "$home/lib"
      cp -r "$0/bin" "$home"
      cp "$0/server/target/purgedb-server.jar" "$home/lib"
      LC_ALL=C "$home/bin/purgedb" --version
      """;

  @Test
  void releaseStartsFromANonAsciiDirectoryInAnAsciiLocale(@TempDir Path directory)
      throws Exception {
    Process process =
        new ProcessBuilder(
                "bash", "-c", SCRIPT, System.getProperty("purgedb.home"), directory.toString())
            .redirectErrorStream(true)
            .start();
    assertThat(process.inputReader().readAllAsString()).contains("PurgeDB ");
    assertThat(process.waitFor()).isZero();
  }
}
