package io.purgedb.coordinator.find;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.IndexDefinition;
import io.purgedb.coordinator.design.DesignDocuments;
import io.purgedb.coordinator.design.JsonViews;
import io.purgedb.coordinator.document.DocumentService;
import io.purgedb.model.Leaf;
import io.purgedb.selector.JsonTrees;
import io.purgedb.selector.Selector;
import io.purgedb.selector.SortField;
import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * Adds the filter of the partial index that {@code use_index} names to the selector. It reads the
 * design document, so the filter applies even if the index is not built or in the metadata yet.
 */
public final class PartialIndexes {
  /** CouchDB's choice among the usable indexes of a design document. */
  private static final Comparator<Map.Entry<String, JsonViews.View>> PREFERENCE =
      Comparator.<Map.Entry<String, JsonViews.View>>comparingInt(
              view -> view.getValue().fields().size())
          .thenComparing(Map.Entry::getKey);

  private PartialIndexes() {}

  /** Returns {@code request} without a read if it names no index, or only known full ones. */
  public static CompletableFuture<FindRequest> applyFilter(
      DocumentService documents, DatabaseInfo database, FindRequest request) {
    if (request.requestedIndex().isEmpty() || namesOnlyFullIndexes(database, request)) {
      return CompletableFuture.completedFuture(request);
    }
    byte[] designId = request.requestedIndex().getFirst().getBytes(StandardCharsets.UTF_8);
    return documents
        .read(database, designId, false)
        .thenApply(design -> restrictRequest(request, design.getWinner()));
  }

  private static boolean namesOnlyFullIndexes(DatabaseInfo database, FindRequest request) {
    List<IndexDefinition.Type> types =
        database.indexes().stream()
            .filter(index -> request.namesIndex(index.designDocumentId(), index.name()))
            .map(IndexDefinition::type)
            .toList();
    return types.contains(IndexDefinition.Type.JSON)
        && !types.contains(IndexDefinition.Type.PARTIAL_JSON);
  }

  private static FindRequest restrictRequest(FindRequest request, @Nullable Leaf design) {
    if (design == null || design.isDeleted()) {
      return request;
    }
    String designId = request.requestedIndex().getFirst();
    FindPlanner planner = new FindPlanner(request);
    JsonNode body = DesignDocuments.parseIndexMembers(design.content().body());
    return JsonViews.parseViews(JsonViews.getViews(body), _ -> {}).entrySet().stream()
        .filter(view -> request.namesIndex(designId, view.getKey()))
        .filter(
            view -> {
              List<String> fields = view.getValue().fields().stream().map(SortField::name).toList();
              return planner.requiresFields(fields) && planner.canSortWith(fields);
            })
        .min(PREFERENCE)
        .map(
            view ->
                new FindRequest(
                    request.partition(),
                    addFilter(request.selector(), view.getValue().filter()),
                    request.sort(),
                    List.of(designId, view.getKey()),
                    request.allowsFallback(),
                    request.bookmark(),
                    request.skipCount(),
                    request.limit()))
        .orElse(request);
  }

  private static Selector addFilter(Selector selector, @Nullable JsonNode filter) {
    if (filter == null) {
      return selector;
    }
    ObjectNode root = JsonNodeFactory.instance.objectNode();
    root.putArray("$and").add(JsonTrees.parse(selector.getJson())).add(filter);
    return Selector.parse(root);
  }
}
