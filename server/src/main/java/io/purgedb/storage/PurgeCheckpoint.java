package io.purgedb.storage;

/**
 * How far one consumer has durably applied a purge log.
 *
 * @param consumer {@code peer/<copy index>}, {@code index/<id>}, {@code external/<name>} or {@link
 *     #ERASER}
 * @param sequence the consumer needs no record at or below it
 * @param isExpired an expired checkpoint pins nothing, and only a reseed makes it live again
 * @param updatedEpochMillis when it last advanced or was registered; for display and policy only
 */
public record PurgeCheckpoint(
    String consumer, long sequence, boolean isExpired, long updatedEpochMillis) {
  /** The store's own consumer, which overwrites the earlier records of each purged key. */
  public static final String ERASER = "eraser";

  /** The start of the name of each index. */
  public static final String INDEX_PREFIX = "index/";

  /** The start of the name of each peer, before its copy index. */
  public static final String PEER_PREFIX = "peer/";

  /** The start of the name of each consumer of the purge feed. */
  public static final String EXTERNAL_PREFIX = "external/";
}
