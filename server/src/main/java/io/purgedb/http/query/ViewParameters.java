package io.purgedb.http.query;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.purgedb.coordinator.view.ViewOptions;
import io.purgedb.http.Parameters;
import io.purgedb.index.view.ViewRange;
import io.purgedb.index.view.ViewTerms;
import io.purgedb.model.Partition;
import io.purgedb.selector.JsonTrees;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Parses CouchDB's parameters of a view query. */
final class ViewParameters {
  private static final int MAX_KEY_COUNT = 100_000;

  /** Stands for an empty {@code keys}. */
  private static final ViewRange NO_ROWS = new ViewRange(new byte[0], new byte[0]);

  private ViewParameters() {}

  static ViewOptions parseOptions(Parameters parameters, @Nullable Partition partition) {
    // With `sorted=false` any order is valid, so the rows stay sorted.
    parameters.getBoolean("sorted", true);
    boolean isDescending = parameters.getBoolean("descending", false);
    int groupLevel =
        parameters.getInt(
            "group_level",
            parameters.getBoolean("group", false) ? ViewOptions.EXACT_GROUPS : 0,
            0,
            Integer.MAX_VALUE);
    if (groupLevel > 0 && !parameters.getBoolean("group", true)) {
      throw ViewOptions.createError("Can't specify group=false and group_level>0 at the same time");
    }
    return new ViewOptions(
        partition,
        parseRanges(parameters, isDescending, groupLevel > 0),
        isDescending,
        parameters.findString("reduce") == null ? null : parameters.getBoolean("reduce", true),
        groupLevel,
        parameters.getBoolean("include_docs", false),
        parameters.getLong("skip", 0, 0, Long.MAX_VALUE),
        parameters.getLong("limit", Long.MAX_VALUE, 0, Long.MAX_VALUE));
  }

  /** As in CouchDB, the groups of {@code keys} keep their order even if {@code isDescending}. */
  private static List<ViewRange> parseRanges(
      Parameters parameters, boolean isDescending, boolean isGrouped) {
    ViewRange lowest = findBound(parameters, isDescending ? "end" : "start");
    ViewRange highest = findBound(parameters, isDescending ? "start" : "end");
    List<byte[]> keys = KeyList.findKeys(parameters);
    if (keys != null) {
      if (lowest != null || highest != null) {
        throw ViewOptions.createError(
            "`keys` is incompatible with `key`, `start_key` and `end_key`");
      }
      if (keys.size() > MAX_KEY_COUNT) {
        throw Parameters.createError("keys", "at most " + MAX_KEY_COUNT + " elements");
      }
      return keys.isEmpty()
          ? List.of(NO_ROWS)
          : (isDescending && !isGrouped ? keys.reversed() : keys)
              .stream()
                  .map(key -> createKeyRange(parameters, JsonTrees.parse(key), isDescending))
                  .toList();
    }
    JsonNode lowestKey = findKey(parameters, isDescending ? "end" : "start");
    JsonNode highestKey = findKey(parameters, isDescending ? "start" : "end");
    if (lowestKey != null
        && highestKey != null
        && Arrays.compareUnsigned(
                ViewTerms.createRange(lowestKey, null).lower(),
                ViewTerms.createRange(highestKey, null).upper())
            > 0) {
      throw ViewOptions.createError(
          "No rows can match your key range, reverse your start_key and end_key or set descending="
              + !isDescending);
    }
    return List.of(
        joinBounds(lowest, highest, parameters.getBoolean("inclusive_end", true), isDescending));
  }

  /** Returns the rows with {@code key} between the requested document ids. */
  private static ViewRange createKeyRange(
      Parameters parameters, JsonNode key, boolean isDescending) {
    String endId = findIdBound(parameters, "end");
    ViewRange start = ViewTerms.createRange(key, findIdBound(parameters, "start"));
    ViewRange end = ViewTerms.createRange(key, endId);
    boolean includesEnd = endId == null || parameters.getBoolean("inclusive_end", true);
    return isDescending
        ? joinBounds(end, start, includesEnd, true)
        : joinBounds(start, end, includesEnd, false);
  }

  private static ViewRange joinBounds(
      @Nullable ViewRange lowest,
      @Nullable ViewRange highest,
      boolean includesEnd,
      boolean isDescending) {
    byte[] lower = ViewRange.ALL.lower();
    byte[] upper = ViewRange.ALL.upper();
    if (lowest != null) {
      lower = includesEnd || !isDescending ? lowest.lower() : lowest.upper();
    }
    if (highest != null) {
      upper = includesEnd || isDescending ? highest.upper() : highest.lower();
    }
    return new ViewRange(lower, upper);
  }

  private static @Nullable String findIdBound(Parameters parameters, String side) {
    return parameters.findString(
        parameters.selectLastName(side + "key_docid", side + "_key_doc_id"));
  }

  /** Returns the rows that equal the bound. */
  private static @Nullable ViewRange findBound(Parameters parameters, String side) {
    JsonNode key = findKey(parameters, side);
    return key == null ? null : ViewTerms.createRange(key, findIdBound(parameters, side));
  }

  /** As in CouchDB, the last parameter for a bound wins. */
  private static @Nullable JsonNode findKey(Parameters parameters, String side) {
    String name = parameters.selectLastName("key", side + "key", side + "_key");
    return parameters.findJson(name) == null
        ? null
        : JsonTrees.parse(Objects.requireNonNull(parameters.findString(name)).getBytes(UTF_8));
  }
}
