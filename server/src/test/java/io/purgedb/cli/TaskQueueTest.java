package io.purgedb.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.cli.TaskQueue.Assignment;
import io.purgedb.repository.task.TaskProtocol;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

final class TaskQueueTest {
  private static final long SECOND_NANOS = 1_000_000_000;

  @Test
  void tasksRunOnNodesWithACopyAndAFreeSlot() {
    List<Integer> first = List.of(0, 1, 2);
    List<Integer> second = List.of(3, 4, 5);
    // Each table has become two shards.
    TaskQueue queue =
        new TaskQueue(
            new TaskProtocol.Plan(
                List.of(first, first, first, first, second, second, first, first, first, first), 1),
            5);

    assertThat(queue.assignTasks(0))
        .containsExactly(
            new Assignment(0, 0), new Assignment(1, 1), new Assignment(2, 3), new Assignment(3, 2));
    queue.recordSuccess(new Assignment(1, 1));
    assertThat(queue.assignTasks(0)).containsExactly(new Assignment(4, 1));
  }

  @Test
  void failedTaskVisitsEveryCopyAndEndsOnlyAfterTheTimeout() {
    TaskQueue queue = new TaskQueue(new TaskProtocol.Plan(List.of(List.of(4, 5, 6)), 2), 1);
    List<Integer> nodeIds = new ArrayList<>();
    long nowNanos = 0;
    Assignment assignment;
    do {
      assignment = queue.assignTasks(nowNanos).getFirst();
      nodeIds.add(assignment.nodeId());
      nowNanos += 10 * SECOND_NANOS;
    } while (queue.recordFailure(assignment, nowNanos));

    assertThat(nodeIds).containsExactly(4, 5, 6, 4, 5, 6, 4, 5, 6);
  }

  @Test
  void nodeWithoutMemoryGetsNoMoreTasksThanItStillRuns() {
    TaskQueue queue =
        new TaskQueue(new TaskProtocol.Plan(Collections.nCopies(6, List.of(0)), 3), 6);
    List<Assignment> running = queue.assignTasks(0);

    queue.recordMemoryShortage(running.get(2), 0);
    assertThat(queue.assignTasks(10 * SECOND_NANOS)).isEmpty();
    queue.recordSuccess(running.get(0));

    assertThat(queue.assignTasks(10 * SECOND_NANOS)).containsExactly(running.get(2));
  }

  @Test
  void busyNodeGetsAllItsSlotsAgainAfterAPause() {
    TaskQueue queue =
        new TaskQueue(new TaskProtocol.Plan(Collections.nCopies(6, List.of(0)), 3), 6);

    queue.assignTasks(0).forEach(assignment -> queue.recordRefusal(assignment, 0));

    assertThat(queue.assignTasks(0)).isEmpty();
    assertThat(queue.assignTasks(10 * SECOND_NANOS)).hasSize(3);
  }
}
