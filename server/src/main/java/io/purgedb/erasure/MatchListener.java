package io.purgedb.erasure;

import io.purgedb.cluster.DatabaseInfo;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Learns the documents that a selector order is about to purge. Any thread may call it. */
@FunctionalInterface
public interface MatchListener {
  MatchListener NONE = (_, _, _, _) -> {};

  /** Runs before the decision is stored, and again if a failure repeats that. */
  void recordMatches(
      DatabaseInfo database, String orderId, @Nullable String user, List<String> ids);
}
