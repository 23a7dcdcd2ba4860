package io.purgedb.metrics;

import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.purgedb.transport.MessageCounters;
import io.purgedb.transport.Rpc;
import java.util.List;
import java.util.function.ToLongBiFunction;

/** What the workers have sent to other nodes. */
record TransportMetrics(PrometheusRegistry registry, List<Rpc> workers) {
  void registerCounters() {
    registerCounter("messages", "Requests and responses sent.", MessageCounters::getMessageCount);
    registerCounter("bytes", "Bytes of the sent messages.", MessageCounters::getByteCount);
    CounterWithCallback.builder()
        .name("purgedb_transport_socket_writes")
        .help("Batches of messages written to the sockets of other nodes.")
        .callback(callback -> callback.call((double) workers.getFirst().countSocketWrites()))
        .register(registry);
  }

  private void registerCounter(
      String name, String help, ToLongBiFunction<MessageCounters, Integer> getValue) {
    CounterWithCallback.builder()
        .name("purgedb_transport_sent_" + name)
        .help(help)
        .labelNames("method")
        .callback(
            callback -> {
              for (int methodId = 0; methodId <= MessageCounters.PING_ID; methodId++) {
                long sum = 0;
                for (Rpc worker : workers) {
                  sum += getValue.applyAsLong(worker.getCounters(), methodId);
                }
                if (methodId == MessageCounters.PING_ID) {
                  callback.call((double) sum, "ping");
                } else if (sum > 0) {
                  callback.call((double) sum, Integer.toString(methodId));
                }
              }
            })
        .register(registry);
  }
}
