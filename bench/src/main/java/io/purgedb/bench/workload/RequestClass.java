package io.purgedb.bench.workload;

/** In an open loop, each class has its own arrivals and connections. */
public enum RequestClass {
  READ,
  /** Writes, purges, and the requests that resolve their unknown outcomes. */
  WRITE,
  /** Searches and the change feed. */
  QUERY
}
