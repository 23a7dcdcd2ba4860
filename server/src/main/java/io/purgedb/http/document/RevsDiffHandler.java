package io.purgedb.http.document;

import io.purgedb.coordinator.document.DocumentService;
import io.purgedb.http.Handler;
import io.purgedb.http.JsonWriter;
import io.purgedb.http.Request;
import io.purgedb.http.Response;
import io.purgedb.http.RowStream;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.Leaf;
import io.purgedb.model.Revision;
import io.purgedb.rule.HoldSet;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import tools.jackson.databind.JsonNode;

/**
 * Serves {@code POST /{db}/_revs_diff}. A purged revision is missing, so that a replicator sends it
 * and receives the refusal. Otherwise a device's new document under a purged id would be skipped
 * with no error. The same holds for a revision whose form cannot be stored, such as {@code 1-abc},
 * and for an id outside the partition of the path.
 */
final class RevsDiffHandler implements Handler {
  private final DocumentService documents;

  RevsDiffHandler(DocumentService documents) {
    this.documents = documents;
  }

  @Override
  public CompletableFuture<Response> handle(Request request) {
    DocumentScope scope = DocumentScope.fromRequest(request);
    List<byte[]> ids = new ArrayList<>();
    List<List<String>> revisionLists = new ArrayList<>();
    for (Map.Entry<String, JsonNode> member : request.parseJsonObject().properties()) {
      ids.add(member.getKey().getBytes(StandardCharsets.UTF_8));
      JsonNode revisions = member.getValue();
      if (!revisions.isArray()
          || !revisions.valueStream().allMatch(each -> each.stringValue("").contains("-"))) {
        throw DatabaseException.createBadRequest("Each value must be an array of revisions.");
      }
      revisionLists.add(revisions.valueStream().map(JsonNode::stringValue).distinct().toList());
    }
    List<byte[]> readIds = ids.stream().map(id -> scope.containsId(id) ? id : new byte[0]).toList();
    return RowStream.createResponse(
        new ReadBatch(
            documents,
            request.getDatabase(),
            readIds,
            true,
            new DiffFormat(ids, revisionLists, request.getDatabase().getHolds())));
  }

  private static Optional<Revision> tryParseRevision(String text) {
    try {
      return Optional.of(Revision.parse(text));
    } catch (DatabaseException unsupportedForm) {
      return Optional.empty();
    }
  }

  private record DiffFormat(List<byte[]> ids, List<List<String>> revisionLists, HoldSet holds)
      implements ReadBatch.Format {
    @Override
    public void writeHeader(JsonWriter writer) {
      writer.beginObject();
    }

    @Override
    public void writeRow(JsonWriter writer, int index, Document document) {
      List<String> missing =
          revisionLists.get(index).stream()
              .filter(text -> tryParseRevision(text).map(document::findDescendant).isEmpty())
              .toList();
      if (missing.isEmpty()) {
        return;
      }
      writer.writeName(ids.get(index)).beginObject().writeName("missing").beginArray();
      missing.forEach(writer::writeString);
      writer.endArray();
      int maxGeneration =
          missing.stream()
              .flatMap(text -> tryParseRevision(text).stream())
              .mapToInt(Revision::generation)
              .max()
              .orElse(0);
      List<Revision> possibleAncestors =
          holds.omitIfBlocked(document).leaves().stream()
              .map(Leaf::revision)
              .filter(revision -> revision.generation() < maxGeneration)
              .toList();
      if (!possibleAncestors.isEmpty()) {
        writer.writeName("possible_ancestors").writeRevisions(possibleAncestors);
      }
      writer.endObject();
    }

    @Override
    public void writeTrailer(JsonWriter writer) {
      writer.endObject();
    }
  }
}
