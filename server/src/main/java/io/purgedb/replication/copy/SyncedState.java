package io.purgedb.replication.copy;

import io.purgedb.model.DocumentKey;
import java.util.List;

/**
 * The durable part of a copy: its changes and purge records through these sequences.
 *
 * @param replacedStates the durable states that a scan omits, because an unsynced change replaced
 *     them
 */
public record SyncedState(
    long updateSequence, long purgeSequence, List<ReplacedState> replacedStates) {
  /** {@code sequence} is an upper bound if the key was cold. */
  public record ReplacedState(DocumentKey key, long sequence, long digest) {}
}
