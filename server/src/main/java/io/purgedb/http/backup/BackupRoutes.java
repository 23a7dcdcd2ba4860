package io.purgedb.http.backup;

import static io.purgedb.http.backup.BackupProtocol.decodeBody;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.netty.handler.codec.http.HttpMethod;
import io.purgedb.admin.AcceptedLoss;
import io.purgedb.admin.AdminJson;
import io.purgedb.admin.AdminService;
import io.purgedb.backup.BackupService;
import io.purgedb.backup.LaterOrders;
import io.purgedb.backup.RestoreService;
import io.purgedb.cluster.ClusterMetadata;
import io.purgedb.cluster.ConsumerMirrors;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.DeletionRules;
import io.purgedb.cluster.LegalHoldRules;
import io.purgedb.cluster.MetadataCommand;
import io.purgedb.cluster.MetadataService;
import io.purgedb.cluster.PropertyTransfer;
import io.purgedb.cluster.RestoreRules;
import io.purgedb.cluster.lifecycle.DatabaseState;
import io.purgedb.cluster.lifecycle.RestorePhase;
import io.purgedb.http.Access;
import io.purgedb.http.AuditLog;
import io.purgedb.http.Json;
import io.purgedb.http.Parameters;
import io.purgedb.http.Request;
import io.purgedb.http.Response;
import io.purgedb.http.Route;
import io.purgedb.http.RouteTable;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.FeatureLevels;
import io.purgedb.runtime.Futures;
import io.purgedb.shard.StateScan;
import io.purgedb.transfer.RuleBatch;
import io.purgedb.transport.Codec;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;

/**
 * The private protocol of the backup and restore commands, for the server administrator. Every
 * request is idempotent, and those with a body use PUT, which no HTML form can send.
 */
public final class BackupRoutes {
  static final String BINARY_CONTENT_TYPE = "application/octet-stream";

  private final BackupService backups;
  private final RestoreService restores;
  private final MetadataService metadata;
  private final AdminService admin;

  public BackupRoutes(BackupService backups, MetadataService metadata, AdminService admin) {
    this.backups = backups;
    this.restores = backups.getRestores();
    this.metadata = metadata;
    this.admin = admin;
  }

  public void addTo(RouteTable routes) {
    routes.add(HttpMethod.GET, "/{db}/_backup", Access.BACKUP, this::readHeader);
    routes.add(HttpMethod.PUT, "/{db}/_backup/states", Access.BACKUP, this::readStates);
    routes.add(HttpMethod.PUT, "/{db}/_backup/chunk", Access.BACKUP, this::readChunk);
    routes.add(HttpMethod.PUT, "/{db}/_reshard", Access.SERVER_ADMIN, this::beginReshard);
    routes.add(HttpMethod.GET, "/_restores", Access.SERVER_ADMIN, this::listRestores);
    routes.add(HttpMethod.PUT, "/_restores", Access.SERVER_ADMIN, this::beginRestore);
    routes.add(HttpMethod.PUT, "/_restores/deletion", Access.SERVER_ADMIN, this::finishDeletions);
    routes.add(
        HttpMethod.PUT,
        "/{db}/_backup/number",
        Access.BACKUP,
        request ->
            backups
                .computeBackupNumber(getSource(request))
                .thenApply(number -> Response.serializeJson(200, Map.of("number", number))));
    addStep(
        routes,
        "registry",
        (staging, request) ->
            acknowledgeStep(
                restores.uploadRegistry(
                    staging, decodeBody(StateScan.DOCUMENTS, request.getBody()))));
    addStep(
        routes,
        "rules",
        (staging, request) ->
            acknowledgeStep(
                restores.uploadRules(staging, decodeBody(RuleBatch.CODEC, request.getBody()))));
    addStep(
        routes,
        "finish_registry",
        (staging, _) -> acknowledgeStep(restores.finishRegistryUpload(staging)));
    addStep(
        routes,
        "later_orders",
        (staging, request) ->
            openLaterOrders(staging, request)
                .listErasedSelectors()
                .thenApply(
                    selectors ->
                        Response.serializeJson(200, AdminJson.MAPPER.valueToTree(selectors))));
    addStep(
        routes,
        "repeated_orders",
        (staging, request) ->
            openLaterOrders(staging, request)
                .repeatOrders(
                    Json.parse(request.getBody())
                        .path("orders_with_history")
                        .valueStream()
                        .map(JsonNode::asString)
                        .collect(Collectors.toSet()))
                .thenApply(ids -> Response.serializeJson(200, ids)));
    addStep(
        routes,
        "leaf_markers",
        (staging, request) ->
            acknowledgeStep(
                restores.uploadLeafMarkers(
                    staging, decodeBody(StateScan.DOCUMENTS, request.getBody()))));
    addStep(routes, "needed_chunks", this::findNeededChunks);
    addStep(routes, "chunk", this::storeChunk);
    addStep(routes, "documents", this::storeDocuments);
    addStep(
        routes,
        "unfinished_orders",
        (staging, _) ->
            restores
                .listUnfinishedOrders(staging)
                .thenApply(ids -> Response.serializeJson(200, ids)));
    addStep(routes, "finish", (database, _) -> acknowledgeStep(restores.finishUpload(database)));
    addStep(routes, "status", (database, _) -> completedFuture(describePhase(database)));
    addStep(routes, "confirm", (database, _) -> completedFuture(confirmRestore(database)));
    addStep(routes, "abort", (database, _) -> acknowledgeStep(restores.abortRestore(database)));
  }

  private LaterOrders openLaterOrders(DatabaseInfo staging, Request request) {
    if (!(staging.getState() instanceof DatabaseState.Staging state
        && state.phase().acceptsDocuments())) {
      throw DatabaseException.createConflict("The restore does not accept documents now.");
    }
    long timeMillis = Json.parse(request.getBody()).path("backup_time_millis").asLong(0);
    return new LaterOrders(backups.getContext(), staging, Instant.ofEpochMilli(timeMillis));
  }

  private static Response describePhase(DatabaseInfo database) {
    String phase =
        switch (database.getState()) {
          case DatabaseState.Staging staging -> staging.phase().name();
          case DatabaseState.RestoreFailed(String reason) ->
              throw DatabaseException.createConflict("Nothing was restored. " + reason);
          default -> "PUBLISHED";
        };
    return Response.serializeJson(200, Map.of("phase", phase, "q", database.getShardCount()));
  }

  private static Response confirmRestore(DatabaseInfo database) {
    if (!(database.getState() instanceof DatabaseState.Serving)) {
      throw DatabaseException.createUnavailable(
          "The cluster is still finishing the restore. Until every node is up, some may serve the replaced database.");
    }
    return Response.createOk(200);
  }

  private void addStep(
      RouteTable routes,
      String name,
      BiFunction<DatabaseInfo, Request, CompletableFuture<Response>> step) {
    routes.add(
        new Route(
            HttpMethod.PUT,
            "/_restores/" + name,
            Access.SERVER_ADMIN,
            BackupProtocol.MAX_BODY_BYTES,
            false,
            request ->
                restores
                    .readDatabase(getDatabaseId(request))
                    .thenComposeAsync(
                        database -> step.apply(database, request), request.getLoop())));
  }

  private CompletableFuture<Response> readHeader(Request request) {
    // The time precedes every read, so the result holds all that was saved before it.
    Instant time = Instant.now();
    return metadata
        .readLatest()
        .thenApply(
            state -> {
              DatabaseInfo database = state.databases().get(request.getDatabase().name());
              if (database == null) {
                throw DatabaseException.createDatabaseNotFound();
              }

              BackupProtocol.Header header =
                  new BackupProtocol.Header(
                          database.id(),
                          database.name(),
                          time,
                          database.hashKey(),
                          database.getShardCount(),
                          database.revsLimit(),
                          PropertyTransfer.selectBackupProperties(state, database))
                      .withHeldLeafSupport(state.hasFeatureLevel(FeatureLevels.LEVEL_7));
              return createResponse(BackupProtocol.HEADER, header.withLeafMarkerSupport());
            });
  }

  private CompletableFuture<Response> readStates(Request request) {
    DatabaseInfo database = getSource(request);
    int shard = request.getParameters().getInt("shard", 0, 0, database.getShardCount() - 1);
    return backups
        .readPage(database, shard, decodeBody(StateScan.Request.CODEC, request.getBody()))
        .thenApply(
            page -> {
              page.documents().forEach(document -> request.recordAccess(document.id()));
              return createResponse(StateScan.Page.CODEC, page);
            });
  }

  private CompletableFuture<Response> readChunk(Request request) {
    BackupProtocol.ChunkAddress address =
        decodeBody(BackupProtocol.CHUNK_ADDRESS, request.getBody());
    return backups
        .readChunk(getSource(request), address.owner(), address.chunkId())
        .thenApply(bytes -> Response.create(200, BINARY_CONTENT_TYPE, bytes));
  }

  /**
   * Maps the target name of each unfinished restore, or of the one with {@code instance}, to its
   * id.
   */
  private CompletableFuture<Response> listRestores(Request request) {
    String instanceId = request.getParameters().findString("instance");
    return metadata
        .readLatest()
        .thenApply(
            state ->
                describeRestores(
                    RestoreRules.listStagingDatabases(state).stream()
                        .filter(
                            staging ->
                                instanceId == null
                                    || instanceId.equals(staging.lifecycle().instanceId()))
                        .toList()));
  }

  /**
   * Finishes the deletion of a backup's database. Its shards and its retained registry need not
   * wait for lost disks, because the operator has confirmed that the restore's registry file holds
   * every purge.
   */
  private CompletableFuture<Response> finishDeletions(Request request) {
    BackupProtocol.Header header = decodeBody(BackupProtocol.HEADER, request.getBody());
    boolean areLostNodesStopped = request.getParameters().getBoolean("confirm_stopped", false);
    return acknowledgeStep(
        metadata
            .readLatest()
            .thenCompose(
                state -> {
                  RestoreRules.checkRestoreAfterDeletions(
                      state, createBeginCommand(state, request, header));
                  return Futures.awaitAll(
                          DeletionRules.listRetained(state, header.hashKey()).stream()
                              .map(retained -> acceptLoss(retained, areLostNodesStopped))
                              .toList())
                      .thenCompose(
                          _ ->
                              Futures.awaitAll(
                                  DeletionRules.listDeleting(state, header.hashKey()).stream()
                                      .map(
                                          deleting -> finishDeletion(deleting, areLostNodesStopped))
                                      .toList()));
                }));
  }

  private static MetadataCommand.BeginRestore createBeginCommand(
      ClusterMetadata state, Request request, BackupProtocol.Header header) {
    Parameters parameters = request.getParameters();
    boolean replacesDatabase = parameters.getBoolean("replace", false);
    Map<String, String> properties =
        new TreeMap<>(RestoreRules.selectInitialProperties(header.properties(), replacesDatabase));
    if (!state.hasFeatureLevel(FeatureLevels.LEVEL_7)) {
      properties.keySet().removeIf(ConsumerMirrors::isMirror);
    }
    return new MetadataCommand.BeginRestore(
        Objects.requireNonNullElse(parameters.findString("name"), header.name()),
        RestoreRules.selectShardCount(state, header.hashKey(), header.shardCount()),
        header.hashKey(),
        header.revsLimit(),
        properties,
        replacesDatabase,
        getInstanceId(parameters),
        new DatabaseState.Staging(
            RestorePhase.MERGING_REGISTRY,
            header.getBackupNumber(),
            parameters.getBoolean("drop_unresolved", false),
            0));
  }

  private CompletableFuture<Void> finishDeletion(
      DatabaseInfo deleting, boolean areLostNodesStopped) {
    return acceptLoss(deleting, areLostNodesStopped)
        .thenCompose(_ -> backups.finishDeletion(deleting))
        .thenRun(() -> {})
        .exceptionally(
            failure -> {
              // Another node has finished it.
              DatabaseException.requireStatus(failure, 404);
              return null;
            });
  }

  private CompletableFuture<AcceptedLoss> acceptLoss(
      DatabaseInfo hidden, boolean areLostNodesStopped) {
    return admin
        .acceptLoss(hidden.name(), true)
        .thenCompose(
            dryRun ->
                dryRun.shards().isEmpty()
                    ? completedFuture(dryRun)
                    : backups
                        .markRegistryIncomplete(hidden)
                        .thenCompose(
                            _ -> admin.acceptLoss(hidden.name(), false, areLostNodesStopped)));
  }

  private CompletableFuture<Response> beginRestore(Request request) {
    BackupProtocol.Header header = decodeBody(BackupProtocol.HEADER, request.getBody());
    return metadata
        .readLatest()
        .thenCompose(
            state ->
                restores.beginRestore(
                    createBeginCommand(state, request, header),
                    header.databaseId(),
                    LegalHoldRules.selectHolds(header.properties())))
        .thenApply(staging -> describeRestores(List.of(staging)));
  }

  private CompletableFuture<Response> beginReshard(Request request) {
    DatabaseInfo database = request.getDatabase();
    return restores
        .beginReshard(
            database,
            request.getParameters().getInt("q", 0, 0, Integer.MAX_VALUE),
            getInstanceId(request.getParameters()))
        .thenApply(staging -> describeRestores(List.of(staging)));
  }

  private static String getInstanceId(Parameters parameters) {
    return Objects.requireNonNullElseGet(
        parameters.findString("instance"), () -> UUID.randomUUID().toString());
  }

  private CompletableFuture<Response> storeDocuments(DatabaseInfo staging, Request request) {
    BackupProtocol.Upload upload = decodeBody(BackupProtocol.UPLOAD, request.getBody());
    if (!upload.keepIds().isEmpty()) {
      AuditLog.logEvent(
          request, "keep_documents", Map.of("id", staging.id(), "count", upload.keepIds().size()));
    }
    return restores
        .uploadDocuments(staging, upload.documents(), upload.keepIds())
        .thenApply(
            result ->
                Response.create(
                    200, "application/json", AdminJson.MAPPER.writeValueAsBytes(result)));
  }

  private CompletableFuture<Response> findNeededChunks(DatabaseInfo staging, Request request) {
    BackupProtocol.Upload upload = decodeBody(BackupProtocol.UPLOAD, request.getBody());
    if (upload.documents().size() != 1) {
      throw DatabaseException.createBadRequest("The body must hold one document.");
    }
    return restores
        .findNeededChunks(staging, upload.documents().getFirst(), upload.keepIds())
        .thenApply(ids -> createResponse(BackupProtocol.CHUNK_IDS, ids));
  }

  private CompletableFuture<Response> storeChunk(DatabaseInfo staging, Request request) {
    BackupProtocol.Chunk chunk = decodeBody(BackupProtocol.CHUNK, request.getBody());
    return acknowledgeStep(restores.uploadChunk(staging, chunk.owner(), chunk.bytes()));
  }

  /** Keeps a scan from continuing on another database of the same name. */
  private static DatabaseInfo getSource(Request request) {
    if (request.getDatabase().id() != getDatabaseId(request)) {
      throw DatabaseException.createNotFound("The database was deleted or replaced.");
    }
    return request.getDatabase();
  }

  private static long getDatabaseId(Request request) {
    return request.getParameters().getLong("id", 0, 0, Long.MAX_VALUE);
  }

  private static Response describeRestores(List<DatabaseInfo> stagingDatabases) {
    Map<String, Long> idsByName = new TreeMap<>();
    stagingDatabases.forEach(staging -> idsByName.put(staging.getPublicName(), staging.id()));
    return Response.serializeJson(200, idsByName);
  }

  private static CompletableFuture<Response> acknowledgeStep(CompletableFuture<?> step) {
    return step.thenApply(_ -> Response.createOk(200));
  }

  private static <T> Response createResponse(Codec<T> codec, T value) {
    return Response.create(200, BINARY_CONTENT_TYPE, BackupProtocol.encodeBody(codec, value));
  }
}
