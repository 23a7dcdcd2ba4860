package io.purgedb.node;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.IntNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.node.StringNode;

/**
 * Replaces the references to environment variables in the values of a parsed {@code node.yaml}. A
 * variable is never parsed as YAML, so it cannot add a setting.
 */
record EnvironmentValues(Map<String, String> environment) {
  private static final Pattern REFERENCE = Pattern.compile("\\$\\{env:([^}]*)(}?)");
  private static final Pattern INTEGER = Pattern.compile("[0-9]{1,9}");

  /** The settings that are used as numbers before the mapper would convert a string. */
  private static final Set<String> INTEGER_SETTINGS =
      Set.of("node_id", "id", "port", "worker_count", "weight_port", "max_rate");

  /** Throws {@link ConfigException} if a variable is unset or empty. */
  void expandReferences(ObjectNode root) {
    expandValue(root, "");
  }

  private JsonNode expandValue(JsonNode value, String path) {
    if (value instanceof ObjectNode mapping) {
      for (String name : List.copyOf(mapping.propertyNames())) {
        mapping.set(
            name, expandValue(mapping.path(name), path.isEmpty() ? name : path + "." + name));
      }
    } else if (value instanceof ArrayNode sequence) {
      for (int index = 0; index < sequence.size(); index++) {
        sequence.set(index, expandValue(sequence.path(index), path + "[" + index + "]"));
      }
    } else if (value.isString() && REFERENCE.matcher(value.stringValue()).find()) {
      return expandText(value.stringValue(), path);
    }
    return value;
  }

  private JsonNode expandText(String template, String path) {
    String text =
        REFERENCE
            .matcher(template)
            .replaceAll(
                match -> {
                  if (match.group(2).isEmpty()) {
                    throw new ConfigException(path + " has a reference without its closing brace");
                  }
                  return Matcher.quoteReplacement(getVariable(match.group(1), path));
                });
    if (!INTEGER_SETTINGS.contains(path.substring(path.lastIndexOf('.') + 1))) {
      return StringNode.valueOf(text);
    }
    if (!INTEGER.matcher(text).matches()) {
      throw new ConfigException(path + " is " + template + ", which is not a non-negative integer");
    }
    return IntNode.valueOf(Integer.parseInt(text));
  }

  /** Omits the final line breaks that a variable has if it was read from a file. */
  private String getVariable(String name, String path) {
    String value = environment.getOrDefault(name, "").replaceAll("[\\r\\n]+\\z", "");
    if (value.isEmpty()) {
      throw new ConfigException(
          path + " names the environment variable " + name + ", which is unset or empty");
    }
    return value;
  }
}
