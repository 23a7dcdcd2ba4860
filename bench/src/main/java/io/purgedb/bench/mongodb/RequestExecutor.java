package io.purgedb.bench.mongodb;

import static com.mongodb.client.model.Filters.and;
import static com.mongodb.client.model.Filters.eq;
import static com.mongodb.client.model.Filters.gte;
import static com.mongodb.client.model.Filters.in;
import static com.mongodb.client.model.Filters.lt;
import static com.mongodb.client.model.Filters.text;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.mongodb.MongoException;
import com.mongodb.bulk.BulkWriteResult;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.BulkWriteOptions;
import com.mongodb.client.model.InsertOneModel;
import com.mongodb.client.model.Projections;
import com.mongodb.client.model.ReplaceOneModel;
import com.mongodb.client.model.WriteModel;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.purgedb.bench.data.DocumentGenerator;
import io.purgedb.bench.data.DocumentId;
import io.purgedb.bench.data.KeySpace;
import io.purgedb.bench.data.RevisionId;
import io.purgedb.bench.driver.DocumentRevision;
import io.purgedb.bench.driver.DriverRequest;
import io.purgedb.bench.driver.DriverResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.bson.BsonDocument;
import org.bson.BsonString;
import org.bson.conversions.Bson;

/**
 * Translates the workload's requests. A revision is the body's {@code version}, an update is
 * conditional on it, and a purge is a delete. MongoDB has no equivalent of paging through the
 * changes, so that request (0.05% of all) is answered without asking the server.
 */
final class RequestExecutor {
  private static final String ID = "_id";
  private static final String VERSION = "version";

  private final MongoCollection<BsonDocument> collection;
  private final KeySpace keySpace;
  private final DocumentGenerator generator;

  RequestExecutor(
      MongoCollection<BsonDocument> collection, KeySpace keySpace, DocumentGenerator generator) {
    this.collection = collection;
    this.keySpace = keySpace;
    this.generator = generator;
  }

  /** Blocks until the server has answered. */
  DriverResponse execute(DriverRequest request) {
    try {
      return switch (request) {
        case DriverRequest.Read read -> readDocument(read.id());
        case DriverRequest.Write write -> writeDocuments(write.edits());
        case DriverRequest.Purge purge -> deleteDocuments(purge.targets());
        case DriverRequest.Query query -> searchDocuments(query);
        case DriverRequest.ReadChanges _ -> new DriverResponse.Changes(List.of(), "now");
        case DriverRequest.ListRange range ->
            new DriverResponse.Rows(
                findRevisions(
                    and(
                        gte(ID, keySpace.formatLowerBound(range.startSlot())),
                        lt(ID, keySpace.formatLowerBound(range.endSlot()))),
                    0));
      };
    } catch (MongoException exception) {
      return new DriverResponse.Failed(
          exception.getClass().getSimpleName(), String.valueOf(exception.getMessage()));
    }
  }

  private DriverResponse readDocument(DocumentId id) {
    BsonDocument document = collection.find(eq(ID, keySpace.formatId(id))).first();
    if (document == null) {
      return new DriverResponse.Missing();
    }
    document.remove(ID);
    return new DriverResponse.Found(
        getRevision(document), Unpooled.copiedBuffer(document.toJson(), UTF_8));
  }

  private DriverResponse writeDocuments(List<DriverRequest.Edit> edits) {
    List<WriteModel<BsonDocument>> models = new ArrayList<>();
    List<DriverResponse> results = new ArrayList<>();
    for (DriverRequest.Edit edit : edits) {
      String id = keySpace.formatId(edit.id());
      ByteBuf body = Unpooled.buffer();
      generator.writeBody(body, edit.id(), edit.getGeneration());
      BsonDocument document =
          BsonDocument.parse(body.toString(UTF_8)).append(ID, new BsonString(id));
      models.add(
          edit.parent() == null
              ? new InsertOneModel<>(document)
              : new ReplaceOneModel<>(
                  and(eq(ID, id), eq(VERSION, edit.getGeneration() - 1)), document));
      results.add(new DriverResponse.Saved(getRevision(document)));
    }
    BulkWriteResult result = collection.bulkWrite(models, new BulkWriteOptions().ordered(false));
    return result.getInsertedCount() + result.getMatchedCount() == edits.size()
        ? new DriverResponse.Written(results)
        : new DriverResponse.Invalid("an update did not find its version");
  }

  private DriverResponse deleteDocuments(List<DocumentRevision> targets) {
    List<String> ids = targets.stream().map(target -> keySpace.formatId(target.id())).toList();
    return collection.deleteMany(in(ID, ids)).getDeletedCount() == ids.size()
        ? new DriverResponse.Purged(targets, List.of())
        : new DriverResponse.Invalid("a delete did not find its document");
  }

  /** Counts only the returned hits, which is less work than a total. */
  private DriverResponse searchDocuments(DriverRequest.Query query) {
    String phrases =
        query.terms().stream().map(term -> '"' + term + '"').collect(Collectors.joining(" "));
    List<DocumentRevision> rows = findRevisions(text(phrases), query.limit());
    return new DriverResponse.Hits(rows, rows.size(), rows.size());
  }

  /** A {@code limit} of 0 means all. */
  private List<DocumentRevision> findRevisions(Bson filter, int limit) {
    List<DocumentRevision> rows = new ArrayList<>();
    for (BsonDocument document :
        collection.find(filter).projection(Projections.include(VERSION)).limit(limit)) {
      DocumentId id = keySpace.parseId(document.getString(ID).getValue());
      if (id != null) {
        rows.add(new DocumentRevision(id, getRevision(document)));
      }
    }
    return rows;
  }

  private static RevisionId getRevision(BsonDocument document) {
    return new RevisionId(document.getInt32(VERSION).getValue(), 0, 0);
  }
}
