package io.purgedb.system;

import io.purgedb.system.harness.HttpEndpoint;
import io.purgedb.system.harness.Launcher;
import io.purgedb.system.harness.Polling;
import io.purgedb.system.harness.TestCluster;
import java.io.IOException;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** An S3-compatible server on loopback, with one bucket and the credentials of {@link Launcher}. */
final class SeaweedFsServer implements AutoCloseable {
  static final String COMMAND_VARIABLE = "SEAWEEDFS_COMMAND";

  private static final List<String> SERVICES = List.of("s3", "filer", "master", "volume");
  private static final int GRPC_PORT_OFFSET = 500;

  private final int basePort = TestCluster.reserveBasePort(SERVICES.size(), GRPC_PORT_OFFSET);
  private final Process process;

  SeaweedFsServer(Path directory) throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                System.getenv(COMMAND_VARIABLE),
                "-logtostderr",
                "server",
                "-dir=" + Files.createDirectories(directory),
                "-ip=127.0.0.1",
                "-master.peers=none",
                "-master.telemetry=false",
                "-master.volumeSizeLimitMB=64",
                "-volume.max=32",
                "-volume.minFreeSpace=0",
                "-s3",
                "-s3.port.iceberg=0"));
    for (int index = 0; index < SERVICES.size(); index++) {
      command.add("-%s.port=%d".formatted(SERVICES.get(index), basePort + index));
      command.add(
          "-%s.port.grpc=%d".formatted(SERVICES.get(index), basePort + index + GRPC_PORT_OFFSET));
    }
    process = Launcher.startProgram(directory.resolve("server.log"), command);
    try (HttpClient client = HttpEndpoint.createClient()) {
      // A file creates the directory that is the bucket, once a volume is writable.
      waitForResponse(client, 1, "PUT", "/buckets/backups/ready", 201);
      waitForResponse(client, 0, "HEAD", "/status", 200);
    }
  }

  String getBucketUrl() {
    return "http://127.0.0.1:" + basePort + "/backups";
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }

  private void waitForResponse(
      HttpClient client, int serviceIndex, String method, String path, int expectedStatus) {
    HttpEndpoint endpoint =
        new HttpEndpoint(client, "http://127.0.0.1:" + (basePort + serviceIndex), "", "");
    Polling.waitUntil(
        "the service " + SERVICES.get(serviceIndex),
        () -> endpoint.sendRequest(method, path, method.equals("PUT") ? "ready" : null).status(),
        status -> status == expectedStatus);
  }
}
