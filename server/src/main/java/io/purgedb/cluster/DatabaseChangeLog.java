package io.purgedb.cluster;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Set;
import java.util.TreeSet;

/** The names of the databases that changed most recently in a node's cache. */
final class DatabaseChangeLog {
  static final int MAX_CHANGE_COUNT = 1024;

  private record Change(long version, String name) {}

  private final Deque<Change> changes = new ArrayDeque<>();
  private ClusterMetadata newest;

  /** The log has every change after this version. */
  private long baseVersion;

  DatabaseChangeLog(ClusterMetadata state) {
    newest = state;
    baseVersion = Math.max(1, state.version());
  }

  void recordState(ClusterMetadata state) {
    for (String name : state.databases().listChangedNames(newest.databases())) {
      changes.add(new Change(state.version(), name));
      if (changes.size() > MAX_CHANGE_COUNT) {
        baseVersion = changes.remove().version();
      }
    }
    newest = state;
  }

  /** Returns {@code state} for a node that has {@code knownVersion}, and whole for version 0. */
  MetadataDelta createDelta(ClusterMetadata state, long knownVersion) {
    if (knownVersion < baseVersion || knownVersion > state.version()) {
      return MetadataDelta.createWhole(state);
    }
    Set<String> names = new TreeSet<>(state.databases().listChangedNames(newest.databases()));
    changes.reversed().stream()
        .takeWhile(change -> change.version() > knownVersion)
        .forEach(change -> names.add(change.name()));
    return names.size() > MAX_CHANGE_COUNT
        ? MetadataDelta.createWhole(state)
        : MetadataDelta.createForNames(state, names);
  }
}
