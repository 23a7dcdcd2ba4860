package io.purgedb.system.harness;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.regex.Pattern;

/** Runs {@code bin/purgedb} with credentials that are generated for this test run. */
public final class Launcher {
  public static final String USER = "admin";
  public static final String PASSWORD = UUID.randomUUID().toString();

  /** The checkout under test. */
  public static final Path CURRENT_CHECKOUT = Path.of(System.getProperty("purgedb.home", "."));

  private static volatile Path checkout = CURRENT_CHECKOUT;

  static {
    // An interrupted test run must not leave nodes running.
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(
                () ->
                    ProcessHandle.current().descendants().forEach(ProcessHandle::destroyForcibly)));
  }

  private Launcher() {}

  /** Selects the checkout whose {@code bin/purgedb} starts all later nodes and commands. */
  public static void selectCheckout(Path directory) {
    checkout = directory;
  }

  /** Starts a command, and appends its standard output and error to {@code logFile}. */
  public static Process startCommand(Path logFile, List<String> arguments) {
    return startCommand(checkout, logFile, arguments);
  }

  public static Path getCheckout() {
    return checkout;
  }

  /** As the other overload, for the checkout or release in {@code home}. */
  static Process startCommand(Path home, Path logFile, List<String> arguments) {
    List<String> command = new ArrayList<>();
    command.add(home.resolve("bin", "purgedb").toString());
    command.addAll(arguments);
    return startProgram(logFile, command);
  }

  /**
   * Like {@link #startCommand}, for any program that reads the credentials from its environment.
   */
  public static Process startProgram(Path logFile, List<String> command) {
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(logFile.toFile()));
    builder.environment().put("PURGEDB_ADMIN_USER", USER);
    builder.environment().put("PURGEDB_ADMIN_PASSWORD", PASSWORD);
    builder.environment().put("AWS_ACCESS_KEY_ID", USER);
    builder.environment().put("AWS_SECRET_ACCESS_KEY", PASSWORD);
    try {
      return builder.start();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /**
   * Waits for a second of the run phase. The generator exits if it stalls, so no timeout is needed.
   */
  public static void waitForBenchSecond(Process bench, Path logFile, int second) {
    Pattern progressLine = Pattern.compile("(?m)^run +" + second + " s");
    while (!progressLine.matcher(readFile(logFile)).find()) {
      if (!bench.isAlive()) {
        throw new AssertionError("bench exited early:\n" + readFile(logFile));
      }
      Polling.sleepFor(Duration.ofMillis(100));
    }
  }

  /** Returns the content of a log or pid file, or an empty string if it does not exist yet. */
  public static String readFile(Path file) {
    try {
      return Files.readString(file);
    } catch (NoSuchFileException _) {
      return "";
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
