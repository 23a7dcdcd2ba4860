package io.purgedb.accesslog;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.runtime.encryption.DirectoryEncryption;
import io.purgedb.runtime.linux.LinuxFileSystem;
import io.purgedb.testing.KnownBugs;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class AccessLogWriterTest {
  @Test
  void onlyACrashAddsAGapAfterTheTornLine(@TempDir Path parent) throws IOException {
    Path file = Files.createDirectory(parent.resolve("log")).resolve("1970-01-01.jsonl");
    Files.writeString(file, "{torn");
    Files.createFile(parent.resolve("log.open"));

    for (int startCount = 0; startCount < 2; startCount++) {
      try (AccessLogWriter writer = createWriter(file.getParent())) {
        writer.activateLog();
        writer.appendLine("{}\n".getBytes(StandardCharsets.UTF_8));
      }
    }

    assertThat(Files.readAllLines(file))
        .containsExactly(
            "{torn", "{\"time\":\"1970-01-01T00:00:00Z\",\"event\":\"gap\"}", "{}", "{}");
  }

  @Test
  void unwritableLogDropsTheEntriesAboveItsBoundAndAddsAGap(@TempDir Path parent)
      throws IOException {
    // A file in place of the directory makes every write fail.
    Path directory = Files.createFile(parent.resolve("log"));
    byte[] line = ("x".repeat((1 << 20) - 1) + "\n").getBytes(StandardCharsets.UTF_8);

    try (AccessLogWriter writer = createWriter(directory)) {
      writer.activateLog();
      IntStream.range(0, 40).forEach(_ -> writer.appendLine(line));
      Files.delete(directory);
    }

    assertThat(Files.readAllLines(directory.resolve("1970-01-01.jsonl")))
        .map(text -> text.contains("gap"))
        .hasSize(33)
        .containsOnlyOnce(true)
        .endsWith(true);
  }

  @Test
  void startWithAnEarlierLogCreatesTheMarkerBeforeAnyEntry(@TempDir Path parent)
      throws IOException {
    try (AccessLogWriter writer = createWriter(Files.createDirectory(parent.resolve("log")))) {
      assertThat(writer.getFiles().directory.resolveSibling("log.open")).exists();
    }
    assertThat(parent.resolve("log.open")).doesNotExist();
  }

  /** A request gets its response once {@code appendLine} has returned. */
  @Test
  void expectedFailureAppendedEntrySurvivesACrashBeforeTheNextFlush(@TempDir Path parent)
      throws IOException {
    Path directory = Files.createDirectory(parent.resolve("log"));
    Path file = Files.createFile(directory.resolve("1970-01-01.jsonl"));
    CompletableFuture<Boolean> flushPermit = new CompletableFuture<>();
    // A flush reads the clock before it writes. The timeout unblocks a synchronous append.
    InstantSource blockingClock =
        () -> {
          flushPermit.completeOnTimeout(true, 10, TimeUnit.SECONDS).join();
          return Instant.EPOCH;
        };
    List<String> linesAtCrash;

    try (AccessLogWriter writer = new AccessLogWriter(createFiles(directory), blockingClock)) {
      writer.activateLog();
      writer.appendLine("{}\n".getBytes(StandardCharsets.UTF_8));
      linesAtCrash = Files.readAllLines(file);
      flushPermit.complete(true);
    }

    assertThat(Files.readAllLines(file)).containsExactly("{}");
    KnownBugs.expectFailure("J16", () -> assertThat(linesAtCrash).containsExactly("{}"));
  }

  private static AccessLogFiles createFiles(Path directory) throws IOException {
    LinuxFileSystem fileSystem = new LinuxFileSystem();
    return new AccessLogFiles(
        fileSystem,
        DirectoryEncryption.openWithoutKey(fileSystem, directory.getParent()),
        directory);
  }

  private static AccessLogWriter createWriter(Path directory) throws IOException {
    return new AccessLogWriter(createFiles(directory), InstantSource.fixed(Instant.EPOCH));
  }
}
