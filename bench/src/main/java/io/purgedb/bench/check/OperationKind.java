package io.purgedb.bench.check;

import java.util.Locale;
import java.util.stream.Stream;

/** The categories that have their own latency percentiles. */
public enum OperationKind {
  READ,
  CREATE,
  UPDATE,
  BULK_WRITE,
  PURGE,
  PURGE_BATCH,
  /** A search for single words. */
  QUERY,
  /** A search for a code, date, name or excerpt of one document. */
  PHRASE,
  /** A search for two of the most frequent words, adjacent. */
  COMMON_PHRASE,
  CHANGES,
  LIST,
  /** A request that resolves an unknown outcome, or repeats one that must succeed. */
  RETRY,
  /** A read through an ejected endpoint. It is checked, but not measured. */
  PROBE;

  public static boolean isSearchLabel(String label) {
    return Stream.of(QUERY, PHRASE, COMMON_PHRASE).anyMatch(kind -> kind.getLabel().equals(label));
  }

  public String getLabel() {
    return name().toLowerCase(Locale.ROOT);
  }
}
