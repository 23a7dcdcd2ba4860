package io.purgedb.cluster.load;

import io.purgedb.cluster.load.LoadReport.Delays;
import io.purgedb.cluster.load.LoadReport.Resource;
import java.util.Collection;
import java.util.List;
import java.util.stream.LongStream;

/**
 * How a node's delays compare with those of its peers.
 *
 * @param ratio the delay of {@code resource} divided by its limit, which is three times the median
 *     peer's delay plus a margin
 */
record Slowness(Resource resource, double ratio) {
  static final Slowness NONE = new Slowness(Resource.CPU, 0);

  /** With one peer, every request needs both nodes. */
  static final int MIN_PEER_COUNT = 2;

  private static final int MEDIAN_FACTOR = 3;
  private static final int LOOP_MARGIN_MICROS = 3_000;
  private static final int SYNC_MARGIN_MICROS = 20_000;
  private static final int ROUND_TRIP_MARGIN_MICROS = 10_000;

  /** Above this loop delay of the median peer, no node has capacity for further clients. */
  private static final int OVERLOAD_MICROS = 20_000;

  /** A disk with a shorter delay has no writes, so it is no reference. */
  private static final int IDLE_SYNC_MICROS = 100;

  /**
   * Returns the resource with the highest ratio. A slow CPU lengthens all delays, so it takes
   * precedence from {@code minSlowRatio}.
   *
   * @param zonePeers the peers in the same zone, whose distance from other zones is no fault
   */
  static Slowness compareDelays(
      Delays local, Collection<Delays> peers, Collection<Delays> zonePeers, double minSlowRatio) {
    if (peers.size() < MIN_PEER_COUNT) {
      return NONE;
    }
    long medianLoopMicros = computeMedian(peers, Resource.CPU);
    if (medianLoopMicros > OVERLOAD_MICROS) {
      return NONE;
    }
    long referenceRoundTripMicros =
        Math.max(
            computeMedian(peers, Resource.NETWORK), computeMedian(zonePeers, Resource.NETWORK));
    Slowness cpu = create(local, Resource.CPU, medianLoopMicros, LOOP_MARGIN_MICROS);
    Slowness network =
        create(local, Resource.NETWORK, referenceRoundTripMicros, ROUND_TRIP_MARGIN_MICROS);
    List<Delays> writingPeers =
        peers.stream().filter(peer -> peer.syncMicros() >= IDLE_SYNC_MICROS).toList();
    Slowness disk =
        writingPeers.size() < MIN_PEER_COUNT
            ? NONE
            : create(
                local,
                Resource.DISK,
                computeMedian(writingPeers, Resource.DISK),
                SYNC_MARGIN_MICROS);
    Slowness other = disk.ratio > network.ratio ? disk : network;
    return cpu.ratio >= Math.min(minSlowRatio, other.ratio) ? cpu : other;
  }

  /** Returns the lower median, or 0 without any value. */
  static long computeMedian(LongStream values) {
    long[] sorted = values.sorted().toArray();
    return sorted.length == 0 ? 0 : sorted[(sorted.length - 1) / 2];
  }

  private static long computeMedian(Collection<Delays> nodes, Resource resource) {
    return computeMedian(nodes.stream().mapToLong(node -> node.getMicros(resource)));
  }

  private static Slowness create(
      Delays local, Resource resource, long referenceMicros, int marginMicros) {
    return new Slowness(
        resource,
        (double) local.getMicros(resource) / (MEDIAN_FACTOR * referenceMicros + marginMicros));
  }
}
