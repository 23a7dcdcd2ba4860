package io.purgedb.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.system.harness.Launcher;
import io.purgedb.system.harness.TestCluster;
import io.purgedb.system.harness.TestNode;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs the checked main workload while a node is killed and restarted. The system properties {@code
 * workload.nodes}, {@code workload.documents} and {@code workload.seconds} scale it up.
 */
class MainWorkloadTest {
  private static final int DOCUMENT_COUNT = Integer.getInteger("workload.documents", 20_000);
  private static final int DURATION_SECONDS = Integer.getInteger("workload.seconds", 15);

  static IntStream getNodeCounts() {
    return Arrays.stream(System.getProperty("workload.nodes", "3,5").split(",", -1))
        .mapToInt(Integer::parseInt);
  }

  @ParameterizedTest
  @MethodSource("getNodeCounts")
  void givesNoWrongAnswerWhileNodeIsKilledAndRestarted(
      int nodeCount, @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
      throws InterruptedException {
    try (TestCluster cluster = TestCluster.startCluster(directory, nodeCount)) {
      List<String> arguments =
          new ArrayList<>(
              List.of(
                  "bench",
                  "--workload=plain",
                  "--documents=" + DOCUMENT_COUNT,
                  "--duration=" + DURATION_SECONDS,
                  "--warmup=0",
                  "--data-dir=" + directory));
      cluster.getNodes().forEach(node -> arguments.add(node.getUrl()));
      Path logFile = directory.resolve("bench.log");
      Process bench = Launcher.startCommand(logFile, arguments);
      try {
        TestNode node = cluster.getNode(1);
        Launcher.waitForBenchSecond(bench, logFile, DURATION_SECONDS * 2 / 5);
        node.killProcess();
        Launcher.waitForBenchSecond(bench, logFile, DURATION_SECONDS / 2);
        node.startProcess();

        assertThat(bench.waitFor()).as(() -> Launcher.readFile(logFile)).isZero();
        cluster.getNodes().forEach(TestNode::waitUntilUp);
        System.out.println(Launcher.readFile(logFile));
      } finally {
        bench.destroyForcibly();
      }
    }
  }
}
