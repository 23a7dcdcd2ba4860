package io.purgedb.http;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.netty.handler.codec.http.HttpMethod;
import io.purgedb.cluster.ClusterMetadata;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.DeletionRules;
import io.purgedb.cluster.LinkRules;
import io.purgedb.cluster.LostQuorums;
import io.purgedb.cluster.MetadataCommand;
import io.purgedb.cluster.MetadataService;
import io.purgedb.cluster.NameLookup;
import io.purgedb.cluster.Placement;
import io.purgedb.cluster.Preconditions;
import io.purgedb.cluster.RestoreRules;
import io.purgedb.model.DatabaseException;
import io.purgedb.runtime.scheduler.CpuBudget;
import io.purgedb.runtime.scheduler.TenantIds;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The routes that create and delete databases. */
public final class DatabaseRoutes {
  private static final Logger LOGGER = LoggerFactory.getLogger(DatabaseRoutes.class);
  private static final int DEFAULT_SHARD_COUNT = 8;
  private static final String ERASE_REGISTRY = "erase_registry";

  /** PouchDB adds a trailing slash, and a proxy may add the scheme and authority. */
  private static final Pattern DELETION_TARGET =
      Pattern.compile("(\\w+://[^/]+)?/[^/?#]+/?(\\?(" + ERASE_REGISTRY + "=\\w*)?)?");

  /** A deletion that takes longer is answered with 202, and continues. */
  private static final long DELETION_TIMEOUT_SECONDS = 15;

  private static final int MAX_DELETION_ATTEMPT_COUNT = 8;
  private static final long DELETION_RETRY_DELAY_MILLIS = 500;

  /** The CPU time of a node for the metadata, and for the new copies and their indexes. */
  private static final long CREATION_NANOS_PER_NODE = TimeUnit.MILLISECONDS.toNanos(10);

  private final MetadataService metadata;
  private final Function<DatabaseInfo, CompletableFuture<?>> deletionFinisher;
  private final Function<DatabaseInfo, CompletableFuture<?>> registryPreparer;

  /**
   * Creates the routes.
   *
   * @param deletionFinisher performs the steps of {@link DeletionRules} after the first
   * @param registryPreparer prepares a retained registry for serving as a new database
   */
  public DatabaseRoutes(
      MetadataService metadata,
      Function<DatabaseInfo, CompletableFuture<?>> deletionFinisher,
      Function<DatabaseInfo, CompletableFuture<?>> registryPreparer) {
    this.registryPreparer = registryPreparer;
    this.metadata = metadata;
    this.deletionFinisher = deletionFinisher;
  }

  public void addTo(RouteTable routes) {
    routes.add(HttpMethod.PUT, "/{name}", Access.SERVER_ADMIN, this::createDatabase);
    routes.add(HttpMethod.DELETE, "/{name}", Access.SERVER_ADMIN, this::deleteDatabase);
  }

  private CompletableFuture<Response> createDatabase(Request request) {
    Parameters parameters = request.getParameters();
    boolean isPartitioned = parameters.getBoolean("partitioned", false);
    String name = request.getSegments().getFirst();
    if (isPartitioned && name.startsWith("_")) {
      throw DatabaseException.createBadRequest("A system database cannot be partitioned.");
    }
    if (new JsonScanner(request.getBody()).peekByte() >= 0
        && !Json.parse(request.getBody()).isEmpty()) {
      throw DatabaseException.createBadRequest(
          "The creation of a database takes query parameters, and no body.");
    }
    parameters.getChoice("engine", List.of("couch"));
    if (parameters.findString("placement") != null) {
      throw DatabaseException.createBadRequest(
          "`placement` is not supported; copies are spread over all zones.");
    }
    return awaitCpuBalance(request)
        .thenCompose(_ -> metadata.readLatest())
        .thenCompose(
            cluster -> {
              int copyCount = Placement.getCopyCount(cluster.nodes().size());
              if (parameters.getInt("n", copyCount, 1, Integer.MAX_VALUE) != copyCount) {
                throw DatabaseException.createBadRequest(
                    "`n` must be " + copyCount + " on this cluster.");
              }
              DeletionRules.checkNotDeleting(cluster, name);
              DatabaseInfo retained = DeletionRules.findRetained(cluster, name);
              int defaultCount = retained != null ? retained.getShardCount() : DEFAULT_SHARD_COUNT;
              int shardCount = parameters.getInt("q", defaultCount, 1, Integer.MAX_VALUE);
              CompletableFuture<?> preparation =
                  retained != null && !DeletionRules.isEmptyRegistry(retained)
                      ? registryPreparer.apply(retained)
                      : completedFuture(null);
              return preparation.thenCompose(
                  _ ->
                      metadata.submit(
                          new MetadataCommand.CreateDatabase(name, shardCount, isPartitioned)));
            })
        .thenApply(_ -> Response.createOk(201));
  }

  /** Every node may coordinate creations, so each pays for the work of all. */
  private CompletableFuture<?> awaitCpuBalance(Request request) {
    return request
        .getResources()
        .awaitCpuBalance(
            new CpuBudget.AccountId(CpuBudget.Purpose.METADATA_CHANGE, TenantIds.NO_DATABASE),
            CREATION_NANOS_PER_NODE * metadata.getCurrent().nodes().size());
  }

  private CompletableFuture<Response> deleteDatabase(Request request) {
    checkUnambiguous(request);
    String name = request.getSegments().getFirst();

    if (request.getParameters().getBoolean(ERASE_REGISTRY, false)) {
      ClusterMetadata observed = metadata.getCurrent();
      return metadata
          .readLatest()
          .thenCompose(state -> eraseDatabase(observed, state, name))
          .thenApply(_ -> Response.createOk(200));
    }
    return metadata
        .submit(new MetadataCommand.BeginDeletion(name))
        .exceptionallyCompose(failure -> explainMissingDatabase(name, failure))
        .thenCompose(state -> finishDeletion(DeletionRules.findDeleting(state, name)))
        .exceptionallyCompose(
            // The deletion has begun, and cannot finish while lost nodes may have a lease.
            failure ->
                LostQuorums.isFencePending(failure)
                    ? completedFuture(false)
                    : CompletableFuture.failedFuture(failure))
        .thenApply(isFinished -> Response.createOk(isFinished ? 200 : 202));
  }

  /** Fails with {@code failure}, or with status 503 if that is a 404 for a standby. */
  private CompletableFuture<ClusterMetadata> explainMissingDatabase(
      String name, Throwable failure) {
    DatabaseException.requireStatus(failure, 404);
    return metadata
        .readLatest()
        .thenCompose(
            state -> {
              LinkRules.checkNotStandby(state, name);
              return CompletableFuture.failedFuture(failure);
            });
  }

  /** Returns whether the deletion has finished. Otherwise a node resumes it. */
  private CompletableFuture<Boolean> finishDeletion(@Nullable DatabaseInfo deleting) {
    return deleting == null
        ? completedFuture(true)
        : attemptDeletion(deleting, 1)
            .completeOnTimeout(false, DELETION_TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }

  /** A failure may be transient, or mean that another node has finished the deletion. */
  private CompletableFuture<Boolean> attemptDeletion(DatabaseInfo deleting, int attemptNumber) {
    return deletionFinisher
        .apply(deleting)
        .thenApply(_ -> true)
        .exceptionallyCompose(
            failure ->
                metadata
                    .readLatest()
                    .thenCompose(
                        state -> {
                          if (!state.databases().containsKey(deleting.name())) {
                            return completedFuture(true);
                          }
                          LOGGER.info(
                              "Attempt {} to delete database {} failed: {}",
                              attemptNumber,
                              deleting.id(),
                              DatabaseException.unwrap(failure).getMessage());
                          return attemptNumber == MAX_DELETION_ATTEMPT_COUNT
                              ? completedFuture(false)
                              : completedFuture(attemptNumber + 1)
                                  .thenComposeAsync(
                                      next -> attemptDeletion(deleting, next),
                                      CompletableFuture.delayedExecutor(
                                          DELETION_RETRY_DELAY_MILLIS, TimeUnit.MILLISECONDS));
                        }));
  }

  /**
   * Drops the database, its unfinished deletion and its retained registry.
   *
   * @param observed the state when the request arrived; a database created since is not dropped
   */
  private CompletableFuture<?> eraseDatabase(
      ClusterMetadata observed, ClusterMetadata state, String name) {
    LinkRules.checkNotStandby(state, name);
    DatabaseInfo database = NameLookup.lookUpName(state, name).database();
    if (database == null) {
      throw DatabaseException.createDatabaseNotFound();
    }
    DatabaseInfo observedRetained = DeletionRules.findRetained(observed, name);
    // A new database takes the id of the retained registry that it inherits.
    if (database.id() > observed.version()
        || (database.name().equals(name)
            && observedRetained != null
            && observedRetained.id() == database.id())) {
      throw Preconditions.createOutdatedError();
    }
    // The name stays reserved until no node serves the database.
    CompletableFuture<ClusterMetadata> closure =
        database.getState().isServing()
            ? metadata.submit(
                new MetadataCommand.Conditional(
                    database.id(), new MetadataCommand.BeginDeletion(name)))
            : completedFuture(state);
    return closure.thenCompose(next -> dropRemainder(next, database));
  }

  /** Drops what is left of {@code erased}, whose deletion job may be running concurrently. */
  private CompletableFuture<?> dropRemainder(ClusterMetadata state, DatabaseInfo erased) {
    NameLookup lookup = NameLookup.lookUpName(state, erased.getPublicName());
    DatabaseInfo remainder = lookup.database();
    if (remainder == null || !Arrays.equals(remainder.hashKey(), erased.hashKey())) {
      return completedFuture(null);
    }
    if (!(lookup instanceof NameLookup.Deleting || lookup instanceof NameLookup.Retained)) {
      throw Preconditions.createOutdatedError();
    }
    LOGGER.warn("The administrator erases the purge registry of database {}", remainder.id());
    return RestoreRules.dropDatabase(metadata, remainder)
        .exceptionallyCompose(
            failure -> {
              DatabaseException.requireStatus(failure, 404);
              return metadata.readLatest();
            })
        .thenCompose(next -> dropRemainder(next, erased));
  }

  /** A client that deletes a document sends these requests if its id or database name is empty. */
  static void checkUnambiguous(Request request) {
    if (request.getParameters().findString("rev") != null
        || request.findHeader("if-match") != null) {
      throw DatabaseException.createBadRequest(
          "A database has no revision. To delete a document, add its id to the path.");
    }
    if (request.getBody().length > 0 || !DELETION_TARGET.matcher(request.getTarget()).matches()) {
      throw DatabaseException.createBadRequest(
          "The deletion of a database takes no body, no empty path segment, and no parameter but"
              + " one `erase_registry`. To delete a document, add its id to the path.");
    }
  }
}
