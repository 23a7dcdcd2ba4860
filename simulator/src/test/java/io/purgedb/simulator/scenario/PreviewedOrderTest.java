package io.purgedb.simulator.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.erasure.ErasureService;
import io.purgedb.erasure.Receipt;
import io.purgedb.selector.Selector;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Selector orders with the token of a dry run. */
class PreviewedOrderTest {
  private static final String MATCH = "{\"patient\":1}";
  private static final ErasureService.Scope SCOPE =
      new ErasureService.SelectorScope(Selector.parseExact(MATCH.getBytes(UTF_8)));

  private ErasureFixture fixture;

  @SeededTest
  void orderWithMoreMatchesThanTheSampleIsSaved(long seed) {
    fixture = new ErasureFixture(seed, 1);
    List<String> ids = fixture.saveDocuments("visit", 110, MATCH);

    Receipt receipt = waitForDecision(submitPreviewedOrder());

    assertThat(receipt.error()).isNull();
    assertThat(receipt.purgedCount()).isEqualTo(ids.size());
  }

  @SeededTest
  void matchThatIsWrittenAfterTheSubmissionCancelsTheOrder(long seed) {
    fixture = new ErasureFixture(seed, 1);
    fixture.saveDocument("previewed", MATCH);
    List<CompletableFuture<Void>> resumptions =
        IntStream.range(0, 3)
            .mapToObj(nodeId -> fixture.steps.holdStep(nodeId, OrderSteps.Step.BEFORE_PREPARE))
            .toList();
    String orderId = submitPreviewedOrder();

    fixture.saveDocument("late", MATCH);
    resumptions.forEach(resumption -> resumption.complete(null));

    assertThat(waitForDecision(orderId).error()).contains("preview_token");
    assertThat(fixture.readDocument("previewed").leaves()).hasSize(1);
    assertThat(fixture.readDocument("late").leaves()).hasSize(1);
  }

  private String submitPreviewedOrder() {
    String token =
        fixture
            .callErasures(0, service -> service.previewOrder(fixture.getDatabase(), SCOPE))
            .previewToken();
    assertThat(token).isNotNull();
    ErasureService.Order order = new ErasureService.Order(SCOPE, "case 17", "admin", true, token);
    return fixture
        .callErasures(0, service -> service.submitOrder(fixture.getDatabase(), order))
        .id();
  }

  private Receipt waitForDecision(String orderId) {
    fixture.runForSeconds(10);
    return fixture.callErasures(0, service -> service.readReceipt(fixture.getDatabase(), orderId));
  }
}
