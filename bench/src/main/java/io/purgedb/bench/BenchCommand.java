package io.purgedb.bench;

import io.netty.util.ResourceLeakDetector;
import io.purgedb.bench.couchdb.CouchDbDriver;
import io.purgedb.bench.data.DocumentGenerator;
import io.purgedb.bench.data.KeySpace;
import io.purgedb.bench.driver.Driver;
import io.purgedb.bench.hosts.HostCommand;
import io.purgedb.bench.hosts.TableCommand;
import io.purgedb.bench.mongodb.MongoDbDriver;
import io.purgedb.bench.report.Report;
import io.purgedb.bench.search.SearchCommand;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.Arrays;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The entry point of {@code purgedb bench}. */
@Command(
    name = "purgedb bench",
    description = "Runs the main workload against CouchDB-compatible URLs and checks every answer.",
    sortOptions = false,
    abbreviateSynopsis = true,
    usageHelpWidth = 100,
    exitCodeOnExecutionException = BenchCommand.EXIT_INCOMPLETE,
    footer =
        "%n'purgedb bench merge FILE...' merges the reports of several generators."
            + "%n'purgedb bench search URL' compares each class of search with Lucene."
            + "%n'purgedb bench host' samples a machine, and 'purgedb bench table' summarizes a run."
            + "%nExit status: 0 success, 1 wrong answer, 2 invalid option, 3 incomplete run.")
public final class BenchCommand implements Callable<Integer> {
  static final int EXIT_WRONG_ANSWER = 1;
  static final int EXIT_INCOMPLETE = 3;

  @Mixin private final BenchOptions options = new BenchOptions();

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Print this text.")
  boolean isHelpRequested;

  @SuppressWarnings("NullAway.Init") // Injected by picocli.
  @Spec
  private CommandSpec spec;

  public static void main(String[] arguments) {
    ResourceLeakDetector.setLevel(ResourceLeakDetector.Level.DISABLED);
    // As picocli subcommands, they would inherit the requirement of a URL.
    Object tool =
        switch (arguments.length == 0 ? "" : arguments[0]) {
          case "merge" -> new MergeCommand();
          case "search" -> new SearchCommand(readCredentials());
          case "host" -> new HostCommand();
          case "table" -> new TableCommand();
          default -> null;
        };
    System.exit(
        tool == null
            ? createCommandLine().execute(arguments)
            : new CommandLine(tool)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .execute(Arrays.copyOfRange(arguments, 1, arguments.length)));
  }

  static CommandLine createCommandLine() {
    return new CommandLine(new BenchCommand()).setCaseInsensitiveEnumValuesAllowed(true);
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    KeySpace keySpace =
        new KeySpace(
            options.dataSet,
            options.partition,
            options.meanBodyBytes,
            options.isDatabasePartitioned);
    DocumentGenerator generator = new DocumentGenerator(keySpace);
    Driver driver;
    try {
      options.validate();
      String firstUrl = options.urls.getFirst().toString();
      driver =
          firstUrl.startsWith(MongoDbDriver.URL_PREFIX)
              ? new MongoDbDriver(firstUrl, options.database, keySpace, generator)
              : new CouchDbDriver(
                  options.urls, options.database, readCredentials(), keySpace, generator);
    } catch (IllegalArgumentException exception) {
      throw new CommandLine.ParameterException(
          spec.commandLine(), exception.getMessage(), exception);
    }
    PrintWriter output = spec.commandLine().getOut();
    Report report = new Benchmark(options, driver, keySpace, generator, output).runPhases();
    report.printText(output);
    if (options.jsonFile != null) {
      report.writeJson(options.jsonFile);
    }
    return selectExitStatus(report.wrongAnswers(), report.error() == null);
  }

  static int selectExitStatus(long wrongAnswerCount, boolean isComplete) {
    if (wrongAnswerCount > 0) {
      return EXIT_WRONG_ANSWER;
    }
    return isComplete ? 0 : EXIT_INCOMPLETE;
  }

  private static @Nullable String readCredentials() {
    String user = System.getenv().getOrDefault("PURGEDB_ADMIN_USER", "admin");
    String password = System.getenv("PURGEDB_ADMIN_PASSWORD");
    return password == null ? null : user + ":" + password;
  }
}
