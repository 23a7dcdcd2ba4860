package io.purgedb.system.scenario;

import io.purgedb.system.harness.Polling;
import io.purgedb.system.harness.TestNode;
import java.time.Duration;
import java.util.List;

/** A fault that discards the unsynced data of nodes with a loop disk. */
enum DeviceFault {
  /** The nodes observe no error, and lose their markers. */
  POWER_LOSS,
  /** The nodes run on while all their I/O fails, and keep their markers. */
  IO_ERROR;

  /** An idle node observes no error, so it is killed after this time. */
  private static final Duration ERROR_DURATION = Duration.ofSeconds(2);

  /** Leaves the nodes stopped, with their file systems mounted again. */
  void stopNodes(List<TestNode> nodes) {
    if (this == POWER_LOSS) {
      nodes.parallelStream().forEach(TestNode::pauseProcess);
    }
    nodes.forEach(node -> node.getLoopDisk().shutDownFileSystem());
    if (this == IO_ERROR) {
      Polling.sleepFor(ERROR_DURATION);
    }
    nodes.parallelStream().forEach(TestNode::killProcessIfRunning);
    nodes.forEach(node -> node.getLoopDisk().remountFileSystem());
    if (this == POWER_LOSS) {
      nodes.forEach(node -> node.getFiles().deleteMarkers());
    }
  }
}
