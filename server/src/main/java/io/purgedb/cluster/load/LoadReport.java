package io.purgedb.cluster.load;

import io.netty.buffer.ByteBuf;
import io.purgedb.transport.Codec;
import org.jspecify.annotations.Nullable;

/**
 * What a node publishes about itself.
 *
 * @param slowResource null unless the node is slow
 * @param weight the node's share of the clients, from {@link #MIN_WEIGHT} to {@link #FULL_WEIGHT}
 * @param steeringPriority positive if the node reduces its weight or asks to; the highest ones may
 * @param isReturning whether its weight rises or has just risen, so that others should pass on
 *     clients
 * @param connectionCount the open connections of clients
 */
public record LoadReport(
    Delays delays,
    QueryLoad queryLoad,
    @Nullable Resource slowResource,
    int weight,
    float steeringPriority,
    boolean isReturning,
    int connectionCount,
    long uptimeMillis) {
  public static final int MIN_WEIGHT = 1;
  public static final int FULL_WEIGHT = 100;

  static final Codec<LoadReport> CODEC = new Codec<>(LoadReport::write, LoadReport::read);

  /** The cause of a node's slowness. */
  public enum Resource {
    CPU,
    DISK,
    NETWORK
  }

  /**
   * The delays of a node. A report has the peaks of their {@link DelayWindow}s.
   *
   * @param loopMicros how long a task waits for a worker
   * @param syncMicros how long a change waits for the disk
   * @param roundTripMicros the round trip to the median peer
   */
  public record Delays(int loopMicros, int syncMicros, int roundTripMicros) {
    public int getMicros(Resource resource) {
      return switch (resource) {
        case CPU -> loopMicros;
        case DISK -> syncMicros;
        case NETWORK -> roundTripMicros;
      };
    }
  }

  /**
   * How well a node would serve a further query.
   *
   * @param latencyMicros the recent time from the arrival of a query at the socket to its answer
   * @param spareShare the share of the workers' time that reads and writes leave, from 0 to 1
   * @param answeredShare the share of the recently requested shards that the node did not decline
   */
  public record QueryLoad(int latencyMicros, float spareShare, float answeredShare) {
    public static final QueryLoad IDLE = new QueryLoad(0, 1, 1);

    /**
     * This latency halves the capacity. A steeper fall oscillates; see journal/placement-width.md.
     */
    private static final double REFERENCE_LATENCY_MICROS = 40_000;

    private static final double MIN_SPARE_SHARE = 0.05;

    /** Returns a positive number, to which the node's share of queries should be proportional. */
    public double computeCapacity() {
      double slowdown = 1 + latencyMicros / REFERENCE_LATENCY_MICROS;
      return Math.max(MIN_SPARE_SHARE, spareShare * answeredShare) / slowdown;
    }
  }

  private static void write(ByteBuf buffer, LoadReport report) {
    buffer
        .writeInt(report.delays.loopMicros)
        .writeInt(report.delays.syncMicros)
        .writeInt(report.delays.roundTripMicros)
        .writeInt(report.queryLoad.latencyMicros)
        .writeFloat(report.queryLoad.spareShare)
        .writeFloat(report.queryLoad.answeredShare)
        .writeByte(
            switch (report.slowResource) {
              case null -> 0;
              case CPU -> 1;
              case DISK -> 2;
              case NETWORK -> 3;
            })
        .writeByte(report.weight)
        .writeFloat(report.steeringPriority)
        .writeBoolean(report.isReturning)
        .writeInt(report.connectionCount)
        .writeLong(report.uptimeMillis);
  }

  private static LoadReport read(ByteBuf buffer) {
    return new LoadReport(
        new Delays(buffer.readInt(), buffer.readInt(), buffer.readInt()),
        new QueryLoad(buffer.readInt(), buffer.readFloat(), buffer.readFloat()),
        switch (buffer.readByte()) {
          case 1 -> Resource.CPU;
          case 2 -> Resource.DISK;
          case 3 -> Resource.NETWORK;
          default -> null;
        },
        buffer.readByte(),
        buffer.readFloat(),
        buffer.readBoolean(),
        buffer.readInt(),
        buffer.readLong());
  }
}
