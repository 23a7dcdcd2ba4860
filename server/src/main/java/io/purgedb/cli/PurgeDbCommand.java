package io.purgedb.cli;

import io.purgedb.node.ConfigException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Objects;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;

/** The entry point of the server jar. */
@Command(
    name = "purgedb",
    description = "A replicated document store in which purged documents stay gone.",
    subcommands = {
      DevCommand.class,
      ServerCommand.class,
      NodeCommand.class,
      HashPasswordCommand.class,
      UsersCommand.class,
      EraseCommand.class,
      VerifyReceiptCommand.class,
      SearchFilesCommand.class,
      AccessLogCommand.class,
      PrintAccessLogCommand.class,
      StatusCommand.class,
      CheckpointsCommand.class,
      VerifyCommand.class,
      BackupCommand.class,
      BackupCommand.RegistryExport.class,
      RestoreCommand.class,
      RepositoryCommand.class,
      AbortRestoreCommand.class,
      ReshardCommand.class,
      StandbyCommand.class,
      ImportCommand.class,
      ExportCommand.class,
      SafeToStopCommand.class,
      FeatureLevelCommand.class,
      DeclareLostCommand.class,
      AcceptLossCommand.class
    })
public final class PurgeDbCommand {
  /** The exit status of a command that failed with a reported error. */
  static final int FAILURE_EXIT_CODE = 1;

  @CommandLine.Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Show this help.")
  boolean isHelpRequested;

  @CommandLine.Option(names = "--version", versionHelp = true, description = "Show the version.")
  boolean isVersionRequested;

  private PurgeDbCommand() {}

  public static void main(String[] arguments) {
    // The JVM substitutes U+FFFD for the bytes that the locale's encoding does not define.
    if (Arrays.stream(arguments).anyMatch(argument -> argument.contains("\uFFFD"))) {
      System.err.println(
          "purgedb: an argument is not valid in the locale's encoding; pass UTF-8 with LC_ALL=C.UTF-8");
      System.exit(FAILURE_EXIT_CODE);
    }
    CommandLine commandLine = new CommandLine(new PurgeDbCommand()).setExpandAtFiles(false);
    commandLine
        .getCommandSpec()
        .version("PurgeDB " + PurgeDbCommand.class.getPackage().getImplementationVersion());
    // bin/purgedb runs the load generator from its own jar.
    commandLine
        .getCommandSpec()
        .usageMessage()
        .footer("  bench            Run the checked main workload against a cluster.");
    System.exit(
        commandLine.setExecutionExceptionHandler(PurgeDbCommand::reportFailure).execute(arguments));
  }

  private static int reportFailure(Exception failure, CommandLine commandLine, ParseResult unused)
      throws Exception {
    String message =
        switch (failure) {
          case ConfigException invalid -> invalid.getMessage();
          case IOException cause -> FailureMessages.describeFailure(cause);
          case UncheckedIOException wrapper ->
              FailureMessages.describeFailure(Objects.requireNonNull(wrapper.getCause()));
          default -> throw failure;
        };
    commandLine.getErr().println("purgedb: " + message);
    return FAILURE_EXIT_CODE;
  }
}
