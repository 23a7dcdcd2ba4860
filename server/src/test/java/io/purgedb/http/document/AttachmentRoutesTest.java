package io.purgedb.http.document;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.InMemoryMetadataService;
import io.purgedb.coordinator.attachment.AttachmentService;
import io.purgedb.coordinator.document.ChunkService;
import io.purgedb.http.HttpLimits;
import io.purgedb.http.RouteTable;
import io.purgedb.http.TestConnection;
import io.purgedb.http.TestConnection.Reply;
import io.purgedb.http.TestServer;
import io.purgedb.model.Attachment;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Edit;
import io.purgedb.model.Revision;
import io.purgedb.pipeline.TestPipelines;
import io.purgedb.replication.chunk.ChunkClaim;
import io.purgedb.replication.chunk.ChunkPermit;
import io.purgedb.runtime.memory.MemoryPool;
import io.purgedb.runtime.memory.MemoryShare;
import io.purgedb.runtime.scheduler.WorkClass;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.FutureTask;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

final class AttachmentRoutesTest implements ChunkService {
  private static final String TEXT = "0123456789".repeat(10) + "\r\n";
  private static final String MULTIPART = "Content-Type: multipart/related; boundary=\"edge\"";

  private final Map<Long, byte[]> chunksById = new ConcurrentHashMap<>();
  private InMemoryDocumentService documentService;
  private volatile boolean refusesChunks;
  private volatile Edit editDuringChunkRead;
  private TestServer server;
  private TestConnection client;

  @Override
  public CompletableFuture<Boolean> storeChunk(
      DatabaseInfo database, Document owner, long chunkId, byte[] bytes, ChunkPermit permit) {
    if (refusesChunks) {
      return CompletableFuture.failedFuture(DatabaseException.createUnavailable("No quorum."));
    }
    chunksById.put(chunkId, bytes);
    return completedFuture(true);
  }

  @Override
  public CompletableFuture<Void> releaseChunks(
      DatabaseInfo database, DocumentKey owner, ChunkClaim claim) {
    return completedFuture(null);
  }

  @Override
  public CompletableFuture<byte[]> readChunk(
      DatabaseInfo database, DocumentKey owner, long chunkId, Predicate<byte[]> isExpected) {
    if (editDuringChunkRead != null) {
      documentService.edit(database, editDuringChunkRead).join();
    }
    return completedFuture(chunksById.get(chunkId));
  }

  @BeforeEach
  void startServer() throws IOException {
    startServer(7);
  }

  private void startServer(int chunkSizeBytes) throws IOException {
    InMemoryMetadataService metadata = new InMemoryMetadataService(3);
    metadata.createDatabase("db", 8);
    documentService = new InMemoryDocumentService();
    AttachmentService attachments =
        new AttachmentService(
            documentService, this, new AttachmentService.Sizes(4, chunkSizeBytes));
    RouteTable routes = new RouteTable();
    new DocumentRoutes(TestPipelines.createPipeline(documentService, attachments), attachments)
        .addTo(routes);
    server = new TestServer(routes, metadata, HttpLimits.DEFAULT);
    client = server.connect();
  }

  @AfterEach
  void stopServer() throws IOException {
    server.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 4, 5, 7, 8, 28, 29, 102})
  void everyReadReturnsTheUploadedBytes(int length) throws IOException {
    String text = TEXT.substring(0, length);
    putText("/db/_design/a/x/y", text);
    Reply reply = client.sendRequest("GET", "/db/_design%2Fa/x%2Fy");
    assertThat(reply.text()).isEqualTo(text);
    assertThat(reply.headers())
        .containsEntry("Content-Length", "" + length)
        .containsEntry("Content-Type", "text/html")
        .containsEntry("Content-Security-Policy", "sandbox");
    List<JsonNode> documents =
        List.of(
            client.sendRequest("GET", "/db/_design/a?attachments=true").parseJson(),
            client
                .sendRequest("GET", "/db/_design/a?attachments=true&open_revs=all")
                .parseJson()
                .at("/0/ok"),
            sendJson(
                    "POST",
                    "/db/_bulk_get?attachments=true",
                    "{'docs':[{'id':'b'},{'id':'_design/a'},{'id':'c'}]}")
                .parseJson()
                .at("/results/1/docs/0/ok"));
    assertThat(documents)
        .allMatch(
            document ->
                document.at("/_attachments/x~1y/data").stringValue().equals(encodeBase64(text)));
  }

  @ParameterizedTest
  @CsvSource({"2-5,2,6", "6-36,6,37", "95-,95,102", "-9,93,102", "0-999,0,102", "-999,0,102"})
  void rangeSelectsBytesAcrossChunks(String range, int start, int end) throws IOException {
    putText("/db/a/x", TEXT);
    Reply reply = client.sendRequest("GET", "/db/a/x", "Range: bytes=" + range);
    assertThat(reply.status()).isEqualTo(206);
    assertThat(reply.text()).isEqualTo(TEXT.substring(start, end));
    assertThat(reply.headers())
        .containsEntry("Content-Range", "bytes %d-%d/102".formatted(start, end - 1));
  }

  @Test
  void downloadOfASupersededRevisionEndsAtItsPurge() throws IOException {
    String revision = putText("/db/a/x", TEXT);
    putText("/db/a/y?rev=" + revision, TEXT);
    String target = "/db/a/x?rev=" + revision;
    assertThat(client.sendRequest("GET", target).text()).isEqualTo(TEXT);

    editDuringChunkRead = new Edit.Purge(new byte[] {'a'}, List.of(Revision.parse(revision)));

    assertThat(downloadPrefix(target)).doesNotContain("0123");
  }

  @Test
  void uploadMustMatchItsContentMd5() throws IOException {
    String header = "Content-MD5: kAFQmDzST7DWlj99KOF/cg==";
    Reply refusal = client.sendBody("PUT", "/db/a/x", "abd".getBytes(UTF_8), header);
    assertThat(refusal.status()).isEqualTo(400);
    assertThat(refusal.getString("error")).isEqualTo("content_md5_mismatch");
    assertThat(client.sendRequest("GET", "/db/a").status()).isEqualTo(404);
    assertThat(client.sendBody("PUT", "/db/a/x", "abc".getBytes(UTF_8), header).status())
        .isEqualTo(201);
  }

  @Test
  void jsonBodyMustMatchItsContentMd5() throws IOException {
    String header = "Content-MD5: mZFLkyvTelC5g8XnyQrpOw==";

    assertThat(client.sendBody("PUT", "/db/a", "{ }".getBytes(UTF_8), header).status())
        .isEqualTo(400);
    assertThat(client.sendBody("PUT", "/db/a", "{}".getBytes(UTF_8), header).status())
        .isEqualTo(201);
  }

  @ParameterizedTest
  @CsvSource({"/db/a,1", "/db/a/x,1", "/db/a/x,1000"})
  void everyGzipMemberMustBeIntact(String target, int chunkSizeBytes) throws IOException {
    ByteArrayOutputStream members = new ByteArrayOutputStream();
    int lastMemberOffset = 0;
    for (String text : List.of("{}", "  ")) {
      lastMemberOffset = members.size();
      try (GZIPOutputStream output = new GZIPOutputStream(members)) {
        output.write(text.getBytes(UTF_8));
      }
    }
    byte[] body = members.toByteArray();

    for (int expectedStatus : List.of(400, 201)) {
      body[lastMemberOffset] ^= 1;
      TestConnection uploader = server.connect();
      uploader.writeText(
          TestConnection.formatHead(
              "PUT", target, "Content-Encoding: gzip", "Transfer-Encoding: chunked"));
      for (int offset = 0; offset < body.length; offset += chunkSizeBytes) {
        uploader.writeChunk(
            Arrays.copyOfRange(body, offset, Math.min(body.length, offset + chunkSizeBytes)));
      }
      uploader.writeChunk(new byte[0]);
      assertThat(uploader.readReply().status()).isEqualTo(expectedStatus);
    }
  }

  @Test
  void partWithTheClosingDelimiterAfterABareLineFeedIsNotTruncated() throws IOException {
    String parts = "\r\n--edge\r\n\r\nfirst\n--edge--\nsecond\r\n--edge--";

    assertThat(sendMultipart("'content_type':'a/b'", parts).status()).isEqualTo(400);
    assertThat(server.connect().sendRequest("GET", "/db/a").status()).isEqualTo(404);
  }

  @Test
  void contentTypeKeepsNonAsciiCharacters() throws IOException {
    String type = "application/pdf; name=Röntgen-患者.pdf";
    sendJson(
        "PUT", "/db/a", "{'_attachments':{'x':{'data':'YQ==','content_type':'" + type + "'}}}");
    client.sendBody("PUT", "/db/b/x", new byte[1], "Content-Type: " + type);

    for (String target : List.of("/db/a", "/db/b")) {
      assertThat(client.sendRequest("GET", target).text()).contains(type);
      assertThat(client.sendRequest("GET", target + "/x").headers())
          .containsEntry("Content-Type", new String(type.getBytes(UTF_8), ISO_8859_1));
    }
  }

  @Test
  void replicatedDocumentWithAnInvalidMemberNameFailsOnlyItsRow() throws IOException {
    String revision = "'_rev':'1-" + "a".repeat(32) + "'";
    String body =
        "{'new_edits':false,'docs':[{'\\ud83d':1,'_id':'a',%s},{'_id':'b',%<s}]}"
            .formatted(revision);

    assertThat(sendJson("POST", "/db/_bulk_docs", body).parseJson().findValuesAsString("id"))
        .containsExactly("a");
    assertThat(client.sendRequest("GET", "/db/b").status()).isEqualTo(200);
  }

  @Test
  @Timeout(120)
  void purgeThatNoChunkDetectsFailsTheUpload() throws Exception {
    TestConnection uploader = server.connect();
    uploader.writeText(TestConnection.formatHead("PUT", "/db/a/x", "Transfer-Encoding: chunked"));
    uploader.writeChunk(TEXT.getBytes(UTF_8));
    while (chunksById.isEmpty()) {
      Thread.sleep(1);
    }

    assertThat(sendJson("POST", "/db/_purge", "{'a':'*'}").status()).isEqualTo(201);
    uploader.writeChunk(new byte[0]);

    assertThat(uploader.readReply().status()).isEqualTo(503);
    assertThat(client.sendRequest("GET", "/db/a").status()).isEqualTo(404);
  }

  @ParameterizedTest
  @EnumSource(
      value = WorkClass.class,
      names = {"READ", "WRITE"})
  @Timeout(120)
  void transferWaitsForItsBuffers(WorkClass workClass) throws Exception {
    server.close();
    startServer(64 << 10);
    String text = TEXT.repeat(100);
    putText("/db/a/x", text);
    MemoryShare share = server.memoryBudget.getShare(MemoryPool.REQUEST, workClass);
    MemoryShare.Reservation otherTransfers = share.createReservation();
    otherTransfers.forceResize(share.getLimitBytes());

    boolean isDownload = workClass == WorkClass.READ;
    FutureTask<Reply> transfer =
        startWaitingTransfer(
            share,
            () ->
                isDownload
                    ? client.sendRequest("GET", "/db/a/x")
                    : client.sendBody(
                        "PUT", "/db/b/x", text.getBytes(UTF_8), "Content-Type: text/html"));
    otherTransfers.release();

    assertThat(transfer.get().status()).isEqualTo(isDownload ? 200 : 201);
  }

  @Test
  void urlKeepsEverySlashOfAName() throws IOException {
    List<String> names = List.of("x/y", "/x/y", "x//y", "x/y/");
    String members =
        names.stream()
            .map(name -> "'%s':{'data':'%s'}".formatted(name, encodeBase64(name)))
            .collect(Collectors.joining(","));
    sendJson("PUT", "/db/a", "{'_attachments':{" + members + "}}");

    for (String name : names) {
      assertThat(client.sendRequest("GET", "/db//a/" + name).text()).isEqualTo(name);
    }
  }

  @Test
  void bulkGetBoundsABatchOfLongHistories() throws IOException {
    String ids =
        IntStream.range(0, 1000).mapToObj("'%032x'"::formatted).collect(Collectors.joining(","));
    sendJson("PUT", "/db/a?new_edits=false", "{'_revisions':{'start':1000,'ids':[" + ids + "]}}");
    String body = "{\"docs\":[" + "{\"id\":\"a\"},".repeat(299) + "{\"id\":\"a\"}]}";

    client.writeText(
        TestConnection.formatHead(
                "POST",
                "/db/_bulk_get?revs=true",
                "Content-Type: application/json",
                "Content-Length: " + body.length())
            + body);

    assertThat(client.readHead().status()).isEqualTo(200);
    long totalBytes = 0;
    for (int sizeBytes = client.readChunk().length;
        sizeBytes > 0;
        sizeBytes = client.readChunk().length) {
      assertThat(sizeBytes).isLessThan(5 << 20);
      totalBytes += sizeBytes;
    }
    assertThat(totalBytes).isGreaterThan(300L * ids.length());
  }

  @Test
  void failedMultipartUploadIsReadToItsEnd() throws IOException {
    refusesChunks = true;

    Reply reply =
        sendMultipart(
            "'content_type':'a/b'", "\r\n--edge\r\n\r\n" + "x".repeat(2 << 20) + "\r\n--edge--");

    assertThat(reply.status()).isEqualTo(503);
    assertThat(reply.headers()).doesNotContainEntry("Connection", "close");
  }

  @Test
  @Timeout(120)
  void startedMultipartUploadNeedsNoFurtherMemory() throws Exception {
    server.close();
    startServer(64 << 10);
    MemoryShare share = server.memoryBudget.getShare(MemoryPool.REQUEST, WorkClass.WRITE);
    client.writeText(
        TestConnection.formatHead("PUT", "/db/a", MULTIPART, "Transfer-Encoding: chunked"));
    while (share.getStatistics().reservedBytes() == 0) {
      Thread.sleep(1);
    }
    share.createReservation().forceResize(share.getLimitBytes());

    client.writeChunk("--edge\r\n\r\n{}\r\n--edge--".getBytes(UTF_8));
    client.writeChunk(new byte[0]);

    assertThat(client.readReply().status()).isEqualTo(201);
  }

  @Test
  @Timeout(120)
  void waitingTransfersDoNotShortenThePauseOfAnUpload() throws Exception {
    server.close();
    startServer(64 << 10);
    MemoryShare share = server.memoryBudget.getShare(MemoryPool.REQUEST, WorkClass.WRITE);
    long startNanos = System.nanoTime();
    client.writeText(TestConnection.formatHead("PUT", "/db/a/x", "Transfer-Encoding: chunked"));
    while (share.getStatistics().reservedBytes() == 0) {
      Thread.sleep(1);
    }
    for (int count = 0; count < 10; count++) {
      share.createReservation().awaitResize(share.getLimitBytes(), Runnable::run);
    }

    assertThat(client.readToEnd()).isEmpty();
    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThan(Duration.ofSeconds(29));
  }

  @Test
  @Timeout(120)
  void purgeDuringTheWaitForBuffersFailsTheUpload() throws Exception {
    server.close();
    startServer(64 << 10);
    MemoryShare share = server.memoryBudget.getShare(MemoryPool.REQUEST, WorkClass.WRITE);
    MemoryShare.Reservation otherTransfers = share.createReservation();
    otherTransfers.forceResize(share.getLimitBytes());
    client.writeText(TestConnection.formatHead("PUT", "/db/a/x", "Transfer-Encoding: chunked"));
    client.writeChunk(TEXT.getBytes(UTF_8));
    client.writeChunk(new byte[0]);
    while (share.getStatistics().waitingCount() == 0) {
      Thread.sleep(1);
    }

    assertThat(server.connect().sendJson("POST", "/db/_purge", "{\"a\":\"*\"}").status())
        .isEqualTo(201);
    otherTransfers.release();

    assertThat(client.readReply().status()).isEqualTo(503);
  }

  @Test
  @Timeout(120)
  void downloadIsResetOnlyAfterALongPause() throws Exception {
    server.close();
    startServer(64 << 10);
    putText("/db/a/x", "x".repeat(24 << 20));
    MemoryShare share = server.memoryBudget.getShare(MemoryPool.REQUEST, WorkClass.READ);
    long startNanos = System.nanoTime();
    client.writeText(TestConnection.formatHead("GET", "/db/a/x"));
    client.readHead();
    share.createReservation().forceResize(share.getLimitBytes());
    share.createReservation().awaitResize(share.getLimitBytes(), Runnable::run);

    while (share.getStatistics().reservedBytes() > share.getLimitBytes()) {
      Thread.sleep(10);
    }

    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThan(Duration.ofSeconds(15));
    assertThatThrownBy(client::readToEnd).hasMessageContaining("reset");
  }

  @Test
  void rowsOfRefusedReplicatedDocumentsAreInRequestOrder() throws IOException {
    String body =
        "{'new_edits':false,'docs':[{'_id':'a',%1$s,'_x':1},{'_id':'b',%1$s,%2$s},{'_id':'c',%1$s,'_x':1},{'_id':'d',%1$s,%2$s}]}"
            .formatted("'_rev':'1-" + "a".repeat(32) + "'", "'_attachments':{'x':{'stub':true}}");

    assertThat(sendJson("POST", "/db/_bulk_docs", body).parseJson().findValuesAsString("id"))
        .containsExactly("a", "b", "c", "d");
  }

  @Test
  void conditionalRequestsCompareTheEntityTag() throws IOException {
    putText("/db/a/x", TEXT);
    String tag = client.sendRequest("HEAD", "/db/a/x").headers().get("ETag");
    assertThat(client.sendRequest("GET", "/db/a/x", "If-None-Match: " + tag).status())
        .isEqualTo(304);
    assertThat(client.sendRequest("GET", "/db/a/x", "If-Range: \"old\"", "Range: bytes=1-2").text())
        .isEqualTo(TEXT);
    assertThat(client.sendRequest("GET", "/db/a/x", "Range: bytes=102-").status()).isEqualTo(416);
  }

  @Test
  void attsSinceOmitsTheAttachmentsOfAncestors() throws IOException {
    String first = putText("/db/a/x", TEXT);
    putText("/db/a/y?rev=" + first, "second attachment");
    JsonNode attachments =
        client
            .sendRequest("GET", "/db/a?atts_since=[%22" + first + "%22]")
            .parseJson()
            .get("_attachments");
    assertThat(attachments.at("/x/stub").booleanValue()).isTrue();
    assertThat(attachments.at("/x/revpos").intValue()).isEqualTo(1);
    assertThat(attachments.at("/y/revpos").intValue()).isEqualTo(2);
    assertThat(attachments.at("/y/data").stringValue())
        .isEqualTo(encodeBase64("second attachment"));
    assertThat(
            sendJson(
                    "POST", "/db/_bulk_get", "{'docs':[{'id':'a','atts_since':['" + first + "']}]}")
                .parseJson()
                .at("/results/0/docs/0/ok/_attachments"))
        .isEqualTo(attachments);
  }

  @Test
  void multipartDownloadCanBeUploadedAgain() throws IOException {
    putText("/db/a/y?rev=" + putText("/db/a/x", TEXT), "abc");
    Reply download =
        client.sendRequest("GET", "/db/a?attachments=true&revs=true", "Accept: multipart/related");
    assertThat(
            client
                .sendBody(
                    "PUT",
                    "/db/b?new_edits=false",
                    download.text().getBytes(UTF_8),
                    "Content-Type: " + download.headers().get("Content-Type"))
                .status())
        .isEqualTo(201);
    assertThat(client.sendRequest("GET", "/db/b?attachments=true").parseJson().get("_attachments"))
        .isEqualTo(
            client.sendRequest("GET", "/db/a?attachments=true").parseJson().get("_attachments"));
  }

  @Test
  void multipartRepeatOfASupersededRevisionStoresNoChunk() throws IOException {
    String revision = putText("/db/a/x", TEXT);
    Reply download =
        client.sendRequest("GET", "/db/a?attachments=true&revs=true", "Accept: multipart/related");
    assertThat(client.sendRequest("DELETE", "/db/a/x?rev=" + revision).status()).isEqualTo(200);
    chunksById.clear();

    Reply repeat =
        client.sendBody(
            "PUT",
            "/db/a?new_edits=false",
            download.text().getBytes(UTF_8),
            "Content-Type: " + download.headers().get("Content-Type"));

    assertThat(repeat.status()).isEqualTo(201);
    assertThat(chunksById).isEmpty();
  }

  @Test
  void partsNeedNoHeaders() throws IOException {
    assertThat(sendMultipart("'length':3", "\r\n--edge\r\n\r\nabc\r\n--edge--").status())
        .isEqualTo(201);
    assertThat(client.sendRequest("GET", "/db/a/x").text()).isEqualTo("abc");
  }

  @Test
  void compressedPartIsStoredDecompressed() throws IOException {
    ByteArrayOutputStream compressed = new ByteArrayOutputStream();
    try (GZIPOutputStream output = new GZIPOutputStream(compressed)) {
      output.write(TEXT.getBytes(UTF_8));
    }
    String part =
        "\r\n--edge\r\nContent-Type: multipart/mixed; boundary=inner\r\n\r\n"
            + compressed.toString(ISO_8859_1);
    assertThat(sendMultipart("'encoding':'gzip'", part + "\r\n--edge--").status()).isEqualTo(201);
    assertThat(client.sendRequest("GET", "/db/a/x").text()).isEqualTo(TEXT);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "\r\n--edge--",
        "\r\n--edge\r\n\r\nabc",
        "\r\n--edge\r\n\r\nab\r\n--edge--",
        "\r\n--edge\r\n\r\nabc\r\n--edge\r\n\r\nd\r\n--edge--"
      })
  void missingTruncatedOrExtraPartStoresNothing(String parts) throws IOException {
    assertThat(sendMultipart("'length':3", parts).getError()).isEqualTo("400 bad_request");
    assertThat(server.connect().sendRequest("GET", "/db/a").status()).isEqualTo(404);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'x':{'data':'!'}",
        "'_x':{'data':''}",
        "'x':{'follows':true}",
        "'x':{'data':'','content_type':'a\\nb'}",
        "'x':{'data':''},'x':{'data':''}"
      })
  void malformedAttachmentIsRefused(String members) throws IOException {
    assertThat(sendJson("PUT", "/db/a", "{'_attachments':{" + members + "}}").getError())
        .isEqualTo("400 bad_request");
  }

  @Test
  void refusedUploadStoresNoChunk() throws IOException {
    sendJson("PUT", "/db/a", "{}");
    assertThat(
            sendJson("PUT", "/db/a", "{'_attachments':{'x':{'data':'" + encodeBase64(TEXT) + "'}}}")
                .status())
        .isEqualTo(409);
    assertThat(
            client.sendBody("PUT", "/db/a/x", TEXT.getBytes(UTF_8), "Content-Type: a/b").status())
        .isEqualTo(409);
    assertThat(
            client
                .sendRequest("PUT", "/db/b/x", "Content-Length: " + (Attachment.MAX_LENGTH + 1))
                .status())
        .isEqualTo(413);
    assertThat(chunksById).isEmpty();
  }

  @Test
  void stubMustHaveTheStoredRevisionPosition() throws IOException {
    String target = "/db/a?rev=" + putText("/db/a/x", TEXT);
    assertThat(
            sendJson("PUT", target, "{'_attachments':{'x':{'stub':true,'revpos':7}}}").getError())
        .isEqualTo("412 missing_stub");
    assertThat(sendJson("PUT", target, "{'_attachments':{'x':{'stub':true,'revpos':1}}}").status())
        .isEqualTo(201);
  }

  @Test
  void replicatedStubNeedsARelatedLeaf() throws IOException {
    String parentHash = putText("/db/a/x", TEXT).substring(2);
    String format =
        "{'_revisions':{'start':2,'ids':['%s','%s']},'_attachments':{'x':{'stub':true,'revpos':1}}}";
    assertThat(
            sendJson(
                    "PUT",
                    "/db/a?new_edits=false",
                    format.formatted("b".repeat(32), "a".repeat(32)))
                .getError())
        .isEqualTo("412 missing_stub");
    for (String hash : List.of("c".repeat(32), "d".repeat(32))) {
      assertThat(
              sendJson("PUT", "/db/a?new_edits=false", format.formatted(hash, parentHash)).status())
          .isEqualTo(201);
      assertThat(client.sendRequest("GET", "/db/a/x?rev=2-" + hash).text()).isEqualTo(TEXT);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"attachments=true", "open_revs=all"})
  @Timeout(120)
  void documentWithAttachmentsWaitsForItsBuffers(String query) throws Exception {
    server.close();
    startServer(64 << 10);
    String text = TEXT.repeat(100);
    putText("/db/a/x", text);
    MemoryShare share = server.memoryBudget.getShare(MemoryPool.REQUEST, WorkClass.READ);
    MemoryShare.Reservation otherTransfers = share.createReservation();
    otherTransfers.forceResize(share.getLimitBytes());

    FutureTask<Reply> download =
        startWaitingTransfer(
            share, () -> client.sendRequest("GET", "/db/a?" + query, "Accept: multipart/mixed"));
    otherTransfers.release();

    assertThat(download.get().text()).containsAnyOf(text, encodeBase64(text));
  }

  @Test
  @Timeout(120)
  void multipartUploadWithLargeJsonWaitsForMemory() throws Exception {
    server.close();
    startServer(64 << 10);
    byte[] body =
        ("--edge\r\n\r\n{\"text\":\"" + "x".repeat(200_000) + "\"}\r\n--edge--").getBytes(UTF_8);
    assertThat(client.sendBody("PUT", "/db/a", body, MULTIPART).status()).isEqualTo(201);
    MemoryShare share = server.memoryBudget.getShare(MemoryPool.REQUEST, WorkClass.WRITE);
    MemoryShare.Reservation otherTransfers = share.createReservation();
    otherTransfers.forceResize(share.getLimitBytes() - 2L * body.length);

    FutureTask<Reply> upload =
        startWaitingTransfer(share, () -> client.sendBody("PUT", "/db/b", body, MULTIPART));
    otherTransfers.release();

    assertThat(upload.get().status()).isEqualTo(201);
  }

  @Test
  @Timeout(120)
  void bulkGetWithAttachmentsWaitsForItsBuffers() throws Exception {
    server.close();
    startServer(64 << 10);
    String text = TEXT.repeat(100);
    putText("/db/a/x", text);
    MemoryShare bodyShare = server.memoryBudget.getShare(MemoryPool.REQUEST, WorkClass.BULK);
    bodyShare.createReservation().forceResize(bodyShare.getLimitBytes());
    MemoryShare share = server.memoryBudget.getShare(MemoryPool.TRANSFER, WorkClass.BULK);
    MemoryShare.Reservation otherTransfers = share.createReservation();
    otherTransfers.forceResize(share.getLimitBytes());

    FutureTask<Reply> download =
        startWaitingTransfer(
            share,
            () -> sendJson("POST", "/db/_bulk_get?attachments=true", "{'docs':[{'id':'a'}]}"));
    assertThat(download.isDone()).isFalse();
    otherTransfers.release();

    assertThat(download.get().text()).contains(encodeBase64(text));
  }

  /** Returns once {@code request} waits for memory of {@code share}, or has ended. */
  private static FutureTask<Reply> startWaitingTransfer(MemoryShare share, Callable<Reply> request)
      throws InterruptedException {
    FutureTask<Reply> transfer = new FutureTask<>(request);
    Thread.startVirtualThread(transfer);
    while (!transfer.isDone() && share.getStatistics().waitingCount() == 0) {
      Thread.sleep(1);
    }
    return transfer;
  }

  /** Returns a prefix of the body if the server resets the connection. */
  private String downloadPrefix(String target) {
    try {
      return client.sendRequest("GET", target).text();
    } catch (IOException _) {
      return "";
    }
  }

  private String putText(String target, String text) throws IOException {
    return client
        .sendBody("PUT", target, text.getBytes(UTF_8), "Content-Type: text/html")
        .getString("rev");
  }

  private Reply sendJson(String method, String target, String json) throws IOException {
    return client.sendJson(method, target, json.replace('\'', '"'));
  }

  private Reply sendMultipart(String members, String parts) throws IOException {
    String json = ("{'_attachments':{'x':{'follows':true," + members + "}}}").replace('\'', '"');
    return client.sendBody(
        "PUT", "/db/a", ("--edge\r\n\r\n" + json + parts).getBytes(ISO_8859_1), MULTIPART);
  }

  private static String encodeBase64(String text) {
    return Base64.getEncoder().encodeToString(text.getBytes(UTF_8));
  }
}
