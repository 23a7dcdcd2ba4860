package io.purgedb.runtime.linux;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.runtime.io.DescriptorLimitException;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class FreeSpaceTest {
  @Test
  void repeatedMeasurementNeedsNoDescriptor(@TempDir Path directory) throws Exception {
    runWithFewDescriptors(FreeSpaceTest.class, directory);
  }

  /** Runs {@code mainClass} on {@code directory} in a process with 256 descriptors. */
  static void runWithFewDescriptors(Class<?> mainClass, Path directory) throws Exception {
    Process process =
        new ProcessBuilder(
                "bash",
                "-c",
                "ulimit -n 256 && exec \"$@\"",
                "bash",
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx64m",
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                mainClass.getName(),
                directory.toString())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
  }

  /** Measures the free space of {@code arguments[0]} before and at the descriptor limit. */
  public static void main(String[] arguments) throws IOException {
    Path directory = Path.of(arguments[0]);
    LinuxFileSystem fileSystem = new LinuxFileSystem();
    fileSystem.getFreeBytes(directory);
    try {
      while (true) {
        Libc.openWithoutWaiting(directory, Libc.O_RDONLY);
      }
    } catch (DescriptorLimitException _) {
      fileSystem.getFreeBytes(directory);
    }
  }
}
