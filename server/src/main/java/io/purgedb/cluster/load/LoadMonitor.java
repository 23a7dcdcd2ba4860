package io.purgedb.cluster.load;

import io.purgedb.cluster.ClusterMetadata;
import io.purgedb.cluster.ClusterSettings;
import io.purgedb.cluster.NodeInfo;
import io.purgedb.cluster.load.DelayWindow.Means;
import io.purgedb.cluster.load.LoadReport.Delays;
import io.purgedb.cluster.load.LoadReport.QueryLoad;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.FeatureLevels;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.scheduler.WorkClass;
import io.purgedb.transport.Method;
import io.purgedb.transport.MethodId;
import io.purgedb.transport.Rpc;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Creates this node's {@link LoadReport} in every period, and exchanges it with the other members.
 * It runs on a loop without requests, so that a round trip measures the network. Its public methods
 * are thread-safe.
 */
public final class LoadMonitor {
  static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** A call updates both nodes, so 60 nodes have reports that are 0.15 s old on average. */
  private static final int MAX_CALLS_PER_PERIOD = 8;

  private static final long CALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final Logger LOGGER = LoggerFactory.getLogger(LoadMonitor.class);
  private static final Method<LoadReport, LoadReport> EXCHANGE =
      new Method<>(MethodId.EXCHANGE_LOAD_REPORTS, LoadReport.CODEC, LoadReport.CODEC);

  private static final class Peer {
    /** Null from a failed call until the next report. */
    @Nullable LoadReport report;

    /** 0 until a call has succeeded. */
    long roundTripNanos;

    boolean hasPendingCall;
  }

  private record Sources(
      List<WorkerProbe> probes,
      IntSupplier getConnectionCount,
      BooleanSupplier isWarmingUp,
      WeightController controller) {}

  private final EventLoop loop;
  private final Rpc rpc;
  private final Supplier<ClusterMetadata> getMetadata;
  private final Map<Integer, Peer> peersById = new HashMap<>();
  private final List<Consumer<ClusterLoad>> listeners = new CopyOnWriteArrayList<>();
  private final DelayWindow syncDelay = new DelayWindow();
  private final DelayWindow roundTrip = new DelayWindow();
  private final AtomicBoolean wasUnavailable = new AtomicBoolean();
  private volatile ClusterLoad current = ClusterLoad.UNKNOWN;
  private int nextPeerIndex;

  /** The workers' mean delay in the latest period that had a sample. */
  private double periodDelayNanos;

  /** Call it on {@code loop}, in the task that creates {@code rpc}. */
  public LoadMonitor(EventLoop loop, Rpc rpc, Supplier<ClusterMetadata> getMetadata) {
    this.loop = loop;
    this.rpc = rpc;
    this.getMetadata = getMetadata;
    nextPeerIndex = rpc.getLocalNodeId();
    rpc.register(EXCHANGE, (sourceNodeId, report, _) -> receiveReport(sourceNodeId, report));
  }

  /** Starts to report. The suppliers run on this monitor's loop. */
  public void startReports(
      List<WorkerProbe> probes, IntSupplier getConnectionCount, BooleanSupplier isWarmingUp) {
    probes.forEach(WorkerProbe::startSampling);
    loop.execute(
        WorkClass.CONTROL,
        () -> {
          WeightController controller = new WeightController(rpc.getLocalNodeId(), loop.getNanos());
          Sources sources = new Sources(probes, getConnectionCount, isWarmingUp, controller);
          loop.scheduleRepeatedly(PERIOD_NANOS, () -> runPeriod(sources));
        });
  }

  /** Reports a failed health check, after which a balancer's clients should return gradually. */
  public void recordUnavailability() {
    wasUnavailable.set(true);
  }

  public ClusterLoad getCurrent() {
    return current;
  }

  /** {@code listener} runs in every period, on this monitor's loop. */
  public void addListener(Consumer<ClusterLoad> listener) {
    listeners.add(listener);
  }

  /** Returns the periods until every responsive peer has used a report. */
  static int computeMaxReportAgePeriods(int peerCount) {
    return Math.ceilDiv(peerCount, MAX_CALLS_PER_PERIOD) + 3;
  }

  private void runPeriod(Sources sources) {
    ClusterMetadata metadata = getMetadata.get();
    int localNodeId = rpc.getLocalNodeId();
    NodeInfo localNode = metadata.nodes().get(localNodeId);
    List<Integer> memberIds = metadata.listRemainingNodeIds();
    List<Integer> peerIds =
        memberIds.contains(localNodeId) && metadata.hasFeatureLevel(FeatureLevels.LEVEL_7)
            ? memberIds.stream().filter(nodeId -> nodeId != localNodeId).toList()
            : List.of();
    Map<Integer, LoadReport> reports = new TreeMap<>();
    List<Delays> zonePeers = new ArrayList<>();
    for (int nodeId : peerIds) {
      LoadReport report = getPeer(nodeId).report;
      if (report != null && rpc.isReachable(nodeId)) {
        reports.put(nodeId, report);
        if (localNode != null && localNode.sharesZoneWith(metadata.getNode(nodeId))) {
          zonePeers.add(report.delays());
        }
      }
    }
    if (wasUnavailable.getAndSet(false)) {
      sources.controller().recordUnavailability(loop.getNanos());
    }
    periodDelayNanos =
        sources.probes().stream()
            .mapToDouble(WorkerProbe::computePeriodDelayNanos)
            .filter(nanos -> nanos >= 0)
            .average()
            .orElse(periodDelayNanos);
    loop.getCpuBudget().finishPeriod((long) periodDelayNanos);
    List<Means> loopMeans = sources.probes().stream().map(WorkerProbe::finishPeriod).toList();
    sampleDelays(sources.probes(), reports);
    Delays sustainedDelays = selectDelays(loopMeans, Means::sustainedMicros);
    WeightController.LocalState state =
        new WeightController.LocalState(
            sustainedDelays,
            selectDelays(loopMeans, Means::peakMicros),
            combineQueryLoads(sources.probes(), sustainedDelays.loopMicros()),
            sources.getConnectionCount().getAsInt(),
            sources.isWarmingUp().getAsBoolean(),
            ClusterSettings.read(metadata).steering() == ClusterSettings.Steering.ON);
    LoadReport report =
        sources.controller().createReport(state, reports, zonePeers, loop.getNanos());
    logChange(report);
    reports.put(localNodeId, report);
    current = new ClusterLoad(localNodeId, reports, 2 * reports.size() > memberIds.size());
    listeners.forEach(listener -> listener.accept(current));
    for (int count = Math.min(peerIds.size(), MAX_CALLS_PER_PERIOD); count > 0; count--) {
      nextPeerIndex = (nextPeerIndex + 1) % peerIds.size();
      sendReport(peerIds.get(nextPeerIndex), report);
    }
  }

  private void sampleDelays(List<WorkerProbe> probes, Map<Integer, LoadReport> peerReports) {
    syncDelay.addPeriod(
        (double) probes.stream().mapToLong(WorkerProbe::getSyncDelayNanos).sum(), probes.size());
    long medianNanos =
        Slowness.computeMedian(
            peerReports.keySet().stream()
                .mapToLong(nodeId -> getPeer(nodeId).roundTripNanos)
                .filter(nanos -> nanos > 0));
    roundTrip.addPeriod((double) medianNanos, 1);
  }

  private Delays selectDelays(List<Means> loopMeans, ToIntFunction<Means> getMicros) {
    return new Delays(
        (int) loopMeans.stream().mapToInt(getMicros).average().orElseThrow(),
        getMicros.applyAsInt(syncDelay.computeMeans()),
        getMicros.applyAsInt(roundTrip.computeMeans()));
  }

  /** A global query needs every worker, so the busiest one limits the node. */
  private static QueryLoad combineQueryLoads(List<WorkerProbe> probes, int loopDelayMicros) {
    List<QueryLoad> loads = probes.stream().map(WorkerProbe::getQueryLoad).toList();
    return new QueryLoad(
        (int)
            (loopDelayMicros
                + loads.stream().mapToInt(QueryLoad::latencyMicros).average().orElseThrow()),
        (float) loads.stream().mapToDouble(QueryLoad::spareShare).min().orElseThrow(),
        (float) loads.stream().mapToDouble(QueryLoad::answeredShare).min().orElseThrow());
  }

  private void logChange(LoadReport report) {
    LoadReport previous = current.findLocalReport();
    if (previous != null && previous.slowResource() != report.slowResource()) {
      LOGGER.info(
          "Slow resource: {}; weight {}; {}",
          report.slowResource() == null ? "none" : report.slowResource(),
          report.weight(),
          report.delays());
    }
  }

  private void sendReport(int nodeId, LoadReport report) {
    Peer peer = getPeer(nodeId);
    if (peer.hasPendingCall) {
      return;
    }
    peer.hasPendingCall = true;
    long startNanos = loop.getNanos();
    rpc.call(nodeId, EXCHANGE, report, CALL_TIMEOUT_NANOS)
        .whenComplete(
            (response, _) -> {
              peer.hasPendingCall = false;
              peer.report = response;
              peer.roundTripNanos = response == null ? 0 : loop.getNanos() - startNanos;
            });
  }

  private CompletableFuture<LoadReport> receiveReport(int sourceNodeId, LoadReport report) {
    getPeer(sourceNodeId).report = report;
    LoadReport localReport = current.findLocalReport();
    if (localReport == null) {
      throw DatabaseException.createUnavailable("The node is starting.");
    }
    return CompletableFuture.completedFuture(localReport);
  }

  private Peer getPeer(int nodeId) {
    return peersById.computeIfAbsent(nodeId, _ -> new Peer());
  }
}
