package io.purgedb.http.document;

import io.purgedb.coordinator.document.DocumentService;
import io.purgedb.http.Handler;
import io.purgedb.http.JsonWriter;
import io.purgedb.http.Request;
import io.purgedb.http.Response;
import io.purgedb.http.RowStream;
import io.purgedb.model.Document;
import io.purgedb.model.Leaf;
import io.purgedb.model.Revision;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import tools.jackson.databind.JsonNode;

/**
 * Serves {@code POST /{db}/_revs_diff}. A purged revision is missing, so that a replicator sends it
 * and receives the refusal. Otherwise a device's new document under a purged id would be skipped
 * with no error.
 */
final class RevsDiffHandler implements Handler {
  private final DocumentService documents;

  RevsDiffHandler(DocumentService documents) {
    this.documents = documents;
  }

  @Override
  public CompletableFuture<Response> handle(Request request) {
    List<byte[]> ids = new ArrayList<>();
    List<List<Revision>> revisionLists = new ArrayList<>();
    for (Map.Entry<String, JsonNode> member : request.parseJsonObject().properties()) {
      ids.add(member.getKey().getBytes(StandardCharsets.UTF_8));
      revisionLists.add(OpenRevisions.parseRevisions(member.getValue(), "Each value"));
    }
    return RowStream.createResponse(
        new ReadBatch(
            documents, request.getDatabase(), ids, true, new DiffFormat(ids, revisionLists)));
  }

  private record DiffFormat(List<byte[]> ids, List<List<Revision>> revisionLists)
      implements ReadBatch.Format {
    @Override
    public void writeHeader(JsonWriter writer) {
      writer.beginObject();
    }

    @Override
    public void writeRow(JsonWriter writer, int index, Document document) {
      List<Revision> missing =
          revisionLists.get(index).stream()
              .filter(revision -> document.findDescendant(revision) == null)
              .toList();
      if (missing.isEmpty()) {
        return;
      }
      writer.writeName(ids.get(index)).beginObject().writeName("missing").writeRevisions(missing);
      int maxGeneration = Collections.max(missing).generation();
      List<Revision> possibleAncestors =
          document.leaves().stream()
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
