package io.purgedb.simulator.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.purgedb.coordinator.attachment.AttachmentService;
import io.purgedb.coordinator.attachment.AttachmentUpload;
import io.purgedb.coordinator.document.DeferredChunks;
import io.purgedb.coordinator.document.EditCaller;
import io.purgedb.model.Attachment;
import io.purgedb.model.Content;
import io.purgedb.model.Document;
import io.purgedb.model.Edit;
import io.purgedb.model.RuleId;
import io.purgedb.pipeline.EditPipeline;
import io.purgedb.replication.quorum.EditProtocol;
import io.purgedb.simulator.cluster.SimulatedNode;
import io.purgedb.testing.KnownBugs;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The chunks of a write that a rule refuses reach no disk after the order is erased. */
class UploadRuleTest {
  private static final String MARKER = "qzscan";
  private static final byte[] SCAN = (MARKER + " ").repeat(200).getBytes(UTF_8);
  private static final String LENGTH_SELECTOR =
      "{\"_attachments.scan.length\":" + SCAN.length + "}";
  private static final Content CONTENT =
      SuppressionFixture.createContent("{\"qzbody\":1}")
          .withAttachments(
              List.of(
                  new Attachment("scan", "a/b", 0, "", false, -1, new Attachment.Inline(SCAN))));

  private ErasureFixture fixture;
  private SuppressionFixture orders;

  @SeededTest
  void writeThatIsRefusedForItsAttachmentStoresNoChunk(long seed) {
    startCluster(seed);
    orders.waitUntilErased(orders.saveOrder(LENGTH_SELECTOR));

    assertRefusedWithoutChunk(startWrite());
  }

  @SeededTest
  void writeToTheTargetOfAStandingOrderStoresNoChunk(long seed) {
    startCluster(seed);
    fixture.saveEdit(
        0,
        new Edit.PurgeAll(
            "visit".getBytes(UTF_8),
            Edit.PurgeAll.CURRENT_EPOCH,
            null,
            RuleId.parseId("1".repeat(28))));

    assertRefusedWithoutChunk(startWrite());
  }

  @SeededTest
  void ruleThatFollowsTheTestOfAWriteRefusesItsRemainingChunks(long seed) {
    startCluster(seed);
    if (seed % 2 == 0) {
      orders.waitUntilErased(orders.saveOrder("{\"other\":1}"));
    }
    CompletableFuture<?> write = startWriteAndPauseAtFirstChunk();

    orders.waitUntilErased(orders.saveOrder(LENGTH_SELECTOR));
    orders.excludedNode.getProcess().resume();

    fixture.scheduler.runUntil(write::isDone);
    assertThat(write).isCompletedExceptionally();
    assertThat(fixture.findNodesWithMarker(MARKER)).isEmpty();
  }

  @SeededTest
  void writeOutlastsAnUnrelatedRuleThatFollowsItsTest(long seed) {
    startCluster(seed);
    orders.waitUntilErased(orders.saveOrder("{\"other\":1}"));
    CompletableFuture<?> write = startWriteAndPauseAtFirstChunk();

    orders.saveOrder("{\"other\":2}");
    orders.excludedNode.getProcess().resume();

    fixture.scheduler.await(write);
    assertThat(fixture.readDocument("visit").leaves()).hasSize(1);
  }

  @Test
  void expectedFailureStalledUploadOutlastsTheAuditOfAnUnrelatedOrder() {
    startCluster(1);
    Attachment stored = storeChunks(new DeferredChunks(null));
    orders.waitUntilErased(orders.saveOrder("{\"other\":1}"));

    KnownBugs.expectFailure(
        "U12",
        () ->
            assertThatCode(() -> fixture.saveEdit(0, createEdit(stored)))
                .doesNotThrowAnyException());
  }

  @SeededTest
  void slowUploadOutlastsTheAuditOfAnUnrelatedOrder(long seed) {
    startCluster(seed);

    fixture.scheduler.await(uploadDuringOrder("{\"other\":1}", false));

    assertThat(fixture.readDocument("visit").leaves()).hasSize(1);
    assertThat(fixture.findNodesWithMarker(MARKER)).hasSizeGreaterThan(1);
  }

  @SeededTest
  void slowUploadThatMatchesAnOrderLeavesNoChunk(long seed) {
    startCluster(seed);

    assertRefusedWithoutChunk(uploadDuringOrder("{\"qzbody\":1}", false));
  }

  @SeededTest
  void slowUploadOutlastsTheAuditOfALeavesOnlyOrder(long seed) {
    startCluster(seed);

    fixture.scheduler.await(uploadDuringOrder("{\"other\":1}", true));

    assertThat(fixture.readDocument("visit").leaves()).hasSize(1);
    assertThat(fixture.findNodesWithMarker(MARKER)).hasSizeGreaterThan(1);
  }

  @Test
  void auditSparesAChunkThatPassedItsRuleMeanwhile() {
    startCluster(1);
    Attachment stored = storeChunks(new DeferredChunks(null));
    String orderId = orders.saveOrder("{\"other\":1}");
    fixture.runForSeconds(58);
    fixture.network.holdMessagesUnless(
        (sourceId, _, message) ->
            sourceId != orders.excludedNode.id
                || Scenario.getMethodId(message) != EditProtocol.EDIT.id());
    CompletableFuture<?> write = startWrite();
    fixture.scheduler.runUntil(fixture.network::hasHeldMessages);
    orders.excludedNode.getProcess().pause();

    orders.waitUntilErased(orderId);

    assertThat(write).isNotDone();
    assertThatCode(() -> fixture.saveEdit(0, createEdit(stored))).doesNotThrowAnyException();
  }

  /** Starts the write of an upload that began before an order, and ended after its erasure. */
  private CompletableFuture<?> uploadDuringOrder(String selector, boolean isLeavesOnly) {
    SimulatedNode coordinator = orders.excludedNode;
    AttachmentService attachments = coordinator.getAttachments();
    DeferredChunks deferred = new DeferredChunks(null);
    AttachmentUpload upload =
        attachments.startUpload(
            fixture.getDatabase(),
            fixture.readDocument("visit"),
            deferred,
            Attachment.decodeAll(CONTENT).getFirst());
    String orderId = "";
    for (int index = 0; index < 12; index++) {
      byte[] chunk =
          Arrays.copyOf((MARKER + index).getBytes(UTF_8), attachments.getChunkSizeBytes());
      fixture.callNode(coordinator.id, () -> upload.appendChunk(chunk));
      fixture.runForSeconds(10);
      if (index == 2) {
        orderId = orders.saveOrder(selector, isLeavesOnly);
        fixture.runForSeconds(isLeavesOnly ? 5 : 0);
      }
    }
    orders.waitUntilErased(orderId);
    assertThat(fixture.findNodesWithMarker(MARKER)).isEmpty();
    Edit edit = createEdit(fixture.callNode(coordinator.id, upload::finishUpload));
    EditPipeline pipeline =
        new EditPipeline(coordinator.getDocuments(), () -> 0, List.of(attachments));
    return coordinator.call(
        () -> pipeline.saveUpload(fixture.getDatabase(), EditCaller.UNNAMED_ADMIN, edit, deferred));
  }

  @SeededTest
  void chunkThatACopyFetchesDuringTheAuditIsNotStored(long seed) {
    startCluster(seed);
    SimulatedNode proposer = fixture.getNode(2);
    fixture.network.block(proposer.id, orders.excludedNode.id);
    Attachment stored = storeChunks(new DeferredChunks(null));
    assertThat(fixture.findNodesWithMarker(MARKER)).containsExactly(0, 1);
    fixture.network.heal();
    fixture.network.holdMessagesContaining(MARKER);
    CompletableFuture<?> write =
        proposer.call(
            () -> proposer.getDocuments().edit(fixture.getDatabase(), createEdit(stored)));
    fixture.scheduler.runUntil(fixture.network::hasHeldMessages);

    String orderId = orders.saveOrder(LENGTH_SELECTOR);
    fixture.runForSeconds(3);
    fixture.network.holdMessagesUnless((_, _, _) -> true);
    fixture.network.releaseHeldMessages();
    orders.waitUntilErased(orderId);

    assertRefusedWithoutChunk(write);
  }

  @SeededTest
  void writeThatLosesToAConcurrentEditLeavesNoChunk(long seed) {
    startCluster(seed);
    CompletableFuture<?> write = startWriteAndPauseAtFirstChunk();

    fixture.saveDocument("visit", "{}");
    orders.excludedNode.getProcess().resume();
    fixture.scheduler.runUntil(write::isDone);
    fixture.runForSeconds(10);

    assertThat(write.exceptionNow()).hasMessageContaining("conflict");
    assertThat(fixture.findNodesWithMarker(MARKER)).isEmpty();
  }

  @SeededTest
  void failedUploadLeavesTheChunksOfItsRetry(long seed) {
    startCluster(seed);
    DeferredChunks abandoned = new DeferredChunks(null);
    storeChunks(abandoned);
    Attachment stored = storeChunks(new DeferredChunks(null));

    orders.excludedNode.call(
        () -> abandoned.releaseOnFailure(CompletableFuture.failedFuture(new IOException("reset"))));
    fixture.runForSeconds(10);
    fixture.saveEdit(0, createEdit(stored));

    assertThat(fixture.findNodesWithMarker(MARKER)).containsExactly(0, 1, 2);
  }

  private Attachment storeChunks(DeferredChunks deferred) {
    Document owner = fixture.readDocument("visit");
    AttachmentService attachments = orders.excludedNode.getAttachments();
    AttachmentUpload upload =
        attachments.startUpload(
            fixture.getDatabase(), owner, deferred, Attachment.decodeAll(CONTENT).getFirst());
    for (int offset = 0; offset < SCAN.length; offset += attachments.getChunkSizeBytes()) {
      byte[] chunk =
          Arrays.copyOfRange(
              SCAN, offset, Math.min(SCAN.length, offset + attachments.getChunkSizeBytes()));
      fixture.callNode(orders.excludedNode.id, () -> upload.appendChunk(chunk));
    }
    return fixture.callNode(orders.excludedNode.id, upload::finishUpload);
  }

  private static Edit createEdit(Attachment stored) {
    return new Edit.Update("visit".getBytes(UTF_8), null, CONTENT.withAttachments(List.of(stored)));
  }

  private CompletableFuture<?> startWriteAndPauseAtFirstChunk() {
    CompletableFuture<?> write = startWrite();
    fixture.scheduler.runUntil(() -> fixture.findNodesWithMarker(MARKER).size() == 3);
    assertThat(write).isNotDone();
    orders.excludedNode.getProcess().pause();
    return write;
  }

  private void assertRefusedWithoutChunk(CompletableFuture<?> write) {
    fixture.scheduler.runUntil(write::isDone);
    assertThat(write.exceptionNow()).hasMessageContaining("standing erasure order");
    assertThat(fixture.findNodesWithMarker(MARKER)).isEmpty();
  }

  private CompletableFuture<?> startWrite() {
    SimulatedNode coordinator = orders.excludedNode;
    Edit edit = new Edit.Update("visit".getBytes(UTF_8), null, CONTENT);
    return coordinator.call(
        () -> coordinator.getClientDocuments().edit(fixture.getDatabase(), edit));
  }

  /** The coordinator of the write has no copy. */
  private void startCluster(long seed) {
    fixture = new ErasureFixture(seed, 1);
    orders = new SuppressionFixture(fixture.cluster);
    orders.excludedNode = fixture.getNode(3);
  }
}
