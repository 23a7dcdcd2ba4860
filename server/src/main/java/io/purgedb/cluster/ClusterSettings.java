package io.purgedb.cluster;

import io.purgedb.model.DatabaseException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The settings that an operator changes on a running cluster. Each is a cluster property, and none
 * affects an answer, so nodes may apply a change at different times.
 */
public record ClusterSettings(Steering steering) {
  /** Whether a slow or restarted node reduces its weight and closes connections. */
  public enum Steering {
    ON,
    OFF
  }

  private record Setting<T extends Enum<T>>(String name, T defaultValue) {
    String getPropertyName() {
      return "setting/" + name;
    }

    List<T> listValues() {
      return List.of(defaultValue.getDeclaringClass().getEnumConstants());
    }

    T readValue(ClusterMetadata metadata) {
      String json = metadata.properties().get(getPropertyName());
      return listValues().stream()
          .filter(value -> json != null && json.equals(quoteText(formatValue(value))))
          .findFirst()
          .orElse(defaultValue);
    }
  }

  private static final Setting<Steering> STEERING = new Setting<>("steering", Steering.ON);
  private static final List<Setting<?>> SETTINGS = List.of(STEERING);

  public static ClusterSettings read(ClusterMetadata metadata) {
    return new ClusterSettings(STEERING.readValue(metadata));
  }

  /** Returns the value of each setting by its name. */
  public static Map<String, String> listValues(ClusterMetadata metadata) {
    Map<String, String> values = new LinkedHashMap<>();
    SETTINGS.forEach(
        setting -> values.put(setting.name(), formatValue(setting.readValue(metadata))));
    return values;
  }

  /** Returns the command that stores {@code value}. Throws status 400 for an invalid argument. */
  public static MetadataCommand createCommand(ClusterMetadata metadata, String name, String value) {
    Setting<?> setting =
        SETTINGS.stream()
            .filter(each -> each.name().equals(name))
            .findFirst()
            .orElseThrow(
                () -> createError("The setting", name, SETTINGS.stream().map(Setting::name)));
    List<String> values = setting.listValues().stream().map(ClusterSettings::formatValue).toList();
    if (!values.contains(value)) {
      throw createError("`" + name + "`", value, values.stream());
    }
    String propertyName = setting.getPropertyName();
    return new MetadataCommand.SetClusterProperty(
        propertyName, metadata.properties().get(propertyName), quoteText(value));
  }

  private static DatabaseException createError(
      String subject, String actual, Stream<String> expected) {
    return DatabaseException.createBadRequest(
        "%s is `%s`, expected one of: %s."
            .formatted(subject, actual, String.join(", ", expected.toList())));
  }

  private static String formatValue(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT);
  }

  private static String quoteText(String text) {
    return '"' + text + '"';
  }
}
