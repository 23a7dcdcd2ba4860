package io.purgedb.admin;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of one step of a copy's verification. A step compares a range of the copy's stored
 * records with the next copy's records of the same keys, and with its own indexes. The copies of a
 * shard form a ring, so they are identical if no step of any of them finds a difference.
 *
 * @param totalCount an upper bound of the keys of the copy
 * @param changingCount the comparisons that were omitted because the document kept changing
 * @param nextCursor the cursor of the next step, or null after the last one
 */
public record VerifyResult(
    long checkedCount,
    long totalCount,
    long changingCount,
    List<Difference> differences,
    @Nullable Long nextCursor) {

  /**
   * The error of a 503 that outlasts any retry of the step: the node of the copy or of the next
   * copy is down, one of both does not serve, or an index is being built.
   */
  public static final String COPY_UNAVAILABLE_ERROR = "copy_unavailable";

  /**
   * The keys of a step that differ in one way.
   *
   * @param subject the other copy, such as {@code node 2}, or the index's name
   */
  public record Difference(Kind kind, String subject, long count) {}

  /** What differs. */
  public enum Kind {
    /** Leaves, history or content, between two copies with equal covers. */
    DOCUMENTS,
    COVERS,
    /** A stored record and the digest in memory. */
    RECORDS,
    /** The terms in an index and those of the stored document. */
    INDEX
  }
}
