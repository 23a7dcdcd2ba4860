package io.purgedb.selector;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.purgedb.model.DatabaseException;
import io.purgedb.testing.KnownBugs;
import java.util.AbstractList;
import java.util.Collections;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.IntNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

class SelectorCostTest {
  private static final int ALTERNATIVE_COUNT = 3_000;
  private static final int ELEMENT_COUNT = 20_000;

  /** Linear in the sizes of the selector and the document. Their product is 26 times as large. */
  private static final long MAX_READ_COUNT = 100L * (ALTERNATIVE_COUNT + ELEMENT_COUNT);

  @Test
  void matchEndsOrIsRefusedWithinALinearNumberOfElementReads() {
    String source =
        IntStream.rangeClosed(1, ALTERNATIVE_COUNT)
            .mapToObj(operand -> "{\"samples\":{\"$elemMatch\":{\"$gt\":" + operand + "}}}")
            .collect(joining(",", "{\"$or\":[", "]}"));
    Selector selector = Selector.parse(source.getBytes(UTF_8));
    ReadCountingList samples = new ReadCountingList();
    ObjectNode document = JsonNodeFactory.instance.objectNode();
    document.set("samples", new ArrayNode(JsonNodeFactory.instance, samples));

    try {
      selector.matches(document);
    } catch (DatabaseException refusal) {
      assertThat(refusal.getStatus()).isEqualTo(400);
    }

    KnownBugs.expectFailure(
        "U10", () -> assertThat(samples.readCount).isLessThanOrEqualTo(MAX_READ_COUNT));
  }

  @Test
  void cancellationEndsAMatchWithinOneDocument() {
    ReadCountingList samples = new ReadCountingList();
    ObjectNode document = JsonNodeFactory.instance.objectNode();
    document.set("samples", new ArrayNode(JsonNodeFactory.instance, samples));
    Selector selector =
        Selector.parse("{\"samples\":{\"$elemMatch\":{\"$gt\":1}}}".getBytes(UTF_8));
    Runnable checkNotCancelled =
        () -> {
          if (samples.readCount > 5_000) {
            throw DatabaseException.createUnavailable("cancelled");
          }
        };

    assertThatThrownBy(
            () -> StepBudget.runCancellable(checkNotCancelled, () -> selector.matches(document)))
        .hasMessageContaining("cancelled");
    assertThat(samples.readCount).isLessThan(7_000);
  }

  @Test
  void matchIsRefusedBeyondTheStepLimit() {
    Selector selector =
        Selector.parse(
            IntStream.rangeClosed(1, ALTERNATIVE_COUNT)
                .mapToObj(size -> "{\"samples\":{\"$elemMatch\":{\"$size\":" + size + "}}}")
                .collect(joining(",", "{\"$or\":[", "]}"))
                .getBytes(UTF_8));

    assertThat(selector.matches(createDocument(1_000))).isFalse();
    assertThatThrownBy(() -> selector.matches(createDocument(2 * ELEMENT_COUNT)))
        .isInstanceOfSatisfying(
            DatabaseException.class, refusal -> assertThat(refusal.getStatus()).isEqualTo(400));
  }

  private static JsonNode createDocument(int elementCount) {
    ObjectNode document = JsonNodeFactory.instance.objectNode();
    document.putArray("samples").addAll(Collections.nCopies(elementCount, IntNode.valueOf(0)));
    return document;
  }

  /** Returns 0 for {@link #MAX_READ_COUNT} reads, and then a matching value to end the match. */
  private static final class ReadCountingList extends AbstractList<JsonNode> {
    private long readCount;

    @Override
    public JsonNode get(int index) {
      return IntNode.valueOf(++readCount > MAX_READ_COUNT ? Integer.MAX_VALUE : 0);
    }

    @Override
    public int size() {
      return ELEMENT_COUNT;
    }
  }
}
