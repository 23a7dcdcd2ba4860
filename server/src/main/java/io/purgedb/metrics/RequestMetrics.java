package io.purgedb.metrics;

import io.prometheus.metrics.core.datapoints.CounterDataPoint;
import io.prometheus.metrics.core.datapoints.DistributionDataPoint;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.Unit;
import io.purgedb.http.RequestObserver;
import io.purgedb.http.Route;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/** Counts responses by status, and their durations by route. It allocates nothing per request. */
final class RequestMetrics implements RequestObserver {
  private static final double[] BUCKET_SECONDS = {
    0.00025, 0.0005, 0.001, 0.0025, 0.005, 0.01, 0.02, 0.05, 0.1, 0.25, 0.5, 1, 2.5, 10
  };
  private static final int STATUS_LIMIT = 600;

  private final Histogram durations;
  private final Counter responses;
  private final IdentityHashMap<Route, Integer> routeIndexes = new IdentityHashMap<>();

  // A series starts at its first request, so that unused routes do not lengthen each scrape.
  private final AtomicReferenceArray<DistributionDataPoint> durationsByRoute;
  private final AtomicReferenceArray<CounterDataPoint> responsesByStatus =
      new AtomicReferenceArray<>(STATUS_LIMIT);

  RequestMetrics(PrometheusRegistry registry, List<Route> routes) {
    durations =
        Histogram.builder()
            .name("purgedb_http_request_duration_seconds")
            .help("The time from a request's head to the end of its response.")
            .labelNames("method", "route")
            .classicOnly()
            .classicUpperBounds(BUCKET_SECONDS)
            .withoutExemplars()
            .register(registry);
    responses =
        Counter.builder()
            .name("purgedb_http_responses_total")
            .help("Responses by status code.")
            .labelNames("status")
            .withoutExemplars()
            .register(registry);
    routes.forEach(route -> routeIndexes.put(route, routeIndexes.size()));
    durationsByRoute = new AtomicReferenceArray<>(routes.size());
  }

  @Override
  public void observeResponse(@Nullable Route route, int status, long durationNanos) {
    CounterDataPoint counter = responsesByStatus.get(status);
    if (counter == null) {
      counter = responses.labelValues(Integer.toString(status));
      responsesByStatus.set(status, counter);
    }
    counter.inc();
    // A CORS preflight has a route that is not in the table.
    Integer routeIndex = routeIndexes.get(route);
    if (route != null && routeIndex != null) {
      DistributionDataPoint histogram = durationsByRoute.get(routeIndex);
      if (histogram == null) {
        histogram = durations.labelValues(route.method().name(), route.pattern());
        durationsByRoute.set(routeIndex, histogram);
      }
      histogram.observe(Unit.nanosToSeconds(durationNanos));
    }
  }
}
