package io.purgedb.storage.log;

/** The kinds of log records. The codes are stored. */
public enum RecordType {
  /**
   * Ends a batch. The metadata is the distance to the first record of the batch, and zeros that
   * extend the record to a block boundary.
   */
  COMMIT(0xF8),
  /** The state of a document that has leaves. */
  DOCUMENT(0xF9),
  /** The state of a document without leaves. */
  REGISTRY(0xFA),
  /** The older history of a leaf. */
  ARCHIVE(0xFB),
  /** An entry of a purge log. */
  PURGE(0xFC),
  /** A setting of the store or of a shard copy. */
  STATE(0xFD),
  /** Some leaves of a document that has many. */
  PAGE(0xFE),
  /** Never stored: a range in which {@link LogScanner} found no valid record. */
  GAP(0);

  final byte code;

  RecordType(int code) {
    this.code = (byte) code;
  }
}
