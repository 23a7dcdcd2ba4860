package io.purgedb.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.purgedb.cluster.MetadataCommand.CreateDatabase;
import io.purgedb.cluster.MetadataCommand.DeleteDatabase;
import io.purgedb.cluster.MetadataCommand.SetClusterProperty;
import io.purgedb.cluster.MetadataCommand.SetDatabaseProperty;
import io.purgedb.cluster.MetadataCommand.SetIndexes;
import io.purgedb.cluster.MetadataCommand.SetRevsLimit;
import io.purgedb.cluster.raft.Codecs;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Passes every command through its binary form, the rules and the record of outcomes. */
final class MetadataStateMachineTest {
  private final MetadataStateMachine machine = createMachine();
  private long nextProposalId;
  private long databaseId;

  @BeforeEach
  void createDatabase() {
    machine.apply(machine.createNewTermOperation());
    submitCommand(new CreateDatabase("patients", 8));
    databaseId = getDatabase().id();
  }

  @Test
  void onlyTheFirstCommandOfATermStartsATimeline() {
    MetadataHistory first = machine.getState().getHistory();
    machine.apply(machine.createNewTermOperation());
    assertThat(machine.getState().getHistory()).isEqualTo(first);

    submitCommand(new SetRevsLimit(databaseId, 5));
    submitCommand(new SetRevsLimit(databaseId, 6));

    assertThat(machine.getState().timelines()).hasSize(first.timelines().size() + 1);
    assertThat(machine.getState().timelines().getLast().baseVersion()).isEqualTo(first.version());
  }

  @Test
  void refusesInvalidCommandsWithCouchDbErrors() {
    assertFailure(new CreateDatabase("patients", 8), 412, "file_exists");
    for (String name : List.of("", "Upper", "1st", "_other", "a.b", "a\n", "a".repeat(239))) {
      assertFailure(new CreateDatabase(name, 8), 400, "illegal_database_name");
    }
    assertFailure(new CreateDatabase("other", 0), 400, "bad_request");
    assertFailure(new CreateDatabase("other", 1025), 400, "bad_request");
    assertFailure(new DeleteDatabase("other"), 404, "not_found");
    assertFailure(new SetRevsLimit(databaseId, 0), 400, "bad_request");
    assertFailure(new SetDatabaseProperty(databaseId, "_indexes_version", "x"), 400, "bad_request");
    assertFailure(new SetClusterProperty("name", null, "x".repeat(65_536)), 413, "too_large");
    assertThat(machine.getState().databases()).containsOnlyKeys("patients");
    assertThat(machine.getState().properties())
        .containsOnlyKeys(ClusterMetadata.FEATURE_LEVEL_PROPERTY);
  }

  @Test
  void commandForDeletedDatabaseDoesNotAffectItsSuccessor() {
    submitCommand(new DeleteDatabase("patients"));
    submitCommand(new CreateDatabase("patients", 8));

    assertFailure(new SetRevsLimit(databaseId, 5), 404, "not_found");
    assertThat(getDatabase().revsLimit()).isEqualTo(1000);
  }

  @Test
  void setsAndRemovesProperties() {
    submitCommand(new SetRevsLimit(databaseId, 5));
    submitCommand(new SetDatabaseProperty(databaseId, "_security", "{}"));
    submitCommand(new SetDatabaseProperty(databaseId, "_access_log", "1"));
    submitCommand(new SetDatabaseProperty(databaseId, "_access_log", null));
    submitCommand(new SetClusterProperty("policy", null, "1"));
    assertFailure(new SetClusterProperty("policy", null, "3"), 409, "conflict");
    submitCommand(new SetClusterProperty("policy", "1", "2"));

    assertThat(getDatabase().revsLimit()).isEqualTo(5);
    assertThat(getDatabase().properties()).hasSize(1).containsEntry("_security", "{}");
    assertThat(machine.getState().properties())
        .containsOnlyKeys(ClusterMetadata.FEATURE_LEVEL_PROPERTY, "policy")
        .containsEntry("policy", "2");
  }

  @Test
  void onlyChangedIndexGetsNewId() {
    setIndexes("_design/other", createIndex("text", "*"));
    setIndexes("_design/search", createIndex("kept", "a"), createIndex("changed", "b"));
    List<IndexDefinition> before = getDatabase().indexes();

    setIndexes("_design/search", createIndex("kept", "a"), createIndex("changed", "c"));

    assertThat(before).extracting(IndexDefinition::id).hasSize(3).doesNotHaveDuplicates();
    assertThat(getDatabase().indexes())
        .hasSize(4)
        .startsWith(before.get(0), before.get(1))
        .endsWith(before.get(2).withRole(IndexDefinition.Role.FORMER));
    assertThat(getDatabase().indexes().get(2).id()).isGreaterThan(before.getLast().id());
  }

  @Test
  void replacedIndexesSurviveTheirEncoding() {
    LanguageOptions language =
        new LanguageOptions(
            "english", List.of(new LanguageOptions.PathAnalyzer("a", "phonetic")), List.of("x, y"));
    setIndexes("_design/search", createIndex("text", "a").withLanguage(language));
    setIndexes("_design/search", createIndex("text", "b"));

    ClusterMetadata decoded =
        MetadataCodec.readState(
            Unpooled.wrappedBuffer(Codecs.encode(MetadataCodec::writeState, machine.getState())));

    assertThat(decoded.getDatabase(databaseId).indexes())
        .hasSize(2)
        .isEqualTo(getDatabase().indexes());
    assertThat(getDatabase().indexes().getLast().textOptions().language()).isEqualTo(language);
  }

  @Test
  void staleDesignDocumentDoesNotReplaceNewerIndexes() {
    long staleVersion = machine.getState().version();
    setIndexes("_design/search");

    assertFailure(
        new SetIndexes(databaseId, "_design/search", List.of(createIndex("a", "*")), staleVersion),
        409,
        "conflict");
  }

  @Test
  void retryAfterSnapshotRepeatsOutcomeWithoutEffect() {
    MetadataProposal failed = createProposal(new CreateDatabase("patients", 8));
    MetadataProposal succeeded = createProposal(new DeleteDatabase("patients"));
    machine.apply(machine.encodeOperation(failed));
    machine.apply(machine.encodeOperation(succeeded));
    MetadataStateMachine restored = createMachine();
    restored.installSnapshot(machine.createSnapshot());

    restored.apply(machine.encodeOperation(succeeded));
    restored.apply(machine.encodeOperation(failed));

    assertThat(restored.getOutcome(succeeded.id())).isEqualTo(Outcome.SUCCESS);
    assertThat(restored.getOutcome(failed.id()).status()).isEqualTo(412);
    assertThat(restored.getState()).usingRecursiveComparison().isEqualTo(machine.getState());
  }

  @Test
  void retryOfForgottenProposalHasNoEffect() {
    MetadataProposal proposal = createProposal(new SetRevsLimit(databaseId, 1));
    machine.apply(machine.encodeOperation(proposal));
    for (int count = 0; count < MetadataStateMachine.MAX_OUTCOME_COUNT; count++) {
      submitCommand(new SetRevsLimit(databaseId, 2));
    }

    machine.apply(machine.encodeOperation(proposal));

    assertThat(machine.getOutcome(proposal.id()).status()).isEqualTo(503);
    assertThat(getDatabase().revsLimit()).isEqualTo(2);
  }

  private static MetadataStateMachine createMachine() {
    return new MetadataStateMachine(
        new InMemoryMetadataService(3).getCurrent(), new SplittableRandom(1)::nextLong, () -> {});
  }

  private static IndexDefinition createIndex(String name, String field) {
    return new IndexDefinition(0, "", name, IndexDefinition.Type.TEXT, List.of(field));
  }

  private void setIndexes(String designDocumentId, IndexDefinition... indexes) {
    long version = machine.getState().version();
    submitCommand(new SetIndexes(databaseId, designDocumentId, List.of(indexes), version));
  }

  private DatabaseInfo getDatabase() {
    return machine.getState().databases().get("patients");
  }

  private MetadataProposal createProposal(MetadataCommand command) {
    return new MetadataProposal(
        nextProposalId++, machine.getState().version(), new byte[16], command);
  }

  private Outcome applyCommand(MetadataCommand command) {
    MetadataProposal proposal = createProposal(command);
    machine.apply(machine.encodeOperation(proposal));
    return machine.getOutcome(proposal.id());
  }

  private void submitCommand(MetadataCommand command) {
    assertThat(applyCommand(command)).isEqualTo(Outcome.SUCCESS);
  }

  private void assertFailure(MetadataCommand command, int status, String error) {
    assertThat(applyCommand(command))
        .extracting(Outcome::status, Outcome::error)
        .containsExactly(status, error);
  }
}
