package io.purgedb.coordinator.document;

/** Which copy admits an edit. Either way, one of several concurrent edits of a revision wins. */
public enum WriteRouting {
  /** The coordinator's own copy if it has one, which saves a hop and one transfer of the body. */
  LOCAL_COPY,

  /**
   * The same copy for every coordinator. Edits of one document then queue there instead of
   * colliding and retrying. Off by default because the extra hop costs CPU; turn it on if many
   * clients update the same documents through different nodes. See journal/write-routing.md.
   */
  FIRST_COPY
}
