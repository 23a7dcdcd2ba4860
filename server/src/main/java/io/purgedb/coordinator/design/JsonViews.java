package io.purgedb.coordinator.design;

import io.purgedb.index.analysis.ElementAnalyzer;
import io.purgedb.model.DatabaseException;
import io.purgedb.selector.Selector;
import io.purgedb.selector.SortField;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** CouchDB's form of JSON indexes: the views of a design document whose language is "query". */
public final class JsonViews {
  /** One index. {@code filter} is its unvalidated {@link #FILTER} selector, or null. */
  public record View(List<SortField> fields, @Nullable JsonNode filter) {}

  public static final String LANGUAGE = "query";
  public static final String FILTER = "partial_filter_selector";

  private static final Set<String> VALUE_OPERATORS =
      Set.of("$eq", "$ne", "$lt", "$lte", "$gt", "$gte", "$in", "$nin", "$all");

  private JsonViews() {}

  /** Returns the {@code views} of {@code body}, or a missing node if it has another language. */
  public static JsonNode getViews(JsonNode body) {
    return LANGUAGE.equals(body.path("language").stringValue(""))
        ? body.path("views")
        : JsonNodeFactory.instance.missingNode();
  }

  /**
   * Returns each view with valid fields by name, and reports the others. A view with an invalid
   * filter is reported but retained, so that its queries fail instead of ignoring the filter.
   */
  public static Map<String, View> parseViews(JsonNode views, Consumer<String> reportError) {
    Map<String, View> indexes = new LinkedHashMap<>();
    for (Map.Entry<String, JsonNode> view : views.properties()) {
      JsonNode map = view.getValue().path("map");
      ArrayNode fields = JsonNodeFactory.instance.arrayNode();
      map.path("fields").forEachEntry((name, direction) -> fields.addObject().set(name, direction));
      try {
        if (view.getKey().isEmpty()) {
          throw DatabaseException.createBadRequest("An index needs a name.");
        }
        View parsed = parseView(fields, map);
        indexes.put(view.getKey(), parsed);
        if (parsed.filter() != null) {
          Selector _ = Selector.parse(parsed.filter());
        }
      } catch (DatabaseException exception) {
        reportError.accept("The index `" + view.getKey() + "`: " + exception.getReason());
      }
    }
    return indexes;
  }

  /** Parses {@code fields} and the filter of {@code index}. Invalid fields get status 400. */
  public static View parseView(JsonNode fields, JsonNode index) {
    List<SortField> parsed = SortField.parseList(fields);
    if (parsed.isEmpty()
        || parsed.stream().map(SortField::name).distinct().count() < parsed.size()) {
      throw new DatabaseException(
          400, "invalid_index", "`fields` must list one or more distinct field paths.");
    }
    // `selector` is CouchDB's legacy name of the filter.
    JsonNode filter = index.path(index.has(FILTER) ? FILTER : "selector");
    boolean isAbsent =
        filter.isMissingNode() || filter.isNull() || (filter.isObject() && filter.isEmpty());
    if (!isAbsent
        && ElementAnalyzer.hasElementPath(parsed.stream().map(SortField::name).toList())) {
      throw new DatabaseException(
          400, "invalid_index", "An index on array elements does not support `" + FILTER + "`.");
    }
    return new View(parsed, isAbsent ? null : removeEmptyPaths(filter));
  }

  /** CouchDB stores a test of an array element itself under the field name "". */
  private static JsonNode removeEmptyPaths(JsonNode selector) {
    if (selector.isArray()) {
      return JsonNodeFactory.instance
          .arrayNode()
          .addAll(selector.valueStream().map(JsonViews::removeEmptyPaths).toList());
    }
    if (selector.size() == 1 && selector.has("")) {
      return removeEmptyPaths(selector.path(""));
    }
    if (!selector.isObject()) {
      return selector;
    }
    ObjectNode copy = JsonNodeFactory.instance.objectNode();
    selector.forEachEntry(
        (name, value) ->
            copy.set(name, VALUE_OPERATORS.contains(name) ? value : removeEmptyPaths(value)));
    return copy;
  }

  public static ObjectNode createView(View index) {
    ObjectNode view = JsonNodeFactory.instance.objectNode();
    ObjectNode map = view.putObject("map");
    ObjectNode directions = map.putObject("fields");
    index.fields().forEach(field -> directions.put(field.name(), field.formatDirection()));
    map.set(FILTER, index.filter() != null ? index.filter() : map.objectNode());
    view.put("reduce", "_count").putObject("options").set("def", formatDefinition(index));
    return view;
  }

  /** Returns the {@code def} of an index. */
  public static ObjectNode formatDefinition(View index) {
    ObjectNode definition = JsonNodeFactory.instance.objectNode();
    ArrayNode elements = definition.putArray("fields");
    index
        .fields()
        .forEach(field -> elements.addObject().put(field.name(), field.formatDirection()));
    return index.filter() != null ? definition.set(FILTER, index.filter()) : definition;
  }
}
