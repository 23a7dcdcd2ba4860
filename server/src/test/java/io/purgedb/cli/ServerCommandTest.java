package io.purgedb.cli;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ServerCommandTest {
  private static final int PR_GET_DUMPABLE = 3;
  private static final int PR_SET_DUMPABLE = 4;

  @Test
  @SuppressWarnings("restricted")
  void disablesCoreDumpsBeforeItReadsAnySecret(@TempDir Path directory) throws Throwable {
    Linker linker = Linker.nativeLinker();
    MethodHandle prctl =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("prctl"),
            FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG),
            Linker.Option.firstVariadicArg(1));
    Thread.UncaughtExceptionHandler handler = Thread.getDefaultUncaughtExceptionHandler();
    ServerCommand command = new ServerCommand();
    command.configFile = directory.resolve("absent.yaml");
    try {
      assertThatThrownBy(command::call).hasMessageContaining("absent.yaml");

      assertThat((int) prctl.invoke(PR_GET_DUMPABLE, 0L)).isZero();
    } finally {
      Thread.setDefaultUncaughtExceptionHandler(handler);
      prctl.invoke(PR_SET_DUMPABLE, 1L);
    }
  }
}
