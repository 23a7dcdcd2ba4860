package io.purgedb.cluster.migration;

import io.purgedb.cluster.lifecycle.DatabaseLifecycle;
import io.purgedb.cluster.lifecycle.DatabaseState;
import io.purgedb.cluster.lifecycle.RestorePhase;
import java.util.Collections;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Releases up to 0.4.0 stored a {@link DatabaseLifecycle} in a name prefix and in properties. A
 * replay of their commands must give the same result as the conversion of their cached state.
 */
public final class LegacyLifecycles {
  /** The command type that began a restore which its client sequenced. */
  public static final int BEGIN_RESTORE = 24;

  public static final DatabaseState.Staging ORPHANED_STATE =
      new DatabaseState.Staging(RestorePhase.ORPHANED, 0, false, 0);

  private static final String INSTANCE = "_restore_instance";
  private static final String SURVIVOR = "_restore_survivor";
  private static final String INCOMPLETE = "_registry_incomplete";
  private static final Pattern PROPERTY_NAME =
      Pattern.compile("(_version/)?(_restore_\\w+|_registry_incomplete)");

  private LegacyLifecycles() {}

  public static DatabaseLifecycle parseLifecycle(String name, Map<String, String> properties) {
    DatabaseState state =
        Stream.<DatabaseState>of(
                ORPHANED_STATE,
                new DatabaseState.Deleting(),
                new DatabaseState.Retained(properties.containsKey(INCOMPLETE)))
            .filter(each -> name.startsWith(each.getNamePrefix()))
            .findFirst()
            .orElseGet(DatabaseState.Serving::new);
    long replacedId = Long.parseLong(properties.getOrDefault(SURVIVOR, "0"));
    return new DatabaseLifecycle(getInstanceId(properties), false, replacedId, state, 0);
  }

  public static String getInstanceId(Map<String, String> properties) {
    return properties.getOrDefault(INSTANCE, "");
  }

  /**
   * Returns whether the last restore was one of such a release, whose instance ids are JSON
   * strings.
   */
  public static boolean hasLegacyRestore(DatabaseLifecycle lifecycle) {
    return lifecycle.instanceId().startsWith("\"");
  }

  /** Returns {@code lifecycle} after a logged command has set {@code properties}. */
  public static DatabaseLifecycle applyProperties(
      DatabaseLifecycle lifecycle, Map<String, String> properties) {
    return lifecycle.state() instanceof DatabaseState.Retained && properties.containsKey(INCOMPLETE)
        ? lifecycle.withoutOrigin(new DatabaseState.Retained(true))
        : lifecycle;
  }

  /** Returns {@code properties} without those that held a lifecycle. */
  public static Map<String, String> removeProperties(Map<String, String> properties) {
    SortedMap<String, String> remaining = new TreeMap<>(properties);
    remaining.keySet().removeIf(PROPERTY_NAME.asMatchPredicate());
    return Collections.unmodifiableSortedMap(remaining);
  }
}
