package io.purgedb.metrics;

import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.purgedb.runtime.memory.MemoryBudget;
import io.purgedb.runtime.memory.MemoryPool;
import io.purgedb.runtime.memory.MemoryShare.Statistics;
import io.purgedb.runtime.scheduler.WorkClass;
import java.util.function.BiConsumer;
import java.util.function.ToDoubleFunction;

/** The state of each share of the memory budget, by work class and pool. */
record MemoryMetrics(PrometheusRegistry registry, MemoryBudget budget) {
  private static final String PREFIX = "purgedb_memory_";

  void registerMetrics() {
    registerGauge("limit_bytes", "Size of a share of the memory budget.", Statistics::limitBytes);
    registerGauge("reserved_bytes", "Bytes that work has reserved.", Statistics::reservedBytes);
    registerGauge("waiting_reservations", "Reservations that wait.", Statistics::waitingCount);
    CounterWithCallback.builder()
        .name(PREFIX + "exhaustions")
        .help("Reservations that waited or were refused.")
        .labelNames("class", "pool")
        .callback(callback -> reportShares(Statistics::exhaustionCount, callback::call))
        .register(registry);
  }

  private void registerGauge(String name, String help, ToDoubleFunction<Statistics> getValue) {
    GaugeWithCallback.builder()
        .name(PREFIX + name)
        .help(help)
        .labelNames("class", "pool")
        .callback(callback -> reportShares(getValue, callback::call))
        .register(registry);
  }

  private void reportShares(
      ToDoubleFunction<Statistics> getValue, BiConsumer<Double, String[]> reportSample) {
    for (WorkClass workClass : WorkClass.values()) {
      for (MemoryPool pool : MemoryPool.values()) {
        Statistics statistics = budget.getShare(pool, workClass).getStatistics();
        if (statistics.limitBytes() > 0) {
          reportSample.accept(
              getValue.applyAsDouble(statistics),
              new String[] {workClass.getLabel(), pool.getLabel()});
        }
      }
    }
  }
}
