package io.purgedb.http;

import static io.purgedb.cluster.load.LoadReport.FULL_WEIGHT;

import io.purgedb.cluster.load.ClusterLoad;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/**
 * Selects the responses that end their connection, so that its client connects to another node.
 *
 * <p>While this node has a reduced weight or any node is returning, a connection lasts for a random
 * time whose mean is proportional to the weight. A balancer that assigns new connections in
 * rotation then gives each node connections in proportion to its weight. Thread-safe.
 */
final class ClientSteering {
  /** The response header that has the weight while that is reduced. */
  static final String WEIGHT_HEADER = "PurgeDB-Weight";

  /** The mean lifetime of a connection at the full weight. */
  static final long FULL_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(20);

  /**
   * Limits the closes in that time, for each connection of this or the median node. Clients without
   * a balancer come back, and their handshakes would keep a node slow.
   */
  private static final int MAX_CLOSES_PER_CONNECTION = 3;

  private volatile int weight = FULL_WEIGHT;

  /** 0 while no connection is closed. */
  private volatile long meanLifetimeNanos;

  private double maxCloseCount;
  private double recentCloseCount;
  private long lastUpdateNanos;

  int getWeight() {
    return weight;
  }

  synchronized void applyLoad(ClusterLoad load, int connectionCount, long nowNanos) {
    int newWeight = load.getLocalWeight();
    weight = newWeight;
    meanLifetimeNanos =
        newWeight < FULL_WEIGHT || load.hasReturningNode()
            ? FULL_LIFETIME_NANOS * newWeight / FULL_WEIGHT
            : 0;
    maxCloseCount =
        (double) MAX_CLOSES_PER_CONNECTION
            * Math.max(connectionCount, load.computeMedianConnectionCount());
    if (recentCloseCount > 0) {
      recentCloseCount *= Math.exp((double) (lastUpdateNanos - nowNanos) / FULL_LIFETIME_NANOS);
    }
    lastUpdateNanos = nowNanos;
  }

  /** {@code elapsedNanos} is the time since the connection's previous response, or its start. */
  boolean shouldClose(long elapsedNanos, RandomGenerator random) {
    long lifetimeNanos = meanLifetimeNanos;
    return lifetimeNanos > 0
        && random.nextExponential() * lifetimeNanos < elapsedNanos
        && tryCountClose();
  }

  private synchronized boolean tryCountClose() {
    if (recentCloseCount >= maxCloseCount) {
      return false;
    }
    recentCloseCount++;
    return true;
  }
}
