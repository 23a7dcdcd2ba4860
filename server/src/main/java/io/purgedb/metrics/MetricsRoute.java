package io.purgedb.metrics;

import io.netty.handler.codec.http.HttpMethod;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.instrumentation.jvm.JvmGarbageCollectorMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmMemoryMetrics;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.purgedb.admin.AdminService;
import io.purgedb.admin.WorkerReport;
import io.purgedb.cluster.load.ClusterLoad;
import io.purgedb.erasure.ErasureService;
import io.purgedb.erasure.OrderBacklog;
import io.purgedb.http.Access;
import io.purgedb.http.Response;
import io.purgedb.http.RouteTable;
import io.purgedb.runtime.EventLoop;
import io.purgedb.standby.LinkStatus;
import io.purgedb.standby.StandbyService;
import io.purgedb.transport.Rpc;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.function.Supplier;

/** Serves this node's metrics in Prometheus's text format, at the path that CouchDB uses. */
public final class MetricsRoute {
  private final PrometheusRegistry registry = new PrometheusRegistry();
  private final AdminService admin;
  private final ErasureService erasures;
  private final StandbyService standbys;
  private final EventLoop loop;

  /** Each scrape is rendered on one of the background threads of the first of {@code loops}. */
  public MetricsRoute(
      AdminService admin,
      MachineMetrics machineMetrics,
      Supplier<ClusterLoad> getLoad,
      ErasureService erasures,
      StandbyService standbys,
      List<? extends EventLoop> loops,
      List<Rpc> workerRpcs) {
    this.admin = admin;
    this.erasures = erasures;
    this.standbys = standbys;
    this.loop = loops.getFirst();
    new SchedulerMetrics(registry, loops).registerCounters();
    new MemoryMetrics(registry, loop.getMemoryBudget()).registerMetrics();

    new TransportMetrics(registry, workerRpcs).registerCounters();
    new LoadMetrics(registry, getLoad).registerGauges();
    machineMetrics.registerMetrics(registry);
    JvmGarbageCollectorMetrics.builder().register(registry);
    JvmMemoryMetrics.builder().register(registry);
    ProcessMetrics.builder().register(registry);
  }

  /** Adds the route, and starts to measure all of {@code routes}. Call it after all others. */
  public void addTo(RouteTable routes) {
    routes.add(
        HttpMethod.GET,
        "/_node/_local/_prometheus",
        Access.METRICS,
        _ ->
            admin
                .collectLocalReport()
                .thenCompose(
                    report ->
                        erasures
                            .summarizeBacklog()
                            .thenCompose(
                                backlogs ->
                                    standbys
                                        .listStatuses()
                                        .thenComposeAsync(
                                            links ->
                                                loop.offload(
                                                    () -> renderMetrics(report, backlogs, links)),
                                            loop))));
    routes.setObserver(new RequestMetrics(registry, routes.getRoutes()));
  }

  private Response renderMetrics(
      WorkerReport report, List<OrderBacklog> backlogs, List<LinkStatus> links) throws IOException {
    MetricSnapshots.Builder snapshots = MetricSnapshots.builder();
    registry.scrape().forEach(snapshots::metricSnapshot);
    NodeGauges.createGauges(report, backlogs, links).forEach(snapshots::metricSnapshot);
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    PrometheusTextFormatWriter.create().write(output, snapshots.build());
    return Response.create(200, PrometheusTextFormatWriter.CONTENT_TYPE, output.toByteArray());
  }
}
