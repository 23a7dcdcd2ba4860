package io.purgedb.coordinator.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.cluster.IndexDefinition;
import io.purgedb.cluster.IndexVersions;
import io.purgedb.cluster.MetadataCommand;
import io.purgedb.model.Edit;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * An edit of a design document needs a metadata command even if the cached indexes equal its own.
 */
final class DesignFenceTest {
  private static final String DESIGN_ID = "_design/rules";
  private static final String VALIDATION =
      "{\"language\":\"query\",\"validate_doc_update\":{\"newDoc.type\":\"note\"}}";

  private final QueryCluster cluster = new QueryCluster(3, 1);

  @Test
  void commandForAnEarlierRevisionCannotUndoAnAcknowledgedEdit() {
    cluster.write(DESIGN_ID, VALIDATION);
    List<IndexDefinition> validation = cluster.getDatabase().indexes();
    MetadataCommand delayedRemoval =
        new MetadataCommand.SetIndexes(
            cluster.getDatabase().id(),
            DESIGN_ID,
            List.of(),
            cluster.metadata.getCurrent().version());

    cluster.write(DESIGN_ID, VALIDATION);

    assertThat(cluster.awaitFailure(cluster.metadata.submit(delayedRemoval)).getStatus())
        .isEqualTo(409);
    assertThat(cluster.getDatabase().indexes()).hasSize(1).isEqualTo(validation);
  }

  @Test
  void writesOfOneDesignDocumentDoNotRestartTheCommandOfAnother() {
    MetadataCommand otherCommand = createRemoval(findIdWithSharedBucket());

    cluster.write(DESIGN_ID, VALIDATION);
    cluster.write(DESIGN_ID, VALIDATION);

    assertThat(cluster.metadata.submit(otherCommand)).isCompleted();
  }

  @Test
  void concurrentWritesFenceEachOfTheirDocuments() {
    List<String> ids = IntStream.range(0, 8).mapToObj(index -> DESIGN_ID + index).toList();
    ids.forEach(id -> cluster.write(id, VALIDATION));
    List<MetadataCommand> delayedRemovals = ids.stream().map(this::createRemoval).toList();

    ids.stream()
        .map(id -> cluster.getQueries(1).synchronizeIndexes(cluster.getDatabase(), id))
        .toList()
        .forEach(cluster::await);

    for (MetadataCommand removal : delayedRemovals) {
      assertThat(cluster.awaitFailure(cluster.metadata.submit(removal)).getStatus()).isEqualTo(409);
    }
  }

  @Test
  void repeatedWriteIsNotAcknowledgedFromTheCache() {
    cluster.write(DESIGN_ID, VALIDATION);
    cluster.metadata.setAvailability(true, false);

    assertThat(
            cluster
                .awaitFailure(cluster.startWrite(DESIGN_ID, QueryCluster.createContent(VALIDATION)))
                .getStatus())
        .isEqualTo(503);
  }

  @Test
  void repeatedPurgeIsNotAcknowledgedFromTheCache() {
    cluster.write(DESIGN_ID, VALIDATION);
    cluster.purge(List.of(DESIGN_ID));
    cluster.metadata.setAvailability(true, false);

    assertThat(
            cluster
                .awaitFailure(cluster.startEdit(new Edit.PurgeAll(DESIGN_ID.getBytes(UTF_8))))
                .getStatus())
        .isEqualTo(503);
  }

  @Test
  void confirmationSubmitsOneCommandForEachRevision() {
    for (int generation = 1; generation <= 2; generation++) {
      cluster.write(DESIGN_ID, VALIDATION);
      long initialVersion = cluster.metadata.getCurrent().version();

      for (int requestCount = 0; requestCount < 3; requestCount++) {
        cluster.await(cluster.getQueries(1).synchronizeIndexes(cluster.getDatabase(), DESIGN_ID));
      }

      assertThat(cluster.metadata.getCurrent().version()).isEqualTo(initialVersion + 1);
    }
  }

  @Test
  void failedConfirmationIsNotCached() {
    cluster.write(DESIGN_ID, VALIDATION);
    cluster.metadata.setAvailability(true, false);

    for (int requestCount = 0; requestCount < 2; requestCount++) {
      CompletableFuture<?> confirmation =
          cluster.getQueries(1).synchronizeIndexes(cluster.getDatabase(), DESIGN_ID);
      assertThat(cluster.awaitFailure(confirmation).getStatus()).isEqualTo(503);
    }
  }

  private MetadataCommand createRemoval(String designId) {
    return new MetadataCommand.SetIndexes(
        cluster.getDatabase().id(), designId, List.of(), cluster.metadata.getCurrent().version());
  }

  private String findIdWithSharedBucket() {
    long bucketMask = IndexVersions.computeBucketMask(cluster.getDatabase(), DESIGN_ID);
    return IntStream.range(0, 1000)
        .mapToObj(index -> DESIGN_ID + index)
        .filter(
            id -> (IndexVersions.computeBucketMask(cluster.getDatabase(), id) & bucketMask) != 0)
        .findFirst()
        .orElseThrow();
  }
}
