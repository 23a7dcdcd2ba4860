package io.purgedb.bench.workload;

/** The operations of one {@link RequestClass} in an open loop. */
public interface ArrivalSource extends OperationSource {
  /** Returns the arrivals per second at {@code timeNanos}, for all threads together; above 0. */
  double getArrivalRate(long timeNanos);
}
