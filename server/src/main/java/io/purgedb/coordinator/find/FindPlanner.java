package io.purgedb.coordinator.find;

import io.purgedb.cluster.IndexDefinition;
import io.purgedb.cluster.IndexReplacements;
import io.purgedb.index.search.IdRange;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Partition;
import io.purgedb.selector.FieldPath;
import io.purgedb.selector.JsonTrees;
import io.purgedb.selector.Selector;
import io.purgedb.selector.SortField;
import io.purgedb.shard.Bookmark;
import io.purgedb.shard.IdRanges;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** Chooses the index and the ranges for one {@link FindRequest}. Immutable. */
final class FindPlanner {
  private static final String FULL_SCAN_WARNING =
      "No matching index found, create an index to optimize query time.";

  private static final String FORMER_INDEX_WARNING =
      "The former definition of a replaced index answered.";
  private static final Comparator<IndexCandidate> PREFERENCE =
      Comparator.comparingInt(IndexCandidate::getScore)
          .reversed()
          .thenComparing(candidate -> candidate.index == null)
          .thenComparingInt(IndexCandidate::getFieldCount)
          .thenComparingLong(IndexCandidate::getIndexId);

  private final FindRequest request;
  private final Selector selector;
  private final List<FieldPath> sortPaths;

  FindPlanner(FindRequest request) {
    this.request = request;
    this.selector = request.sort().isEmpty() ? request.selector() : requireSortFields(request);
    this.sortPaths = request.sort().stream().map(field -> FieldPath.parse(field.name())).toList();
  }

  /** As in CouchDB, a document that lacks a sort field is not a result. */
  private static Selector requireSortFields(FindRequest request) {
    ObjectNode root = JsonNodeFactory.instance.objectNode();
    ArrayNode conditions = root.putArray("$and").add(JsonTrees.parse(request.selector().getJson()));
    for (SortField field : request.sort()) {
      String name = field.name().startsWith("$") ? "\\" + field.name() : field.name();
      conditions.addObject().putObject(name).put("$exists", true);
    }
    return Selector.parse(root);
  }

  /**
   * Throws a {@link DatabaseException} with status 400 if no index can answer as requested, and
   * with 503 if only one can that has yet to replace its predecessor.
   */
  FindPlan createPlan(List<IndexDefinition> indexes) {
    if (request.bookmark() != null || indexes.stream().allMatch(IndexDefinition::isCurrent)) {
      return selectPlan(indexes);
    }
    try {
      return selectPlan(IndexReplacements.listServing(indexes));
    } catch (DatabaseException _) {
      FindPlan _ = selectPlan(indexes.stream().filter(IndexDefinition::isCurrent).toList());
      throw DatabaseException.createUnavailable(
          "The new definition of the index is being built, and the former one does not cover this query.");
    }
  }

  private FindPlan selectPlan(List<IndexDefinition> indexes) {
    List<IndexCandidate> candidates = listUsableIndexes(indexes);
    if (candidates.isEmpty()) {
      throw new DatabaseException(
          400,
          "no_usable_index",
          "No index exists for this sort, try indexing by the sort fields.");
    }
    Bookmark bookmark = request.bookmark();
    if (bookmark != null) {
      // The pages of a query stay on one index, even if a better one is created meanwhile.
      candidates.removeIf(
          candidate -> FindPlan.getBookmarkIndexId(candidate.index) != bookmark.indexId());
      if (candidates.isEmpty()) {
        throw Bookmark.createError("its index does not exist or does not fit this query");
      }
    }
    IndexCandidate chosen =
        candidates.stream().filter(this::isRequested).findFirst().orElse(candidates.getFirst());
    String warning = findWarning(chosen);
    if (warning != null && !request.allowsFallback()) {
      throw new DatabaseException(400, "invalid_index", warning);
    }
    if (chosen.index != null && !chosen.index.isCurrent()) {
      warning = warning == null ? FORMER_INDEX_WARNING : warning + "\n" + FORMER_INDEX_WARNING;
    }
    List<IdRange> ranges =
        chosen.createRanges(
            request.partition(), !sortPaths.isEmpty() && request.sort().getFirst().isDescending());
    return new FindPlan(
        chosen.index,
        bookmark == null ? ranges : IdRanges.resumeAfter(ranges, bookmark.entry()),
        selector,
        warning);
  }

  /** Returns whether the id-order index may answer in place of the planned index. */
  boolean canFallBack() {
    return request.allowsFallback()
        && request.bookmark() == null
        && !listUsableIndexes(List.of()).isEmpty();
  }

  private List<IndexCandidate> listUsableIndexes(List<IndexDefinition> indexes) {
    List<IndexCandidate> candidates = new ArrayList<>();
    candidates.add(new IndexCandidate(null, selector.getCondition()));
    for (IndexDefinition index : indexes) {
      if (index.type() == IndexDefinition.Type.JSON
          || (index.type() == IndexDefinition.Type.PARTIAL_JSON
              && request.namesIndex(index.designDocumentId(), index.name())
              && requiresFields(index.fields()))) {
        candidates.add(new IndexCandidate(index, selector.getCondition()));
      }
    }
    candidates.removeIf(candidate -> !candidate.isUsable(sortPaths));
    candidates.sort(PREFERENCE);
    return candidates;
  }

  /** Returns whether every match has all of {@code fields}, as CouchDB requires to use an index. */
  boolean requiresFields(List<String> fields) {
    return fields.stream()
        .map(FieldPath::parse)
        .allMatch(
            path ->
                path.isDocumentId() || FieldBounds.requiresField(selector.getCondition(), path));
  }

  /** Returns whether an index on {@code fields} has the requested order. */
  boolean canSortWith(List<String> fields) {
    IndexDefinition index = new IndexDefinition(0, "", "", IndexDefinition.Type.JSON, fields);
    return sortPaths.isEmpty()
        || new IndexCandidate(index, selector.getCondition()).isUsable(sortPaths);
  }

  private boolean isRequested(IndexCandidate candidate) {
    return request.requestedIndex().isEmpty()
        || (candidate.index != null
            && request.namesIndex(candidate.index.designDocumentId(), candidate.index.name()));
  }

  /** The selector of a query in a partition always has the range of that partition's ids. */
  private boolean isFullScan(IndexCandidate idIndex) {
    Partition partition = request.partition();
    if (partition == null) {
      return idIndex.getScore() == 0;
    }
    byte[] prefix = partition.getLowerBound();
    List<IdRange> ranges = idIndex.createRanges(partition, false);
    return ranges.size() == 1
        && Arrays.compareUnsigned(
                ranges.getFirst().startId(), Arrays.copyOf(prefix, prefix.length + 1))
            <= 0
        && Arrays.equals(ranges.getFirst().endId(), partition.getUpperBound());
  }

  private @Nullable String findWarning(IndexCandidate chosen) {
    List<String> warnings = new ArrayList<>();
    List<String> names = request.requestedIndex();
    if (!isRequested(chosen)) {
      warnings.add(
          String.join(", ", names)
              + " was not used because it "
              + (names.size() == 1 ? "does not contain" : "is not")
              + " a valid index for this query.");
    }
    if (chosen.index == null && isFullScan(chosen) && sortPaths.isEmpty()) {
      warnings.add(FULL_SCAN_WARNING);
    }
    return warnings.isEmpty() ? null : String.join("\n", warnings);
  }
}
