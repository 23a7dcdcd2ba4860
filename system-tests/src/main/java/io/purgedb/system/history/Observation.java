package io.purgedb.system.history;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one response shows of one document.
 *
 * @param writeId the member {@code write} in the body of the first leaf, if the response shows it
 */
public record Observation(
    Exchange exchange, Scope scope, List<Revision> leaves, @Nullable String writeId) {

  /** Which leaves the response must contain. */
  public enum Scope {
    ALL_LEAVES,
    /** The winner, unless it is a tombstone. */
    LIVE_WINNER,
    /** None: the absence of a leaf proves nothing. */
    SOME_LEAVES
  }

  public boolean isDocumentRead() {
    return exchange.kind() == Exchange.Kind.READ || exchange.kind() == Exchange.Kind.READ_REVISION;
  }

  @Override
  public String toString() {
    return leaves + " in " + exchange;
  }
}
