package io.purgedb.selector;

import io.purgedb.model.DatabaseException;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;

/** An element of a query's {@code sort} or of an index's {@code fields}. */
public record SortField(String name, boolean isDescending) {
  /**
   * Parses an array of names and <code>{"name":"asc"|"desc"}</code> objects, all with the same
   * direction, or throws a {@link DatabaseException} with status 400 and CouchDB's error name.
   */
  public static List<SortField> parseList(JsonNode source) {
    if (!source.isArray()) {
      throw new DatabaseException(400, "invalid_sort_json", "Sort must be an array of sort specs.");
    }
    List<SortField> fields = source.valueStream().map(SortField::parseField).toList();
    if (fields.stream().map(SortField::isDescending).distinct().count() > 1) {
      throw new DatabaseException(
          400,
          "unsupported_mixed_sort",
          "Sorts currently only support a single direction for all fields.");
    }
    fields.forEach(field -> FieldPath.parse(field.name));
    return fields;
  }

  private static SortField parseField(JsonNode source) {
    if (source.isString() && !source.stringValue().isEmpty()) {
      return new SortField(source.stringValue(), false);
    }
    if (!source.isObject() || source.size() != 1) {
      throw new DatabaseException(
          400, "invalid_sort_field", "A sort field is a name, or an object with one member.");
    }
    Map.Entry<String, JsonNode> member = source.properties().iterator().next();
    String direction = member.getValue().stringValue("");
    if (!"asc".equals(direction) && !"desc".equals(direction)) {
      throw new DatabaseException(
          400, "invalid_sort_dir", "A sort direction is \"asc\" or \"desc\".");
    }
    return new SortField(member.getKey(), direction.equals("desc"));
  }

  public String formatDirection() {
    return isDescending ? "desc" : "asc";
  }
}
