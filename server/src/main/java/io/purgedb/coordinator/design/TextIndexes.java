package io.purgedb.coordinator.design;

import io.purgedb.cluster.IndexDefinition;
import io.purgedb.cluster.TextIndexOptions;
import io.purgedb.model.DatabaseException;
import io.purgedb.selector.FieldPath;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Parses the members of a design document's {@code nouveau} object. */
final class TextIndexes {
  private static final Pattern ARRAY_INDEX = Pattern.compile("\\.[1-9]?[0-9](?=\\.|$)");
  private static final int MAX_VALUE_FIELD_COUNT = 32;
  private static final String FOLDING_ANALYZER = "simple_asciifolding";
  private static final List<String> MEMBERS =
      List.of("fields", "default_analyzer", "field_analyzers", "synonyms", "value_fields");

  private TextIndexes() {}

  /** Returns the definition without its malformed options, or null if it has no valid fields. */
  static @Nullable IndexDefinition parseIndex(
      String designId, String name, JsonNode index, Consumer<String> reportError) {
    JsonNode fields = index.path("fields");
    index.propertyNames().stream()
        .filter(member -> !MEMBERS.contains(member))
        .forEach(member -> reportError.accept("A text index does not support `" + member + "`."));
    if (name.isEmpty() || !isFieldList(fields)) {
      reportError.accept(
          "The index `"
              + name
              + "` needs a name and `fields`: a non-empty array of field paths, or [\"*\"].");
      return null;
    }
    List<String> paths = fields.valueStream().map(JsonNode::stringValue).toList();
    paths.forEach(path -> checkArrayIndex(path, reportError));
    return new IndexDefinition(
        0,
        designId,
        name,
        IndexDefinition.Type.TEXT,
        paths,
        new TextIndexOptions(
            index.path("default_analyzer").stringValue("").equals(FOLDING_ANALYZER),
            parseValueFields(index.path("value_fields"), reportError),
            LanguageMembers.parseOptions(index, paths, reportError)));
  }

  private static boolean isFieldList(JsonNode fields) {
    return fields.isArray()
        && !fields.isEmpty()
        && fields
            .valueStream()
            .allMatch(field -> field.isString() && !field.stringValue().isEmpty());
  }

  /** A replicated definition keeps such a path, because it may name an object's member. */
  private static void checkArrayIndex(String path, Consumer<String> reportError) {
    if (ARRAY_INDEX.matcher(path).find()) {
      reportError.accept(
          "The text index field `%s` has an array index. A path selects all elements of an array: use `%s`."
              .formatted(path, ARRAY_INDEX.matcher(path).replaceAll("")));
    }
  }

  private static List<TextIndexOptions.ValueField> parseValueFields(
      JsonNode typesByPath, Consumer<String> reportError) {
    if ((!typesByPath.isMissingNode() && !typesByPath.isObject())
        || typesByPath.size() > MAX_VALUE_FIELD_COUNT) {
      reportError.accept(
          "`value_fields` must be an object with at most "
              + MAX_VALUE_FIELD_COUNT
              + " field paths.");
      return List.of();
    }
    List<TextIndexOptions.ValueField> fields = new ArrayList<>();
    for (Map.Entry<String, JsonNode> field : typesByPath.properties()) {
      String path = field.getKey();
      String type = field.getValue().stringValue("");
      checkArrayIndex(path, reportError);
      if (!isValidPath(path)) {
        reportError.accept(
            "The value field `" + path + "` is neither `_id` nor a path in the body.");
      } else if (type.equals("string") || type.equals("double")) {
        fields.add(new TextIndexOptions.ValueField(path, type.equals("double")));
      } else {
        reportError.accept("The value field `" + path + "` needs the type `string` or `double`.");
      }
    }
    fields.sort(Comparator.comparing(TextIndexOptions.ValueField::path));
    return List.copyOf(fields);
  }

  private static boolean isValidPath(String path) {
    try {
      return FieldPath.parse(path).isDocumentId() || !path.startsWith("_");
    } catch (DatabaseException exception) {
      return false;
    }
  }
}
