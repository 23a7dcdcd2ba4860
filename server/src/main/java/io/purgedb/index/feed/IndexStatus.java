package io.purgedb.index.feed;

/**
 * The progress and size of one index of one copy.
 *
 * @param pendingChangeCount an upper bound of the changes that the index has yet to apply
 * @param purgeSequence the purge sequence that the index has applied, durably or not
 * @param diskSizeBytes like {@code heapSizeBytes}, an equal share if several copies share the index
 */
public record IndexStatus(
    State state,
    long pendingChangeCount,
    long updateSequence,
    long purgeSequence,
    long documentCount,
    int segmentCount,
    long diskSizeBytes,
    long heapSizeBytes) {
  /** The life cycle of an index. */
  public enum State {
    /** Reading its files. Queries wait. */
    OPENING,
    /** In its first build. Queries wait if few changes are left, and fail with 503 otherwise. */
    BUILDING,
    /** Building after its files or its checkpoint became invalid. Queries fail with 503. */
    REBUILDING,
    READY
  }
}
