package io.purgedb.simulator.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.erasure.ErasureFields;
import io.purgedb.erasure.ErasureService;
import io.purgedb.erasure.Receipt;
import io.purgedb.model.Content;
import io.purgedb.model.Edit;
import io.purgedb.model.Leaf;
import io.purgedb.model.Revision;
import io.purgedb.rule.FieldSet;
import io.purgedb.runtime.Futures;
import io.purgedb.selector.Selector;
import io.purgedb.simulator.cluster.SimulatedCopy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** After the first order with a field, an order reads and overwrites only what holds its value. */
class FieldIndexTest {
  private record IoBytes(long readBytes, long writtenBytes) {}

  private static final String SELECTOR = "{\"patient\":\"qzqzqpatient\"}";

  private ErasureFixture fixture;
  private RandomGenerator random;

  @Test
  void secondOrderReadsAndWritesAFractionOfTheData() {
    startCluster(1);
    int documentCount = 600;
    int bodyBytes = 8000;
    for (int index = 0; index < documentCount; index++) {
      fixture.saveDocument(
          "other" + index,
          "{\"patient\":\"other%d\",\"samples\":%s}"
              .formatted(index, Arrays.toString(random.longs(bodyBytes / 21).toArray())));
    }
    long dataBytes = 3L * documentCount * bodyBytes;
    IoBytes first = measureErasure("{\"patient\":\"other0\"}", 1);
    saveAllKindsOfMatches();
    fixture.purgeDocuments(
        1, IntStream.range(1, 30).mapToObj(index -> "other" + 20 * index).toList());
    fixture.runForSeconds(60);

    IoBytes second = measureErasure(SELECTOR, 3);

    assertThat(fixture.findNodesWithMarker("qzqzq")).isEmpty();
    assertThat(first.readBytes).isGreaterThan(dataBytes / 3);
    assertThat(first.writtenBytes).isGreaterThan(dataBytes / 3);
    assertThat(second.readBytes).isLessThan(dataBytes / 50);
    // Most are the padding of commits. The rewrite of one log would take a sixth.
    assertThat(second.writtenBytes).isLessThan(dataBytes / 15);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void orderRewritesNoIndexSegmentWithoutItsDocuments(boolean hasSelector) {
    startCluster(1);
    fixture.saveDocument("purged", "{\"patient\":\"other\",\"note\":\"zqunrelated\"}");
    fixture.saveDocuments("other", 300, "{\"patient\":\"other\"}");
    eraseMatches("{\"patient\":\"first\"}");
    fixture.saveDocument("qzqzqvisit", SELECTOR);
    fixture.saveDocuments("later", 20, "{\"patient\":\"other\"}");
    fixture.runForSeconds(30);
    fixture.purgeDocuments(1, List.of("purged"));
    assertThat(fixture.getNode(0).disk.findFilesContaining("qzqzqpatient"))
        .anyMatch(path -> path.toString().contains("index"));

    awaitErasure(
        submitOrder(
            hasSelector
                ? createScope(SELECTOR)
                : new ErasureService.IdScope(List.of("qzqzqvisit"))));

    assertThat(fixture.findNodesWithMarker("qzqzq")).isEmpty();
    assertThat(fixture.findNodesWithMarker("zqunrelated")).containsExactly(0, 1, 2);
  }

  @SeededTest
  void orderErasesEveryKindOfMatchWithoutALogRewrite(long seed) {
    startWithCompleteField(seed);
    saveAllKindsOfMatches();
    if (seed % 2 == 0) {
      fixture.getNode(2).crashProcess();
      fixture.restartNode(2);
    }

    List<Path> initialFiles = listLogFiles();

    assertThat(eraseMatches(SELECTOR).purgedCount()).isEqualTo(3);

    assertThat(listLogFiles())
        .containsAnyElementsOf(initialFiles.subList(0, initialFiles.size() / 2));

    assertThat(fixture.findNodesWithMarker("qzqzq")).isEmpty();
    assertThat(fixture.readDocument("corrected").leaves()).hasSize(1);
    assertThat(fixture.cluster.getCopies()).allMatch(this::hasCompleteField);
  }

  @SeededTest
  void orderErasesAMatchThatWasSupersededInAnotherField(long seed) {
    startWithCompleteField(seed);
    Revision match = pushRevision("visit", "{\"patient\":\"kept\",\"note\":\"qzqzqnote\"}", false);
    fixture.saveDocuments("other", 20, "{}");
    fixture.runForSeconds(10);
    Revision update = pushRevision("visit", "{\"patient\":\"kept\"}", false, match);

    assertThat(eraseMatches("{\"patient\":\"kept\",\"note\":{\"$exists\":true}}").purgedCount())
        .isZero();

    assertThat(fixture.findNodesWithMarker("qzqzq")).isEmpty();
    assertThat(fixture.readDocument("visit").leaves()).map(Leaf::revision).containsExactly(update);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void orderErasesACorrectedMatchFromTheIndexes(long seed) {
    startWithCompleteField(seed);
    Revision match = pushRevision("visit", SELECTOR, false);
    fixture.saveDocuments("other", 20, "{\"patient\":\"other\"}");
    fixture.runForSeconds(10);
    pushRevision("visit", "{}", false, match);

    assertThat(eraseMatches(SELECTOR).purgedCount()).isZero();

    assertThat(fixture.findNodesWithMarker("qzqzq")).isEmpty();
  }

  @Test
  void indexedOrderDoesNotWaitForTheScanOfAnother() {
    startWithCompleteField(1);
    fixture.saveDocument("visit", SELECTOR);
    List<CompletableFuture<Void>> resumptions =
        fixture.cluster.nodes.stream()
            .map(node -> fixture.steps.holdStep(node.id, OrderSteps.Step.AFTER_SCAN))
            .toList();
    Receipt scanning = submitOrder(createScope("{\"unindexed\":{\"$exists\":true}}"));

    assertThat(eraseMatches(SELECTOR).purgedCount()).isOne();

    assertThat(
            fixture
                .callErasures(
                    1, service -> service.readReceipt(fixture.getDatabase(), scanning.id()))
                .state())
        .isEqualTo(Receipt.State.RUNNING);
    resumptions.forEach(resumption -> resumption.complete(null));
    awaitErasure(scanning);
  }

  @Test
  void firstOrderReadsOnlyTheCandidatesOfALargeShard() {
    // With 128 shards, a copy of 2 MiB is large.
    fixture = new ErasureFixture(1, 128);
    random = fixture.scheduler.createRandom();
    DatabaseInfo database = fixture.getDatabase();
    List<String> ids =
        IntStream.range(0, 20_000)
            .mapToObj(index -> "visit" + index)
            .filter(id -> database.getShard(database.computeKey(id.getBytes(UTF_8))).index() == 0)
            .limit(60)
            .toList();
    for (String id : ids) {
      fixture.saveDocument(
          id,
          "{\"patient\":\"%s\",\"samples\":%s}"
              .formatted(id, Arrays.toString(random.doubles(2500).toArray())));
    }
    fixture.runForSeconds(12);
    long initialBytes = sumIoBytes().readBytes;

    String selector = "{\"patient\":\"" + ids.getFirst() + "\"}";
    assertThat(countMatches(selector)).isOne();
    assertThat(sumIoBytes().readBytes - initialBytes).isLessThan(500_000);
  }

  @Test
  void indexHasACandidateForEveryFormOfAValue() {
    startWithCompleteField(1);
    String longText = "x".repeat(200);
    fixture.saveDocument(
        "visit",
        """
      {"fraction":7.0,"integer":-8,"huge":12345678901234567890,"text":"%s","escaped":"\\u0041",
       "flag":false,"none":null,"nested":[{"0":{"value":"v"}}],"many":%s}
      """
            .formatted(longText, Arrays.toString(IntStream.range(0, 50).toArray()))
            .strip());

    assertThat(
            List.of(
                "'fraction':7",
                "'integer':-8.0",
                "'huge':12345678901234567890",
                "'text':'" + longText + "'",
                "'escaped':'A'",
                "'flag':false",
                "'none':{'$eq':null}",
                "'nested.0.0.value':'v'",
                "'many':{'$all':[3,49]}",
                "'_id':'visit'"))
        .allSatisfy(
            member -> assertThat(countMatches("{" + member.replace('\'', '"') + "}")).isOne());
  }

  private long countMatches(String selector) {
    return fixture
        .callErasures(
            1, service -> service.previewOrder(fixture.getDatabase(), createScope(selector)))
        .matchedCount();
  }

  @SeededTest
  void declaredFieldBecomesCompleteInTheBackground(long seed) {
    startCluster(seed);
    pushRevision("corrected", "{}", false, pushRevision("corrected", SELECTOR, false));
    fixture.runForSeconds(10);
    assertThat(fixture.findNodesWithMarker("qzqzq")).containsExactly(0, 1, 2);

    declareField("patient");
    assertThat(fixture.cluster.getCopies()).anyMatch(copy -> !hasCompleteField(copy));
    fixture.scheduler.runFor(Duration.ofMillis(1900 + random.nextInt(300)));
    fixture.getNode(2).crashProcess();
    fixture.restartNode(2);
    fixture.scheduler.runUntil(
        () -> fixture.cluster.getCopies().stream().allMatch(this::hasCompleteField));

    assertThat(fixture.findNodesWithMarker("qzqzq")).isEmpty();
    FieldSet declared = ErasureFields.listFields(fixture.getDatabase());
    fixture.saveDocument("qzqzqvisit", SELECTOR);
    assertThat(eraseMatches(SELECTOR).purgedCount()).isEqualTo(1);
    assertThat(fixture.findNodesWithMarker("qzqzq")).isEmpty();
    assertThat(ErasureFields.listFields(fixture.getDatabase())).isEqualTo(declared);
  }

  @Test
  void fieldOfAnEmptyShardIsCompleteAtOnce() {
    startCluster(1);

    declareField("patient");

    // The other shard has the design document.
    assertThat(fixture.cluster.getCopies()).filteredOn(this::hasCompleteField).hasSize(3);
    saveAllKindsOfMatches();
    assertThat(eraseMatches(SELECTOR).purgedCount()).isEqualTo(3);
    assertThat(fixture.findNodesWithMarker("qzqzq")).isEmpty();
  }

  private void declareField(String path) {
    fixture
        .cluster
        .metadata
        .submit(ErasureFields.createDeclaration(fixture.getDatabase(), List.of(path)))
        .join();
    fixture.scheduler.runFor(Duration.ofMillis(100));
  }

  @Test
  void movedCopyNeedsNoRewrite() {
    startWithCompleteField(1);
    fixture.moveCopies(0, 3);
    saveAllKindsOfMatches();

    assertThat(fixture.cluster.getCopies()).allMatch(this::hasCompleteField);
    eraseMatches(SELECTOR);
    assertThat(fixture.findNodesWithMarker("qzqzq")).isEmpty();
  }

  @Test
  void fieldThatChangesTooOftenNeedsARewrite() {
    startWithCompleteField(1);
    List<byte[]> ids =
        IntStream.range(0, 12_000)
            .mapToObj(index -> ("visit" + index).getBytes(UTF_8))
            .filter(
                id ->
                    fixture.getDatabase().getShard(fixture.getDatabase().computeKey(id)).index()
                        == 0)
            .toList();
    Revision root = new Revision(1, 0, 1);
    saveConcurrently(ids, List.of(root), new Content(false, SELECTOR.getBytes(UTF_8), new byte[0]));
    saveConcurrently(ids, List.of(new Revision(2, 0, 2), root), Content.TOMBSTONE);
    assertThat(fixture.cluster.getCopies()).anyMatch(copy -> !hasCompleteField(copy));

    eraseMatches(SELECTOR);

    assertThat(fixture.findNodesWithMarker("qzqzq")).isEmpty();
    assertThat(fixture.cluster.getCopies()).allMatch(this::hasCompleteField);
  }

  private void saveConcurrently(List<byte[]> ids, List<Revision> path, Content content) {
    for (List<byte[]> batch : ids.stream().gather(Gatherers.windowFixed(64)).toList()) {
      fixture.callNode(
          1,
          () ->
              Futures.collectAll(
                  batch.stream()
                      .map(
                          id ->
                              fixture
                                  .getNode(1)
                                  .getDocuments()
                                  .edit(
                                      fixture.getDatabase(), new Edit.Replicate(id, path, content)))
                      .toList()));
    }
  }

  private void startCluster(long seed) {
    fixture = new ErasureFixture(seed, 2);
    random = fixture.scheduler.createRandom();
  }

  /** The other documents keep compaction from removing superseded revisions. */
  private void startWithCompleteField(long seed) {
    startCluster(seed);
    for (int index = 0; index < 20; index++) {
      fixture.saveDocument(
          "large" + index, "{\"samples\":" + Arrays.toString(random.longs(2000).toArray()) + "}");
    }
    eraseMatches("{\"patient\":\"first\"}");
    assertThat(fixture.cluster.getCopies()).allMatch(this::hasCompleteField);
  }

  private boolean hasCompleteField(SimulatedCopy copy) {
    return copy.getRules()
        .getFieldHistory()
        .isComplete(ErasureFields.listFields(fixture.getDatabase()).pathHashes().getFirst());
  }

  /** Saves three documents that match {@link #SELECTOR}, and three that did. */
  private void saveAllKindsOfMatches() {
    String body = "{\"patient\":\"qzqzqpatient\",\"note\":\"qzqzqnote\"}";
    pushRevision("qzqzqupdated", body, false, pushRevision("qzqzqupdated", body, false));
    pushRevision("qzqzqconflict", body, false);
    pushRevision("qzqzqconflict", "{}", false, new Revision(1, 0, 0));
    pushRevision("qzqzqtombstone", body, true);
    Revision corrected = pushRevision("corrected", body, false);
    Revision deleted = pushRevision("deleted", body, false);
    pushRevision("qzqzqpurged", body, false);
    fixture.saveDocuments("later", 20, "{}");
    fixture.runForSeconds(10);
    pushRevision("corrected", "{\"patient\":\"other\"}", false, corrected);
    pushRevision("deleted", "{}", true, deleted);
    fixture.purgeDocuments(1, List.of("qzqzqpurged"));
  }

  private Revision pushRevision(String id, String body, boolean isDeleted, Revision... ancestors) {
    List<Revision> path = new ArrayList<>(List.of(ancestors));
    path.addFirst(new Revision(ancestors.length + 1, random.nextLong(), random.nextLong()));
    fixture.saveEdit(
        1,
        new Edit.Replicate(
            id.getBytes(UTF_8), path, new Content(isDeleted, body.getBytes(UTF_8), new byte[0])));
    return path.getFirst();
  }

  private List<Path> listLogFiles() {
    return fixture.getNode(2).disk.listAllFiles().stream()
        .filter(path -> path.toString().matches(".*/worker0/store/.*\\.segment"))
        .sorted()
        .toList();
  }

  private IoBytes measureErasure(String selector, int expectedCount) {
    IoBytes initial = sumIoBytes();
    assertThat(eraseMatches(selector).purgedCount()).isEqualTo(expectedCount);
    IoBytes total = sumIoBytes();
    return new IoBytes(
        total.readBytes - initial.readBytes, total.writtenBytes - initial.writtenBytes);
  }

  private IoBytes sumIoBytes() {
    return new IoBytes(
        fixture.cluster.nodes.stream().mapToLong(node -> node.disk.getReadBytes()).sum(),
        fixture.cluster.nodes.stream().mapToLong(node -> node.disk.getWrittenBytes()).sum());
  }

  private Receipt eraseMatches(String selector) {
    return awaitErasure(submitOrder(createScope(selector)));
  }

  private static ErasureService.Scope createScope(String selector) {
    return new ErasureService.SelectorScope(Selector.parseExact(selector.getBytes(UTF_8)));
  }

  private Receipt submitOrder(ErasureService.Scope scope) {
    return fixture.callErasures(
        1, service -> service.submitOrder(fixture.getDatabase(), scope, "case", "admin"));
  }

  private Receipt awaitErasure(Receipt initial) {
    Receipt receipt = initial;
    for (int secondCount = 0; receipt.state() != Receipt.State.ERASED; secondCount++) {
      assertThat(secondCount).as("%s", receipt).isLessThan(600);
      fixture.runForSeconds(1);
      receipt =
          fixture.callErasures(
              1, service -> service.readReceipt(fixture.getDatabase(), initial.id()));
    }
    return receipt;
  }
}
