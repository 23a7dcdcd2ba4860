package io.purgedb.simulator.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.cluster.MetadataCommand;
import io.purgedb.cluster.NodeInfo;
import io.purgedb.erasure.ErasureService;
import io.purgedb.erasure.Receipt;
import io.purgedb.model.Attachment;
import io.purgedb.model.Content;
import io.purgedb.model.Edit;
import io.purgedb.model.Leaf;
import io.purgedb.selector.Selector;
import io.purgedb.testing.KnownBugs;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A selector order waits for the grace period of unused chunks once. All times are simulated. */
class OrderGracePeriodTest {
  private static final String FIRST_BODY = "{\"patient\":\"p1\"}";
  private static final String SECOND_BODY = "{\"patient\":\"p2\"}";
  private static final int NODE_WITHOUT_COPIES = 3;

  private ErasureFixture fixture;

  @SeededTest
  void repeatedAuditDoesNotWaitForLaterChunks(long seed) {
    startCluster(seed);
    String orderId = submitOrder(0, FIRST_BODY);
    fixture.runForSeconds(50);
    replaceAttachment("second", SECOND_BODY, "secondSuperseded");
    replaceAttachment("second", SECOND_BODY, "secondCurrent");
    replaceAttachment("retained", "{}", "retainedSuperseded");
    replaceAttachment("retained", "{}", "retainedCurrent");

    submitOrder(0, SECOND_BODY);

    assertErasedWithin(orderId, 30);
    assertThat(findHolders("secondSuperseded")).isEmpty();
    assertThat(findHolders("secondCurrent")).isEmpty();
    assertThat(findHolders("retainedCurrent")).hasSize(3);
  }

  @SeededTest
  void nextCoordinatorDoesNotRestartTheGracePeriod(long seed) {
    startCluster(seed);
    String orderId = submitOrder(NODE_WITHOUT_COPIES, FIRST_BODY);
    fixture.runForSeconds(50);
    assertThat(findHolders("superseded")).hasSize(3);

    fixture.getNode(NODE_WITHOUT_COPIES).crashProcess();

    assertErasedWithin(orderId, 40);
  }

  @SeededTest
  void mergeWithALaterCohortDoesNotRestartTheGracePeriod(long seed) {
    startCluster(seed);
    String orderId = submitOrder(0, FIRST_BODY);
    fixture.runForSeconds(17);

    submitOrder(0, SECOND_BODY);

    assertErasedWithin(orderId, 59);
  }

  @SeededTest
  void restartOfACopyDoesNotRestartTheGracePeriod(long seed) {
    startCluster(seed);
    String orderId = submitOrder(NODE_WITHOUT_COPIES, FIRST_BODY);

    for (int restartCount = 0; restartCount < 3; restartCount++) {
      fixture.runForSeconds(25);
      fixture.getNode(2).crashProcess();
      fixture.restartNode(2);
    }

    assertErasedWithin(orderId, 20);
  }

  @Test
  void expectedFailureRestartsUnderChangingAttachmentsDoNotRestartTheGracePeriod() {
    startCluster(1);
    String orderId = submitOrder(NODE_WITHOUT_COPIES, FIRST_BODY);

    for (int restartCount = 0; restartCount < 5; restartCount++) {
      fixture.getNode(2).crashProcess();
      fixture.restartNode(2);
      for (int changeCount = 0; changeCount < 5; changeCount++) {
        replaceAttachment("changing", "{}", "changed" + restartCount + "-" + changeCount);
        fixture.runForSeconds(5);
      }
    }

    Receipt.State state = readReceipt(orderId).state();
    KnownBugs.expectFailure("J23", () -> assertThat(state).isEqualTo(Receipt.State.ERASED));
    assertErasedWithin(orderId, 120);
  }

  private void startCluster(long seed) {
    fixture = new ErasureFixture(seed, 1, 3);
    // Two of these are a majority of the witnesses.
    List<NodeInfo> addedNodes =
        IntStream.range(NODE_WITHOUT_COPIES, NODE_WITHOUT_COPIES + 3)
            .mapToObj(id -> new NodeInfo(id, "", "added" + id, 1, false))
            .toList();
    fixture
        .cluster
        .metadata
        .submit(new MetadataCommand.ChangeNodes(addedNodes, List.of(), false))
        .join();
    fixture.waitForEqualCopies();
    assertThat(fixture.getDatabase().assignsCopiesTo(NODE_WITHOUT_COPIES)).isFalse();
    replaceAttachment("first", FIRST_BODY, "superseded");
    fixture.waitForEqualCopies();
    replaceAttachment("first", "{}", "current");
    fixture.waitForEqualCopies();
    assertThat(findHolders("superseded")).hasSize(3);
  }

  private void replaceAttachment(String id, String body, String attachmentName) {
    Leaf winner = fixture.readDocument(id).getWinner();
    Content content =
        new Content(
            false,
            body.getBytes(UTF_8),
            Attachment.encodeAll(List.of(AttachmentTestBase.createData(attachmentName))));
    Edit update =
        new Edit.Update(id.getBytes(UTF_8), winner == null ? null : winner.revision(), content);
    fixture.callNode(
        1, () -> fixture.getNode(1).getClientDocuments().edit(fixture.getDatabase(), update));
  }

  private List<Integer> findHolders(String attachmentName) {
    return fixture.findNodesWithMarker("<" + attachmentName + ":");
  }

  private String submitOrder(int nodeId, String selectorJson) {
    ErasureService.Scope scope =
        new ErasureService.SelectorScope(Selector.parseExact(selectorJson.getBytes(UTF_8)));
    return fixture
        .callErasures(
            nodeId,
            service -> service.submitOrder(fixture.getDatabase(), scope, "case 17", "admin"))
        .id();
  }

  private Receipt readReceipt(String orderId) {
    return fixture.callErasures(1, service -> service.readReceipt(fixture.getDatabase(), orderId));
  }

  private void assertErasedWithin(String orderId, int timeoutSeconds) {
    for (int seconds = 0; readReceipt(orderId).state() != Receipt.State.ERASED; seconds++) {
      assertThat(seconds).as("seconds until erased").isLessThan(timeoutSeconds);
      fixture.runForSeconds(1);
    }
    assertThat(findHolders("superseded")).isEmpty();
    assertThat(findHolders("current")).hasSize(3);
  }
}
