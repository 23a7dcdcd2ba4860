package io.purgedb.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.cluster.InMemoryMetadataService;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
final class DescriptorLimitTest {
  private static final int MAX_DESCRIPTOR_COUNT = 1024;

  /** Prints its port, serves until its input ends, and then opens a file. */
  static final class ServerProcess {
    private ServerProcess() {}

    public static void main(String[] arguments) throws IOException {
      try (TestServer server =
          new TestServer(new RouteTable(), new InMemoryMetadataService(1), HttpLimits.DEFAULT)) {
        System.out.println(server.getPort());
        System.in.readAllBytes();
        Files.readAllBytes(Path.of("/dev/null"));
      }
    }
  }

  @Test
  void idleConnectionsLeaveDescriptorsForFiles() throws Exception {
    Process process =
        new ProcessBuilder(
                "bash",
                "-c",
                "ulimit -n " + MAX_DESCRIPTOR_COUNT + " && exec \"$@\"",
                "bash",
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx256m",
                "-cp",
                System.getProperty("java.class.path"),
                ServerProcess.class.getName())
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    List<TestConnection> clients = new ArrayList<>();
    try {
      int port = Integer.parseInt(process.inputReader().readLine());
      while (clients.size() < MAX_DESCRIPTOR_COUNT) {
        clients.add(
            new TestConnection(new InetSocketAddress(InetAddress.getLoopbackAddress(), port)));
      }

      assertThat(clients.getFirst().readToEnd()).isEmpty();
      process.getOutputStream().close();
      assertThat(process.waitFor()).isZero();
    } finally {
      process.destroyForcibly();
      for (TestConnection client : clients) {
        client.close();
      }
    }
  }
}
