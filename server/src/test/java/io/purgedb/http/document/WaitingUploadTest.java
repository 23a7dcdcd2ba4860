package io.purgedb.http.document;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.cluster.InMemoryMetadataService;
import io.purgedb.coordinator.attachment.AttachmentService;
import io.purgedb.http.HttpLimits;
import io.purgedb.http.RouteTable;
import io.purgedb.http.TestConnection;
import io.purgedb.http.TestServer;
import io.purgedb.pipeline.TestPipelines;
import io.purgedb.runtime.memory.MemoryPool;
import io.purgedb.runtime.memory.MemoryShare;
import io.purgedb.runtime.scheduler.WorkClass;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** An upload that finds all buffers in use. */
final class WaitingUploadTest {
  @Test
  @Timeout(120)
  void completeUploadPassesStalledUploads() throws Exception {
    InMemoryDocumentService documents = new InMemoryDocumentService();
    InMemoryMetadataService metadata = new InMemoryMetadataService(3);
    metadata.createDatabase("db", 8);
    AttachmentService attachments =
        new AttachmentService(documents, null, AttachmentService.Sizes.DEFAULT);
    RouteTable routes = new RouteTable();
    new DocumentRoutes(TestPipelines.createPipeline(documents, attachments), attachments)
        .addTo(routes);
    try (TestServer server = new TestServer(routes, metadata, HttpLimits.DEFAULT)) {
      MemoryShare share = server.memoryBudget.getShare(MemoryPool.REQUEST, WorkClass.WRITE);
      for (int index = 0; index < 100; index++) {
        startUpload(server, "stalled" + index);
      }
      while (share.getStatistics().waitingCount() < 50) {
        Thread.sleep(10);
      }

      TestConnection client = startUpload(server, "complete");
      client.writeChunk("second".getBytes(UTF_8));
      client.writeChunk(new byte[0]);

      assertThat(client.readReply().status()).isEqualTo(201);
      assertThat(client.sendRequest("GET", "/db/complete/file").text()).isEqualTo("first,second");
      assertThat(share.getStatistics().waitingCount()).isGreaterThanOrEqualTo(50);
    }
  }

  private static TestConnection startUpload(TestServer server, String id) throws IOException {
    TestConnection client = server.connect();
    client.writeText(
        TestConnection.formatHead("PUT", "/db/" + id + "/file", "Transfer-Encoding: chunked"));
    client.writeChunk("first,".getBytes(UTF_8));
    return client;
  }
}
