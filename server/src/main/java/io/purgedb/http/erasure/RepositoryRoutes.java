package io.purgedb.http.erasure;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.netty.handler.codec.http.HttpMethod;
import io.purgedb.admin.AdminJson;
import io.purgedb.cluster.AcceptedLosses;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.LinkRules;
import io.purgedb.cluster.MetadataCommand;
import io.purgedb.cluster.MetadataService;
import io.purgedb.cluster.RepositoryProperties;
import io.purgedb.cluster.RepositoryProperties.Repository;
import io.purgedb.cluster.lifecycle.DatabaseState;
import io.purgedb.http.Access;
import io.purgedb.http.Request;
import io.purgedb.http.Response;
import io.purgedb.http.RouteTable;
import io.purgedb.model.DatabaseException;
import io.purgedb.runtime.Futures;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** Lists, registers and removes the backup repositories that receipts name. */
public final class RepositoryRoutes {
  /**
   * The identity of a database's cluster, and the repositories that it lists.
   *
   * @param linkId the same for a primary and its standby, or null without a link
   * @param linkTerm the number of promotions that the database knows, or null without a link
   * @param isRestored whether the database was filled from a backup
   * @param lossMarker see {@link AcceptedLosses#getMarker}
   */
  public record Listing(
      String clusterId,
      @Nullable String linkId,
      @Nullable Long linkTerm,
      LinkRules.@Nullable FormerLink formerLink,
      boolean isRestored,
      @Nullable String lossMarker,
      List<Repository> repositories) {}

  private static final String PATH = "/{db}/_backup/repository";
  private static final int MAX_LOCATION_BYTES = 512;
  private static final int MAX_ENTRY_COUNT = 64;

  /** The command may have read its time from another node. */
  private static final Duration MAX_CLOCK_SKEW = Duration.ofMinutes(5);

  private final MetadataService metadata;

  /** Concurrent additions would all pass the check of {@link #MAX_ENTRY_COUNT}. */
  private final AtomicBoolean isRegistering = new AtomicBoolean();

  RepositoryRoutes(MetadataService metadata) {
    this.metadata = metadata;
  }

  void addTo(RouteTable routes) {
    routes.add(HttpMethod.GET, PATH, Access.BACKUP, this::listRepositories);
    routes.add(HttpMethod.PUT, PATH, Access.BACKUP, this::registerRepository);
    routes.add(HttpMethod.DELETE, PATH, Access.SERVER_ADMIN, this::removeRepository);
  }

  /** Returns the parameter {@code time}, an epoch second that must not be in the future. */
  static String parseTime(Request request) {
    long maxTime = Instant.now().plus(MAX_CLOCK_SKEW).getEpochSecond();
    return Long.toString(request.getParameters().getLong("time", 0, 0, maxTime));
  }

  private CompletableFuture<Response> listRepositories(Request request) {
    return metadata
        .readLatest()
        .thenApply(
            state -> {
              DatabaseInfo database = state.getCurrentState(request.getDatabase());
              Listing listing =
                  new Listing(
                      state.clusterId(),
                      database.getState() instanceof DatabaseState.Linked link
                          ? link.linkId()
                          : null,
                      database.getState() instanceof DatabaseState.Linked link ? link.term() : null,
                      LinkRules.findFormerLink(database),
                      database.lifecycle().isRestored(),
                      AcceptedLosses.getMarker(database),
                      RepositoryProperties.listRepositories(database));
              return Response.serializeJson(200, AdminJson.MAPPER.valueToTree(listing));
            });
  }

  private CompletableFuture<Response> registerRepository(Request request) {
    String location = request.getParameters().findString("location");
    String id = parseId(request);
    String time = parseTime(request);
    if (location == null
        || location.getBytes(UTF_8).length > MAX_LOCATION_BYTES
        || location.chars().anyMatch(Character::isISOControl)) {
      throw DatabaseException.createBadRequest(
          "`location` is required, with at most %d bytes and no control character."
              .formatted(MAX_LOCATION_BYTES));
    }
    if (!isRegistering.compareAndSet(false, true)) {
      throw DatabaseException.createUnavailable("The node is registering another repository.");
    }
    return completedFuture(metadata)
        .thenCompose(MetadataService::readLatest)
        .thenCompose(
            state -> {
              DatabaseInfo database = state.getCurrentState(request.getDatabase());
              return setProperty(database, selectName(database, location, id), time);
            })
        .whenComplete((_, _) -> isRegistering.set(false))
        .thenApply(_ -> Response.createOk(200));
  }

  /** At the limit, a repository that has moved keeps its former location. */
  private static String selectName(DatabaseInfo database, String location, @Nullable String id) {
    String name = RepositoryProperties.formatName(location, id);
    Map<String, Repository> entries = RepositoryProperties.parseEntries(database);
    if (entries.containsKey(name) || entries.size() < MAX_ENTRY_COUNT) {
      return name;
    }
    return entries.entrySet().stream()
        .filter(entry -> id != null && id.equals(entry.getValue().id()))
        .map(Map.Entry::getKey)
        .findFirst()
        .orElseThrow(
            () ->
                DatabaseException.createConflict(
                    "The database has its limit of %d repository locations. Remove one with DELETE /{db}/_backup/repository."
                        .formatted(MAX_ENTRY_COUNT)));
  }

  private CompletableFuture<Response> removeRepository(Request request) {
    String location = request.getParameters().findString("location");
    String id = parseId(request);
    if (location == null && id == null) {
      throw DatabaseException.createBadRequest("The parameter `location` or `id` is required.");
    }
    return metadata
        .readLatest()
        .thenCompose(
            state -> {
              DatabaseInfo database = state.getCurrentState(request.getDatabase());
              return Futures.runInSequence(
                  listRemovedNames(database, location, id),
                  name -> setProperty(database, name, null));
            })
        .thenApply(_ -> Response.createOk(200));
  }

  /** Returns the names of all entries of one repository. */
  private static List<String> listRemovedNames(
      DatabaseInfo database, @Nullable String location, @Nullable String id) {
    List<Repository> matches =
        RepositoryProperties.listRepositories(database).stream()
            .filter(
                listed ->
                    id != null
                        ? id.equals(listed.id())
                        : listed.location().equals(location)
                            || (listed.location() + "/").equals(location))
            .toList();
    if (matches.stream().filter(match -> match.id() != null).count() > 1) {
      throw DatabaseException.createBadRequest(
          "Several repositories have this `location`. Name one with the parameter `id`.");
    }
    return RepositoryProperties.parseEntries(database).entrySet().stream()
        .filter(entry -> matches.stream().anyMatch(entry.getValue()::isSameRepository))
        .map(Map.Entry::getKey)
        .toList();
  }

  private CompletableFuture<?> setProperty(
      DatabaseInfo database, String name, @Nullable String value) {
    return metadata.submit(new MetadataCommand.SetDatabaseProperty(database.id(), name, value));
  }

  private static @Nullable String parseId(Request request) {
    String id = request.getParameters().findString("id");
    if (id != null && !id.matches(RepositoryProperties.ID_PATTERN)) {
      throw DatabaseException.createBadRequest("`id` must be the id of a repository.");
    }
    return id;
  }
}
