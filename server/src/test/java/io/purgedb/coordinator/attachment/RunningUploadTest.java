package io.purgedb.coordinator.attachment;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.coordinator.document.DeferredChunks;
import io.purgedb.coordinator.document.DocumentService;
import io.purgedb.coordinator.document.EditCaller;
import io.purgedb.coordinator.query.QueryCluster;
import io.purgedb.model.Attachment;
import io.purgedb.model.Content;
import io.purgedb.model.Edit;
import io.purgedb.model.Revision;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class RunningUploadTest {
  private static final byte[] BYTES = "photo".getBytes(UTF_8);
  private static final Attachment PHOTO =
      new Attachment("photo", "a/b", 0, "", false, -1, new Attachment.Inline(BYTES));

  private final QueryCluster cluster = new QueryCluster(3, 1);
  private final DatabaseInfo database = cluster.getDatabase();
  private final AttachmentService attachments = cluster.createAttachmentService(0);
  private final DocumentService documents =
      cluster.createPipeline(0).bindCaller(EditCaller.UNNAMED_ADMIN);

  @Test
  void deletionsOfOtherDocumentsKeepItsChunks() {
    AttachmentUpload upload =
        attachments.startUpload(
            database,
            cluster.await(attachments.read(database, "scan".getBytes(UTF_8), false)),
            new DeferredChunks(null),
            PHOTO);
    Attachment uploaded =
        cluster.await(upload.appendChunk(BYTES).thenCompose(_ -> upload.finishUpload()));

    for (String id : QueryCluster.createIds("other", 1100)) {
      cluster.await(
          documents.edit(
              database,
              new Edit.Update(id.getBytes(UTF_8), createDocument(id, PHOTO), Content.TOMBSTONE)));
    }
    cluster.scheduler.runFor(Duration.ofSeconds(5));

    assertThat(createDocument("scan", uploaded).generation()).isEqualTo(1);
  }

  private Revision createDocument(String id, Attachment attachment) {
    Content content = QueryCluster.createContent("{}").withAttachments(List.of(attachment));
    return cluster
        .await(documents.edit(database, new Edit.Update(id.getBytes(UTF_8), null, content)))
        .revisions()
        .getFirst();
  }
}
