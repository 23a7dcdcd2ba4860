package io.purgedb.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A client's request to change one document. {@link EditRules} gives the verdict. */
public sealed interface Edit {
  /** Returns the UTF-8 document id. */
  byte[] id();

  /** Returns the size of the content that the edit stores, which is 0 for a purge. */
  default int getContentSizeBytes() {
    return switch (this) {
      case Update update -> update.content().getSizeBytes();
      case Replicate replicate -> replicate.content().getSizeBytes();
      case Purge _, PurgeAll _ -> 0;
    };
  }

  /**
   * An ordinary write. Without {@code parent} it creates the document or extends a tombstone.
   *
   * @param expectedPurgeState makes such a write a conflict if the document has purges and another
   *     {@link ExternalLeafStatus#formatPurgeState purge state}. No message carries it: the
   *     coordinator tests it before it accepts another {@link EditAssumptions assumption}
   * @param creationHash the {@link TreeMarkers#hashCreationToken} of a creation, or 0. A message
   *     carries it only from feature level 7
   */
  record Update(
      byte[] id,
      @Nullable Revision parent,
      Content content,
      @Nullable String expectedPurgeState,
      int creationHash)
      implements Edit {
    public Update(byte[] id, @Nullable Revision parent, Content content) {
      this(id, parent, content, null, 0);
    }

    /** Returns the error for a {@code document} that fails {@code expectedPurgeState}, or null. */
    public @Nullable DatabaseException findPurgeConflict(Document document) {
      String purgeState = ExternalLeafStatus.formatPurgeState(document);
      return expectedPurgeState == null
              || purgeState.isEmpty()
              || purgeState.equals(expectedPurgeState)
          ? null
          : DatabaseException.createConflict(
              "The purge state of the document differs from `_if_purge_state`.");
    }

    public Update withContent(Content replacement) {
      return new Update(id, parent, replacement, expectedPurgeState, creationHash);
    }

    public Update withoutCreationHash() {
      return new Update(id, parent, content, expectedPurgeState, 0);
    }
  }

  /** A write with {@code new_edits=false}. {@code path} is the revision, then its ancestors. */
  record Replicate(byte[] id, List<Revision> path, Content content) implements Edit {}

  /** A purge of the named revisions. */
  record Purge(byte[] id, List<Revision> revisions) implements Edit {}

  /**
   * A purge of every revision of the id, including those that no reachable copy holds.
   *
   * @param epoch the last epoch to cover, from {@link Covers#getRootEpoch}, which makes the purge
   *     idempotent; or {@link #CURRENT_EPOCH}
   * @param key names the document to its coordinator if {@code id} is empty
   * @param orderId the erasure order that the cover names. The purge does nothing if the covers
   *     name it already, and otherwise closes the root epoch, even if that exceeds {@code epoch}
   */
  record PurgeAll(byte[] id, int epoch, @Nullable DocumentKey key, @Nullable RuleId orderId)
      implements Edit {
    /** Stands for the root epoch at the time of the purge. */
    public static final int CURRENT_EPOCH = -1;

    public PurgeAll(byte[] id, int epoch, @Nullable DocumentKey key) {
      this(id, epoch, key, null);
    }

    public PurgeAll(byte[] id, int epoch) {
      this(id, epoch, null);
    }

    public PurgeAll(byte[] id) {
      this(id, CURRENT_EPOCH);
    }
  }
}
