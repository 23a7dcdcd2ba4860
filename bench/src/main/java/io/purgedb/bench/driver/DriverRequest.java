package io.purgedb.bench.driver;

import io.purgedb.bench.data.DocumentId;
import io.purgedb.bench.data.RevisionId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A request. Besides the response named here, each may get Failed or Invalid. */
public sealed interface DriverRequest {
  /** Answered by Found or Missing. */
  record Read(DocumentId id) implements DriverRequest {}

  /** Answered by Written. */
  record Write(List<Edit> edits) implements DriverRequest {}

  /** Answered by Purged. */
  record Purge(List<DocumentRevision> targets) implements DriverRequest {}

  /**
   * Finds the documents that contain all {@code terms}, each a word or a phrase. Answered by Hits.
   * A partitioned database searches only the partition of {@code slot}.
   */
  record Query(List<String> terms, int limit, int slot) implements DriverRequest {}

  /** Reads the change feed after {@code cursor}, or from now if null. Answered by Changes. */
  record ReadChanges(@Nullable String cursor, int limit) implements DriverRequest {}

  /** Lists the documents of slots [{@code startSlot}, {@code endSlot}). Answered by Rows. */
  record ListRange(int startSlot, int endSlot) implements DriverRequest {}

  /** An update of revision {@code parent}, or a create if it is null. */
  record Edit(DocumentId id, @Nullable RevisionId parent) {
    /** Returns the generation of the revision that this edit produces. */
    public int getGeneration() {
      return parent == null ? 1 : parent.generation() + 1;
    }
  }
}
