package io.purgedb.bench.report;

import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.SerializationFeature;
import tools.jackson.databind.json.JsonMapper;

/**
 * The outcome of one invocation.
 *
 * @param load null if no document was loaded
 * @param run null if the run phase did not start
 * @param wrongAnswers the count over all phases, warm-up included
 * @param error why the invocation ended early, or null
 */
public record Report(
    @Nullable LoadResult load,
    @Nullable RunResult run,
    long verificationRequests,
    long wrongAnswers,
    List<String> wrongAnswerExamples,
    @Nullable String error) {

  public record LoadResult(long documents, double seconds) {}

  public static final JsonMapper MAPPER =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(SerializationFeature.INDENT_OUTPUT)
          .build();

  public static Report readJson(Path file) {
    return MAPPER.readValue(file, Report.class);
  }

  public void writeJson(Path file) {
    MAPPER.writeValue(file, this);
  }

  public void printText(PrintWriter output) {
    output.println();
    if (load != null) {
      output.printf(
          "Loaded:                 %,d documents in %.1f s (%,.0f/s)%n",
          load.documents(), load.seconds(), load.documents() / load.seconds());
    }
    if (run != null) {
      printRun(output, run);
    }
    output.printf("Verification requests:  %,d%n", verificationRequests);
    output.printf("Wrong answers:          %,d%n", wrongAnswers);
    wrongAnswerExamples.forEach(example -> output.println("  " + example));
    if (error != null) {
      output.println("Incomplete: " + error);
    }
    output.flush();
  }

  private static void printRun(PrintWriter output, RunResult run) {
    output.printf(
        "%n%-13s %12s %12s %9s %9s %9s %9s %9s %9s%n",
        "operation",
        "requests",
        "documents",
        "failures",
        "p50 ms",
        "p90 ms",
        "p99 ms",
        "p99.9 ms",
        "max ms");
    run.operations()
        .forEach(
            (name, operation) -> {
              RunResult.Latency latency = operation.latencyMs();
              output.printf(
                  "%-13s %,12d %,12d %,9d %9.2f %9.2f %9.2f %9.2f %9.2f%n",
                  name,
                  operation.requests(),
                  operation.documents(),
                  operation.failures(),
                  latency.p50(),
                  latency.p90(),
                  latency.p99(),
                  latency.p999(),
                  latency.max());
            });
    output.printf(
        "%n%-36s %12s %12s %18s  %s%n",
        "URL", "requests", "read p99 ms", "worst second's ms", "failures");
    for (RunResult.UrlResult url : run.urls()) {
      output.printf(
          "%-36s %,12d %12.2f %18.2f  %s%n",
          url.url(),
          url.requests(),
          url.readP99Ms(),
          url.worstSecondReadP99Ms(),
          url.failures().isEmpty() ? "0" : url.failures());
    }
    output.printf(
        "%nThroughput:             %,.0f requests/s for %d s, %s%n",
        run.requestsPerSecond(),
        run.seconds(),
        run.targetRequestsPerSecond() == 0
            ? "closed loop"
            : "open loop at %,d/s".formatted(run.targetRequestsPerSecond()));
    output.printf("Worst 1 s read p99:     %.2f ms%n", run.worstSecondReadP99Ms());
    RunResult.Control control = run.control();
    if (control != null) {
      output.printf(
          "Control:                echo p99 %.2f ms, max %.2f ms, steal time %.1f%%%n",
          control.echoMs().p99(), control.echoMs().max(), control.stealPercent());
    }
    Double serverMicros = run.serverCpuMicrosPerRequest();
    output.printf(
        "Server CPU:             %s%n",
        serverMicros == null
            ? "not measured; use --data-dir or --pid"
            : formatCpu(serverMicros, run));
    output.printf(
        "Generator CPU:          %s%n", formatCpu(run.generatorCpuMicrosPerRequest(), run));
    output.printf("Failed requests:        %,d%n", run.failures());
  }

  private static String formatCpu(double microsPerRequest, RunResult run) {
    return "%,.1f us/request (%.1f cores)"
        .formatted(microsPerRequest, microsPerRequest * run.requestsPerSecond() / 1e6);
  }
}
