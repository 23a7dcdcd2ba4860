package io.purgedb.cli;

import io.purgedb.node.ConfigException;
import io.purgedb.repository.BucketCredentials;
import io.purgedb.repository.Repository;
import io.purgedb.repository.task.TaskProtocol;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import picocli.CommandLine.Option;

/**
 * Where the shards of a repository's backup or restore are processed. Close it after the last task.
 */
final class ShardTaskOptions implements AutoCloseable {
  /**
   * With it the rate grows with the nodes. It is off because the nodes must reach the repository,
   * and get its credentials. Turn it on if they can. See {@code journal/backups-on-the-nodes.md}.
   */
  @Option(
      names = "--on-nodes",
      description =
          "Let the nodes read and write the repository, which all must reach at the same location.")
  boolean runsOnNodes;

  @Option(
      names = "--node-url",
      paramLabel = "URL",
      split = ",",
      description = "The HTTP addresses of further nodes, which share the requests with --url.")
  List<String> nodeUrls = new ArrayList<>();

  /**
   * A poll takes about a second, and the tasks end if one node delays the polls for their lease.
   */
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(15);

  private final List<ApiClient> clients = new ArrayList<>();

  /** Makes the nodes of {@code --node-url} that answer the fallbacks of {@code connection}. */
  void addNodes(ConnectionOptions connection) throws IOException, InterruptedException {
    List<URI> uris = new ArrayList<>();
    for (String url : nodeUrls) {
      URI uri = ConnectionOptions.parseUrl("--node-url", url);
      try (ApiClient first = connection.createClient();
          ApiClient other = connection.createClient(List.of(uri), POLL_TIMEOUT)) {
        String expectedId = readClusterId(first);
        String clusterId;
        try {
          clusterId = readClusterId(other);
        } catch (IOException failure) {
          System.err.println("Warning: --node-url is not used: " + failure.getMessage());
          continue;
        }
        // Another cluster may have a database with the same name and id.
        if (!clusterId.equals(expectedId)) {
          throw new ConfigException(
              "--node-url %s belongs to another cluster than %s".formatted(url, connection.url));
        }
        NodeVersion.checkVersion(other);
        uris.add(uri);
      }
    }
    connection.fallbackUris = uris;
  }

  /** Call it after {@link #addNodes}. */
  ShardTaskRunner openRunner(
      ConnectionOptions connection, RepositoryOptions options, Repository repository)
      throws IOException {
    List<URI> uris = new ArrayList<>(connection.listUris());
    for (int index = 0; index < uris.size(); index++) {
      clients.add(
          connection.createClient(
              List.copyOf(uris), runsOnNodes ? POLL_TIMEOUT : ApiClient.RESPONSE_TIMEOUT));
      Collections.rotate(uris, -1);
    }
    if (!runsOnNodes) {
      return new CommandTaskRunner(repository.getObjects(), clients);
    }
    BucketCredentials credentials =
        options.location.startsWith("s3:") ? BucketCredentials.readFromEnvironment() : null;
    return new NodeTaskRunner(
        new TaskProtocol.RepositoryAddress(
            options.formatAbsoluteLocation(), repository.getId(), credentials),
        clients);
  }

  @Override
  public void close() {
    clients.forEach(ApiClient::close);
  }

  private static String readClusterId(ApiClient client) throws IOException, InterruptedException {
    return Retries.callWithRetries(() -> client.getJson("/")).required("uuid").asString();
  }
}
