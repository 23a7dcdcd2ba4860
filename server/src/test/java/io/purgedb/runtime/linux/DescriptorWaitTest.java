package io.purgedb.runtime.linux;

import io.purgedb.runtime.io.DescriptorLimitException;
import io.purgedb.runtime.io.FileHandle;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class DescriptorWaitTest {
  @Test
  void fileOperationsWaitForAFreeDescriptor(@TempDir Path directory) throws Exception {
    FreeSpaceTest.runWithFewDescriptors(DescriptorWaitTest.class, directory);
  }

  /** Starts each operation on the directory {@code arguments[0]} at the descriptor limit. */
  public static void main(String[] arguments) throws Exception {
    Path directory = Path.of(arguments[0]);
    LinuxFileSystem fileSystem = new LinuxFileSystem();
    List<FileHandle> files = new ArrayList<>();
    List<Callable<Object>> operations =
        List.of(
            () -> files.add(fileSystem.open(directory.resolve("file"))),
            () -> {
              files.getLast().writeDurably(ByteBuffer.allocateDirect(FileHandle.BLOCK_BYTES), 0);
              return true;
            },
            () -> fileSystem.list(directory),
            () -> {
              fileSystem.syncDirectory(directory);
              return true;
            });
    // Loads the classes, which needs descriptors too.
    for (Callable<Object> operation : operations) {
      operation.call();
    }
    for (Callable<Object> operation : operations) {
      runAtDescriptorLimit(directory, operation);
    }
    files.add(fileSystem.open(directory.resolve("other")));
    // The first durable write keeps one descriptor, and must need no second one.
    Libc.close(exhaustDescriptors(directory).getLast(), directory);
    operations.get(1).call();
  }

  private static void runAtDescriptorLimit(Path directory, Callable<Object> operation)
      throws Exception {
    List<Integer> descriptors = exhaustDescriptors(directory);
    FutureTask<Object> task = new FutureTask<>(operation);
    Thread thread = Thread.ofPlatform().start(task);
    while (!task.isDone() && thread.getState() != Thread.State.TIMED_WAITING) {
      Thread.sleep(1);
    }
    for (int descriptor : descriptors) {
      Libc.close(descriptor, directory);
    }
    task.get();
  }

  private static List<Integer> exhaustDescriptors(Path directory) throws IOException {
    List<Integer> descriptors = new ArrayList<>();
    try {
      while (true) {
        descriptors.add(Libc.openWithoutWaiting(directory, Libc.O_RDONLY));
      }
    } catch (DescriptorLimitException _) {
      return descriptors;
    }
  }
}
