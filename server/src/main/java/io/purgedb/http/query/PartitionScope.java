package io.purgedb.http.query;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.coordinator.query.DatabaseSummary;
import io.purgedb.coordinator.query.QueryService;
import io.purgedb.http.Parameters;
import io.purgedb.http.PartitionPaths;
import io.purgedb.http.Request;
import io.purgedb.index.search.IdRange;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Partition;
import io.purgedb.shard.PartitionToken;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** Restricts the queries under {@code /{db}/_partition/{partition}} to that partition. */
final class PartitionScope {
  static final String PATH = PartitionPaths.PREFIX;

  private PartitionScope() {}

  /** As the other overload, for a request without a body. */
  static @Nullable Partition findPartition(Request request) {
    return findPartition(request, null);
  }

  /**
   * Returns the partition that the path, the parameter {@code partition} or {@code bodyName} names,
   * or null for a global query. Throws status 400 if they differ, or the partition cannot exist.
   */
  static @Nullable Partition findPartition(Request request, @Nullable String bodyName) {
    if ("".equals(request.getParameters().findString("partition"))) {
      throw DatabaseException.createBadRequest("The parameter `partition` must not be empty.");
    }
    Partition pathPartition = PartitionPaths.findPartition(request);
    String pathName = pathPartition == null ? null : pathPartition.name();
    String selectedName = null;
    for (String name :
        Arrays.asList(pathName, request.getParameters().findString("partition"), bodyName)) {
      if (name == null || name.isEmpty()) {
        continue;
      }
      if (selectedName != null && !selectedName.equals(name)) {
        throw DatabaseException.createBadRequest("The request names different partitions.");
      }
      selectedName = name;
    }
    return selectedName == null
        ? null
        : PartitionPaths.parsePartition(request.getDatabase(), selectedName);
  }

  static JsonNode restrictSelector(JsonNode selector, @Nullable Partition partition) {
    if (partition == null || !selector.isObject()) {
      return selector;
    }
    ObjectNode root = JsonNodeFactory.instance.objectNode();
    // The range comes first, so that the selector's cost and errors reveal no foreign document.
    // The semicolon is the character after the colon.
    ArrayNode conditions = root.putArray("$and");
    conditions
        .addObject()
        .putObject("_id")
        .put("$gt", partition.name() + ":")
        .put("$lt", partition.name() + ";");
    conditions.add(selector);
    return root;
  }

  static IdRange restrictRange(IdRange range, Partition partition) {
    return range.restrictToScope(
        new IdRange.Scope(partition.getLowerBound(), partition.getUpperBound()), false);
  }

  /**
   * Returns the {@code update_seq} of a listing. It precedes the rows, so a feed from it has every
   * change that they lack.
   */
  static CompletableFuture<Optional<byte[]>> findChangeToken(
      QueryService queries, Request request, Parameters parameters) {
    if (!parameters.getBoolean("update_seq", false)) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    Partition partition = PartitionPaths.findPartition(request);
    return (partition == null
            ? queries.readSummary(request.getDatabase()).thenApply(DatabaseSummary::changeToken)
            : queries
                .readPartitionHead(request.getDatabase(), partition)
                .thenApply(PartitionToken::format))
        .thenApply(Optional::of);
  }

  static CompletableFuture<Long> countDocuments(
      QueryService queries, DatabaseInfo database, Partition partition) {
    return queries
        .openRange(database, restrictRange(IdRange.ALL, partition), 0, 0, false)
        .restrictToShardOf(partition)
        .readDocumentCount();
  }
}
