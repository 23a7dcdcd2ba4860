package io.purgedb.metrics;

import java.util.Comparator;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Bounds the number of values of the label {@code database}. */
final class DatabaseLabels {
  static final int MAX_NAME_COUNT = 100;
  static final String OTHER_LABEL = "_other";

  private final Set<String> selectedNames;

  /** Selects {@code alertingNames} first, and then the largest databases. */
  DatabaseLabels(Map<String, Long> liveBytesByName, Set<String> alertingNames) {
    selectedNames =
        liveBytesByName.entrySet().stream()
            .sorted(
                Comparator.comparing(
                        (Map.Entry<String, Long> entry) -> !alertingNames.contains(entry.getKey()))
                    .thenComparing(Map.Entry::getValue, Comparator.reverseOrder())
                    .thenComparing(Map.Entry::getKey))
            .limit(MAX_NAME_COUNT)
            .map(Map.Entry::getKey)
            .collect(Collectors.toSet());
  }

  String getLabel(String databaseName) {
    return selectedNames.contains(databaseName) ? databaseName : OTHER_LABEL;
  }
}
