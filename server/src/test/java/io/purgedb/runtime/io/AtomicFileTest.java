package io.purgedb.runtime.io;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import io.purgedb.testing.SimulatedCrashError;
import io.purgedb.testing.SimulatedFileSystem;
import java.io.IOException;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class AtomicFileTest {
  private static final Path PATH = Path.of("/data/state");
  private static final int MAX_OPERATION_COUNT = 20;

  enum Fault {
    PROCESS_CRASH,
    POWER_LOSS,
    IO_ERROR
  }

  private interface FileAction {
    void run() throws IOException;
  }

  private final SimulatedFileSystem disk = new SimulatedFileSystem(new SplittableRandom(1));
  private final AtomicFile file = AtomicFile.createErasing(disk, PATH);

  AtomicFileTest() throws IOException {
    disk.createDirectories(PATH.getParent());
    disk.setUnerasedReleaseListener("secret", () -> fail("a file was unlinked with its content"));
  }

  @ParameterizedTest
  @EnumSource
  void keepsOneContentAndErasesTheOtherAfterFaultAtAnyOperation(Fault fault) throws IOException {
    for (int operation = 1; operation <= MAX_OPERATION_COUNT; operation++) {
      file.replaceContent(UTF_8.encode("old secret"));
      boolean isComplete =
          runWithFault(fault, operation, () -> file.replaceContent(UTF_8.encode("new secret")));
      assertThat(file.recoverFile()).isTrue();
      String content = readContent();
      assertThat(content).isIn("new secret", isComplete ? "new secret" : "old secret");
      disk.losePower(0);
      assertThat(readContent()).isEqualTo(content);
      assertThat(disk.listAllFiles()).containsExactly(PATH);
    }
  }

  @ParameterizedTest
  @EnumSource
  void isIntactOrAbsentAfterFaultAtAnyOperationOfErasure(Fault fault) throws IOException {
    for (int operation = 1; operation <= MAX_OPERATION_COUNT; operation++) {
      file.replaceContent(UTF_8.encode("secret"));
      boolean isComplete = runWithFault(fault, operation, file::eraseFile);
      if (file.recoverFile()) {
        assertThat(isComplete).isFalse();
        assertThat(readContent()).isEqualTo("secret");
      } else {
        assertThat(disk.listAllFiles()).isEmpty();
      }
    }
  }

  private boolean runWithFault(Fault fault, int operation, FileAction action) {
    if (fault == Fault.IO_ERROR) {
      disk.failAtOperation(operation);
    } else {
      disk.crashAtOperation(operation, () -> {});
    }
    try {
      action.run();
      return true;
    } catch (IOException | SimulatedCrashError _) {
      assertThat(operation).isLessThan(MAX_OPERATION_COUNT);
      return false;
    } finally {
      disk.crashProcess();
      if (fault == Fault.POWER_LOSS) {
        disk.losePower(0);
      }
    }
  }

  private String readContent() {
    return new String(disk.readAllBytes(PATH), UTF_8);
  }
}
