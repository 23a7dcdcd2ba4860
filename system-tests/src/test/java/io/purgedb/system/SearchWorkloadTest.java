package io.purgedb.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.system.harness.Launcher;
import io.purgedb.system.harness.TestCluster;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class SearchWorkloadTest {
  @Test
  void everyClassOfSearchHasLucenesMatches(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws InterruptedException {
    try (TestCluster cluster = TestCluster.startCluster(directory, 3)) {
      for (int partitionSize : List.of(0, 1000)) {
        Path logFile = directory.resolve("bench" + partitionSize + ".log");
        Process bench =
            Launcher.startCommand(
                logFile,
                List.of(
                    "bench",
                    "search",
                    cluster.getNode(0).getUrl(),
                    "--lucene-dir=" + directory.resolve("lucene"),
                    "--documents=3000",
                    "--shards=4",
                    "--partition-size=" + partitionSize,
                    "--queries=10",
                    "--warmup=0",
                    "--min-time=0"));
        try {
          assertThat(bench.waitFor()).as(() -> Launcher.readFile(logFile)).isZero();
          assertThat(Launcher.readFile(logFile)).contains("fuzzy_2", "Wrong answers: 0");
        } finally {
          bench.destroyForcibly();
        }
      }
    }
  }
}
