package io.purgedb.http.query;

import io.purgedb.coordinator.search.SearchOptions;
import io.purgedb.http.Parameters;
import io.purgedb.http.Request;
import io.purgedb.index.analysis.Highlighter;
import io.purgedb.index.analysis.PlainText;
import io.purgedb.index.analysis.Query;
import io.purgedb.model.DatabaseException;
import io.purgedb.selector.JsonTrees;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Reads the parameters of a text search. An invalid one gets status 400. */
final class SearchParameters {
  private static final int DEFAULT_HIT_COUNT = 25;
  private static final int MAX_HIT_COUNT = 10_000;
  private static final int MAX_FIELD_COUNT = 32;
  private static final int MAX_SORT_KEY_COUNT = 5;
  private static final int MAX_RANGE_COUNT = 256;
  private static final int MAX_TAG_LENGTH = 128;
  private static final List<String> RANGE_MEMBERS =
      List.of("label", "min", "max", "min_inclusive", "max_inclusive");
  private static final String RANGES_FORMAT =
      "an object with an array of {label, min, max, min_inclusive, max_inclusive} for each field";

  private SearchParameters() {}

  static SearchOptions readOptions(Request request, Parameters parameters) {
    String text = parameters.findString(parameters.findString("q") != null ? "q" : "query");
    PlainText plainText = findPlainText(parameters);
    if (text == null && plainText == null) {
      throw DatabaseException.createBadRequest("The parameter `q` or `text` is required.");
    }
    return new SearchOptions(
        text == null ? "" : Query.normalizeSpaces(text),
        plainText,
        PartitionScope.findPartition(request, parameters.findString("partition")),
        parameters.getInt("limit", DEFAULT_HIT_COUNT, 0, MAX_HIT_COUNT),
        readNames(parameters, "sort", MAX_SORT_KEY_COUNT),
        readNames(parameters, "counts", MAX_FIELD_COUNT),
        parameters.getInt("top_n", 10, 1, 1000),
        readRanges(parameters.findJson("ranges")));
  }

  private static @Nullable PlainText findPlainText(Parameters parameters) {
    String text = parameters.findString("text");
    if (text == null) {
      for (String name : List.of("text_fields", "text_operator", "text_fuzzy")) {
        if (parameters.findString(name) != null) {
          throw DatabaseException.createBadRequest("The parameter `" + name + "` needs `text`.");
        }
      }
      return null;
    }
    if (text.length() > PlainText.MAX_LENGTH) {
      throw Parameters.createError("text", "at most " + PlainText.MAX_LENGTH + " characters");
    }
    String operator = Objects.requireNonNullElse(parameters.findString("text_operator"), "and");
    if (!operator.equalsIgnoreCase("and") && !operator.equalsIgnoreCase("or")) {
      throw Parameters.createError("text_operator", "`and` or `or`");
    }
    List<String> fields = readNames(parameters, "text_fields", MAX_FIELD_COUNT);
    if (fields.contains("")) {
      throw Parameters.createError("text_fields", "field paths");
    }
    return new PlainText(
        text,
        fields.stream().map(field -> field.replace("\\.", ".")).toList(),
        operator.equalsIgnoreCase("and"),
        parameters.getBoolean("text_fuzzy", true),
        Set.of());
  }

  /** Returns null unless the request names a field to highlight. */
  static Highlighter.@Nullable Options findHighlighting(Parameters parameters) {
    List<String> fields = readNames(parameters, "highlight_fields", MAX_FIELD_COUNT);
    return fields.isEmpty()
        ? null
        : new Highlighter.Options(
            fields,
            readTag(parameters, "highlight_pre_tag", "<em>"),
            readTag(parameters, "highlight_post_tag", "</em>"),
            parameters.getInt("highlight_number", 1, 1, 100),
            parameters.getInt("highlight_size", 100, 1, 10_000));
  }

  /** Takes a JSON string, or the text itself, as a JSON body delivers it. */
  private static String readTag(Parameters parameters, String name, String defaultTag) {
    String text = Objects.requireNonNullElse(parameters.findString(name), defaultTag);
    String tag = text.startsWith("\"") ? parameters.findJsonString(name) : text;
    if (tag == null || tag.length() > MAX_TAG_LENGTH) {
      throw Parameters.createError(name, "at most " + MAX_TAG_LENGTH + " characters");
    }
    return tag;
  }

  /** Takes a JSON array of strings, a JSON string, or one name without quotes. */
  private static List<String> readNames(Parameters parameters, String name, int maxCount) {
    String text = parameters.findString(name);
    if (text == null) {
      return List.of();
    }
    if (!text.isBlank() && "[\"{".indexOf(text.strip().charAt(0)) < 0) {
      return List.of(text);
    }
    JsonNode value = Objects.requireNonNull(parameters.findJson(name));
    List<JsonNode> elements = value.isArray() ? value.valueStream().toList() : List.of(value);
    if (elements.size() > maxCount || !elements.stream().allMatch(JsonNode::isString)) {
      throw Parameters.createError(name, "a field name, or an array of at most " + maxCount);
    }
    return elements.stream().map(JsonNode::stringValue).toList();
  }

  private static List<SearchOptions.Range> readRanges(@Nullable JsonNode rangesByField) {
    if (rangesByField == null) {
      return List.of();
    }
    requireRanges(rangesByField.isObject(), RANGES_FORMAT);
    List<SearchOptions.Range> ranges = new ArrayList<>();
    for (Map.Entry<String, JsonNode> field : rangesByField.properties()) {
      requireRanges(field.getValue().isArray(), RANGES_FORMAT);
      Set<String> labels = new HashSet<>();
      for (JsonNode range : field.getValue()) {
        requireRanges(range.path("label").isString(), RANGES_FORMAT);
        JsonTrees.checkMemberNames(range, RANGE_MEMBERS);
        String label = range.path("label").stringValue();
        requireRanges(labels.add(label), "distinct labels for each field");
        requireRanges(ranges.size() < MAX_RANGE_COUNT, "at most " + MAX_RANGE_COUNT + " ranges");
        ranges.add(
            new SearchOptions.Range(
                field.getKey(),
                label,
                readBound(range.path("min"), Double.NEGATIVE_INFINITY),
                readInclusion(range.path("min_inclusive")),
                readBound(range.path("max"), Double.POSITIVE_INFINITY),
                readInclusion(range.path("max_inclusive"))));
      }
    }
    return ranges;
  }

  private static double readBound(JsonNode bound, double defaultBound) {
    requireRanges(bound.isMissingNode() || bound.isNumber(), "a number as `min` and `max`");
    return bound.isNumber() ? bound.numberValue().doubleValue() : defaultBound;
  }

  private static boolean readInclusion(JsonNode flag) {
    requireRanges(
        flag.isMissingNode() || flag.isBoolean(),
        "a boolean as `min_inclusive` and `max_inclusive`");
    return flag.isMissingNode() || flag.booleanValue();
  }

  private static void requireRanges(boolean isValid, String expected) {
    if (!isValid) {
      throw Parameters.createError("ranges", expected);
    }
  }
}
