package io.purgedb.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.index.IndexManager;
import io.purgedb.index.segment.IndexConfig;
import io.purgedb.storage.StoreConfig;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Opens the data directories of a three-node cluster that each released version has written. */
@Timeout(300)
final class FormatCompatibilityTest {
  private static final int CLUSTER_SIZE = 3;
  private static final int SAMPLE_COPY_COUNT = 2 * CLUSTER_SIZE;
  private static final Pattern REBUILD_MESSAGE = Pattern.compile("Rebuilding index (\\S+)");

  /** The indexes of each archive that have an earlier term version or segment version. */
  private static final Map<String, List<String>> OUTDATED_INDEX_IDS =
      Map.of(
          "0.1.0.zip",
          List.of("6000", "7000"),
          "0.2.0.zip",
          List.of("8000", "9000"),
          "0.3.0.zip",
          List.of("17000", "18000"),
          "0.4.0.zip",
          List.of("21000", "22000"),
          "0.5.0.zip",
          List.of("23000"),
          "0.6.0.zip",
          List.of("23000"));

  /** The copies of each archive whose id index has a segment of an earlier version. */
  private static final Map<String, Integer> OUTDATED_ID_INDEX_COUNTS =
      Map.of("0.1.0.zip", 6, "0.2.0.zip", 7, "0.3.0.zip", 12, "0.4.0.zip", 10);

  private static final Path MODULE = Path.of(System.getProperty("purgedb.home"), "server");

  /**
   * Limits so small that the sample fills several log segments, index segments and registry files.
   */
  static final Worker.Config SMALL_LIMITS = createSmallLimits();

  @TempDir private Path directory;

  static List<Path> listReleasedArchives() throws IOException {
    try (Stream<Path> archives = Files.list(MODULE.resolve("src/test/data-directories"))) {
      return archives.sorted().toList();
    }
  }

  @ParameterizedTest
  @MethodSource("listReleasedArchives")
  void opensDataDirectoriesOfRelease(Path archive) throws Exception {
    checkArchive(archive);
  }

  /** Leaves the archive that a release checks in; see docs/internals/testing.md. */
  @Test
  void opensDataDirectoriesOfThisVersion() throws Exception {
    Path source = directory.resolve("source");
    try (LocalCluster cluster = new LocalCluster(source, CLUSTER_SIZE)) {
      new ThirdReleaseData(cluster.withWorkerConfig(SMALL_LIMITS).startNodes()).writeAll();
      new SampleData(cluster).writeAll();
    }
    Path archive = MODULE.resolve("target/data-directories.zip");
    Files.deleteIfExists(archive);
    try (FileSystem zip = FileSystems.newFileSystem(archive, Map.of("create", true))) {
      copyDataDirectories(source, zip.getPath("/"));
    }

    checkArchive(archive);
  }

  private void checkArchive(Path archive) throws Exception {
    Path target = directory.resolve("target");
    try (FileSystem zip = FileSystems.newFileSystem(archive)) {
      copyDataDirectories(zip.getPath("/"), target);
    }
    boolean isFirstRelease = archive.endsWith("0.1.0.zip");
    if (!isFirstRelease) {
      try (Stream<Path> paths = Files.walk(target)) {
        assertThat(paths.map(Path::toString))
            .anyMatch(path -> path.endsWith(".registry"))
            .anyMatch(path -> path.contains("-first/") && path.endsWith(".segment"));
      }
    }
    // An unreadable index or cache is rebuilt, which only the log reveals.
    ByteArrayOutputStream log = new ByteArrayOutputStream();
    PrintStream standardError = System.err;
    System.setErr(new PrintStream(log, true, UTF_8));
    try (LocalCluster cluster = new LocalCluster(target, CLUSTER_SIZE)) {
      SampleData sample = new SampleData(cluster.startNodes());
      sample.checkAll();
      sample.checkEdits();
      assertThat(target.resolve("node0/data/metadata/feature-level-6").toFile().exists())
          .as("whether the directory is closed to release 0.5.0 by its migration")
          .isEqualTo(archive.getFileName().toString().compareTo("0.6.0") < 0);
      if (!isFirstRelease) {
        sample.checkSecondRelease(
            Stream.of("0.2.0.zip", "0.3.0.zip", "0.4.0.zip").anyMatch(archive::endsWith));
      }
      if (!isFirstRelease && !archive.endsWith("0.2.0.zip")) {
        new ThirdReleaseData(cluster)
            .checkAll(archive.endsWith("0.3.0.zip") || archive.endsWith("0.4.0.zip"));
      }
    } finally {
      System.setErr(standardError);
      standardError.print(log.toString(UTF_8));
    }
    assertThat(log.toString(UTF_8))
        .contains("Voting in the metadata group")
        .doesNotContain(" ERROR ");
    assertThat(
            REBUILD_MESSAGE.matcher(log.toString(UTF_8)).results().map(message -> message.group(1)))
        .as("the index id of each rebuild")
        .containsExactlyInAnyOrderElementsOf(
            listExpectedRebuilds(archive.getFileName().toString()));
  }

  private static List<String> listExpectedRebuilds(String archiveName) {
    return Stream.concat(
            OUTDATED_INDEX_IDS.getOrDefault(archiveName, List.of()).stream()
                .flatMap(id -> Collections.nCopies(SAMPLE_COPY_COUNT, id).stream()),
            Collections.nCopies(
                OUTDATED_ID_INDEX_COUNTS.getOrDefault(archiveName, 0),
                Long.toString(IndexManager.ID_INDEX))
                .stream())
        .toList();
  }

  /** Includes the witness directories, and omits the nodes' configuration and keys. */
  static void copyDataDirectories(Path source, Path target) throws IOException {
    for (int nodeId = 0; nodeId < CLUSTER_SIZE; nodeId++) {
      try (Stream<Path> paths =
          Files.find(
              source.resolve("node" + nodeId),
              Integer.MAX_VALUE,
              (path, attributes) ->
                  attributes.isRegularFile()
                      && source.relativize(path).getName(1).toString().startsWith("data"))) {
        for (Path file : paths.toList()) {
          Path copy = target.resolve(source.relativize(file).toString());
          Files.createDirectories(copy.getParent());
          Files.copy(file, copy);
        }
      }
    }
  }

  private static Worker.Config createSmallLimits() {
    StoreConfig store = StoreConfig.DEFAULT;
    IndexConfig index = IndexConfig.DEFAULT;
    return new Worker.Config(
        new StoreConfig(
            16 << 10,
            16 << 10,
            store.commitIntervalNanos(),
            store.maintenancePeriodNanos(),
            store.snapshotIntervalBytes(),
            store.minFreeBytes(),
            store.maxUnsyncedBytes(),
            store.compactionBytesPerSecond(),
            4),
        Worker.Config.DEFAULT.replication(),
        new IndexConfig(
            index.erasureDeadlineNanos(),
            index.pollIntervalNanos(),
            index.pollIntervalNanos(),
            index.pollIntervalNanos(),
            index.bufferBudgetBytes(),
            8,
            index.maxBatchDocumentCount(),
            index.maxInlineBytes(),
            index.mergeFactor(),
            index.blockSizeBytes(),
            index.maxAwaitedBuildCount(),
            index.maxOpenFileCount()));
  }
}
