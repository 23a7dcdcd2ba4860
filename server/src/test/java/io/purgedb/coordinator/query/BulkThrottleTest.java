package io.purgedb.coordinator.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.coordinator.document.DocumentService;
import io.purgedb.coordinator.fanout.BulkThrottle;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Edit;
import io.purgedb.model.EditResult;
import io.purgedb.pipeline.TestPipelines;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class BulkThrottleTest {
  private static final Duration MAX_PAUSE = Duration.ofNanos(BulkThrottle.MAX_PAUSE_NANOS);

  private final QueryCluster cluster = new QueryCluster(3, 4);
  private final List<Integer> checkedCopies = new ArrayList<>();
  private CompletableFuture<Boolean> checkResult = CompletableFuture.completedFuture(false);
  private final DocumentService throttle =
      TestPipelines.bindStage(
          cluster.getQueries(0).getDocumentService(),
          new BulkThrottle(
              cluster.getWorkers(0).getFirst().getLoop(),
              (_, copyIndex) -> {
                checkedCopies.add(copyIndex);
                return checkResult;
              }));
  private int documentCount;

  @Test
  void checksEachCopyInTurnWithoutWaitingForTheAnswer() {
    checkResult = new CompletableFuture<>();
    for (int count = 0; count < 3; count++) {
      writeCheckInterval();
    }
    assertThat(checkedCopies).containsExactlyInAnyOrder(0, 1, 2);
  }

  @Test
  void delaysBulkEditsOnlyUntilTheBacklogIsGone() {
    CompletableFuture<EditResult> edit = startPausedEdit();
    cluster.write("single", "{}");
    assertThat(edit).isNotDone();
    checkResult = CompletableFuture.completedFuture(false);
    cluster.scheduler.runFor(MAX_PAUSE.dividedBy(4));
    assertThat(edit).isCompleted();
  }

  @Test
  void resumesWhenTheCopiesCannotAnswer() {
    CompletableFuture<EditResult> edit = startPausedEdit();
    checkResult = CompletableFuture.failedFuture(DatabaseException.createUnavailable("no copy"));
    cluster.scheduler.runFor(MAX_PAUSE.dividedBy(4));
    assertThat(edit).isCompleted();
  }

  @Test
  void resumesAfterTheMaximumPauseIfTheBacklogRemains() {
    CompletableFuture<EditResult> edit = startPausedEdit();
    cluster.scheduler.runFor(MAX_PAUSE);
    assertThat(edit).isCompleted();
  }

  @Test
  void currentIndexesReportNoBacklog() {
    cluster.write("id", "{}");
    assertThat(cluster.await(cluster.getQueries(1).hasIndexBacklog(cluster.getDatabase(), 2)))
        .isFalse();
  }

  private CompletableFuture<EditResult> startPausedEdit() {
    checkResult = CompletableFuture.completedFuture(true);
    writeCheckInterval();
    CompletableFuture<EditResult> edit = startEdit("{}");
    cluster.scheduler.runFor(MAX_PAUSE.dividedBy(4));
    assertThat(edit).isNotDone();
    return edit;
  }

  private void writeCheckInterval() {
    cluster.await(
        startEdit("{\"text\":\"" + " ".repeat(BulkThrottle.CHECK_INTERVAL_BYTES) + "\"}"));
  }

  private CompletableFuture<EditResult> startEdit(String body) {
    byte[] id = ("id" + documentCount++).getBytes(UTF_8);
    return throttle.edit(
        cluster.getDatabase(), new Edit.Update(id, null, QueryCluster.createContent(body)));
  }
}
