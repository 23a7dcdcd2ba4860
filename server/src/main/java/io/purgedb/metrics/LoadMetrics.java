package io.purgedb.metrics;

import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.purgedb.admin.AdminJson;
import io.purgedb.cluster.load.ClusterLoad;
import io.purgedb.cluster.load.LoadReport;
import io.purgedb.cluster.load.LoadReport.Resource;
import java.util.function.Supplier;
import java.util.function.ToDoubleBiFunction;

/** This node's {@link LoadReport}. */
record LoadMetrics(PrometheusRegistry registry, Supplier<ClusterLoad> getLoad) {
  void registerGauges() {
    GaugeWithCallback.builder()
        .name("purgedb_weight")
        .help("The weight that this node publishes for balancers, from 1 to 100.")
        .callback(callback -> callback.call(getLoad.get().getLocalWeight()))
        .register(registry);
    registerResourceGauge(
        "purgedb_slow",
        "1 for the resource by which this node is slower than its peers.",
        (report, resource) -> report.slowResource() == resource ? 1 : 0);
    registerResourceGauge(
        "purgedb_resource_delay_seconds",
        "The mean wait for a worker, a sync of the disk, or a round trip to the median peer.",
        (report, resource) -> report.delays().getMicros(resource) / 1e6);
  }

  private void registerResourceGauge(
      String name, String help, ToDoubleBiFunction<LoadReport, Resource> getValue) {
    GaugeWithCallback.builder()
        .name(name)
        .help(help)
        .labelNames("resource")
        .callback(
            callback -> {
              LoadReport report = getLoad.get().findLocalReport();
              for (Resource resource : Resource.values()) {
                callback.call(
                    report == null ? 0 : getValue.applyAsDouble(report, resource),
                    AdminJson.formatConstant(resource));
              }
            })
        .register(registry);
  }
}
