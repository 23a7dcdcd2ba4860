package io.purgedb.cluster;

import io.purgedb.cluster.lifecycle.DatabaseState;
import org.jspecify.annotations.Nullable;

/**
 * What a public database name stands for. A staging database has no claim to its name until it
 * closes the database that it replaces.
 */
public sealed interface NameLookup {
  record Serving(DatabaseInfo database) implements NameLookup {}

  /** A restore is about to replace {@code database}, which admits no request meanwhile. */
  record Closed(DatabaseInfo database) implements NameLookup {}

  /** The peer cluster serves the name. */
  record Standby(DatabaseInfo database) implements NameLookup {}

  record Deleting(DatabaseInfo database) implements NameLookup {}

  /** {@code database} is the retained registry of a deleted one. */
  record Retained(DatabaseInfo database) implements NameLookup {}

  record Absent() implements NameLookup {
    @Override
    public @Nullable DatabaseInfo database() {
      return null;
    }
  }

  @Nullable DatabaseInfo database();

  static NameLookup lookUpName(ClusterMetadata state, String name) {
    DatabaseInfo serving = state.findServingDatabase(name);
    if (serving != null) {
      return RestoreRules.isClosed(state, serving) ? new Closed(serving) : new Serving(serving);
    }
    DatabaseInfo standby = state.databases().get(DatabaseState.Linked.NAME_PREFIX + name);
    if (standby != null) {
      return new Standby(standby);
    }
    DatabaseInfo deleting = DeletionRules.findDeleting(state, name);
    if (deleting != null) {
      return new Deleting(deleting);
    }
    DatabaseInfo retained = DeletionRules.findRetained(state, name);
    return retained != null ? new Retained(retained) : new Absent();
  }
}
