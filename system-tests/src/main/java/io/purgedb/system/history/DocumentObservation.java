package io.purgedb.system.history;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one response shows of one document.
 *
 * @param writeId the member {@code write} in the body of the first leaf, if the response shows it
 */
public record DocumentObservation(
    RecordedExchange exchange,
    Scope scope,
    List<RecordedRevision> leaves,
    @Nullable String writeId) {

  /** Which leaves the response must contain. */
  public enum Scope {
    ALL_LEAVES,
    /** The winner, unless it is a tombstone. */
    LIVE_WINNER,
    /** None: the absence of a leaf proves nothing. */
    SOME_LEAVES
  }

  public boolean isDocumentRead() {
    return switch (exchange.kind()) {
      case READ, READ_REVISION, OPEN_REVS, BULK_GET, ATTACHMENT -> true;
      default -> false;
    };
  }

  @Override
  public String toString() {
    return leaves + " in " + exchange;
  }
}
