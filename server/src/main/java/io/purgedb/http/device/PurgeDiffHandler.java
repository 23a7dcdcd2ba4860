package io.purgedb.http.device;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.coordinator.document.DocumentService;
import io.purgedb.coordinator.query.QueryService;
import io.purgedb.http.Handler;
import io.purgedb.http.JsonWriter;
import io.purgedb.http.PartitionPaths;
import io.purgedb.http.Request;
import io.purgedb.http.Response;
import io.purgedb.http.RowStream;
import io.purgedb.http.document.ReadBatch;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.DiscardedHistory;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.EditRules;
import io.purgedb.model.ExternalLeafStatus;
import io.purgedb.model.Leaf;
import io.purgedb.model.Partition;
import io.purgedb.model.Revision;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/**
 * Serves {@code POST _purge_diff}, which tells a device which of its revisions are purged. The
 * purge registry answers for the ids that the device names, so the server retains nothing for it.
 */
final class PurgeDiffHandler implements Handler {
  private static final int MAX_ID_COUNT = 10_000;

  /** A document of the device. Each path is a leaf and its ancestors, newest first. */
  private record Item(byte[] id, DocumentKey key, List<List<Revision>> paths) {}

  private final QueryService queries;
  private final DocumentService documents;

  PurgeDiffHandler(QueryService queries, DocumentService documents) {
    this.queries = queries;
    this.documents = documents;
  }

  @Override
  public CompletableFuture<Response> handle(Request request) {
    DatabaseInfo database = request.getDatabase();
    List<Item> items = parseItems(request);
    return queries
        .selectPurgeCandidates(database, items.stream().map(Item::key).toList())
        .thenCompose(
            keys -> {
              List<Item> candidates =
                  items.stream().filter(item -> keys.contains(item.key)).toList();
              return RowStream.createResponse(
                  new ReadBatch(
                      documents,
                      database,
                      candidates.stream().map(Item::id).toList(),
                      true,
                      new DiffFormat(candidates, database.revsLimit())));
            });
  }

  /** Omits the ids outside the partition of the path, like any id without a purge. */
  private static List<Item> parseItems(Request request) {
    Partition partition = PartitionPaths.findPartition(request);
    JsonNode body = request.parseJsonObject();
    if (body.size() > MAX_ID_COUNT) {
      throw DatabaseException.createTooLarge(
          "The request exceeds the limit of " + MAX_ID_COUNT + " documents.");
    }
    List<Item> items = new ArrayList<>();
    for (Map.Entry<String, JsonNode> member : body.properties()) {
      byte[] id = member.getKey().getBytes(UTF_8);
      List<List<Revision>> paths = parsePaths(member.getValue());
      if (partition == null || partition.containsId(id)) {
        items.add(new Item(id, request.getDatabase().computeKey(id), paths));
      }
    }
    return items;
  }

  private static List<List<Revision>> parsePaths(JsonNode histories) {
    if (!histories.isArray() || histories.size() > EditRules.MAX_LEAF_COUNT) {
      throw createFormatError();
    }
    return histories.valueStream().map(PurgeDiffHandler::parsePath).toList();
  }

  private static List<Revision> parsePath(JsonNode history) {
    JsonNode start = history.path("start");
    JsonNode hashes = history.path("ids");
    if (!start.isInt() || !hashes.isArray() || hashes.isEmpty()) {
      throw createFormatError();
    }
    return IntStream.range(0, hashes.size())
        .mapToObj(
            index ->
                Revision.parse(
                    (start.intValue() - index) + "-" + hashes.path(index).stringValue("")))
        .toList();
  }

  private static DatabaseException createFormatError() {
    return DatabaseException.createBadRequest(
        "Each value must be an array of at most "
            + EditRules.MAX_LEAF_COUNT
            + " histories, each with `start` and `ids` as in `_revisions`.");
  }

  private record DiffFormat(List<Item> items, int revsLimit) implements ReadBatch.Format {
    @Override
    public void writeHeader(JsonWriter writer) {
      writer.beginObject();
    }

    @Override
    public void writeRow(JsonWriter writer, int index, Document document) {
      Item item = items.get(index);
      if (DiscardedHistory.hasPurges(document.covers())) {
        writer.writeName(item.id).beginObject();
        Map<ExternalLeafStatus, List<Revision>> revisions =
            item.paths.stream()
                .collect(
                    Collectors.groupingBy(
                        path -> ExternalLeafStatus.classifyLeaf(document, item.id, path, revsLimit),
                        Collectors.mapping(List::getFirst, Collectors.toList())));
        writer
            .writeName("purged")
            .writeRevisions(revisions.getOrDefault(ExternalLeafStatus.PURGED, List.of()));
        writer
            .writeName("refused")
            .writeRevisions(revisions.getOrDefault(ExternalLeafStatus.REFUSED, List.of()));
        writer
            .writeName("leaves")
            .writeRevisions(document.leaves().stream().map(Leaf::revision).toList());
        if (document.leaves().isEmpty() && document.covers().getRootEpoch() == 0) {
          writer.writeName("lost").writeBoolean(true);
        }
        writer.endObject();
      }
    }

    @Override
    public void writeTrailer(JsonWriter writer) {
      writer.endObject();
    }
  }
}
