package io.purgedb.simulator.scenario;

import static io.purgedb.simulator.scenario.StandbyFixture.NAME;
import static io.purgedb.simulator.scenario.StandbyFixture.formatMethodText;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.cluster.LinkRules;
import io.purgedb.cluster.MetadataCommand;
import io.purgedb.cluster.lifecycle.DatabaseState;
import io.purgedb.cluster.lifecycle.LinkPhase;
import io.purgedb.coordinator.standby.Resolution;
import io.purgedb.model.Content;
import io.purgedb.model.Edit;
import io.purgedb.model.Leaf;
import io.purgedb.simulator.scenario.StandbyFixture.Region;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** What a link transfers, and the operator's commands after interrupted ones. */
final class StandbyLinkTest {
  private static final int CREATE = 1;

  private final StandbyFixture fixture = new StandbyFixture(1);
  private final Region east = fixture.east;
  private final Region west = fixture.west;

  @Test
  void promotionOmitsOnlyTheLocalDocumentsOfReplicators() {
    String draft = "{\"session_id\":\"s\",\"history\":[\"asthma\"]}";
    String checkpoint = "{\"session_id\":\"s\",\"%s\":1,\"history\":[{\"session_id\":\"s\"}]}";
    saveJson("_local/draft", draft);
    saveJson("_local/couchdb", checkpoint.formatted("source_last_seq"));
    saveJson("_local/pouchdb", "{}");
    fixture.addStandby();
    saveJson("_local/pouchdb", checkpoint.formatted("last_seq"));

    west.runCommand(standbys -> standbys.promoteStandby(NAME));

    assertThat(west.readState("_local/draft").getWinner().content().body())
        .asString(UTF_8)
        .isEqualTo(draft);
    assertThat(west.readState("_local/couchdb").leaves()).allMatch(Leaf::isDeleted);
    assertThat(west.readState("_local/pouchdb").leaves()).allMatch(Leaf::isDeleted);
  }

  @Test
  void standbyRemovesTheIndexesOfAPurgedDesignDocument() {
    saveJson(
        "_design/a",
        "{\"language\":\"query\",\"views\":{\"i\":{\"map\":{\"fields\":{\"x\":\"asc\"}},\"options\":{\"def\":{\"fields\":[\"x\"]}}}}}");
    fixture.addStandby();
    assertThat(LinkRules.findStandby(west.cluster.metadata.getCurrent(), NAME).indexes())
        .anyMatch(index -> index.designDocumentId().equals("_design/a"));
    east.purgeDocument("_design/a");

    west.runCommand(standbys -> standbys.promoteStandby(NAME));

    assertThat(west.cluster.metadata.getCurrent().findServingDatabase(NAME).indexes())
        .noneMatch(index -> index.designDocumentId().equals("_design/a"));
  }

  @Test
  void rejoinThatResolvesTheLastDocumentSucceedsAtItsFirstAttempt() {
    fixture.addStandby();
    fixture.lossRate = 1;
    east.purgeDocument("a");
    west.forcePromotion();
    west.saveBody("a", "west");
    fixture.lossRate = 0;
    fixture.waitUntil(() -> east.hasPhase(LinkPhase.UNRESOLVED::equals));

    Resolution resolution = new Resolution(Set.of("a"), true);
    String outcome =
        east.runRequest(
            services ->
                services
                    .standbys()
                    .resolveHandover(NAME, resolution)
                    .handle(
                        (unresolved, failure) -> failure == null ? "" + unresolved : "" + failure));

    assertThat(outcome).isEqualTo("[]");
  }

  @Test
  void additionCreatesAStandbyThatThePeerHasRemoved() {
    east.saveBody("a", "first");
    fixture.addStandby();
    west.runCommand(standbys -> standbys.detachDatabase(NAME));

    fixture.addStandby();

    west.runCommand(standbys -> standbys.promoteStandby(NAME));
    assertThat(west.readBodies("a")).containsExactly("first");
  }

  @Test
  void additionReplacesTheStandbyOfAnAdditionWhoseResponseWasLost() {
    fixture.unansweredTexts.add(formatMethodText(CREATE));
    assertThat(requestAddition()).contains("timed out");
    assertThat(west.hasPhase(LinkPhase.STANDBY::equals)).isTrue();
    fixture.unansweredTexts.clear();
    // The next link id differs, as it does after a reshard or a restore.
    east.cluster
        .metadata
        .submit(
            new MetadataCommand.ChangeLink(
                east.cluster.getDatabase(), new DatabaseState.Serving(), null))
        .join();

    fixture.addStandby();
  }

  @Test
  void additionDuringAReshardCreatesNoStandby() {
    east.cluster.metadata.submit(new MetadataCommand.DeleteDatabase(NAME)).join();
    east.cluster.metadata.submit(new MetadataCommand.CreateDatabase(NAME, 2, false)).join();
    east.runRequest(
        services -> services.backups().getRestores().beginReshard(services.getDatabase(), 8, "i"));

    assertThat(requestAddition()).contains("Another operation");

    assertThat(west.hasPhase(_ -> true)).isFalse();
  }

  /** Sends one request, and returns the text of its failure. */
  private String requestAddition() {
    return east.runRequest(
        services ->
            CompletableFuture.completedFuture(NAME)
                .thenCompose(name -> services.standbys().addStandby(name).thenApply(_ -> ""))
                .exceptionally(Throwable::toString));
  }

  private void saveJson(String id, String json) {
    List<Leaf> leaves = east.readState(id).leaves();
    Edit edit =
        new Edit.Update(
            id.getBytes(UTF_8),
            leaves.isEmpty() ? null : leaves.getFirst().revision(),
            new Content(false, json.getBytes(UTF_8), new byte[0]));
    east.runRequest(
        services -> services.backups().getContext().indexes().edit(services.getDatabase(), edit));
  }
}
