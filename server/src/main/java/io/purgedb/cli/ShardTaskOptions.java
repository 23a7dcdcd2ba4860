package io.purgedb.cli;

import io.purgedb.node.ConfigException;
import io.purgedb.repository.BucketCredentials;
import io.purgedb.repository.Repository;
import io.purgedb.repository.task.TaskProtocol;
import java.io.IOException;
import java.util.ArrayList;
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

  private final List<ApiClient> clients = new ArrayList<>();

  ShardTaskRunner openRunner(
      ConnectionOptions connection, RepositoryOptions options, Repository repository)
      throws IOException, InterruptedException {
    clients.add(connection.createClient());
    for (String url : nodeUrls) {
      clients.add(connection.createClient("--node-url", url));
      // Another cluster may have a database with the same name and id.
      if (!readClusterId(clients.getLast()).equals(readClusterId(clients.getFirst()))) {
        throw new ConfigException(
            "--node-url %s belongs to another cluster than %s".formatted(url, connection.url));
      }
      NodeVersion.checkVersion(clients.getLast());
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
