package io.purgedb.simulator.scenario;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.coordinator.document.DocumentService;
import io.purgedb.erasure.ErasureService;
import io.purgedb.erasure.Receipt;
import io.purgedb.erasure.ReceiptFilter;
import io.purgedb.node.Worker;
import io.purgedb.replication.quorum.EditProtocol;
import io.purgedb.runtime.EventLoop;
import io.purgedb.simulator.cluster.SimulatedNode;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** An order delivers the ids without a revision to the purge feed, and stores none of them. */
class FeedIdRetentionTest {
  private static final int PROPOSE_METHOD_ID = 1;
  private static final String CONSUMER = "cache";
  private static final String REFERENCE = "qzreference";

  /** The submission logs them in two consecutive groups. */
  private static final List<String> ABSENT_IDS =
      IntStream.range(0, 300).mapToObj("qzabsent%04d"::formatted).toList();

  private ErasureFixture fixture;

  @SeededTest
  void orderIsNotErasedWhileAnotherOrderStoresItsId(long seed) {
    fixture = new ErasureFixture(seed, 3);
    var cursor =
        fixture.callFeed(0, feed -> feed.registerConsumer(fixture.getDatabase(), CONSUMER));
    blockPurgesOfNewDocument("blocked");
    submitOrder("qzpatient", "blocked");
    String orderId = submitOrder("qzpatient");

    for (int secondCount = 0; readState(orderId) != Receipt.State.ERASED; secondCount++) {
      assertThat(secondCount).isLessThan(120);
      if (secondCount == 40) {
        fixture.network.setFilter((_, _, _) -> true);
      }
      var previous = cursor;
      var next =
          fixture
              .callFeed(1, feed -> feed.readBatch(fixture.getDatabase(), CONSUMER, previous, 100))
              .cursor();
      fixture.callFeed(
          1,
          feed ->
              feed.commitCheckpoint(fixture.getDatabase(), CONSUMER, next).thenApply(_ -> true));
      cursor = next;
      fixture.runForSeconds(1);
    }

    assertThat(fixture.findNodesWithMarker("qzpatient")).isEmpty();
  }

  @SeededTest
  void stalledOrderRetainsNoIdThatItsConsumerHasCommitted(long seed) {
    fixture = new ErasureFixture(seed, 3);
    if (seed % 2 == 0) {
      fixture.purgeDocuments(1, List.of("qzpatient"));
      fixture.runForSeconds(30);
    }
    var cursor =
        fixture.callFeed(0, feed -> feed.registerConsumer(fixture.getDatabase(), CONSUMER));
    blockPurgesOfNewDocument("blocked");
    String orderId = submitOrder("qzpatient", "blocked");
    if (seed % 4 < 2) {
      fixture.getNode(1).crashProcess();
      fixture.restartNode(1);
    }

    List<String> deliveredIds = new ArrayList<>();
    for (int secondCount = 0; secondCount < 90; secondCount++) {
      var previous = cursor;
      var batch =
          fixture.callFeed(
              1, feed -> feed.readBatch(fixture.getDatabase(), CONSUMER, previous, 100));
      deliveredIds.addAll(batch.ids());
      fixture.callFeed(
          1,
          feed ->
              feed.commitCheckpoint(fixture.getDatabase(), CONSUMER, batch.cursor())
                  .thenApply(_ -> true));
      cursor = batch.cursor();
      fixture.runForSeconds(1);
    }

    assertThat(readState(orderId)).isEqualTo(Receipt.State.RUNNING);
    assertThat(deliveredIds).contains("qzpatient");
    assertThat(fixture.findNodesWithMarker("qzpatient")).isEmpty();
  }

  @SeededTest
  void interruptedSubmissionPurgesOnlyForAListedOrder(long seed) {
    fixture = new ErasureFixture(seed, 3);
    fixture.callFeed(0, feed -> feed.registerConsumer(fixture.getDatabase(), CONSUMER));
    startSubmissionAndHoldPurge(ABSENT_IDS.getLast());

    fixture.getNode(3).crashProcess();
    fixture.network.holdMessagesUnless((_, _, _) -> true);
    fixture.runForSeconds(30);

    assertThat(listReceipts()).isEmpty();
    assertThat(ABSENT_IDS).allMatch(id -> fixture.readDocument(id).covers().isEmpty());
  }

  @SeededTest
  void submissionThatIsInterruptedOnceItsOrderIsStoredDeliversIdsWithoutARevision(long seed) {
    fixture = new ErasureFixture(seed, 3);
    var cursor =
        fixture.callFeed(0, feed -> feed.registerConsumer(fixture.getDatabase(), CONSUMER));
    startSubmission();
    while (fixture.findNodesWithMarker(REFERENCE).isEmpty()) {
      fixture.scheduler.runFor(Duration.ofMillis(1));
    }

    fixture.getNode(3).crashProcess();
    fixture.runForSeconds(30);

    assertThat(listReceipts()).map(Receipt::state).containsExactly(Receipt.State.SAVED);
    assertThat(ABSENT_IDS).noneMatch(id -> fixture.readDocument(id).covers().isEmpty());
    var batch =
        fixture.callFeed(1, feed -> feed.readBatch(fixture.getDatabase(), CONSUMER, cursor, 9000));
    assertThat(batch.ids()).containsExactlyInAnyOrderElementsOf(ABSENT_IDS);

    fixture.restartNode(3);
    fixture.runForSeconds(30);
    assertThat(listReceipts()).map(Receipt::state).containsExactly(Receipt.State.SAVED);
    fixture.callFeed(
        1,
        feed ->
            feed.commitCheckpoint(fixture.getDatabase(), CONSUMER, batch.cursor())
                .thenApply(_ -> true));
    fixture.runForSeconds(30);
    assertThat(listReceipts()).map(Receipt::state).containsExactly(Receipt.State.ERASED);
    assertThat(fixture.findNodesWithMarker("qzabsent")).isEmpty();
  }

  @SeededTest
  void submissionOmitsAnIdThatAnotherOrderPurgedAfterItsPlan(long seed) {
    fixture = new ErasureFixture(seed, 3);
    fixture.callFeed(0, feed -> feed.registerConsumer(fixture.getDatabase(), CONSUMER));
    startSubmissionAndHoldPurge(ABSENT_IDS.getFirst());
    submitOrder(ABSENT_IDS.getLast());
    fixture.runForSeconds(1);

    fixture.network.releaseHeldMessages();
    fixture.runForSeconds(30);

    assertThat(listReceipts()).hasSize(2);
    assertThat(
            fixture.cluster.getCopies().stream()
                .flatMap(
                    copy ->
                        fixture.scheduler.await(copy.store().getPurgeLog().read(0, 9000)).stream())
                .filter(record -> new String(record.id(), UTF_8).equals(ABSENT_IDS.getLast())))
        .as("one record on each copy")
        .hasSize(3);
  }

  @SeededTest
  void noNodeResumesAnOrderDuringItsSubmission(long seed) {
    fixture = new ErasureFixture(seed, 3);
    var cursor =
        fixture.callFeed(0, feed -> feed.registerConsumer(fixture.getDatabase(), CONSUMER));
    SimulatedNode node = fixture.getNode(0);
    ErasureService service =
        new ErasureService(
            node.getWorkers().stream().map(Worker::getErasureWorker).toList(),
            delayEditResults(node),
            node.getQueries());
    ErasureService.Scope scope = new ErasureService.IdScope(List.of("qzpatient"));

    fixture.callNode(0, () -> service.submitOrder(fixture.getDatabase(), scope, "", ""));

    var batch =
        fixture.callFeed(1, feed -> feed.readBatch(fixture.getDatabase(), CONSUMER, cursor, 100));
    assertThat(batch.ids()).contains("qzpatient");
  }

  /** The delay exceeds the period of the search for abandoned jobs. */
  private static DocumentService delayEditResults(SimulatedNode node) {
    EventLoop loop = node.getWorkers().getFirst().getParts().loop();
    return (DocumentService)
        Proxy.newProxyInstance(
            DocumentService.class.getClassLoader(),
            new Class<?>[] {DocumentService.class},
            (_, method, arguments) -> {
              Object result = method.invoke(node.getDocuments(), arguments);
              return method.getName().equals("edit")
                  ? ((CompletableFuture<?>) result)
                      .thenComposeAsync(
                          value -> loop.delay(TimeUnit.SECONDS.toNanos(15)).thenApply(_ -> value),
                          loop)
                  : result;
            });
  }

  private void startSubmissionAndHoldPurge(String id) {
    fixture.network.holdMessagesUnless(
        (_, _, message) ->
            Scenario.getMethodId(message) != EditProtocol.EDIT.id()
                || !new String(message, ISO_8859_1).contains(id));
    startSubmission();
    fixture.scheduler.runUntil(fixture.network::hasHeldMessages);
  }

  /** Submits {@link #ABSENT_IDS} through node 3, which has no copy. */
  private void startSubmission() {
    ErasureService.Scope scope = new ErasureService.IdScope(ABSENT_IDS);
    fixture.callErasures(
        3,
        service ->
            completedFuture(
                List.of(service.submitOrder(fixture.getDatabase(), scope, REFERENCE, ""))));
  }

  private List<Receipt> listReceipts() {
    return fixture.callErasures(
        1, service -> service.listReceipts(fixture.getDatabase(), null, ReceiptFilter.NONE, 9));
  }

  private void blockPurgesOfNewDocument(String id) {
    fixture.saveDocument(id, "{}");
    long idHash = fixture.getDatabase().computeKey(id.getBytes(UTF_8)).low();
    String text = new String(ByteBuffer.allocate(Long.BYTES).putLong(idHash).array(), ISO_8859_1);
    fixture.network.setFilter(
        (_, _, message) ->
            Scenario.getMethodId(message) != PROPOSE_METHOD_ID
                || !new String(message, ISO_8859_1).contains(text));
  }

  private String submitOrder(String... ids) {
    ErasureService.Scope scope = new ErasureService.IdScope(List.of(ids));
    return fixture
        .callErasures(1, service -> service.submitOrder(fixture.getDatabase(), scope, "", ""))
        .id();
  }

  private Receipt.State readState(String orderId) {
    return fixture
        .callErasures(1, service -> service.readReceipt(fixture.getDatabase(), orderId))
        .state();
  }
}
