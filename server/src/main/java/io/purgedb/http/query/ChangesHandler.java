package io.purgedb.http.query;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.coordinator.attachment.AttachmentService;
import io.purgedb.coordinator.changes.ChangeFeed;
import io.purgedb.coordinator.query.QueryService;
import io.purgedb.http.Handler;
import io.purgedb.http.JsonWriter;
import io.purgedb.http.Parameters;
import io.purgedb.http.PartitionPaths;
import io.purgedb.http.Request;
import io.purgedb.http.Response;
import io.purgedb.http.RouteParameters;
import io.purgedb.http.RowStream;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Partition;
import io.purgedb.selector.Projection;
import io.purgedb.selector.Selector;
import io.purgedb.shard.ChangeFilter;
import io.purgedb.shard.ChangeToken;
import io.purgedb.shard.PartitionToken;
import io.purgedb.shard.ShardPosition;
import io.purgedb.shard.ShardQuery;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** {@code GET} and {@code POST} of {@code _changes}, for a database or a partition. */
final class ChangesHandler implements Handler {
  private static final List<String> STYLES = List.of("main_only", "all_docs");
  private static final List<String> FEEDS =
      List.of("normal", "longpoll", "continuous", "live", "eventsource");

  /** Only a write reveals that a client has vanished, so no feed is silent for longer. */
  private static final long MAX_SILENCE_MILLIS = 60_000;

  private static final long MIN_HEARTBEAT_MILLIS = 10;
  private static final int MAX_DOC_ID_COUNT = 100_000;

  private static final long STATE_BYTES_PER_SHARD = 104;
  private static final long STATE_BYTES_PER_KEY = 40;
  private static final long STATE_BYTES_PER_JSON_CHARACTER = 32;

  /** The patterns of one selector at their limit of instructions. */
  private static final long MAX_COMPILED_PATTERN_BYTES = 96 << 10;

  private static final Selector DESIGN_SELECTOR =
      Selector.parse("{\"_id\":{\"$beginsWith\":\"_design/\"}}".getBytes(StandardCharsets.UTF_8));

  private final QueryService queries;
  private final AttachmentService attachments;

  ChangesHandler(QueryService queries, AttachmentService attachments) {
    this.queries = queries;
    this.attachments = attachments;
  }

  @Override
  public CompletableFuture<Response> handle(Request request) {
    Parameters parameters = QueryParameters.read(request, RouteParameters.CHANGES);
    String feedType = parameters.getChoice("feed", FEEDS).replace("live", "continuous");
    boolean isDescending = parameters.getBoolean("descending", false);
    boolean listsAllLeaves = parameters.getChoice("style", STYLES).equals("all_docs");
    RowDocuments renderer =
        new RowDocuments(request, parameters, attachments, findProjection(parameters));
    Partition partition = PartitionScope.findPartition(request, parameters.findString("partition"));
    ChangesFormat format =
        new ChangesFormat(
            feedType,
            listsAllLeaves,
            renderer,
            request.getDatabase().getHolds().mayBlockReadsIn(partition));
    boolean hasScript = ScriptFilter.isRequested(parameters);
    ChangeFeed.Options options =
        new ChangeFeed.Options(
            isDescending ? "0" : convertToken(request, partition, parseSince(request, parameters)),
            parameters.getLong("limit", Long.MAX_VALUE, 0, Long.MAX_VALUE),
            hasScript ? 1 : parameters.getInt("seq_interval", 1, 1, Integer.MAX_VALUE),
            hasScript || renderer.isIncluded(),
            parseFilter(parameters, request.getDatabase(), listsAllLeaves).withPartition(partition),
            isDescending);
    TimedFeedStream.Policy policy =
        parsePolicy(parameters, feedType, isDescending ? 0 : options.limit());
    request
        .getResources()
        .setFeedStateBytes(
            estimateStateBytes(request.getDatabase(), options.filter(), parameters)
                + (hasScript ? ScriptFilter.measureStateBytes(request) : 0));
    return queries
        .withContext(request.getResources().getQueryContext())
        .openChanges(request.getDatabase(), options)
        .thenCompose(
            feed ->
                hasScript
                    ? ScriptFilter.openFilter(queries, request, parameters, listsAllLeaves)
                        .thenApply(feed::setRowFilter)
                    : CompletableFuture.completedFuture(feed))
        .thenApply(
            feed -> {
              if (policy.rowsToAwait() > 0 && policy.timeoutMillis() > 0) {
                feed.skipPassIfCurrent();
              }
              return feed;
            })
        .thenCompose(
            feed ->
                feedType.equals("normal") && policy.heartbeatMillis() == 0
                    ? renderer.createResponse(new NormalFeedRenderer(feed, format))
                    : renderer.createStream(
                        format.getContentType(), createTimedStream(request, feed, format, policy)));
  }

  private static TimedFeedStream createTimedStream(
      Request request, ChangeFeed feed, ChangesFormat format, TimedFeedStream.Policy policy) {
    TimedFeedStream stream =
        new TimedFeedStream(request.getLoop(), request.getResources(), feed, format, policy);
    request.setStopListener(stream::stopWaiting);
    return stream;
  }

  private static long estimateStateBytes(
      DatabaseInfo database, ChangeFilter filter, Parameters parameters) {
    long sizeBytes =
        STATE_BYTES_PER_SHARD * (filter.partition() == null ? database.getShardCount() : 1);
    if (filter.keys() != null) {
      sizeBytes += STATE_BYTES_PER_KEY * filter.keys().size();
    }
    if (filter.selector() != null) {
      String selector = new String(filter.selector().getJson(), StandardCharsets.UTF_8);
      String fields = Objects.requireNonNullElse(parameters.findString("fields"), "");
      sizeBytes += STATE_BYTES_PER_JSON_CHARACTER * (selector.length() + fields.length());
      sizeBytes += selector.contains("$regex") ? MAX_COMPILED_PATTERN_BYTES : 0;
    }
    return sizeBytes;
  }

  /** As in CouchDB, {@code fields} belongs to the selector filter. */
  private static @Nullable Projection findProjection(Parameters parameters) {
    JsonNode fields =
        "_selector".equals(parameters.findString("filter")) ? parameters.findJson("fields") : null;
    return fields == null ? null : MangoOptions.parseProjection(fields);
  }

  /** Some clients send the token as a JSON string. */
  private static String parseSince(Request request, Parameters parameters) {
    String lastEventId = request.findHeader("last-event-id");
    if (lastEventId != null) {
      return lastEventId;
    }
    String name = parameters.findString("last-event-id") != null ? "last-event-id" : "since";
    String since = Objects.requireNonNullElse(parameters.findString(name), "0");
    return since.startsWith("\"") ? Objects.requireNonNull(parameters.findJsonString(name)) : since;
  }

  /** As in CouchDB, a heartbeat overrides the timeout. */
  private static TimedFeedStream.Policy parsePolicy(
      Parameters parameters, String feedType, long limit) {
    long heartbeatMillis =
        switch (Objects.requireNonNullElse(parameters.findString("heartbeat"), "false")) {
          case "false", "0" -> 0;
          case "true" -> MAX_SILENCE_MILLIS;
          default ->
              Math.clamp(
                  parameters.getLong("heartbeat", 0, 0, Long.MAX_VALUE),
                  MIN_HEARTBEAT_MILLIS,
                  MAX_SILENCE_MILLIS);
        };
    long timeoutMillis = parameters.getLong("timeout", MAX_SILENCE_MILLIS, 0, Long.MAX_VALUE);
    long rowsToAwait =
        switch (feedType) {
          case "continuous", "eventsource" -> limit;
          case "longpoll" -> Math.min(limit, 1);
          default -> 0;
        };
    return new TimedFeedStream.Policy(
        rowsToAwait,
        heartbeatMillis,
        heartbeatMillis > 0 ? Long.MAX_VALUE : Math.min(timeoutMillis, MAX_SILENCE_MILLIS));
  }

  /**
   * The parameter {@code partition} also accepts a token of the database. The path of a partition
   * does not, because its caller could then measure the activity of the shard.
   */
  private static String convertToken(Request request, @Nullable Partition partition, String since) {
    if (partition == null
        || !since.contains("-")
        || PartitionToken.hasPrefix(since)
        || PartitionPaths.findPartition(request) != null) {
      return since;
    }
    DatabaseInfo database = request.getDatabase();
    int shard = ShardQuery.getShardOf(database, partition).nextSetBit(0);
    ShardPosition position = ChangeToken.parse(database, since).getPosition(shard);
    return new String(
        new PartitionToken(database, partition, position).format(), StandardCharsets.US_ASCII);
  }

  private static void requireFilter(Parameters parameters, String argumentName, String filterName) {
    if (parameters.findString(argumentName) != null
        && !filterName.equals(parameters.findString("filter"))) {
      throw DatabaseException.createBadRequest(
          "`%s` needs `filter=%s`.".formatted(argumentName, filterName));
    }
  }

  private static ChangeFilter parseFilter(
      Parameters parameters, DatabaseInfo database, boolean testsAllLeaves) {
    requireFilter(parameters, "doc_ids", "_doc_ids");
    requireFilter(parameters, "selector", "_selector");
    requireFilter(parameters, "fields", "_selector");
    requireFilter(parameters, "view", "_view");
    return switch (Objects.requireNonNullElse(parameters.findString("filter"), "")) {
      case "" -> ChangeFilter.NONE;
      case "_doc_ids" -> ChangeFilter.createForKeys(parseKeys(parameters, database));
      case "_design" -> new ChangeFilter(null, DESIGN_SELECTOR, false);
      case "_selector" -> {
        JsonNode selector = parameters.findJson("selector");
        if (selector == null) {
          throw DatabaseException.createBadRequest("Selector must be specified in POST payload");
        }
        yield new ChangeFilter(null, Selector.parse(selector), testsAllLeaves);
      }
      default -> {
        if (!ScriptFilter.isRequested(parameters)) {
          throw DatabaseException.createBadRequest(
              "`filter` must be `_selector`, `_doc_ids`, `_design`, `_view` or `design/function`.");
        }
        yield new ChangeFilter(null, null, testsAllLeaves);
      }
    };
  }

  private static List<DocumentKey> parseKeys(Parameters parameters, DatabaseInfo database) {
    JsonNode ids = parameters.findJson("doc_ids");
    if (ids == null
        || !ids.isArray()
        || ids.size() > MAX_DOC_ID_COUNT
        || !ids.valueStream().allMatch(JsonNode::isString)) {
      throw DatabaseException.createBadRequest(
          "`doc_ids` must be an array of at most " + MAX_DOC_ID_COUNT + " strings.");
    }
    return ids.valueStream()
        .map(id -> database.computeKey(id.stringValue().getBytes(StandardCharsets.UTF_8)))
        .toList();
  }

  private static final class NormalFeedRenderer implements RowStream.BatchRenderer {
    private final ChangeFeed feed;
    private final ChangesFormat format;

    NormalFeedRenderer(ChangeFeed feed, ChangesFormat format) {
      this.feed = feed;
      this.format = format;
    }

    @Override
    public CompletableFuture<Boolean> renderBatch(JsonWriter writer) {
      return feed.readBatch().thenApply(rows -> writeBatch(writer, rows));
    }

    private boolean writeBatch(JsonWriter writer, List<ChangeFeed.Row> rows) {
      format.writeRows(writer, rows);
      if (feed.isFinished()) {
        format.writeTrailer(writer, feed);
      }
      return feed.isFinished();
    }
  }
}
