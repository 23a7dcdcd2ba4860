package io.purgedb.bench;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.bench.hosts.HostCommand;
import io.purgedb.bench.hosts.HostSample;
import io.purgedb.bench.hosts.TableCommand;
import io.purgedb.bench.report.CpuTicks;
import io.purgedb.bench.report.Histograms;
import io.purgedb.bench.report.Report;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class HostTableTest {
  @TempDir Path directory;
  private final StringWriter output = new StringWriter();

  @Test
  void samplesAProcessAndAnEcho() throws IOException {
    Path pidFile =
        Files.writeString(directory.resolve("pid"), ProcessHandle.current().pid() + "\n");
    Path sampleFile = directory.resolve("samples");
    String address;
    try (ServerSocket unused = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      address = "127.0.0.1:" + unused.getLocalPort();
    }

    runCommand(
        new HostCommand(),
        sampleFile.toString(),
        "--name=db0",
        "--pid-file=" + pidFile,
        "--listen=" + address,
        "--echo=" + address,
        "--seconds=3");

    List<HostSample> samples =
        Report.MAPPER.readerFor(HostSample.class).<HostSample>readValues(sampleFile).readAll();
    assertThat(samples)
        .hasSize(3)
        .anyMatch(sample -> sample.serverTicks() > 0 && !sample.ticksByThreadName().isEmpty())
        .anyMatch(sample -> Histograms.decodeHistogram(sample.echoHistogram()).getTotalCount() > 0);
  }

  @Test
  void dividesTheCoresOfServersAndNamesTheLast() throws IOException {
    Path finishFile =
        Files.writeString(directory.resolve("load"), "\uFEFFdb1 102\r\n\r\ndb0 101\r\n");

    int exitStatus =
        runCommand(
            new TableCommand(),
            "--samples",
            writeSamples("db0", 400L, 0),
            writeSamples("db1", 200L, 100),
            writeSamples("generator", null, 0),
            "--reports",
            MergeCommandTest.writeReport(
                directory.resolve("report"), MergeCommandTest.createSecond(101_000, 500, 80)),
            "--range=load=100-102",
            "--range=run=100-101",
            "--finish-times=load=" + finishFile,
            "--limit=load=0.5");

    assertThat(exitStatus).as(output.toString()).isZero();
    assertThat(output.toString())
        .contains(
            "| load | 2 | 0.5 | 1, 2, 2 | 3.0 | 2.0 | 0.0 | 0.5 | 2.5 | 25% busy, 1 MB/s read, 2 written"
                + " | worker 1.5 | db1: 2.0 computing, 1.0 stolen, 2.0 idle |",
            "| run | 3.0, 3.0 | 0 | 500 | 80.4, 80.4 | 80 | 1 of 1 |");
  }

  @Test
  void refusesAPhaseWithoutSamples() throws IOException {
    String file = writeSamples("db0", 400L, 0);

    assertThat(runCommand(new TableCommand(), "--samples", file, "--range=load=0-60")).isEqualTo(2);
    assertThat(output.toString()).contains("--range load contains no sample of a server");
  }

  private String writeSamples(String host, Long serverTicks, long stealTicks) throws IOException {
    Histogram echoMicros = new Histogram(2);
    echoMicros.recordValue(3000);
    StringBuilder text = new StringBuilder();
    for (long endMillis : List.of(101_000, 102_000)) {
      text.append(
          Report.MAPPER.writeValueAsString(
              new HostSample(
                  host,
                  endMillis,
                  1000,
                  new CpuTicks(500, 300 - stealTicks, 0, stealTicks),
                  serverTicks,
                  Map.of("worker", 150L),
                  new HostSample.DiskCounters(1_000_000, 2_000_000, 250),
                  Histograms.encodeHistogram(echoMicros),
                  0)));
    }
    return Files.writeString(directory.resolve(host), text).toString();
  }

  private int runCommand(Object command, String... arguments) {
    return new CommandLine(command)
        .setOut(new PrintWriter(output))
        .setErr(new PrintWriter(output))
        .execute(arguments);
  }
}
