package io.purgedb.repository.task;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.admin.AdminJson;
import io.purgedb.repository.Manifest;
import io.purgedb.repository.ObjectStore;
import io.purgedb.repository.Repository;
import io.purgedb.repository.StoredObjects;
import io.purgedb.runtime.linux.EpollEventLoop;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class TaskExecutorTest {
  @Test
  void tableThatExceedsItsShareOfTheHeapIsRefusedBeforeItIsDecoded(@TempDir Path directory)
      throws Exception {
    String location = directory.resolve("repository").toString();
    ObjectStore store = ObjectStore.open(location);
    Repository.create(store, List.of(directory.resolve("keys")));
    byte[] content = new byte[1 << 20];
    new SplittableRandom(1).nextBytes(content);
    Manifest.StoredObject table =
        new StoredObjects(store, StoredObjects.MemoryAccount.UNLIMITED).writeObject(content);
    byte[] start =
        AdminJson.MAPPER.writeValueAsBytes(
            new TaskProtocol.Start(
                new TaskProtocol.RepositoryAddress(location, Repository.readId(store), null),
                new ListPacksTask(table)));

    try (EpollEventLoop loop = new EpollEventLoop("tasks", Throwable::printStackTrace)) {
      TaskExecutor executor = new TaskExecutor(loop, _ -> null, 1, 16 << 20);
      byte[] status =
          completedFuture(start)
              .thenComposeAsync(
                  _ -> executor.pollTask("id", "admin", start, TimeUnit.HOURS.toNanos(1)), loop)
              .join();

      TaskProtocol.Failure failure =
          AdminJson.MAPPER.readValue(status, TaskProtocol.Status.class).failure();
      assertThat(failure.status()).isEqualTo(413);
      assertThat(failure.message()).contains("a quarter of the heap (4 MiB)");
    }
  }
}
