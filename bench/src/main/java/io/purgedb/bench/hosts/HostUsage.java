package io.purgedb.bench.hosts;

import io.purgedb.bench.report.CpuTicks;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/** The means over some samples of servers. CPU times are in cores. */
record HostUsage(List<HostSample> samples) {
  private static final int LISTED_THREAD_COUNT = 3;

  double computeServerCores() {
    return computeCores(sample -> Objects.requireNonNull(sample.serverTicks()));
  }

  /** The kernel's share of the network, and every other process. */
  double computeOtherCores() {
    return Math.max(computeCores(sample -> sample.cpuTicks().busy()) - computeServerCores(), 0);
  }

  double computeIoWaitCores() {
    return computeCores(sample -> sample.cpuTicks().ioWait());
  }

  double computeStolenCores() {
    return computeCores(sample -> sample.cpuTicks().steal());
  }

  double computeIdleCores() {
    return computeCores(sample -> sample.cpuTicks().idle());
  }

  String describeDisk() {
    return "%.0f%% busy, %.0f MB/s read, %.0f written"
        .formatted(
            computeRate(sample -> sample.disk().busyMillis()) / 10,
            computeRate(sample -> sample.disk().readBytes()) / 1e6,
            computeRate(sample -> sample.disk().writtenBytes()) / 1e6);
  }

  String describeBusiestThreads() {
    Map<String, Double> coresByName = new TreeMap<>();
    for (HostSample each : samples) {
      for (String name : each.ticksByThreadName().keySet()) {
        coresByName.computeIfAbsent(
            name, _ -> computeCores(sample -> sample.ticksByThreadName().getOrDefault(name, 0L)));
      }
    }
    return coresByName.entrySet().stream()
        .sorted(Map.Entry.<String, Double>comparingByValue().reversed())
        .limit(LISTED_THREAD_COUNT)
        .map(entry -> "%s %.1f".formatted(entry.getKey(), entry.getValue()))
        .collect(Collectors.joining(", "));
  }

  private double computeCores(ToDoubleFunction<HostSample> getTicks) {
    return computeRate(getTicks) / CpuTicks.TICKS_PER_SECOND;
  }

  private double computeRate(ToDoubleFunction<HostSample> getAmount) {
    long totalMillis = samples.stream().mapToLong(HostSample::durationMillis).sum();
    return 1000 * samples.stream().mapToDouble(getAmount).sum() / Math.max(totalMillis, 1);
  }
}
