package io.purgedb.simulator.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.MetadataCommand;
import io.purgedb.coordinator.attachment.AttachmentUpload;
import io.purgedb.coordinator.document.DeferredChunks;
import io.purgedb.erasure.ErasureService;
import io.purgedb.erasure.OrderCounter;
import io.purgedb.erasure.OrderPosition;
import io.purgedb.erasure.Receipt;
import io.purgedb.erasure.ReceiptFilter;
import io.purgedb.model.Attachment;
import io.purgedb.model.Edit;
import io.purgedb.model.Partition;
import io.purgedb.selector.Selector;
import io.purgedb.simulator.cluster.SimulatedNode;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** An order for one partition has a rule in one shard, and affects no other partition of it. */
class PartitionOrderTest extends RestoreTestBase {
  private static final Partition PARTITION = new Partition("qzclinic");

  /** Some of these share the shard of {@link #PARTITION}. */
  private static final List<String> FOREIGN_IDS =
      IntStream.range(0, 16).mapToObj(index -> "clinic" + index + ":visit").toList();

  @SeededTest
  void orderErasesOnlyItsPartition(long seed) {
    startPartitionedCluster(seed);
    boolean isLeavesOnly = seed % 2 == 0;

    String orderId = savePartitionOrder(isLeavesOnly);
    FOREIGN_IDS.forEach(id -> saveDocument(id + "2", null, MATCH));
    fixture.waitUntilErased(orderId);

    assertThat(fixture.waitForState(orderId, Receipt.State.ERASED).purgedCount()).isOne();
    assertThat(cluster.nodes).noneMatch(node -> node.disk.containsText(PARTITION.name()));
    assertRefused("qzclinic:visit", "{}");
    assertOnlyPartitionHasRule();
  }

  @SeededTest
  void orderSparesTheUploadsOfShardsWithoutItsRule(long seed) {
    startPartitionedCluster(seed);
    List<Edit> uploads =
        FOREIGN_IDS.stream()
            .map(id -> id + "2")
            .filter(id -> getShard(id) != getShard("qzclinic:visit"))
            .map(this::storeChunk)
            .toList();

    fixture.waitUntilErased(savePartitionOrder(false));

    assertThat(uploads).isNotEmpty().allMatch(edit -> saveEdit(edit).revisions().size() == 1);
  }

  /** Stores the only chunk of an attachment, and returns the edit that completes the upload. */
  private Edit storeChunk(String id) {
    SimulatedNode node = cluster.nodes.getFirst();
    byte[] bytes = new byte[node.getAttachments().getChunkSizeBytes()];
    AttachmentUpload upload =
        node.getAttachments()
            .startUpload(
                cluster.getDatabase(),
                fixture.readDocument(id),
                new DeferredChunks(null),
                new Attachment("scan", "a/b", 0, "", false, -1, new Attachment.Inline(bytes)));
    scheduler.await(node.call(() -> upload.appendChunk(bytes)));
    Attachment stored = scheduler.await(node.call(upload::finishUpload));
    return new Edit.Update(
        id.getBytes(UTF_8),
        null,
        SuppressionFixture.createContent("{}").withAttachments(List.of(stored)));
  }

  @Test
  void indexedOrderErasesOnlyItsPartition() {
    startPartitionedCluster(1);
    fixture.waitUntilErased(fixture.saveOrder("{\"patient\":2}"));

    Receipt receipt = fixture.waitForState(savePartitionOrder(false), Receipt.State.ERASED);

    assertThat(receipt.purgedCount()).isOne();
    assertThat(cluster.nodes).noneMatch(node -> node.disk.containsText(PARTITION.name()));
    assertThat(FOREIGN_IDS).flatMap(this::readRevisions).hasSameSizeAs(FOREIGN_IDS);
  }

  @SeededTest
  void orderAndItsReceiptSurviveARestore(long seed) {
    startPartitionedCluster(seed);
    RestoreFixture.Backup backup = restores.takeBackup();
    String orderId = savePartitionOrder(false);
    saveIdOrder("clinic0:other");

    if (seed % 2 == 0) {
      restores.deleteDatabase();
    }
    restores.restoreBackup(backup);

    assertThat(readRevisions("qzclinic:visit")).isEmpty();
    assertRefused("qzclinic:new", MATCH);
    assertOnlyPartitionHasRule();
    ReceiptFilter filter = new ReceiptFilter(null, ReceiptFilter.NONE.states(), PARTITION);
    List<Receipt> receipts =
        fixture.callAnyNode(
            node ->
                fixture.getErasures(node).listReceipts(cluster.getDatabase(), null, filter, 10));
    assertThat(receipts).map(Receipt::id).containsExactly(orderId);
    releaseOrder(orderId);
    assertThat(saveDocument("qzclinic:new", null, MATCH)).isIn(readRevisions("qzclinic:new"));
  }

  @Test
  void positionIncludesExactlyTheEarlierOrdersThroughARestore() {
    startPartitionedCluster(1);
    RestoreFixture.Backup backup = restores.takeBackup();
    OrderPosition beforeOrders = readPosition();
    OrderPosition first =
        fixture.waitForState(savePartitionOrder(false), Receipt.State.ERASED).position();
    OrderPosition afterFirst = readPosition();
    assertThat(beforeOrders.includesOrder(first, afterFirst.databaseInstance())).isFalse();

    restores.restoreBackup(backup);
    OrderPosition afterRestore = readPosition();
    OrderPosition second =
        fixture.waitForState(saveIdOrder("clinic0:visit"), Receipt.State.ERASED).position();

    List<OrderPosition> positions = List.of(beforeOrders, afterFirst, afterRestore, readPosition());
    String instance = afterRestore.databaseInstance();
    assertThat(positions)
        .map(position -> position.includesOrder(first, instance))
        .containsExactly(false, true, true, true);
    assertThat(positions)
        .map(position -> position.includesOrder(second, instance))
        .containsExactly(false, false, false, true);
  }

  private OrderPosition readPosition() {
    return fixture.callAnyNode(
        node -> new OrderCounter(cluster.getDatabase(), node.getQueries()).readPosition());
  }

  private void startPartitionedCluster(long seed) {
    startCluster(seed);
    String name = cluster.getDatabase().name();
    restores.eraseDatabase();
    scheduler.await(cluster.metadata.submit(new MetadataCommand.CreateDatabase(name, 3, true)));
    scheduler.runUntil(() -> cluster.findDivergence() == null);
    FOREIGN_IDS.forEach(id -> saveDocument(id, null, MATCH));
    saveDocument("qzclinic:visit", null, MATCH);
    assertThat(FOREIGN_IDS).map(this::getShard).contains(getShard("qzclinic:visit"));
  }

  private String savePartitionOrder(boolean isLeavesOnly) {
    return saveOrder(
        new ErasureService.SelectorScope(
                Selector.parseExact(MATCH.getBytes(UTF_8)), 1, isLeavesOnly)
            .withPartition(PARTITION));
  }

  private void assertOnlyPartitionHasRule() {
    assertThat(FOREIGN_IDS).flatMap(this::readRevisions).hasSameSizeAs(FOREIGN_IDS);
    assertThat(cluster.getCopies())
        .filteredOn(copy -> !copy.getRules().getRuleSet().listRules().isEmpty())
        .map(copy -> copy.getShard().index())
        .containsOnly(getShard("qzclinic:visit"));
  }

  private int getShard(String id) {
    DatabaseInfo database = cluster.getDatabase();
    return database.getShard(database.computeKey(id.getBytes(UTF_8))).index();
  }
}
