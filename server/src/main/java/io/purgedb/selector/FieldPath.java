package io.purgedb.selector;

import io.purgedb.model.DatabaseException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** The path of a field: member names, or decimal indexes of array elements. Never empty. */
public record FieldPath(List<String> names) {
  private static final Pattern SEPARATOR = Pattern.compile("(?<!\\\\)\\.");

  /**
   * No document has ten million values. A longer name, such as a DICOM tag, names only a member.
   */
  private static final Pattern ARRAY_INDEX = Pattern.compile("[0-9]{1,7}");

  public static boolean isArrayIndex(String name) {
    return ARRAY_INDEX.matcher(name).matches();
  }

  /** Splits at dots. A backslash escapes a dot or a dollar sign. An empty name gets status 400. */
  public static FieldPath parse(String text) {
    List<String> names = new ArrayList<>();
    for (String name : SEPARATOR.split(text, -1)) {
      if (name.isEmpty()) {
        throw new DatabaseException(
            400, "invalid_field_name", "Invalid field name: a part of the path is empty.");
      }
      names.add(name.replace("\\.", ".").replace("\\$", "$"));
    }
    return new FieldPath(List.copyOf(names));
  }

  /** Returns the value at this path below {@code root}, or null if there is none. */
  public @Nullable JsonNode findValue(JsonNode root) {
    JsonNode value = root;
    for (int index = 0; value != null && index < names.size(); index++) {
      String name = names.get(index);
      value =
          value.isArray() && isArrayIndex(name)
              ? value.get(Integer.parseInt(name))
              : value.get(name);
    }
    return value;
  }

  /** Returns whether the path ends at an object that lacks the next name, and not at a scalar. */
  boolean isAbsentMember(JsonNode root) {
    for (int length = names.size() - 1; length > 0; length--) {
      JsonNode parent = new FieldPath(names.subList(0, length)).findValue(root);
      if (parent != null) {
        return parent.isObject();
      }
    }
    return root.isObject();
  }

  public boolean isDocumentId() {
    return names.size() == 1 && names.getFirst().equals("_id");
  }

  /** Returns the dotted form. */
  @Override
  public String toString() {
    return names.stream().map(name -> name.replace(".", "\\.")).collect(Collectors.joining("."));
  }
}
