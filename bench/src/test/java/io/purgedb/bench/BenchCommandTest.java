package io.purgedb.bench;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.bench.FakeCouchDb.Behavior;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class BenchCommandTest {
  @TempDir Path directory;

  private record Result(int exitCode, String output) {}

  @ParameterizedTest
  @EnumSource(names = {"CORRECT", "PRETTY_PRINTS", "FAILS_SOME_REQUESTS"})
  void acceptsCorrectServer(Behavior behavior) throws IOException {
    try (FakeCouchDb server = new FakeCouchDb(behavior)) {
      Result result = runBench(server.getUrl(), "--pid=" + ProcessHandle.current().pid());

      assertThat(result.exitCode()).as(result.output()).isZero();
      JsonNode report = readReport();
      assertThat(report.at("/load/documents").asInt()).isEqualTo(200);
      assertThat(report.at("/verification_requests").asInt()).isGreaterThan(200);
      assertThat(report.at("/run/server_cpu_micros_per_request").asDouble()).isPositive();
      assertThat(report.at("/run/control/echo_ms/max").asDouble()).isPositive();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "IGNORES_UPDATES, stale revision",
    "ALTERS_BODIES, differs from the one written",
    "OMITS_HITS, 'missing, although'",
    "OMITS_LISTED_ROWS, 'missing, although'"
  })
  void reportsWrongAnswer(Behavior behavior, String expectedMessage) throws IOException {
    try (FakeCouchDb server = new FakeCouchDb(behavior)) {
      Result result = runBench(server.getUrl());

      assertThat(result.exitCode()).isEqualTo(BenchCommand.EXIT_WRONG_ANSWER);
      assertThat(result.output()).contains(expectedMessage);
    }
  }

  @Test
  void reusesDocumentsOfItsOwnPartitionOnly() throws IOException {
    try (FakeCouchDb server = new FakeCouchDb(Behavior.CORRECT)) {
      assertThat(runBench(server.getUrl()).exitCode()).isZero();

      Result otherPartition = runBench(server.getUrl(), "--phase=run", "--partition=1");
      assertThat(otherPartition.exitCode()).isEqualTo(BenchCommand.EXIT_INCOMPLETE);
      assertThat(otherPartition.output()).contains("run --phase load first");

      Result samePartition = runBench(server.getUrl(), "--phase=run", "--rate=500");
      assertThat(samePartition.exitCode()).as(samePartition.output()).isZero();
      assertThat(readReport().get("load").isNull()).isTrue();
    }
  }

  @Test
  void skipsStoppedServer() throws IOException {
    try (FakeCouchDb server = new FakeCouchDb(Behavior.CORRECT)) {
      FakeCouchDb stoppedServer = new FakeCouchDb(Behavior.CORRECT);
      stoppedServer.close();

      Result result = runBench(stoppedServer.getUrl(), server.getUrl());

      assertThat(result.exitCode()).as(result.output()).isZero();
      assertThat(readReport().at("/run/urls/0/requests").asInt(-1)).isZero();
    }
  }

  @Test
  void namesInvalidOption() throws IOException {
    try (FakeCouchDb server = new FakeCouchDb(Behavior.CORRECT)) {
      Result result = runBench(server.getUrl(), "--body-size=1");

      assertThat(result.exitCode()).isEqualTo(2);
      assertThat(result.output()).contains("--body-size is 1; it must be from 150");
    }
  }

  private Result runBench(String... extraArguments) {
    List<String> arguments = new ArrayList<>(List.of(extraArguments));
    arguments.addAll(
        List.of(
            "--documents=200", "--warmup=0", "--duration=1", "--threads=2", "--connections=16"));
    arguments.add("--json=" + directory.resolve("report.json"));
    StringWriter output = new StringWriter();
    int exitCode =
        BenchCommand.createCommandLine()
            .setOut(new PrintWriter(output))
            .setErr(new PrintWriter(output))
            .execute(arguments.toArray(String[]::new));
    return new Result(exitCode, output.toString());
  }

  private JsonNode readReport() {
    return JsonMapper.shared().readTree(directory.resolve("report.json"));
  }
}
