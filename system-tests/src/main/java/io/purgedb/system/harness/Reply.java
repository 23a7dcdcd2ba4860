package io.purgedb.system.harness;

import static org.assertj.core.api.Assertions.assertThat;

import tools.jackson.databind.JsonNode;

/** An HTTP response. {@code request} describes the request for failure messages. */
public record Reply(String request, int status, JsonNode body) {
  /** The status that stands for a failed connection attempt: the request was not sent. */
  public static final int NOT_SENT = 598;

  /** The status that stands for a broken or timed-out connection. */
  public static final int NO_RESPONSE = 599;

  /** Returns whether the node gave a verdict, so that the outcome is known. */
  public boolean isDefinite() {
    return status < 500;
  }

  /** Asserts the status and returns the body. */
  public JsonNode expectStatus(int expectedStatus) {
    assertThat(status).as("status of %s, with body %s", request, body).isEqualTo(expectedStatus);
    return body;
  }
}
