package io.purgedb.metrics;

import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.scheduler.CpuBudget;
import io.purgedb.runtime.scheduler.WorkClass;
import io.purgedb.runtime.scheduler.WorkStatistics;
import java.util.List;
import java.util.function.ToDoubleFunction;

/** The tasks, queue delay and run time of each work class, summed over the event loops. */
final class SchedulerMetrics {
  private final PrometheusRegistry registry;
  private final List<? extends EventLoop> loops;

  SchedulerMetrics(PrometheusRegistry registry, List<? extends EventLoop> loops) {
    this.registry = registry;
    this.loops = loops;
  }

  void registerCounters() {
    registerCounter("tasks", "Tasks that left a queue.", WorkStatistics::taskCount);
    registerCounter(
        "queue_delay_seconds",
        "Time that tasks were queued.",
        each -> each.queueDelayNanos() / 1e9);
    registerCounter(
        "run_seconds", "Time that work held an event loop.", each -> each.runNanos() / 1e9);
    registerBudgetGauge(
        "spare_ratio", "The slots' time that a paced tenant may use.", CpuBudget::getSpareFraction);
    registerBudgetGauge(
        "waiting_tasks", "Tasks that wait for CPU time.", CpuBudget::getWaitingCount);
  }

  private void registerBudgetGauge(String name, String help, ToDoubleFunction<CpuBudget> getValue) {
    GaugeWithCallback.builder()
        .name("purgedb_cpu_budget_" + name)
        .help(help)
        .callback(
            callback -> callback.call(getValue.applyAsDouble(loops.getFirst().getCpuBudget())))
        .register(registry);
  }

  private void registerCounter(
      String name, String help, ToDoubleFunction<WorkStatistics> getValue) {
    CounterWithCallback.builder()
        .name("purgedb_scheduler_" + name)
        .help(help)
        .labelNames("class")
        .callback(
            callback -> {
              for (WorkClass workClass : WorkClass.values()) {
                callback.call(
                    loops.stream()
                        .map(loop -> loop.getTaskScheduler().getStatistics(workClass))
                        .mapToDouble(getValue)
                        .sum(),
                    workClass.getLabel());
              }
            })
        .register(registry);
  }
}
