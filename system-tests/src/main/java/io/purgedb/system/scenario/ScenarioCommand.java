package io.purgedb.system.scenario;

import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** The entry point of {@code bin/scenario}. The exit status is 0 if every condition holds. */
@Command(
    name = "scenario",
    description = "Runs a fault scenario on real node processes, and checks its conditions.",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    scope = ScopeType.INHERIT,
    subcommands = {
      FaultsScenario.class,
      LongSplitScenario.class,
      IndexCrashesScenario.class,
      HealScenario.class,
      RebuildScenario.class,
      BackupScenario.class,
      ColdScenario.class,
      FailoverScenario.class,
      SlowNodeScenario.class,
      OverloadScenario.class,
      TenantsScenario.class,
      LimitsScenario.class,
      HotDocumentScenario.class,
      ClinicsScenario.class,
      TopologyScenario.class,
      RegionsScenario.class,
      UpgradeScenario.class,
      RollingUpgradeScenario.class,
      ReleaseUpgradeScenario.class,
      RecordCommand.class,
      CheckCommand.class
    })
public final class ScenarioCommand {
  private ScenarioCommand() {}

  public static void main(String[] arguments) {
    try {
      System.exit(new CommandLine(new ScenarioCommand()).execute(arguments));
    } catch (AssertionError failure) {
      System.err.println("FAILED: " + failure.getMessage());
      System.exit(1);
    }
  }

  /** Returns the exit status, and throws an {@link AssertionError} if the scenario fails. */
  public static int runCommand(String... arguments) {
    return new CommandLine(new ScenarioCommand())
        .setExecutionExceptionHandler(
            (failure, _, _) -> {
              throw new AssertionError(failure);
            })
        .execute(arguments);
  }
}
