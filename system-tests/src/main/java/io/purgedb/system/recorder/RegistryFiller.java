package io.purgedb.system.recorder;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.system.harness.Reply;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/**
 * Purges ids that never had a document. A copy moves its purged keys to a registry file once it has
 * 4,096 of them, so the keys of the other clients get there too. Its requests are not recorded.
 */
final class RegistryFiller {
  private static final int BATCH_SIZE = 250;

  /** The ids repeat, so that ids in registry files are purged again. */
  private static final int ID_COUNT = 64_000;

  private final List<RecordingClient> clients;
  private final RandomGenerator random;
  private long purgeCount;

  RegistryFiller(List<RecordingClient> clients, RandomGenerator random) {
    this.clients = clients;
    this.random = random;
  }

  void purgeBatch() {
    Map<String, String> body = new HashMap<>();
    while (body.size() < BATCH_SIZE) {
      body.put("filler" + purgeCount++ % ID_COUNT + ":key", "*");
    }
    RecordingClient client = clients.get(random.nextInt(clients.size()));
    Reply reply = client.sendUnrecordedRequest("POST", "/_purge", body);
    assertThat(reply.status())
        .as("status of %s", reply)
        .isIn(201, 503, Reply.NOT_SENT, Reply.NO_RESPONSE);
  }
}
