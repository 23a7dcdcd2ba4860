package io.purgedb.metrics;

import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.purgedb.runtime.scheduler.DiskStatistics;
import io.purgedb.runtime.scheduler.DiskStatistics.Totals;
import java.time.Instant;
import java.util.Locale;
import java.util.Map;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;

/**
 * The metrics of a node's disk and certificates.
 *
 * @param certificateExpiryTimes the earliest expiry in each certificate file, by its setting
 */
public record MachineMetrics(
    DiskStatistics disk, Supplier<Map<String, Instant>> certificateExpiryTimes) {
  public void registerMetrics(PrometheusRegistry registry) {
    registerDiskCounter(registry, "operations", "Completed operations.", Totals::operationCount);
    registerDiskCounter(registry, "bytes", "Bytes that operations transferred.", Totals::sizeBytes);
    registerDiskCounter(
        registry,
        "queue_delay_seconds",
        "Time that operations were queued.",
        totals -> totals.queueDelayNanos() / 1e9);
    registerDiskCounter(
        registry,
        "run_seconds",
        "Time that operations spent in the kernel.",
        totals -> totals.runNanos() / 1e9);
    GaugeWithCallback.builder()
        .name("purgedb_certificate_expiry_timestamp_seconds")
        .help("The earliest expiry in a certificate file.")
        .labelNames("setting")
        .callback(
            callback -> {
              Map<String, Instant> expiryTimes = certificateExpiryTimes.get();
              expiryTimes.forEach(
                  (setting, time) -> callback.call((double) time.getEpochSecond(), setting));
              if (expiryTimes.isEmpty()) {
                callback.call(Double.POSITIVE_INFINITY, "none");
              }
            })
        .register(registry);
  }

  private void registerDiskCounter(
      PrometheusRegistry registry, String name, String help, ToDoubleFunction<Totals> getValue) {
    CounterWithCallback.builder()
        .name("purgedb_disk_" + name)
        .help(help)
        .labelNames("class", "operation")
        .callback(
            callback ->
                disk.getTotals()
                    .forEach(
                        (series, totals) ->
                            callback.call(
                                getValue.applyAsDouble(totals),
                                series.workClass().getLabel(),
                                series.operation().name().toLowerCase(Locale.ROOT))))
        .register(registry);
  }
}
