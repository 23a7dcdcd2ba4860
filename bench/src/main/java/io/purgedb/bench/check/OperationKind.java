package io.purgedb.bench.check;

import java.util.Locale;

/** The categories that have their own latency percentiles. */
public enum OperationKind {
  READ,
  CREATE,
  UPDATE,
  BULK_WRITE,
  PURGE,
  PURGE_BATCH,
  QUERY,
  CHANGES,
  LIST,
  /** A request that resolves an unknown outcome, or repeats one that must succeed. */
  RETRY,
  /** A read through an ejected endpoint. It is checked, but not measured. */
  PROBE;

  public String getLabel() {
    return name().toLowerCase(Locale.ROOT);
  }
}
