package io.purgedb.bench;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.bench.report.Report;
import io.purgedb.bench.report.RunResult;
import io.purgedb.bench.report.RunResult.Second;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

class MergeCommandTest {
  @TempDir Path directory;
  private final StringWriter output = new StringWriter();

  @Test
  void mergesHistogramsBySecondAndRange() {
    String first =
        writeReport("first", createSecond(101_100, 1_000, 2), createSecond(102_100, 100, 2));
    String second =
        writeReport("second", createSecond(100_900, 2, 80), createSecond(101_900, 2, 80));

    assertThat(runMerge(first, second, "--range=split=101-102", "--seconds")).isZero();

    // The columns are seconds, requests/s, read p50, read p99, the worst p99 and slow seconds.
    assertThat(output.toString().replaceAll("\\.\\d+", "").replaceAll(" +", " "))
        .contains("\n100 1 1002 2 2 2 0 ", "\nsplit 1 102 2 80 80 1 ", "\nall 2 552 2 2 80 1 ");
  }

  @ParameterizedTest
  @ValueSource(strings = {"0-60", "102-100", "100"})
  void refusesRangeWithoutMeasuredSecond(String range) {
    assertThat(
            runMerge(writeReport("first", createSecond(101_000, 1, 2)), "--range=split=" + range))
        .isEqualTo(2);
    assertThat(output.toString()).contains("--range " + range + " must be START-END");
  }

  private int runMerge(String... arguments) {
    return new CommandLine(new MergeCommand())
        .setOut(new PrintWriter(output))
        .setErr(new PrintWriter(output))
        .execute(arguments);
  }

  private String writeReport(String name, Second... seconds) {
    return writeReport(directory.resolve(name), seconds);
  }

  static String writeReport(Path file, Second... seconds) {
    RunResult run =
        new RunResult(
            seconds.length, 0, 0, 0, 0, 0, null, 0, Map.of(), List.of(), List.of(seconds), null);
    new Report(null, run, 0, 0, List.of(), null).writeJson(file);
    return file.toString();
  }

  static Second createSecond(long endMillis, int readCount, long latencyMillis) {
    Histogram micros = new Histogram(2);
    micros.recordValueWithCount(latencyMillis * 1_000, readCount);
    ByteBuffer buffer = ByteBuffer.allocate(1_024);
    micros.encodeIntoCompressedByteBuffer(buffer);
    return new Second(
        endMillis,
        readCount,
        0,
        0,
        List.of(),
        0,
        0,
        Map.of("read", new RunResult.Sample(readCount, 0, buffer.array())),
        List.of(),
        null);
  }
}
