package io.purgedb.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.InMemoryMetadataService;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.memory.MemoryPool;
import io.purgedb.runtime.memory.MemoryShare;
import io.purgedb.runtime.scheduler.WorkClass;
import io.purgedb.testing.Scheduler;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RequestResourcesTest {
  private final Scheduler scheduler = new Scheduler(1);
  private final EventLoop loop = scheduler.createProcess("http").createLoop();

  @Test
  void readersFinishAlthoughTheirStatesTogetherExceedTheShare() {
    List<CompletableFuture<Void>> readers =
        Stream.generate(() -> startReader(50)).limit(12).toList();
    CompletableFuture<Void> oversized = startReader(70);

    scheduler.runFor(Duration.ofSeconds(10));

    assertThat(readers).allSatisfy(reader -> assertThat(reader).isCompleted());
    assertThat(oversized).isCompletedExceptionally();
    for (MemoryPool pool : MemoryPool.values()) {
      assertThat(getShare(pool).getStatistics().reservedBytes()).as("%s", pool).isZero();
    }
  }

  @Test
  void feedOfAnotherDatabaseDoesNotQueueBehindStalledFeeds() {
    InMemoryMetadataService metadata = new InMemoryMetadataService(1);
    DatabaseInfo busy = metadata.createDatabase("busy", 1);
    List<RequestResources> stalled = Stream.generate(() -> createFeed(busy)).limit(1000).toList();
    stalled.forEach(RequestResources::reserveBatch);
    CompletableFuture<Void> grant = createFeed(metadata.createDatabase("other", 1)).reserveBatch();

    stalled.subList(0, 2).forEach(RequestResources::releaseAll);
    scheduler.runFor(Duration.ofSeconds(1));

    assertThat(grant).isCompleted();
  }

  private RequestResources createFeed(DatabaseInfo database) {
    Request request =
        new Request(
            new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/db/_changes"), null);
    request.database = database;
    RequestResources resources =
        new RequestResources(
            loop,
            WorkClass.BULK,
            MemoryPool.REQUEST,
            new RequestSlots(1, "requests"),
            new BatchSizeEstimates());
    resources.setRequest(request);
    resources.convertToFeed(new RequestSlots(1, "feeds"));
    return resources;
  }

  private MemoryShare getShare(MemoryPool pool) {
    return loop.getMemoryBudget().getShare(pool, WorkClass.QUERY);
  }

  /** Grows a reader's state in steps to {@code finalPercent} of the share. */
  private CompletableFuture<Void> startReader(int finalPercent) {
    RequestResources resources =
        new RequestResources(
            loop,
            WorkClass.QUERY,
            MemoryPool.REQUEST,
            new RequestSlots(1, "requests"),
            new BatchSizeEstimates());
    CompletableFuture<Void> reader = resources.reserveBatch();
    for (int percent = 1; percent <= finalPercent; percent++) {
      long stateBytes = getShare(MemoryPool.REQUEST).getLimitBytes() / 100 * percent;
      reader = reader.thenCompose(_ -> resources.awaitReaderState(stateBytes));
    }
    return reader.whenComplete((_, _) -> resources.releaseAll());
  }
}
