package io.purgedb.bench.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.purgedb.bench.check.ExpectedState;
import io.purgedb.bench.check.ReadOperations;
import io.purgedb.bench.check.WriteOperations;
import io.purgedb.bench.data.DataSet;
import io.purgedb.bench.data.DocumentGenerator;
import io.purgedb.bench.data.KeySpace;
import io.purgedb.bench.driver.DriverConnection;
import io.purgedb.bench.driver.DriverRequest;
import io.purgedb.bench.driver.DriverResponse;
import io.purgedb.bench.workload.KeyDistribution;
import io.purgedb.bench.workload.MainWorkload;
import io.purgedb.bench.workload.RequestClass;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class LoadWorkerTest {
  private final StubDriver driver = new StubDriver();
  private final LoadWorker worker = new LoadWorker(driver, new EmbeddedChannel().eventLoop(), 1, 1);

  /** Starts an open loop with one connection per class, in which an arrival is always due. */
  LoadWorkerTest() {
    ExpectedState state = new ExpectedState();
    state.claimCreate();
    KeySpace keys = new KeySpace(DataSet.PLAIN, 0, 1_500, false);
    ReadOperations reads = new ReadOperations(state, keys, new DocumentGenerator(keys));
    MainWorkload.Settings settings =
        new MainWorkload.Settings(
            Duration.ofHours(1),
            KeyDistribution.UNIFORM,
            1,
            0,
            Integer.MAX_VALUE,
            new MainWorkload.Surge(0, Duration.ZERO, Duration.ZERO));
    worker.openConnections(List.of(RequestClass.values()), Duration.ofHours(1));
    worker.startPhase(
        new MainWorkload(settings, state, reads, new WriteOperations(state, reads), null), 1);
    driver.listeners.reversed().forEach(DriverConnection.Listener::onReady);
  }

  @Test
  void sendsReadsWhileWritesAndQueriesHoldTheirConnections() {
    answerReads(1_000, new DriverResponse.Missing());

    assertThat(driver.sentRequests)
        .filteredOn(sent -> !(sent.request() instanceof DriverRequest.Read))
        .hasSize(2);
    assertThat(worker.swapMeasurements(new Measurements(1)).getSuccessCount()).isEqualTo(1_000);
  }

  @Test
  void recordsRefusedReadsAboveAnyLimit() {
    answerReads(98, new DriverResponse.Missing());
    answerReads(2, new DriverResponse.Failed("HTTP 503", ""));

    Measurements.Series reads = worker.swapMeasurements(new Measurements(1)).getReadSeries(0);
    assertThat(reads.getLatencyMicros().getValueAtPercentile(99))
        .isGreaterThanOrEqualTo(100_000_000);
  }

  private void answerReads(int readCount, DriverResponse response) {
    for (int index = 0; index < readCount; index++) {
      StubDriver.SentRequest sent = driver.sentRequests.removeLast();
      assertThat(sent.request()).isInstanceOf(DriverRequest.Read.class);
      sent.listener().onResponse(response);
      sent.listener().onReady();
    }
  }
}
