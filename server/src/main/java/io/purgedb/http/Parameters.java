package io.purgedb.http;

import io.purgedb.model.DatabaseException;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** The query parameters of a request. An invalid value raises 400 {@code query_parse_error}. */
public final class Parameters {
  private final Map<String, String> values;

  public Parameters(Map<String, String> values) {
    this.values = values;
  }

  public static DatabaseException createError(String name, String expected) {
    return new DatabaseException(
        400, "query_parse_error", "Invalid value for `" + name + "`: expected " + expected + ".");
  }

  /** Returns these parameters, and those of {@code defaults} that they lack. */
  public Parameters withDefaults(Map<String, String> defaults) {
    Map<String, String> merged = new LinkedHashMap<>(defaults);
    merged.keySet().removeAll(values.keySet());
    merged.putAll(values);
    return new Parameters(merged);
  }

  public Parameters withOverrides(Map<String, String> overrides) {
    return new Parameters(overrides).withDefaults(values);
  }

  boolean isEmpty() {
    return values.isEmpty();
  }

  public Set<String> getNames() {
    return Set.copyOf(values.keySet());
  }

  /** Returns the one of {@code names} that the request has last, or the first if it has none. */
  public String selectLastName(String... names) {
    return values.keySet().stream()
        .filter(List.of(names)::contains)
        .reduce(names[0], (_, later) -> later);
  }

  public @Nullable String findString(String name) {
    return values.get(name);
  }

  public boolean getBoolean(String name, boolean defaultValue) {
    String value = values.get(name);
    if (value == null) {
      return defaultValue;
    }
    if (!value.equalsIgnoreCase("true") && !value.equalsIgnoreCase("false")) {
      throw createError(name, "true or false");
    }
    return value.equalsIgnoreCase("true");
  }

  /** {@code min} and {@code max} are inclusive, and do not apply to {@code defaultValue}. */
  public long getLong(String name, long defaultValue, long min, long max) {
    String value = values.get(name);
    if (value == null) {
      return defaultValue;
    }
    long number;
    try {
      number = Long.parseLong(value);
    } catch (NumberFormatException exception) {
      throw createRangeError(name, min, max);
    }
    if (number < min || number > max) {
      throw createRangeError(name, min, max);
    }
    return number;
  }

  public int getInt(String name, int defaultValue, int min, int max) {
    return (int) getLong(name, defaultValue, min, max);
  }

  /** Returns one of {@code choices}; the first is the default. */
  public String getChoice(String name, List<String> choices) {
    String value = values.getOrDefault(name, choices.getFirst());
    if (!choices.contains(value)) {
      throw createError(name, "one of " + String.join(", ", choices));
    }
    return value;
  }

  /** Returns the JSON value of the first of {@code names} that is present. */
  public @Nullable JsonNode findJson(String... names) {
    for (String name : names) {
      String value = values.get(name);
      if (value != null) {
        try {
          return Json.parse(value.getBytes(StandardCharsets.UTF_8));
        } catch (DatabaseException exception) {
          throw createError(name, "a JSON value");
        }
      }
    }
    return null;
  }

  /** Returns the JSON string value of the first of {@code names} that is present. */
  public @Nullable String findJsonString(String... names) {
    JsonNode value = findJson(names);
    if (value != null && !value.isString()) {
      throw createError(names[0], "a JSON string");
    }
    return value != null ? value.stringValue() : null;
  }

  private static DatabaseException createRangeError(String name, long min, long max) {
    return createError(name, "an integer from " + min + " to " + max);
  }
}
