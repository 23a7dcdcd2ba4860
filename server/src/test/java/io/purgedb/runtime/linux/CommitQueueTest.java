package io.purgedb.runtime.linux;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CommitQueueTest {
  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
  private final List<String> steps = new ArrayList<>();
  private final Map<String, Runnable> actionsByStep = new HashMap<>();
  private CommitQueue queue = new CommitQueue(tasks::add);
  private String failingStep = "";

  @Test
  void syncsEachFileAfterAllWriteBacksAndBeforeAnyCompletion() {
    actionsByStep.put("start b", () -> submitCommit("c", 0));
    actionsByStep.put("flush a", () -> submitCommit("d", 0));
    CompletableFuture<Integer> first = submitCommit("a", 0);
    submitCommit("b", 0);
    tasks.remove().run();

    assertThat(String.join(", ", steps))
        .isEqualTo(
            "start a, start b, start c, await c, await b, await a, flush a, flush b, flush c,"
                + " done a, done b, done c,"
                + " start d, await d, flush d, done d");
    assertThat(first).isCompletedWithValue(3);
    assertThat(tasks).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"start a", "start b", "await a", "await b", "flush a", "flush b"})
  void failsTheWholeGroupAndThenAcceptsCommits(String step) {
    failingStep = step;
    List<CompletableFuture<Integer>> commits = List.of(submitCommit("a", 0), submitCommit("b", 0));
    tasks.remove().run();
    assertThat(commits).allMatch(CompletableFuture::isCompletedExceptionally);

    CompletableFuture<Integer> later = submitCommit("c", 0);
    tasks.remove().run();
    assertThat(later).isCompletedWithValue(1);
  }

  @Test
  void flushesAtTheEarliestTimeOfTheGroup() throws Exception {
    queue = new CommitQueue(task -> Thread.ofPlatform().daemon().start(task));
    CompletableFuture<Void> started = new CompletableFuture<>();
    actionsByStep.put("start a", () -> started.complete(null));
    CompletableFuture<Integer> first = submitCommit("a", TimeUnit.HOURS.toNanos(1));
    started.join();
    submitCommit("b", 0);
    assertThat(first.get(1, TimeUnit.MINUTES)).isEqualTo(2);
  }

  private CompletableFuture<Integer> submitCommit(String name, long flushDelayNanos) {
    CommitQueue.Commit commit =
        new CommitQueue.Commit() {
          @Override
          public void startWriteBack() throws IOException {
            runStep("start " + name);
          }

          @Override
          public void awaitWriteBack() throws IOException {
            runStep("await " + name);
          }

          @Override
          public void flushDevice() throws IOException {
            runStep("flush " + name);
          }
        };
    return queue
        .submitCommit(commit, System.nanoTime() + flushDelayNanos)
        .whenComplete((_, _) -> steps.add("done " + name));
  }

  private void runStep(String step) throws IOException {
    steps.add(step);
    actionsByStep.getOrDefault(step, () -> {}).run();
    if (step.equals(failingStep)) {
      throw new IOException("injected failure of " + step);
    }
  }
}
