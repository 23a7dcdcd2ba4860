package io.purgedb.cluster;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The properties {@code _consumer_mirror/<name>}, which record that a purge consumer holds
 * documents. Unlike its registration, such a property follows the documents into restored,
 * resharded and standby databases, and only an administrator removes it. Its value is the token of
 * the registration with which the mirror was last consistent. Needs feature level 7.
 */
public final class ConsumerMirrors {
  static final String PREFIX = "_consumer_mirror/";

  private ConsumerMirrors() {}

  public static String formatPropertyName(String consumerName) {
    return PREFIX + consumerName;
  }

  public static boolean isMirror(String propertyName) {
    return propertyName.startsWith(PREFIX);
  }

  public static SortedMap<String, String> selectProperties(DatabaseInfo database) {
    SortedMap<String, String> properties = new TreeMap<>(database.properties());
    properties.keySet().removeIf(name -> !isMirror(name));
    return properties;
  }

  /** Returns the consumers that lost their registration, and have not completed a reseed since. */
  public static List<String> listDetachedNames(DatabaseInfo database) {
    Map<String, String> properties = database.properties();
    return selectProperties(database).keySet().stream()
        .map(name -> name.substring(PREFIX.length()))
        .filter(
            name ->
                !Objects.equals(
                    properties.get(PREFIX + name),
                    properties.get(MetadataCommand.SetConsumer.PROPERTY_PREFIX + name)))
        .toList();
  }
}
