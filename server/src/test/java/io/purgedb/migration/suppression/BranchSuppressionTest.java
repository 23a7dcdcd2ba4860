package io.purgedb.migration.suppression;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.coordinator.document.DocumentService;
import io.purgedb.coordinator.query.QueryCluster;
import io.purgedb.model.Document;
import io.purgedb.model.Edit;
import io.purgedb.model.EditResult;
import io.purgedb.model.Revision;
import io.purgedb.pipeline.TestPipelines;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** {@code UpgradeTest} covers the databases that have entries. */
final class BranchSuppressionTest implements DocumentService {
  private final QueryCluster cluster = new QueryCluster(3, 1);
  private final DocumentService documents = cluster.getQueries(0).getDocumentService();
  private int readCount;

  @Override
  public CompletableFuture<Document> read(
      DatabaseInfo database, byte[] id, boolean needsFullHistory) {
    readCount++;
    return documents.read(database, id, needsFullHistory);
  }

  @Override
  public CompletableFuture<EditResult> edit(DatabaseInfo database, Edit edit) {
    return documents.edit(database, edit);
  }

  @Test
  void databaseWithoutEntriesCostsOneReadForAllWrites() {
    DocumentService pipeline =
        TestPipelines.bindStage(
            this, new BranchSuppression(cluster.getWorkers(0).getFirst().getLoop(), this));

    for (int index = 0; index < 10; index++) {
      Edit conflict =
          new Edit.Replicate(
              new byte[] {'a'},
              List.of(new Revision(1, 0, index)),
              QueryCluster.createContent("{}"));
      cluster.await(pipeline.edit(cluster.getDatabase(), conflict));
    }

    assertThat(readCount).isOne();
  }
}
