package io.purgedb.simulator.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.model.Edit;
import io.purgedb.runtime.Futures;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * One client for each document. It repeats an edit until that is saved, so exactly one result of
 * its next read is right.
 */
final class SequentialClients {
  private final StandbyFixture fixture;
  private final Map<String, List<String>> expectedBodiesById = new TreeMap<>();
  private CompletableFuture<Void> completion = completedFuture(null);
  private boolean isRunning;
  private int editCount;

  SequentialClients(StandbyFixture fixture) {
    this.fixture = fixture;
  }

  /** Edits six documents whose ids start with {@code idPrefix}, in whichever cluster serves. */
  void startClients(String idPrefix, Supplier<StandbyFixture.Region> region) {
    isRunning = true;
    completion =
        Futures.awaitAll(
            IntStream.range(0, 6).mapToObj(index -> runClient(idPrefix + index, region)).toList());
  }

  void stopClients() {
    isRunning = false;
    fixture.waitUntil(completion::isDone);
    completion.join();
  }

  void checkDocuments(StandbyFixture.Region region) {
    expectedBodiesById.forEach(
        (id, bodies) -> assertThat(region.readBodies(id)).as(id).isEqualTo(bodies));
  }

  private CompletableFuture<Void> runClient(String id, Supplier<StandbyFixture.Region> region) {
    if (!isRunning) {
      return completedFuture(null);
    }
    List<String> next = fixture.random.nextInt(12) == 0 ? List.of() : List.of("body" + editCount++);
    return fixture
        .callWithRetries(region, services -> StandbyFixture.readDocument(services, id))
        .thenAccept(
            stored ->
                assertThat(StandbyFixture.listBodies(stored))
                    .as(id)
                    .isEqualTo(expectedBodiesById.getOrDefault(id, List.of())))
        .thenCompose(_ -> fixture.callWithRetries(region, services -> sendEdit(services, id, next)))
        .thenRun(() -> expectedBodiesById.put(id, next))
        .thenCompose(_ -> fixture.createDelay(fixture.random.nextInt(200)))
        .thenCompose(_ -> runClient(id, region));
  }

  private static CompletableFuture<Boolean> sendEdit(
      StandbyFixture.Services services, String id, List<String> bodies) {
    return bodies.isEmpty()
        ? services
            .node()
            .getClientDocuments()
            .edit(services.getDatabase(), new Edit.PurgeAll(id.getBytes(UTF_8)))
            .thenApply(_ -> true)
        : StandbyFixture.writeBody(services, id, bodies.getFirst());
  }
}
