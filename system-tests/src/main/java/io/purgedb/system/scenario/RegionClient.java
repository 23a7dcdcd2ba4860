package io.purgedb.system.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.system.harness.Polling;
import io.purgedb.system.harness.Reply;
import io.purgedb.system.harness.TestNode;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * Edits one document through the nodes of both clusters. It repeats each edit until that is saved,
 * so exactly one result of its next read is right, whichever cluster answers.
 */
final class RegionClient {
  /** {@code value} is 0 after a purge. */
  private record SavedState(Instant time, int value) {}

  private final String databasePath;
  private final String id;
  private final List<SavedState> history =
      new ArrayList<>(List.of(new SavedState(Instant.EPOCH, 0)));
  private volatile Duration longestEdit = Duration.ZERO;

  RegionClient(String databasePath, String id) {
    this.databasePath = databasePath;
    this.id = id;
  }

  /** Sends a request to random ones of {@code nodes}, until one answers below status 500. */
  static Reply sendToAnyNode(
      List<TestNode> nodes, String method, String path, @Nullable Object body) {
    return Polling.waitUntil(
        method + " " + path,
        () ->
            nodes
                .get(ThreadLocalRandom.current().nextInt(nodes.size()))
                .sendRequest(method, path, body),
        Reply::isDefinite);
  }

  void editDocument(List<TestNode> nodes) {
    Instant start = Instant.now();
    JsonNode stored = checkLatestState(nodes);
    int value = ThreadLocalRandom.current().nextInt(8) == 0 ? 0 : history.size();
    if (value == 0) {
      sendToAnyNode(nodes, "POST", databasePath + "/_purge", Map.of(id, "*")).expectStatus(201);
    } else {
      ObjectNode body = JsonMapper.shared().createObjectNode().put("value", value);
      if (value % 4 == 0) {
        body.putObject("_attachments").putObject("scan").put("data", createAttachment(value));
      }
      String query = stored.has("_rev") ? "?rev=" + stored.get("_rev").asString() : "";
      // A repetition may conflict with its first attempt, which the next read confirms.
      assertThat(sendToAnyNode(nodes, "PUT", databasePath + "/" + id + query, body).status())
          .isIn(201, 409);
    }
    history.add(new SavedState(Instant.now(), value));
    longestEdit = Collections.max(List.of(longestEdit, Duration.between(start, Instant.now())));
  }

  /** Requires the last saved state, and returns the response. */
  JsonNode checkLatestState(List<TestNode> nodes) {
    return checkStateSince(nodes, Instant.MAX);
  }

  /** Requires the last state that was saved before {@code time}, or a later one. */
  JsonNode checkStateSince(List<TestNode> nodes, Instant time) {
    Reply reply =
        sendToAnyNode(
            nodes, "GET", databasePath + "/" + id + "?conflicts=true&attachments=true", null);
    JsonNode document = reply.body();
    int value = document.path("value").asInt(0);
    reply.expectStatus(value == 0 ? 404 : 200);
    long earlierCount = history.stream().filter(state -> state.time().isBefore(time)).count();
    assertThat(history.stream().skip(earlierCount - 1).map(SavedState::value))
        .as("the value of %s", id)
        .contains(value);
    assertThat(document.has("_conflicts")).as("a conflict of %s", id).isFalse();
    if (value > 0 && value % 4 == 0) {
      assertThat(document.at("/_attachments/scan/data").binaryValue())
          .isEqualTo(createAttachment(value));
    }
    return document;
  }

  int getEditCount() {
    return history.size() - 1;
  }

  /** Returns the duration of the longest edit since the last call. */
  Duration resetLongestEdit() {
    Duration duration = longestEdit;
    longestEdit = Duration.ZERO;
    return duration;
  }

  private byte[] createAttachment(int value) {
    return (id + value).repeat(1000).getBytes(UTF_8);
  }
}
