package io.purgedb.node;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * Reads optional settings by their dotted path. Each method returns {@code defaultValue} for an
 * absent setting, and throws {@link ConfigException} for an invalid one. Bounds are inclusive.
 */
final class SettingReader {
  private static final Pattern QUANTITY = Pattern.compile("([0-9]{1,18}) ?([A-Za-z]+)");
  private static final Map<String, Long> NANOS_PER_UNIT =
      Map.of(
          "us", 1_000L,
          "ms", 1_000_000L,
          "s", Duration.ofSeconds(1).toNanos(),
          "m", Duration.ofMinutes(1).toNanos(),
          "h", Duration.ofHours(1).toNanos(),
          "d", Duration.ofDays(1).toNanos());
  private static final Map<String, Long> BYTES_PER_UNIT =
      Map.of("B", 1L, "KiB", 1L << 10, "MiB", 1L << 20, "GiB", 1L << 30, "TiB", 1L << 40);

  private final JsonNode root;
  private final Set<String> knownPaths = new HashSet<>();

  SettingReader(JsonNode root) {
    this.root = root;
  }

  Duration readDuration(String path, Duration defaultValue, String minimum, String maximum) {
    return Duration.ofNanos(
        readQuantity(path, defaultValue.toNanos(), minimum, maximum, NANOS_PER_UNIT));
  }

  long readByteCount(String path, long defaultValue, String minimum, String maximum) {
    return readQuantity(path, defaultValue, minimum, maximum, BYTES_PER_UNIT);
  }

  int readInteger(String path, int defaultValue, int minimum, int maximum) {
    JsonNode value = findValue(path);
    if (!value.isMissingNode() && !value.isInt()) {
      throw createError(path, "an integer from " + minimum + " to " + maximum);
    }
    int result = value.asInt(defaultValue);
    NodeConfig.checkRange(path, result, minimum, maximum);
    return result;
  }

  boolean readBoolean(String path, boolean defaultValue) {
    JsonNode value = findValue(path);
    if (value.isMissingNode()) {
      return defaultValue;
    }
    // The YAML parser yields a boolean only for the lower-case spelling.
    return switch (value.asString("")) {
      case "true", "True", "TRUE" -> true;
      case "false", "False", "FALSE" -> false;
      default -> throw createError(path, "true or false");
    };
  }

  /** Reads the lower-case name of a constant. */
  <T extends Enum<T>> T readEnum(String path, T defaultValue) {
    JsonNode value = findValue(path);
    if (value.isMissingNode()) {
      return defaultValue;
    }
    T[] constants = defaultValue.getDeclaringClass().getEnumConstants();
    List<String> names =
        Stream.of(constants).map(constant -> constant.name().toLowerCase(Locale.ROOT)).toList();
    int index = names.indexOf(value.asString(""));
    if (index < 0) {
      throw createError(path, String.join(" or ", names));
    }
    return constants[index];
  }

  /** Throws if a section is not a mapping, or holds a setting that no call has read. */
  void checkAllSettingsKnown() {
    for (Map.Entry<String, JsonNode> section : root.properties()) {
      if (knownPaths.contains(section.getKey())) {
        continue;
      }
      if (!section.getValue().isObject()) {
        throw createError(section.getKey(), "a mapping");
      }
      for (String name : section.getValue().propertyNames()) {
        if (!knownPaths.contains(section.getKey() + "." + name)) {
          throw new ConfigException(section.getKey() + "." + name + " is not a known setting");
        }
      }
    }
  }

  private long readQuantity(
      String path, long defaultValue, String minimum, String maximum, Map<String, Long> units) {
    JsonNode value = findValue(path);
    if (value.isMissingNode()) {
      return defaultValue;
    }
    long quantity = parseQuantity(value.asString(""), units);
    if (quantity < parseQuantity(minimum, units) || quantity > parseQuantity(maximum, units)) {
      List<String> unitNames =
          units.entrySet().stream()
              .sorted(Map.Entry.comparingByValue())
              .map(Map.Entry::getKey)
              .toList();
      throw createError(
          path,
          "%s to %s, as an integer with a unit (%s)"
              .formatted(minimum, maximum, String.join(", ", unitNames)));
    }
    return quantity;
  }

  /** Returns -1 if {@code text} is malformed or overflows. */
  private static long parseQuantity(String text, Map<String, Long> units) {
    Matcher matcher = QUANTITY.matcher(text);
    Long unit = matcher.matches() ? units.get(matcher.group(2)) : null;
    if (unit == null) {
      return -1;
    }
    long count = Long.parseLong(matcher.group(1));
    return count > Long.MAX_VALUE / unit ? -1 : count * unit;
  }

  private JsonNode findValue(String path) {
    knownPaths.add(path);
    return root.at("/" + path.replace('.', '/'));
  }

  private ConfigException createError(String path, String expectation) {
    return new ConfigException(path + " is " + findValue(path) + ", expected " + expectation);
  }
}
