package io.purgedb.bench.driver;

import io.purgedb.bench.data.DocumentId;
import io.purgedb.bench.data.Revision;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A request. Besides the response named here, each may get Failed or Invalid. */
public sealed interface Request {
  /** Answered by Found or Missing. */
  record Read(DocumentId id) implements Request {}

  /** Answered by Written. */
  record Write(List<Edit> edits) implements Request {}

  /** Answered by Purged. */
  record Purge(List<DocumentRevision> targets) implements Request {}

  /**
   * Finds the documents that contain all {@code terms}. Answered by Hits. A partitioned database
   * searches only the partition of {@code slot}.
   */
  record Query(List<String> terms, int limit, int slot) implements Request {}

  /** Reads the change feed after {@code cursor}, or from now if null. Answered by Changes. */
  record ReadChanges(@Nullable String cursor, int limit) implements Request {}

  /** Lists the documents of slots [{@code startSlot}, {@code endSlot}). Answered by Rows. */
  record ListRange(int startSlot, int endSlot) implements Request {}

  /** An update of revision {@code parent}, or a create if it is null. */
  record Edit(DocumentId id, @Nullable Revision parent) {
    /** Returns the generation of the revision that this edit produces. */
    public int getGeneration() {
      return parent == null ? 1 : parent.generation() + 1;
    }
  }
}
