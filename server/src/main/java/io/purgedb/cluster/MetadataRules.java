package io.purgedb.cluster;

import io.purgedb.cluster.MetadataCommand.AdvanceMoves;
import io.purgedb.cluster.MetadataCommand.ChangeNodes;
import io.purgedb.cluster.MetadataCommand.ConfirmErasure;
import io.purgedb.cluster.MetadataCommand.CreateDatabase;
import io.purgedb.cluster.MetadataCommand.DeleteDatabase;
import io.purgedb.cluster.MetadataCommand.SetClusterProperty;
import io.purgedb.cluster.MetadataCommand.SetDatabaseProperty;
import io.purgedb.cluster.MetadataCommand.SetIndexes;
import io.purgedb.cluster.MetadataCommand.SetRevsLimit;
import io.purgedb.cluster.MetadataCommand.SetVoters;
import io.purgedb.cluster.lifecycle.DatabaseLifecycle;
import io.purgedb.cluster.migration.LegacyLifecycles;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.FeatureLevels;
import io.purgedb.model.Routing;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The effect of each {@link MetadataCommand}. Every voter evaluates these functions, so they are
 * pure, and a changed result must depend on a new feature level of the state.
 */
final class MetadataRules {
  static final int HASH_KEY_BYTES = Routing.RANDOM_BYTES;
  static final int MAX_SHARD_COUNT = 1024;

  static final int DEFAULT_REVS_LIMIT = 1000;
  private static final int MAX_NAME_LENGTH = 238;
  private static final int MAX_CONSUMER_COUNT = 32;

  /** An index id is the version that created it times this limit, plus its index in the command. */
  private static final int MAX_INDEX_COUNT = 1000;

  private static final String INDEXES_VERSION = DatabaseProperty.INDEXES_VERSION.getPropertyName();

  private static final Pattern DATABASE_NAME =
      Pattern.compile("[a-z][a-z0-9_$()+/-]*|_users|_replicator|_global_changes");

  private MetadataRules() {}

  /** Returns a state without databases. */
  static ClusterMetadata createEmpty(long version, String clusterId, Collection<NodeInfo> nodes) {
    SortedMap<Integer, NodeInfo> nodesById = new TreeMap<>();
    nodes.forEach(node -> nodesById.put(node.id(), node));
    return new ClusterMetadata(
        version,
        clusterId,
        0,
        Collections.unmodifiableSortedMap(nodesById),
        List.of(),
        Collections.emptySortedMap(),
        Collections.emptySortedMap(),
        MetadataHistory.INITIAL_TIMELINES,
        Map.of());
  }

  /** Returns version 1 of a cluster that starts at {@code featureLevel}. */
  static ClusterMetadata createFirstVersion(
      String clusterId, Collection<NodeInfo> nodes, int featureLevel) {
    ClusterMetadata empty = createEmpty(0, clusterId, nodes);
    return createNext(
        empty,
        empty.databases(),
        featureLevel == FeatureLevels.FIRST_LEVEL
            ? Map.of()
            : Map.of(ClusterMetadata.FEATURE_LEVEL_PROPERTY, Integer.toString(featureLevel)));
  }

  /**
   * Returns the next version of {@code state}, or throws a {@link DatabaseException}.
   *
   * @param hashKey the key of the database that {@code command} may create
   */
  static ClusterMetadata apply(ClusterMetadata state, MetadataCommand command, byte[] hashKey) {
    MetadataLimits.checkCommand(command);
    ClusterMetadata next = computeNext(state, command, hashKey);
    MetadataLimits.checkChange(state, command, next);
    MetadataCommand applied =
        command instanceof MetadataCommand.Conditional conditional
            ? conditional.command()
            : command;
    return applied instanceof ChangeNodes || applied instanceof AdvanceMoves
        ? TopologyRules.startIndirectMoves(next)
        : next;
  }

  /** Like {@link #apply}, for a command that a release up to 0.3.0 logged. */
  static ClusterMetadata applyLegacy(
      ClusterMetadata state, MetadataCommand command, byte[] hashKey) {
    MetadataLimits.checkCommand(command);
    ClusterMetadata next = computeNext(state, command, hashKey);
    MetadataLimits.checkLegacyChange(command, next);
    return next;
  }

  /** Returns the next version of {@code state} with the same content. */
  static ClusterMetadata incrementVersion(ClusterMetadata state) {
    return createNext(state, state.databases(), state.properties());
  }

  /**
   * Returns {@code state} as if each index from after {@code forkVersion} were {@code
   * versionOffset} versions newer.
   */
  static ClusterMetadata renumberIndexes(
      ClusterMetadata state, long forkVersion, long versionOffset) {
    ClusterMetadata next = state;
    for (DatabaseInfo database : state.databases().values()) {
      List<IndexDefinition> indexes =
          database.indexes().stream()
              .map(
                  index ->
                      index.id() / MAX_INDEX_COUNT > forkVersion
                          ? index.withId(index.id() + versionOffset * MAX_INDEX_COUNT)
                          : index)
              .toList();
      if (!indexes.equals(database.indexes())) {
        next = updateDatabase(next, database, database.revsLimit(), indexes, database.properties());
      }
    }
    return next.withVersion(state.version());
  }

  private static ClusterMetadata computeNext(
      ClusterMetadata state, MetadataCommand command, byte[] hashKey) {
    return switch (command) {
      case MetadataCommand.Conditional conditional -> applyConditional(state, conditional, hashKey);
      case CreateDatabase create -> createDatabase(state, create, hashKey);
      case DeleteDatabase(String name) -> {
        DatabaseInfo database = state.databases().get(name);
        if (database == null) {
          throw createNoDatabaseError();
        }
        if (state.hasFeatureLevel(FeatureLevels.LEVEL_6)) {
          DeletionRules.checkRemovable(database);
        } else {
          LegalHoldRules.checkDeletable(database);
        }
        yield removeDatabases(state, state.databases().withoutName(name));
      }
      case MetadataCommand.BeginDeletion(String name) ->
          createNext(state, DeletionRules.beginDeletion(state, name), state.properties());
      case MetadataCommand.RetainRegistry(long databaseId) ->
          putDatabase(state, DeletionRules.getOrCreateRetained(state, databaseId));
      case MetadataCommand.FinishDeletion(long databaseId) ->
          finishDeletion(state, getDatabase(state, databaseId));
      case MetadataCommand.TrackDatabase(long databaseId) ->
          trackDatabase(state, getDatabase(state, databaseId));
      case MetadataCommand.SetConsumer set -> setConsumer(state, set);
      case MetadataCommand.BeginRestore begin ->
          putDatabase(state, RestoreRules.createStagingDatabase(state, begin));
      case MetadataCommand.SetDatabaseState set -> setDatabaseState(state, set);
      case MetadataCommand.RevokeLeases _ -> incrementVersion(state);
      case MetadataCommand.CreateStandby create ->
          putSuccessor(state, LinkRules.createStandby(state, create));
      case MetadataCommand.ChangeLink change -> {
        ClusterMetadata next =
            removeDatabases(
                state, state.databases().withDatabase(LinkRules.changeLink(state, change)));
        MetadataCommand setting = change.setting();
        yield setting == null
            ? next
            : computeNext(next.withVersion(state.version()), setting, hashKey);
      }
      case MetadataCommand.FinishRestore(long databaseId) ->
          removeDatabases(state, RestoreRules.renameStagingDatabase(state, databaseId));
      case SetRevsLimit(long databaseId, int revsLimit) -> {
        DatabaseInfo database = getDatabase(state, databaseId);
        checkRange("revs_limit", revsLimit, 1, Integer.MAX_VALUE);
        yield updateDatabase(state, database, revsLimit, database.indexes(), database.properties());
      }
      case SetDatabaseProperty set -> {
        DatabaseInfo database = getDatabase(state, set.databaseId());
        if (set.name().equals(INDEXES_VERSION)) {
          throw DatabaseException.createBadRequest(INDEXES_VERSION + " is a reserved property.");
        }
        if (state.hasFeatureLevel(FeatureLevels.LEVEL_6)) {
          DatabaseProperty.checkDeclared(set.name());
        }
        Map<String, String> properties =
            LegalHoldRules.changesHold(set)
                ? LegalHoldRules.applyChange(state, set)
                : replaceEntry(database.properties(), set.name(), set.value());
        yield updateDatabase(state, database, database.revsLimit(), database.indexes(), properties);
      }
      case SetClusterProperty set -> {
        if (!Objects.equals(state.properties().get(set.name()), set.expectedValue())) {
          throw DatabaseException.createConflict();
        }
        ClusterMetadata next =
            createNext(
                state,
                state.databases(),
                replaceEntry(state.properties(), set.name(), set.value()));
        yield PendingLosses.applyRecords(
            set,
            createNext(state, state.databases(), UnconfirmedDeclarations.addRecords(state, next)));
      }
      case SetIndexes set -> setIndexes(state, set);
      case MetadataCommand.AdvanceIndexReplacement advance -> {
        DatabaseInfo database = getDatabase(state, advance.databaseId());
        List<IndexDefinition> indexes =
            IndexReplacements.advanceReplacement(database.indexes(), advance);
        yield updateDatabase(state, database, database.revsLimit(), indexes, database.properties());
      }
      case ChangeNodes change -> new TopologyRules(state).changeNodes(change);
      case AdvanceMoves advance -> new TopologyRules(state).advanceMoves(advance);
      case SetVoters set -> new TopologyRules(state).setVoters(set);
      case ConfirmErasure(int nodeId) -> new TopologyRules(state).confirmErasure(nodeId);
    };
  }

  private static ClusterMetadata applyConditional(
      ClusterMetadata state, MetadataCommand.Conditional conditional, byte[] hashKey) {
    // The command's own errors, such as 404, take precedence.
    ClusterMetadata next = computeNext(state, conditional.command(), hashKey);
    Preconditions.checkTarget(state, conditional);
    return Preconditions.findSettingChange(next, conditional.command())
        .map(
            change -> {
              DatabaseInfo database = change.database();
              // A setting that arrives after a demotion would not reach the new primary.
              LinkRules.checkNotStandby(state, database.getPublicName());
              Map<String, String> properties =
                  replaceEntry(
                      database.properties(),
                      change.versionProperty(),
                      Long.toString(next.version()));
              return updateDatabase(
                  state, database, database.revsLimit(), database.indexes(), properties);
            })
        .orElse(next);
  }

  private static ClusterMetadata createDatabase(
      ClusterMetadata state, CreateDatabase command, byte[] hashKey) {
    String name = command.name();
    checkName(name);
    checkRange("q", command.shardCount(), 1, MAX_SHARD_COUNT);
    if (state.databases().containsKey(name)) {
      throw new DatabaseException(
          412, "file_exists", "The database could not be created, the file already exists.");
    }
    DeletionRules.checkNotDeleting(state, name);
    LinkRules.checkNotStandby(state, name);
    DatabaseInfo retained = DeletionRules.findRetained(state, name);
    if (retained != null && DeletionRules.inheritsRegistry(state, retained, command)) {
      return createNext(state, DeletionRules.inheritRegistry(state, retained), state.properties());
    }
    // The access log has hashed ids with the secret. The new salt makes this another database.
    byte[] randomBytes =
        retained == null ? hashKey : Routing.copySecret(retained.hashKey(), hashKey);
    DatabaseInfo created =
        placeDatabase(
            state,
            name,
            command.shardCount(),
            Routing.createHashKey(randomBytes, command.isPartitioned()),
            DEFAULT_REVS_LIMIT,
            PropertyTransfer.DELETION.selectProperties(
                retained == null ? Map.of() : retained.properties()),
            DatabaseLifecycle.CREATED);
    return putSuccessor(state, created);
  }

  /** Also drops the retained registry of the same name, which must be empty. */
  private static ClusterMetadata putSuccessor(ClusterMetadata state, DatabaseInfo database) {
    DatabaseInfo retained = DeletionRules.findRetained(state, database.getPublicName());
    return retained == null
        ? putDatabase(state, database)
        : removeDatabases(
            state, state.databases().withoutName(retained.name()).withDatabase(database));
  }

  /** Returns a database that the next version of {@code state} creates. */
  static DatabaseInfo placeDatabase(
      ClusterMetadata state,
      String name,
      int shardCount,
      byte[] hashKey,
      int revsLimit,
      Map<String, String> properties,
      DatabaseLifecycle lifecycle) {
    return new DatabaseInfo(
        state.version() + 1,
        lifecycle.state().getNamePrefix() + name,
        hashKey,
        Placement.placeShards(state, shardCount),
        Collections.nCopies(shardCount, 0),
        Collections.emptySortedMap(),
        revsLimit,
        List.of(),
        properties,
        lifecycle);
  }

  private static ClusterMetadata setDatabaseState(
      ClusterMetadata state, MetadataCommand.SetDatabaseState command) {
    DatabaseInfo database = state.getDatabase(command.databaseId());
    if (!database.getState().canChangeTo(command.state())) {
      throw DatabaseException.createConflict(
          "The database `%s` is in the state %s.".formatted(database.name(), database.getState()));
    }
    DatabaseLifecycle lifecycle =
        database.lifecycle().withState(command.state(), state.version() + 1);
    return putDatabase(
        state, database.withLifecycle(lifecycle, database.indexes(), database.properties()));
  }

  static void checkName(String name) {
    if (name.length() > MAX_NAME_LENGTH || !DATABASE_NAME.matcher(name).matches()) {
      throw new DatabaseException(
          400,
          "illegal_database_name",
          "A database name starts with a lowercase letter (a-z), continues with lowercase letters,"
              + " digits or the characters _ $ ( ) + - /, and has at most "
              + MAX_NAME_LENGTH
              + " characters.");
    }
  }

  /** The unfinished erasure orders of a retained registry must wait for the dropped files. */
  private static ClusterMetadata finishDeletion(ClusterMetadata state, DatabaseInfo deleting) {
    ClusterMetadata next = removeDatabases(state, DeletionRules.finishDeletion(state, deleting));
    if (DeletionRules.findRetained(state, deleting.getPublicName()) == null) {
      return next;
    }
    return trackDatabase(next, deleting).withVersion(next.version());
  }

  private static ClusterMetadata trackDatabase(ClusterMetadata state, DatabaseInfo database) {
    Map<String, String> properties =
        replaceEntry(
            state.properties(),
            RestoreRules.TRACKED_PREFIX + database.id(),
            Integer.toString(database.getShardCount()));
    return createNext(state, state.databases(), properties);
  }

  private static ClusterMetadata setConsumer(
      ClusterMetadata state, MetadataCommand.SetConsumer command) {
    DatabaseInfo database = getDatabase(state, command.databaseId());
    String prefix = MetadataCommand.SetConsumer.PROPERTY_PREFIX;
    String token = Long.toString(command.token());
    SortedMap<String, String> properties = new TreeMap<>(database.properties());
    if (!command.isRegistered()) {
      properties.remove(prefix + command.name(), token);
    } else if (properties.putIfAbsent(prefix + command.name(), token) != null) {
      throw new DatabaseException(412, "file_exists", "The consumer is already registered.");
    } else if (properties.keySet().stream().filter(name -> name.startsWith(prefix)).count()
        > MAX_CONSUMER_COUNT) {
      throw DatabaseException.createBadRequest(
          "A database has at most " + MAX_CONSUMER_COUNT + " purge consumers.");
    }
    return updateDatabase(
        state,
        database,
        database.revsLimit(),
        database.indexes(),
        Collections.unmodifiableSortedMap(properties));
  }

  private static ClusterMetadata removeDatabases(
      ClusterMetadata state, Map<String, DatabaseInfo> remaining) {
    return state.isTopologyStable()
        ? createNext(state, remaining, state.properties())
        : new TopologyRules(state, remaining).continueRebalancing();
  }

  private static ClusterMetadata setIndexes(ClusterMetadata state, SetIndexes command) {
    DatabaseInfo database = getDatabase(state, command.databaseId());
    Map<String, String> properties = IndexVersions.raiseVersions(state, database, command);
    checkRange("The number of indexes", command.indexes().size(), 0, MAX_INDEX_COUNT);
    if (command.indexes().stream().map(index -> index.type() + index.name()).distinct().count()
        < command.indexes().size()) {
      throw DatabaseException.createBadRequest("Two indexes have the same type and name.");
    }
    long version = state.version() + 1;
    String owner = command.designDocumentId();
    List<IndexDefinition> indexes = new ArrayList<>(database.indexes());
    indexes.removeIf(index -> index.designDocumentId().equals(owner));
    long nextId = version * MAX_INDEX_COUNT;
    boolean keepsPredecessors =
        state.hasFeatureLevel(FeatureLevels.LEVEL_7) && database.getState().isServing();
    for (IndexDefinition requested : command.indexes()) {
      indexes.addAll(
          IndexReplacements.defineIndex(
              database.indexes(), copyIndex(requested, nextId++, owner), keepsPredecessors));
    }
    return updateDatabase(state, database, database.revsLimit(), List.copyOf(indexes), properties);
  }

  private static IndexDefinition copyIndex(IndexDefinition index, long id, String owner) {
    return new IndexDefinition(
        id, owner, index.name(), index.type(), List.copyOf(index.fields()), index.textOptions());
  }

  static DatabaseInfo getDatabase(ClusterMetadata state, long databaseId) {
    return state.getDatabase(databaseId);
  }

  static Optional<DatabaseInfo> findDatabase(ClusterMetadata state, long databaseId) {
    return state.findDatabase(databaseId);
  }

  private static ClusterMetadata updateDatabase(
      ClusterMetadata state,
      DatabaseInfo database,
      int revsLimit,
      List<IndexDefinition> indexes,
      Map<String, String> properties) {
    return putDatabase(
        state,
        new DatabaseInfo(
            database.id(),
            database.name(),
            database.hashKey(),
            database.placement(),
            database.generations(),
            database.moves(),
            revsLimit,
            indexes,
            LegacyLifecycles.removeProperties(properties),
            LegacyLifecycles.applyProperties(database.lifecycle(), properties)));
  }

  private static ClusterMetadata putDatabase(ClusterMetadata state, DatabaseInfo database) {
    return createNext(state, state.databases().withDatabase(database), state.properties());
  }

  private static ClusterMetadata createNext(
      ClusterMetadata state, Map<String, DatabaseInfo> databases, Map<String, String> properties) {
    return new ClusterMetadata(
        state.version() + 1,
        state.clusterId(),
        state.voterEpoch(),
        state.nodes(),
        state.removedNodeIds(),
        databases,
        properties,
        state.timelines(),
        state.voterTokens());
  }

  private static <V> SortedMap<String, V> replaceEntry(
      Map<String, V> map, String key, @Nullable V value) {
    SortedMap<String, V> copy = new TreeMap<>(map);
    if (value == null) {
      copy.remove(key);
    } else {
      copy.put(key, value);
    }
    return Collections.unmodifiableSortedMap(copy);
  }

  static void checkRange(String name, int value, int min, int max) {
    if (value < min || value > max) {
      throw DatabaseException.createBadRequest(
          name + " is " + value + ", but must be from " + min + " to " + max + ".");
    }
  }

  private static DatabaseException createNoDatabaseError() {
    return DatabaseException.createNotFound("Database does not exist.");
  }
}
