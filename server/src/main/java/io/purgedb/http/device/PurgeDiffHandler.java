package io.purgedb.http.device;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.coordinator.document.DocumentService;
import io.purgedb.coordinator.query.QueryService;
import io.purgedb.coordinator.query.RuleMatchReader;
import io.purgedb.http.Handler;
import io.purgedb.http.Json;
import io.purgedb.http.JsonWriter;
import io.purgedb.http.PartitionPaths;
import io.purgedb.http.Request;
import io.purgedb.http.Response;
import io.purgedb.http.RowStream;
import io.purgedb.http.document.DocumentParser;
import io.purgedb.http.document.ReadBatch;
import io.purgedb.model.Content;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.DiscardedHistory;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Edit;
import io.purgedb.model.EditRules;
import io.purgedb.model.ExternalLeafStatus;
import io.purgedb.model.Leaf;
import io.purgedb.model.Partition;
import io.purgedb.model.Revision;
import io.purgedb.model.TreeMarkers;
import io.purgedb.rule.HoldSet;
import io.purgedb.shard.RuleMatchEvaluator.Match;
import io.purgedb.shard.RuleMatchEvaluator.Outcome;
import io.purgedb.shard.RuleMatchEvaluator.Probe;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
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

  /** Bounds the messages that carry the bodies to the shards. */
  private static final int MAX_TOTAL_CONTENT_BYTES = 16 << 20;

  private static final Content EMPTY_CONTENT =
      new Content(false, Content.TOMBSTONE.body(), Content.TOMBSTONE.attachments());

  /** Stands for the leaves that a hold conceals. Devices remove a document without leaves. */
  private static final Revision BLOCKED_LEAF = Revision.parse(1, "f".repeat(32));

  /** A document of the device. {@code probes} has those {@code leaves} that have {@code doc}. */
  private record Item(
      byte[] id,
      DocumentKey key,
      List<Edit.Replicate> leaves,
      List<Probe> probes,
      List<String> creationTokens) {}

  private final QueryService queries;
  private final RuleMatchReader ruleMatches;
  private final DocumentService documents;

  PurgeDiffHandler(QueryService queries, RuleMatchReader ruleMatches, DocumentService documents) {
    this.queries = queries;
    this.ruleMatches = ruleMatches;
    this.documents = documents;
  }

  @Override
  public CompletableFuture<Response> handle(Request request) {
    DatabaseInfo database = request.getDatabase();
    List<Item> items = parseItems(request);
    List<Probe> probes = items.stream().flatMap(item -> item.probes.stream()).toList();
    if (probes.stream().mapToLong(probe -> probe.leaf().content().getSizeBytes()).sum()
        > MAX_TOTAL_CONTENT_BYTES) {
      throw DatabaseException.createTooLarge(
          "The values of `doc` exceed the limit of " + MAX_TOTAL_CONTENT_BYTES + " bytes.");
    }
    return queries
        .selectPurgeCandidates(database, items.stream().map(Item::key).toList())
        .thenCompose(
            keys ->
                ruleMatches
                    .readMatches(database, probes)
                    .thenCompose(matches -> createResponse(database, items, keys, matches)));
  }

  private CompletableFuture<Response> createResponse(
      DatabaseInfo database,
      List<Item> items,
      Set<DocumentKey> candidateKeys,
      Map<DocumentKey, List<Match>> matches) {
    List<Item> candidates =
        items.stream()
            .filter(item -> candidateKeys.contains(item.key) || matches.containsKey(item.key))
            .toList();
    return RowStream.createResponse(
        new ReadBatch(
            documents,
            database,
            candidates.stream().map(Item::id).toList(),
            true,
            new DiffFormat(candidates, matches, database.revsLimit(), database.getHolds())));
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
      Item item = parseItem(id, request.getDatabase().computeKey(id), member.getValue());
      if (partition == null || partition.containsId(id)) {
        items.add(item);
      }
    }
    return items;
  }

  private static Item parseItem(byte[] id, DocumentKey key, JsonNode histories) {
    if (!histories.isArray() || histories.size() > EditRules.MAX_LEAF_COUNT) {
      throw createFormatError();
    }
    Item item = new Item(id, key, new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    for (JsonNode history : histories) {
      boolean hasContent = history.hasNonNull("doc");
      Content content =
          hasContent
              ? DocumentParser.parseContent(Json.serialize(history.get("doc")))
              : EMPTY_CONTENT;
      Edit.Replicate leaf = new Edit.Replicate(id, parsePath(history), content);
      item.leaves.add(leaf);
      JsonNode token = history.path("creation_token");
      if (token.isString()) {
        item.creationTokens.add(token.stringValue());
      } else if (!token.isMissingNode()) {
        throw DatabaseException.createBadRequest("`creation_token` must be a string.");
      }
      if (history.has("doc")) {
        item.probes.add(new Probe(key, leaf, hasContent));
      }
    }
    return item;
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

  private record DiffFormat(
      List<Item> items, Map<DocumentKey, List<Match>> matchesByKey, int revsLimit, HoldSet holds)
      implements ReadBatch.Format {
    @Override
    public void writeHeader(JsonWriter writer) {
      writer.beginObject();
    }

    @Override
    public void writeRow(JsonWriter writer, int index, Document document) {
      Item item = items.get(index);
      List<Match> matches = matchesByKey.getOrDefault(item.key, List.of());
      if (!DiscardedHistory.hasPurges(document.covers()) && matches.isEmpty()) {
        return;
      }
      Map<ExternalLeafStatus, List<Revision>> revisions =
          item.leaves.stream()
              .collect(
                  Collectors.groupingBy(
                      leaf -> classifyLeaf(document, leaf, matches),
                      Collectors.mapping(leaf -> leaf.path().getFirst(), Collectors.toList())));
      writer.writeName(item.id).beginObject();
      writer
          .writeName("purged")
          .writeRevisions(revisions.getOrDefault(ExternalLeafStatus.PURGED, List.of()));
      writer
          .writeName("refused")
          .writeRevisions(revisions.getOrDefault(ExternalLeafStatus.REFUSED, List.of()));
      writer.writeName("leaves").writeRevisions(listVisibleLeaves(document, item));
      if (ExternalLeafStatus.isLost(document)) {
        writer.writeName("lost").writeBoolean(true);
      }
      if (item.creationTokens.stream()
          .anyMatch(token -> TreeMarkers.isCreationPurged(document.covers(), item.id, token))) {
        writer.writeName("purged_creation").writeBoolean(true);
      }
      if (!item.probes.isEmpty()) {
        writer.writeName("standing").writeBoolean(matches.stream().anyMatch(Match::isStanding));
        writer.writeName("purge_state").writeString(ExternalLeafStatus.formatPurgeState(document));
      }
      writer.endObject();
    }

    /** Under {@code block_reads}, the caller learns no revision that it has not named. */
    private List<Revision> listVisibleLeaves(Document document, Item item) {
      List<Revision> leaves = document.leaves().stream().map(Leaf::revision).toList();
      if (holds.findBlockingHoldNames(document).isEmpty()) {
        return leaves;
      }
      Set<Revision> named =
          item.leaves.stream().flatMap(leaf -> leaf.path().stream()).collect(Collectors.toSet());
      return leaves.stream()
          .map(revision -> named.contains(revision) ? revision : BLOCKED_LEAF)
          .distinct()
          .toList();
    }

    private ExternalLeafStatus classifyLeaf(
        Document document, Edit.Replicate leaf, List<Match> matches) {
      Set<Outcome> outcomes =
          matches.stream()
              .filter(match -> match.revision().equals(leaf.path().getFirst()))
              .map(Match::outcome)
              .collect(Collectors.toSet());
      if (outcomes.contains(Outcome.ERASED)) {
        return ExternalLeafStatus.PURGED;
      }
      ExternalLeafStatus status = ExternalLeafStatus.classifyLeaf(document, leaf, revsLimit);
      return status == ExternalLeafStatus.VALID && outcomes.contains(Outcome.REFUSED)
          ? ExternalLeafStatus.REFUSED
          : status;
    }

    @Override
    public void writeTrailer(JsonWriter writer) {
      writer.endObject();
    }
  }
}
