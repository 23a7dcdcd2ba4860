package io.purgedb.bench.data;

/** The content of the documents, which determines the searches too. */
public enum DataSet {
  /** Diagnosis codes, dates, hyphenated names, and notes in every {@link Language}. */
  CLINICAL,
  /** Only words that spaces separate, so that no search is a phrase. */
  PLAIN
}
