package io.purgedb.coordinator.search;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.purgedb.index.analysis.PlainText;
import io.purgedb.index.analysis.ValueFields;
import io.purgedb.index.analysis.ValueRange;
import io.purgedb.index.search.FacetCounts;
import io.purgedb.index.search.SortOrder;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Partition;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A client's text query, whose fields are not yet resolved against an index.
 *
 * @param text in the query syntax. It may be empty if there is a {@code plainText}.
 * @param sort the values of the parameter {@code sort}; none means relevance
 * @param maxValueCount the number of values to return for each of {@code countedFields}
 */
public record SearchOptions(
    String text,
    @Nullable PlainText plainText,
    @Nullable Partition partition,
    int limit,
    List<String> sort,
    List<String> countedFields,
    int maxValueCount,
    List<Range> ranges) {

  /** A range of a numeric field whose matches are counted under {@code label}. */
  public record Range(
      String field,
      String label,
      double min,
      boolean includesMin,
      double max,
      boolean includesMax) {}

  /** Returns the options for the {@code limit} most relevant hits of the database. */
  public static SearchOptions createDefault(String text, int limit) {
    return new SearchOptions(text, null, null, limit, List.of(), List.of(), 0, List.of());
  }

  SearchOptions withPlainText(PlainText newText) {
    return new SearchOptions(
        text, newText, partition, limit, sort, countedFields, maxValueCount, ranges);
  }

  /** Throws status 400 for a field that is not among {@code fields}, or has another type. */
  SortOrder resolveOrder(ValueFields fields) {
    if (sort.isEmpty()) {
      return SortOrder.RELEVANCE;
    }
    List<SortOrder.Key> keys = new ArrayList<>();
    for (String text : sort) {
      boolean isReversed = text.startsWith("-");
      String name = isReversed || text.startsWith("+") ? text.substring(1) : text;
      if (text.equals("<doc>")) {
        break;
      } else if (name.equals("relevance") || name.equals("<score>")) {
        keys.add(new SortOrder.Key(SortOrder.SCORE, !isReversed));
      } else {
        String path = name.replaceFirst("<(string|double)>$", "");
        int field = fields.requireField(path, "sort");
        if (!path.equals(name)) {
          requireType(fields, path, name.endsWith("<double>"), "sort");
        }
        keys.add(new SortOrder.Key(field, isReversed));
      }
    }
    return new SortOrder(keys);
  }

  /** As {@link #resolveOrder}. */
  FacetCounts.Request resolveFacets(ValueFields fields) {
    long fieldBits = 0;
    for (String path : countedFields) {
      fieldBits |= 1L << requireType(fields, path, false, "counts");
    }
    List<ValueRange> valueRanges = new ArrayList<>();
    for (Range range : ranges) {
      valueRanges.add(
          ValueRange.create(
              requireType(fields, range.field, true, "ranges"),
              ValueFields.encodeNumber(range.min),
              range.includesMin,
              ValueFields.encodeNumber(range.max),
              range.includesMax));
    }
    return new FacetCounts.Request(fieldBits, valueRanges);
  }

  private static int requireType(
      ValueFields fields, String path, boolean isNumber, String parameter) {
    int field = fields.requireField(path, parameter);
    if (fields.isNumber(field) != isNumber) {
      throw DatabaseException.createBadRequest(
          "`%s` needs the field `%s` to have the type `%s`."
              .formatted(parameter, path, isNumber ? "double" : "string"));
    }
    return field;
  }

  /** Returns the most frequent values of each counted field; of equal ones, the lowest. */
  Map<String, Map<String, Long>> listValueCounts(ValueFields fields, FacetCounts counts) {
    if (counts.valueCounts().size() > FacetCounts.MAX_VALUE_COUNT) {
      throw DatabaseException.createBadRequest(
          "The matches have more than %d distinct values in the fields of `counts`."
              .formatted(FacetCounts.MAX_VALUE_COUNT));
    }
    Map<String, Map<String, Long>> result = new LinkedHashMap<>();
    for (String path : countedFields) {
      int field = fields.requireField(path, "counts");
      List<Map.Entry<String, Long>> values = new ArrayList<>();
      counts.visitEntries(
          (entry, count) -> {
            if (entry[0] == field) {
              int start = ValueFields.HEADER_BYTES;
              values.add(Map.entry(new String(entry, start, entry.length - start, UTF_8), count));
            }
          });
      values.sort(
          Map.Entry.<String, Long>comparingByValue().reversed().thenComparing(Map.Entry::getKey));
      Map<String, Long> frequent = new LinkedHashMap<>();
      values.stream()
          .limit(maxValueCount)
          .forEach(each -> frequent.put(each.getKey(), each.getValue()));
      result.put(path, frequent);
    }
    return result;
  }

  Map<String, Map<String, Long>> listRangeCounts(FacetCounts counts) {
    Map<String, Map<String, Long>> result = new LinkedHashMap<>();
    for (int index = 0; index < ranges.size(); index++) {
      result
          .computeIfAbsent(ranges.get(index).field, _ -> new LinkedHashMap<>())
          .put(ranges.get(index).label, counts.rangeCounts()[index]);
    }
    return result;
  }
}
