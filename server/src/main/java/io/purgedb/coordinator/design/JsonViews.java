package io.purgedb.coordinator.design;

import io.purgedb.model.DatabaseException;
import io.purgedb.selector.SortField;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** CouchDB's form of JSON indexes: the views of a design document whose language is "query". */
public final class JsonViews {
  public static final String LANGUAGE = "query";

  private JsonViews() {}

  /** Returns the {@code views} of {@code body}, or a missing node if it has another language. */
  public static JsonNode getViews(JsonNode body) {
    return LANGUAGE.equals(body.path("language").stringValue(""))
        ? body.path("views")
        : JsonNodeFactory.instance.missingNode();
  }

  /** Returns the fields of each supported view by name, and reports the others. */
  public static Map<String, List<SortField>> parseViews(
      JsonNode views, Consumer<String> reportError) {
    Map<String, List<SortField>> indexes = new LinkedHashMap<>();
    for (Map.Entry<String, JsonNode> view : views.properties()) {
      JsonNode map = view.getValue().path("map");
      ArrayNode fields = JsonNodeFactory.instance.arrayNode();
      map.path("fields").forEachEntry((name, direction) -> fields.addObject().set(name, direction));
      try {
        if (view.getKey().isEmpty()) {
          throw DatabaseException.createBadRequest("An index needs a name.");
        }
        indexes.put(view.getKey(), parseFields(fields, map));
      } catch (DatabaseException exception) {
        reportError.accept("The index `" + view.getKey() + "`: " + exception.getReason());
      }
    }
    return indexes;
  }

  /** Parses {@code fields}; throws status 400 if they are invalid or {@code index} is partial. */
  public static List<SortField> parseFields(JsonNode fields, JsonNode index) {
    if (!index.path("partial_filter_selector").isEmpty() || !index.path("selector").isEmpty()) {
      throw new DatabaseException(
          400,
          "not_implemented",
          "`partial_filter_selector` is not supported. Make the filtered field the first of"
              + " `fields`.");
    }
    List<SortField> parsed = SortField.parseList(fields);
    if (parsed.isEmpty()
        || parsed.stream().map(SortField::name).distinct().count() < parsed.size()) {
      throw new DatabaseException(
          400, "invalid_index", "`fields` must list one or more distinct field paths.");
    }
    return parsed;
  }

  public static ObjectNode createView(List<SortField> fields) {
    ObjectNode view = JsonNodeFactory.instance.objectNode();
    ObjectNode map = view.putObject("map");
    ObjectNode directions = map.putObject("fields");
    fields.forEach(field -> directions.put(field.name(), field.formatDirection()));
    map.putObject("partial_filter_selector");
    view.put("reduce", "_count").putObject("options").set("def", formatDefinition(fields));
    return view;
  }

  /** Returns the {@code def} of an index. */
  public static ObjectNode formatDefinition(List<SortField> fields) {
    ObjectNode definition = JsonNodeFactory.instance.objectNode();
    ArrayNode elements = definition.putArray("fields");
    fields.forEach(field -> elements.addObject().put(field.name(), field.formatDirection()));
    return definition;
  }
}
