package io.purgedb.cluster;

import static io.purgedb.cluster.SimulatedMetadataGroup.startGroup;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.cluster.MetadataCommand.AdvanceMoves;
import io.purgedb.cluster.MetadataCommand.BeginDeletion;
import io.purgedb.cluster.MetadataCommand.ChangeLink;
import io.purgedb.cluster.MetadataCommand.ChangeNodes;
import io.purgedb.cluster.MetadataCommand.Conditional;
import io.purgedb.cluster.MetadataCommand.ConfirmErasure;
import io.purgedb.cluster.MetadataCommand.CreateDatabase;
import io.purgedb.cluster.MetadataCommand.CreateStandby;
import io.purgedb.cluster.MetadataCommand.DeleteDatabase;
import io.purgedb.cluster.MetadataCommand.FinishDeletion;
import io.purgedb.cluster.MetadataCommand.FinishRestore;
import io.purgedb.cluster.MetadataCommand.RetainRegistry;
import io.purgedb.cluster.MetadataCommand.RevokeLeases;
import io.purgedb.cluster.MetadataCommand.SetClusterProperty;
import io.purgedb.cluster.MetadataCommand.SetConsumer;
import io.purgedb.cluster.MetadataCommand.SetDatabaseProperty;
import io.purgedb.cluster.MetadataCommand.SetDatabaseState;
import io.purgedb.cluster.MetadataCommand.SetIndexes;
import io.purgedb.cluster.MetadataCommand.SetRevsLimit;
import io.purgedb.cluster.MetadataCommand.SetVoters;
import io.purgedb.cluster.MetadataCommand.TrackDatabase;
import io.purgedb.cluster.lifecycle.DatabaseState;
import io.purgedb.cluster.lifecycle.LinkPhase;
import io.purgedb.cluster.lifecycle.RestorePhase;
import io.purgedb.model.DatabaseException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Submits each kind of command twice while the holders of a database are cut off from the voters.
 * The holders must not serve what an acknowledged command has replaced.
 */
final class CommandSplitTest {
  private static final String NAME = "db";
  private static final List<Integer> VOTER_IDS = List.of(0, 1, 2);
  private static final List<Integer> HOLDER_IDS = List.of(3, 4, 5);
  private static final Set<DatabaseProperty> SERVED_PROPERTIES =
      Set.of(
          DatabaseProperty.SECURITY,
          DatabaseProperty.ACCESS_LOG,
          DatabaseProperty.PURGED_INFOS_LIMIT,
          DatabaseProperty.LEGAL_HOLD,
          DatabaseProperty.REPOSITORY,
          DatabaseProperty.DETACHED_PEER);

  /** The commands of one operation, given the state in which it starts. */
  interface Operation extends Function<ClusterMetadata, List<MetadataCommand>> {}

  /** What requests can observe of a database. */
  private record ServedState(
      long id, int revsLimit, List<IndexDefinition> indexes, Map<String, String> properties) {}

  private final SimulatedMetadataGroup group = startGroup(6);

  static Stream<Named<Operation>> listOperations() {
    Map<String, Operation> operations = new TreeMap<>();
    operations.put(
        "deletion",
        state ->
            List.of(
                new BeginDeletion(NAME),
                new RetainRegistry(getId(state)),
                new TrackDatabase(getId(state)),
                new FinishDeletion(getId(state)),
                new CreateDatabase(NAME, 1)));
    operations.put(
        "erasure of the registry",
        state ->
            List.of(
                new Conditional(getId(state), new BeginDeletion(NAME)),
                new DeleteDatabase("_deleting/" + NAME),
                new CreateDatabase(NAME, 1)));
    operations.put("restore", state -> listRestoreCommands(state));
    operations.put(
        "demotion and removal",
        state ->
            List.of(
                new ChangeLink(
                    getDatabase(state),
                    new DatabaseState.Linked("link", 1, LinkPhase.DEMOTED, 0, 0),
                    null),
                new RevokeLeases(getId(state)),
                new DeleteDatabase("_standby/" + NAME),
                new CreateStandby("other", NAME, 1, getDatabase(state).hashKey())));
    operations.put("revs_limit", state -> List.of(new SetRevsLimit(getId(state), 7)));
    operations.put("indexes", state -> List.of(createIndexCommand(state, "f")));
    operations.put(
        "index replacement",
        state -> {
          long firstId = (state.version() + 1) * 1000;
          return List.of(
              createIndexCommand(state, "f"),
              createIndexCommand(state, "g"),
              new MetadataCommand.AdvanceIndexReplacement(
                  getId(state), firstId, firstId + 2000, false));
        });
    operations.put("consumer", state -> List.of(new SetConsumer(getId(state), "c", 1, true)));
    operations.put(
        "logout",
        _ -> List.of(new SetClusterProperty(Revocations.ADMIN_LOGOUT_PREFIX + 0, null, "{}")));
    operations.put(
        "topology",
        state ->
            List.of(
                new ChangeNodes(List.of(new NodeInfo(6, "", "n6", 1, false)), List.of(), false),
                    new AdvanceMoves(List.of()),
                new SetVoters(state.voterEpoch() + 1, VOTER_IDS), new ConfirmErasure(5)));
    for (DatabaseProperty kind : SERVED_PROPERTIES) {
      operations.put(
          kind.name(),
          state -> List.of(new SetDatabaseProperty(getId(state), kind.getPropertyName(), "1")));
    }
    return operations.entrySet().stream().map(entry -> Named.of(entry.getKey(), entry.getValue()));
  }

  private static SetIndexes createIndexCommand(ClusterMetadata state, String field) {
    return new SetIndexes(
        getId(state),
        "_design/d",
        List.of(new IndexDefinition(0, "", "i", IndexDefinition.Type.JSON, List.of(field))),
        Long.MAX_VALUE);
  }

  @Test
  void operationsIncludeEveryKindOfCommand() {
    ClusterMetadata state = createDatabaseOnHolders();
    Set<Class<?>> kinds = new HashSet<>();

    listOperations()
        .forEach(
            operation ->
                operation
                    .getPayload()
                    .apply(state)
                    .forEach(command -> kinds.add(command.getClass())));

    assertThat(kinds).containsExactlyInAnyOrder(MetadataCommand.class.getPermittedSubclasses());
  }

  @ParameterizedTest
  @MethodSource("listOperations")
  void cutOffHoldersServeNothingThatAnAcknowledgedCommandReplaced(Operation operation) {
    ClusterMetadata initial = createDatabaseOnHolders();
    VOTER_IDS.forEach(
        voterId -> HOLDER_IDS.forEach(holderId -> group.network.block(voterId, holderId)));

    for (MetadataCommand command : operation.apply(initial)) {
      for (int attempt = 0; attempt < 2; attempt++) {
        boolean isAcknowledged = isAcknowledged(command);
        ClusterMetadata latest = group.readLatest(0);
        ClusterMetadata leased =
            group.scheduler.await(group.services[3].readFromQuorum(getDatabase(initial)));

        NameLookup lookup = NameLookup.lookUpName(latest, NAME);
        assertThat(lookup)
            .as("%s frees the name", command)
            .isNotInstanceOfAny(NameLookup.Absent.class, NameLookup.Retained.class);
        if (lookup instanceof NameLookup.Serving) {
          assertThat(getId(latest))
              .as("%s publishes a successor", command)
              .isEqualTo(getId(leased));
          if (isAcknowledged) {
            assertThat(describeState(leased))
                .as("after %s", command)
                .isEqualTo(describeState(latest));
          }
        }
      }
    }
  }

  @Test
  void restoreTakesTheNameOnceTheHoldersHaveItsClosure() {
    ClusterMetadata initial = createDatabaseOnHolders();
    List<MetadataCommand> commands = listRestoreCommands(initial);
    group.network.isolate(5);

    commands.forEach(command -> group.submit(0, command));

    assertThat(getId(group.services[3].getCurrent())).isEqualTo(initial.version() + 1);
  }

  private static List<MetadataCommand> listRestoreCommands(ClusterMetadata state) {
    long stagingId = state.version() + 1;
    return List.of(
        InMemoryMetadataService.createRestoreCommand(getDatabase(state), RestorePhase.COMPLETING),
        new SetDatabaseState(
            stagingId, new DatabaseState.Staging(RestorePhase.PUBLISHING, 0, false, 0)),
        new FinishRestore(stagingId));
  }

  private ClusterMetadata createDatabaseOnHolders() {
    group.submit(0, new CreateDatabase("filler", 1));
    ClusterMetadata state = group.submit(0, new CreateDatabase(NAME, 1));
    assertThat(state.getVoterIds()).isEqualTo(VOTER_IDS);
    assertThat(getDatabase(state).placement().getFirst()).hasSameElementsAs(HOLDER_IDS);
    HOLDER_IDS.forEach(group::readLatest);
    return state;
  }

  private boolean isAcknowledged(MetadataCommand command) {
    try {
      group.submit(0, command);
      return true;
    } catch (DatabaseException _) {
      return false;
    }
  }

  private static ServedState describeState(ClusterMetadata state) {
    DatabaseInfo database = getDatabase(state);
    Map<String, String> properties = new TreeMap<>(database.properties());
    properties
        .keySet()
        .removeIf(name -> !SERVED_PROPERTIES.contains(DatabaseProperty.findByName(name)));
    properties.putAll(state.properties());
    return new ServedState(database.id(), database.revsLimit(), database.indexes(), properties);
  }

  private static DatabaseInfo getDatabase(ClusterMetadata state) {
    return state.findServingDatabase(NAME);
  }

  private static long getId(ClusterMetadata state) {
    return getDatabase(state).id();
  }
}
