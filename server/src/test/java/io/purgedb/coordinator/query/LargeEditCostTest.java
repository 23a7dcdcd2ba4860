package io.purgedb.coordinator.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.purgedb.cluster.MetadataCommand.SetRevsLimit;
import io.purgedb.model.Edit;
import io.purgedb.model.Revision;
import io.purgedb.testing.KnownBugs;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All simulated nodes run on the test's thread, so its allocation counts their work. */
class LargeEditCostTest {
  private static final int VIEW_COUNT = 50_000;
  private static final int REVISION_COUNT = 100_000;
  private static final ThreadMXBean THREADS =
      ManagementFactory.getPlatformMXBean(ThreadMXBean.class);

  private final QueryCluster cluster = new QueryCluster(3, 1);

  @ParameterizedTest
  @ValueSource(strings = {"javascript", "query"})
  void editAndAuditsOfALargeDesignDocumentParseNoView(String language) {
    String body =
        IntStream.range(0, VIEW_COUNT)
            .mapToObj(index -> "\"v" + index + "\":{\"map\":\"f\"}")
            .collect(joining(",", "{\"language\":\"" + language + "\",\"views\":{", "}}"));
    long ordinaryBytes = measureAllocatedBytes(() -> replicateAndAudit("ordinary", body));

    long designBytes = measureAllocatedBytes(() -> replicateAndAudit("_design/large", body));

    assertThat(designBytes).isLessThan(ordinaryBytes + 50L * body.length());
  }

  @Test
  void expectedFailurePurgeOfALongHistoryRunsInShortTasks() {
    cluster.await(
        cluster.metadata.submit(new SetRevsLimit(cluster.getDatabase().id(), REVISION_COUNT)));
    byte[] id = "edited".getBytes(UTF_8);
    List<Revision> path =
        IntStream.range(0, REVISION_COUNT)
            .mapToObj(index -> new Revision(REVISION_COUNT - index, 1, index))
            .toList();
    cluster.await(
        cluster.startEdit(new Edit.Replicate(id, path, QueryCluster.createContent("{}"))));
    LongSummaryStatistics taskBytes = new LongSummaryStatistics();
    long[] previousBytes = {THREADS.getCurrentThreadAllocatedBytes()};

    CompletableFuture<?> purge = cluster.startEdit(new Edit.Purge(id, List.of(path.getFirst())));
    cluster.scheduler.runUntil(
        () -> {
          long allocatedBytes = THREADS.getCurrentThreadAllocatedBytes();
          taskBytes.accept(allocatedBytes - previousBytes[0]);
          previousBytes[0] = allocatedBytes;
          return purge.isDone();
        });

    assertThat(purge).isCompleted();
    KnownBugs.expectFailure("U10", () -> assertThat(taskBytes.getMax()).isLessThan(8 << 20));
  }

  private void replicateAndAudit(String id, String body) {
    cluster.await(
        cluster.startEdit(
            new Edit.Replicate(
                id.getBytes(UTF_8),
                List.of(new Revision(1, 2, 3)),
                QueryCluster.createContent(body))));
    cluster.scheduler.runFor(Duration.ofSeconds(11));
  }

  private static long measureAllocatedBytes(Runnable task) {
    long initialBytes = THREADS.getCurrentThreadAllocatedBytes();
    task.run();
    return THREADS.getCurrentThreadAllocatedBytes() - initialBytes;
  }
}
