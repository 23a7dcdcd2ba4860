package io.purgedb.script.process;

import io.purgedb.script.Script;
import io.purgedb.script.ScriptResult;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** The node's end of one child process. One thread at a time may call it. */
final class ScriptProcess {
  /** The child limits the CPU time of each call. This timeout is for one that does not run. */
  private static final long BATCH_TIMEOUT_SECONDS = 120;

  private static final List<String> COMMAND =
      List.of(
          Path.of(System.getProperty("java.home"), "bin", "java").toString(),
          "-Xms48m",
          "-Xmx" + ScriptHost.MAX_HEAP_MEBIBYTES + "m",
          "-Xss8m",
          "-XX:+UseSerialGC",
          "-XX:-UsePerfData",
          // A crash report would hold documents, and the JVM's messages must stay out of the
          // protocol.
          "-XX:+SuppressFatalErrorMessage",
          "-XX:+DisplayVMOutputToStderr",
          "-Xlog:disable",
          "--enable-native-access=ALL-UNNAMED",
          "--sun-misc-unsafe-memory-access=allow",
          "-Dpolyglotimpl.AttachLibraryFailureAction=ignore",
          "-Duser.timezone=UTC",
          "-Duser.language=en",
          "-Duser.country=US",
          "-cp",
          System.getProperty("java.class.path"),
          ScriptHost.class.getName());

  private final Process process;
  private final DataOutputStream requests;
  private final DataInputStream responses;
  private long lastUseNanos;

  ScriptProcess() throws IOException {
    ProcessBuilder builder =
        new ProcessBuilder(COMMAND).redirectError(ProcessBuilder.Redirect.DISCARD);
    // The environment can hold secrets and JVM options. The locale decodes the class path.
    builder.environment().keySet().retainAll(Set.of("LANG", "LC_ALL", "LC_CTYPE"));
    process = builder.start();
    requests =
        new DataOutputStream(
            new BufferedOutputStream(process.getOutputStream(), ScriptProtocol.BUFFER_BYTES));
    responses = new DataInputStream(process.getInputStream());
  }

  /** See {@link ScriptRunner#callPrefix}. After an aborted result, the process ends. */
  List<ScriptResult> callPrefix(Script script, List<byte[]> inputs) throws IOException {
    CompletableFuture<Boolean> finished = new CompletableFuture<>();
    finished
        .completeOnTimeout(false, BATCH_TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .thenAccept(
            isInTime -> {
              if (!isInTime) {
                killProcess();
              }
            });
    try {
      ScriptProtocol.writeBatch(requests, new ScriptProtocol.Batch(script, inputs));
      return ScriptProtocol.readResults(responses);
    } finally {
      finished.complete(true);
      lastUseNanos = System.nanoTime();
    }
  }

  long getIdleNanos() {
    return System.nanoTime() - lastUseNanos;
  }

  boolean isAlive() {
    return process.isAlive();
  }

  void killProcess() {
    process.destroyForcibly();
  }
}
