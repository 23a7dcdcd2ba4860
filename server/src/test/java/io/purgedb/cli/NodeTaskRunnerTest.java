package io.purgedb.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.purgedb.admin.AdminJson;
import io.purgedb.repository.Manifest;
import io.purgedb.repository.task.ListPacksTask;
import io.purgedb.repository.task.TaskProtocol;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Runs one task against a mock of three nodes. */
final class NodeTaskRunnerTest {
  private static final TaskProtocol.Status FINISHED =
      new TaskProtocol.Status(9, new ListPacksTask.Result(Set.of("pack-1"), null), null);

  /** Null stands for status 503. */
  private final List<TaskProtocol.Status> responses = new CopyOnWriteArrayList<>();

  private final List<String> requests = new CopyOnWriteArrayList<>();
  private final Progress progress = new Progress("Entries");
  private HttpServer server;

  @BeforeEach
  void startServer() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    server.createContext("/node", this::handleExchange);
    server.createContext("/silent", HttpExchange::close);
    server.start();
  }

  @AfterEach
  void stopServer() {
    server.stop(0);
  }

  @Test
  void taskOfAFailedNodeStartsAgainOnAnotherAndCountsOnce() throws Exception {
    responses.addAll(
        Arrays.asList(
            createRunning(5),
            null,
            createRunning(6),
            createFailed(503),
            null,
            createRunning(2),
            FINISHED));

    assertThat(runTask("/node").packNames()).containsExactly("pack-1");

    assertThat(requests)
        .containsExactly("start 0", "poll 0", "poll 0", "poll 0", "start 1", "start 2", "poll 2");
    assertThat(progress.getCount()).isEqualTo(9);
  }

  @Test
  void requestsContinueThroughTheNextUrl() throws Exception {
    responses.add(FINISHED);

    assertThat(runTask("/silent", "/node").packNames()).containsExactly("pack-1");
  }

  @Test
  void permanentFailureNamesTheShardAndTheNode() {
    responses.add(createFailed(500));

    assertThatThrownBy(() -> runTask("/node")).hasMessage("shard 0 failed on node 0: the cause");
  }

  private ListPacksTask.Result runTask(String... paths) throws Exception {
    List<ApiClient> clients = new ArrayList<>();
    for (String path : paths) {
      URI uri = URI.create("http://127.0.0.1:" + server.getAddress().getPort() + path);
      clients.add(new ApiClient(uri, "admin", "password", SSLContext.getDefault()));
    }
    try {
      return new NodeTaskRunner(
              new TaskProtocol.RepositoryAddress("/repository", "id", null), clients)
          .runTasks(
              1,
              1,
              _ -> new ListPacksTask(new Manifest.StoredObject("table-1", new byte[32])),
              ListPacksTask.Result.class,
              progress)
          .getFirst();
    } finally {
      clients.forEach(ApiClient::close);
    }
  }

  private void handleExchange(HttpExchange exchange) throws IOException {
    try (exchange) {
      Object response = new TaskProtocol.Plan(List.of(List.of(0, 1, 2)), 1);
      if (exchange.getRequestMethod().equals("PUT")) {
        String nodeId = exchange.getRequestURI().getQuery().replaceFirst("node=(\\d+).*", "$1");
        requests.add(
            (exchange.getRequestBody().readAllBytes().length > 0 ? "start " : "poll ") + nodeId);
        response = responses.removeFirst();
      }
      byte[] body = AdminJson.MAPPER.writeValueAsBytes(response == null ? Map.of() : response);
      exchange.sendResponseHeaders(response == null ? 503 : 200, body.length);
      exchange.getResponseBody().write(body);
    }
  }

  private static TaskProtocol.Status createRunning(long progressCount) {
    return new TaskProtocol.Status(progressCount, null, null);
  }

  private static TaskProtocol.Status createFailed(int status) {
    return new TaskProtocol.Status(0, null, new TaskProtocol.Failure(status, "", "the cause"));
  }
}
