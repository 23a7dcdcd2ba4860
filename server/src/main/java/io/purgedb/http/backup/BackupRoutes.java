package io.purgedb.http.backup;

import static io.purgedb.http.backup.BackupProtocol.decodeBody;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.netty.handler.codec.http.HttpMethod;
import io.purgedb.cluster.ClusterMetadata;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.DeletionRules;
import io.purgedb.cluster.MetadataCommand;
import io.purgedb.cluster.MetadataService;
import io.purgedb.cluster.RestoreRules;
import io.purgedb.coordinator.admin.AcceptedLoss;
import io.purgedb.coordinator.admin.AdminService;
import io.purgedb.coordinator.backup.BackupService;
import io.purgedb.coordinator.backup.RegistryRetention;
import io.purgedb.coordinator.design.IndexSynchronizer;
import io.purgedb.coordinator.query.QueryService;
import io.purgedb.http.Access;
import io.purgedb.http.Request;
import io.purgedb.http.Response;
import io.purgedb.http.Route;
import io.purgedb.http.RouteTable;
import io.purgedb.http.auth.SecurityObject;
import io.purgedb.http.query.CompatibilityRoutes;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.runtime.Futures;
import io.purgedb.shard.StateScan;
import io.purgedb.transport.Codec;
import io.purgedb.users.UserDeletions;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/**
 * The private protocol of the backup and restore commands, for the server administrator. Every
 * request is idempotent, and those with a body use PUT, which no HTML form can send.
 */
public final class BackupRoutes {
  /** Other properties, such as registered consumers, refer to the copies of the former database. */
  private static final Set<String> SETTINGS =
      Set.of(SecurityObject.PROPERTY_NAME, CompatibilityRoutes.PURGED_INFOS_LIMIT);

  private static final String BINARY_CONTENT_TYPE = "application/octet-stream";

  private final BackupService backups;
  private final RegistryRetention retention;
  private final QueryService queries;
  private final MetadataService metadata;
  private final AdminService admin;

  public BackupRoutes(
      BackupService backups,
      RegistryRetention retention,
      QueryService queries,
      MetadataService metadata,
      AdminService admin) {

    this.admin = admin;
    this.backups = backups;
    this.retention = retention;
    this.queries = queries;
    this.metadata = metadata;
  }

  public void addTo(RouteTable routes) {
    routes.add(HttpMethod.GET, "/{db}/_backup", Access.SERVER_ADMIN, this::readHeader);
    routes.add(HttpMethod.PUT, "/{db}/_backup/states", Access.SERVER_ADMIN, this::readStates);
    routes.add(HttpMethod.PUT, "/{db}/_backup/chunk", Access.SERVER_ADMIN, this::readChunk);
    routes.add(HttpMethod.GET, "/_restores", Access.SERVER_ADMIN, _ -> listRestores());
    routes.add(HttpMethod.PUT, "/_restores", Access.SERVER_ADMIN, this::beginRestore);
    routes.add(HttpMethod.PUT, "/_restores/deletion", Access.SERVER_ADMIN, this::finishDeletions);
    routes.add(
        HttpMethod.PUT,
        "/{db}/_backup/number",
        Access.SERVER_ADMIN,
        request ->
            backups
                .allocateBackupNumber(getSource(request))
                .thenApply(number -> Response.serializeJson(200, Map.of("number", number))));
    addStep(
        routes,
        "states",
        (staging, request) ->
            acknowledgeStep(
                backups.restoreDocuments(
                    staging,
                    getBackupNumber(request),
                    decodeStates(request),
                    request.getParameters().getBoolean("drop_ambiguous", false))));
    addStep(
        routes,
        "recheck",
        (staging, request) ->
            acknowledgeStep(
                backups.recheckDocuments(
                    staging, getBackupNumber(request), decodeStates(request))));
    addStep(
        routes,
        "erased_ids",
        (staging, request) ->
            acknowledgeStep(
                backups.coverErasedIds(staging, getBackupNumber(request), decodeStates(request))));
    IndexSynchronizer synchronizer = queries.getDocumentService();
    addStep(
        routes,
        "indexes",
        (staging, request) ->
            acknowledgeStep(
                synchronizer.synchronize(
                    staging, new String(request.getBody(), StandardCharsets.UTF_8))));
    addStep(routes, "user", this::applyUserPurges);
    addStep(routes, "needed_chunks", this::findNeededChunks);
    addStep(routes, "chunk", this::storeChunk);
    addStep(
        routes,
        "heartbeat",
        (staging, _) ->
            acknowledgeStep(
                metadata.submit(
                    new MetadataCommand.SetDatabaseProperty(
                        staging.id(), RestoreRules.HEARTBEAT_PROPERTY, createRandomValue()))));
    addStep(routes, "freeze", (staging, _) -> acknowledgeStep(backups.freezeSurvivor(staging)));
    addStep(
        routes,
        "finish",
        (staging, request) ->
            acknowledgeStep(
                retention
                    .prepareDatabase(staging, getBackupNumber(request))
                    .thenCompose(_ -> backups.finishRestore(staging))));
    routes.add(
        HttpMethod.PUT,
        "/_restores/confirm",
        Access.SERVER_ADMIN,
        request -> acknowledgeStep(backups.confirmRestore(getDatabaseId(request))));
    addStep(routes, "abort", (staging, _) -> acknowledgeStep(backups.abortRestore(staging)));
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
            request -> {
              long id = getDatabaseId(request);
              ClusterMetadata cached = metadata.getCurrent();
              return (cached.version() >= id ? completedFuture(cached) : metadata.readLatest())
                  .thenCompose(
                      state -> step.apply(RestoreRules.getStagingDatabase(state, id), request));
            }));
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
              return createResponse(
                  BackupProtocol.HEADER,
                  new BackupProtocol.Header(
                      database.id(),
                      database.name(),
                      time,
                      database.hashKey(),
                      database.getShardCount(),
                      database.revsLimit(),
                      selectSettings(database.properties())));
            });
  }

  private CompletableFuture<Response> readStates(Request request) {
    DatabaseInfo database = getSource(request);
    int shard = request.getParameters().getInt("shard", 0, 0, database.getShardCount() - 1);
    return queries
        .readStates(database, shard, decodeBody(StateScan.Request.CODEC, request.getBody()))
        .thenApply(page -> createResponse(StateScan.Page.CODEC, page));
  }

  private CompletableFuture<Response> readChunk(Request request) {
    BackupProtocol.ChunkAddress address =
        decodeBody(BackupProtocol.CHUNK_ADDRESS, request.getBody());
    return backups
        .readChunk(getSource(request), address.owner(), address.chunkId())
        .thenApply(bytes -> Response.create(200, BINARY_CONTENT_TYPE, bytes));
  }

  /** Maps the target name of each unfinished restore to its id. */
  private CompletableFuture<Response> listRestores() {
    return metadata.readLatest().thenApply(BackupRoutes::describeRestores);
  }

  /**
   * Finishes the deletion of a backup's database. Its shards and its retained registry need not
   * wait for lost disks, because the operator has confirmed that the restore's registry file holds
   * every purge.
   */
  private CompletableFuture<Response> finishDeletions(Request request) {
    BackupProtocol.Header header = decodeBody(BackupProtocol.HEADER, request.getBody());
    MetadataCommand.BeginRestore command =
        new MetadataCommand.BeginRestore(
            getTargetName(request, header),
            header.shardCount(),
            header.hashKey(),
            header.revsLimit(),
            Map.of(),
            false);
    return acknowledgeStep(
        metadata
            .readLatest()
            .thenCompose(
                state -> {
                  RestoreRules.checkRestoreAfterDeletions(state, command);
                  return Futures.awaitAll(
                          DeletionRules.listRetained(state, header.hashKey()).stream()
                              .map(this::acceptLoss)
                              .toList())
                      .thenCompose(
                          _ ->
                              Futures.awaitAll(
                                  DeletionRules.listDeleting(state, header.hashKey()).stream()
                                      .map(this::finishDeletion)
                                      .toList()));
                }));
  }

  private static String getTargetName(Request request, BackupProtocol.Header header) {
    return Objects.requireNonNullElse(request.getParameters().findString("name"), header.name());
  }

  private CompletableFuture<Void> finishDeletion(DatabaseInfo deleting) {
    return acceptLoss(deleting)
        .thenCompose(_ -> retention.finishDeletion(deleting))
        .thenRun(() -> {})
        .exceptionally(
            failure -> {
              // Another node has finished it.
              DatabaseException.requireStatus(failure, 404);
              return null;
            });
  }

  private CompletableFuture<AcceptedLoss> acceptLoss(DatabaseInfo hidden) {
    return admin
        .acceptLoss(hidden.name(), true)
        .thenCompose(
            dryRun ->
                dryRun.shards().isEmpty()
                    ? completedFuture(dryRun)
                    : retention
                        .markRegistryIncomplete(hidden)
                        .thenCompose(_ -> admin.acceptLoss(hidden.name(), false)));
  }

  private CompletableFuture<Response> beginRestore(Request request) {
    BackupProtocol.Header header = decodeBody(BackupProtocol.HEADER, request.getBody());
    String name = getTargetName(request, header);
    boolean replacesSurvivor = request.getParameters().getBoolean("replace", false);
    // Without a survivor, a node may still hold the deleted database that the backup was taken of.
    return (replacesSurvivor
            ? backups.checkMembers()
            : RestoreRules.trackDatabase(metadata, header.databaseId(), header.shardCount()))
        .thenCompose(_ -> metadata.readLatest())
        .thenCompose(
            state -> {
              Map<String, String> settings = selectSettings(header.properties());
              settings.put(RestoreRules.INSTANCE_PROPERTY, createRandomValue());
              DatabaseInfo survivor = RestoreRules.findSurvivor(state, header.hashKey());
              if (survivor != null) {
                settings.put(RestoreRules.REPLACED_PROPERTY, Long.toString(survivor.id()));
                // Rights that were revoked since the backup stay revoked.
                settings.compute(
                    SecurityObject.PROPERTY_NAME, (key, _) -> survivor.properties().get(key));
              }
              return metadata.submit(
                  new MetadataCommand.BeginRestore(
                      name,
                      header.shardCount(),
                      header.hashKey(),
                      header.revsLimit(),
                      settings,
                      replacesSurvivor));
            })
        .thenCompose(
            state ->
                retention
                    .mergeRetainedRegistries(state, RestoreRules.getStagingDatabase(state, name))
                    .thenApply(_ -> describeRestores(state)));
  }

  private CompletableFuture<Response> applyUserPurges(DatabaseInfo staging, Request request) {
    Document backupState = decodeBody(BackupProtocol.DOCUMENT, request.getBody());
    return acknowledgeStep(
        queries
            .getDocumentService()
            .read(staging, backupState.id(), true)
            .thenCompose(
                restored -> {
                  Document user =
                      UserDeletions.applyRestoredPurges(backupState, restored, staging.revsLimit());
                  return backups.storeDocuments(
                      staging, user.equals(restored) ? List.of() : List.of(user));
                }));
  }

  private CompletableFuture<Response> findNeededChunks(DatabaseInfo staging, Request request) {
    return backups
        .findNeededChunks(
            staging,
            getBackupNumber(request),
            decodeBody(BackupProtocol.DOCUMENT, request.getBody()))
        .thenApply(ids -> createResponse(BackupProtocol.CHUNK_IDS, ids));
  }

  private CompletableFuture<Response> storeChunk(DatabaseInfo staging, Request request) {
    BackupProtocol.Chunk chunk = decodeBody(BackupProtocol.CHUNK, request.getBody());
    return acknowledgeStep(backups.storeChunk(staging, chunk.owner(), chunk.bytes()));
  }

  /** Keeps a scan from continuing on another database of the same name. */
  private static DatabaseInfo getSource(Request request) {
    if (request.getDatabase().id() != getDatabaseId(request)) {
      throw DatabaseException.createNotFound("The database was deleted or replaced.");
    }
    return request.getDatabase();
  }

  private static List<Document> decodeStates(Request request) {
    return decodeBody(StateScan.DOCUMENTS, request.getBody());
  }

  private static String createRandomValue() {
    return "\"" + UUID.randomUUID() + "\"";
  }

  private static int getBackupNumber(Request request) {
    return request.getParameters().getInt("backup_number", 0, 0, Integer.MAX_VALUE);
  }

  private static long getDatabaseId(Request request) {
    return request.getParameters().getLong("id", 0, 0, Long.MAX_VALUE);
  }

  private static Map<String, String> selectSettings(Map<String, String> properties) {
    Map<String, String> settings = new TreeMap<>(properties);
    settings.keySet().retainAll(SETTINGS);
    return settings;
  }

  private static Response describeRestores(ClusterMetadata state) {
    Map<String, Long> idsByName = new TreeMap<>();
    RestoreRules.listStagingDatabases(state)
        .forEach(staging -> idsByName.put(RestoreRules.getTargetName(staging), staging.id()));
    return Response.serializeJson(200, idsByName);
  }

  private static CompletableFuture<Response> acknowledgeStep(CompletableFuture<?> step) {
    return step.thenApply(_ -> Response.createOk(200));
  }

  private static <T> Response createResponse(Codec<T> codec, T value) {
    return Response.create(200, BINARY_CONTENT_TYPE, BackupProtocol.encodeBody(codec, value));
  }
}
