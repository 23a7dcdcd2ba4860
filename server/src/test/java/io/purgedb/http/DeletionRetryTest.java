package io.purgedb.http;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.cluster.InMemoryMetadataService;
import io.purgedb.cluster.MetadataCommand;
import io.purgedb.model.DatabaseException;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class DeletionRetryTest {
  @Test
  void deletionCompletesAfterATransientFailure() throws IOException {
    InMemoryMetadataService metadata = new InMemoryMetadataService(3);
    metadata.createDatabase("db", 1);
    AtomicInteger attemptCount = new AtomicInteger();
    RouteTable routes = new RouteTable();
    new DatabaseRoutes(
            metadata,
            deleting ->
                attemptCount.incrementAndGet() == 1
                    ? failedFuture(DatabaseException.createUnavailable("No quorum."))
                    : metadata.submit(new MetadataCommand.FinishDeletion(deleting.id())),
            _ -> completedFuture(null))
        .addTo(routes);

    try (TestServer server = new TestServer(routes, metadata, HttpLimits.DEFAULT)) {
      assertThat(server.connect().sendRequest("DELETE", "/db").status()).isEqualTo(200);
    }
    assertThat(metadata.getCurrent().databases()).isEmpty();
  }
}
