package io.purgedb.model;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.List;
import org.junit.jupiter.api.Test;

class FenceHistoryTest {
  private static final Document ABSENT = Document.createAbsent(new DocumentKey(1, 2));

  @Test
  void encodedHistoryRetainsTheLatestRunsAndUnderstatesEarlierOnes() {
    int lastGeneration = FenceHistory.MAX_RUN_COUNT + 4;
    Document document = ABSENT;
    for (int generation = 1; generation <= lastGeneration; generation++) {
      document = addLeaf(document, generation, 1000 * generation);
    }
    ByteBuf buffer = Unpooled.buffer();
    DocumentCodec.writeDocument(buffer, document);

    Document decoded = DocumentCodec.readDocument(buffer, document.key());

    assertThat(decoded.computeDigest()).isEqualTo(document.computeDigest());
    for (int generation = 1; generation < lastGeneration; generation++) {
      assertThat(decoded.computeSupersessionNumber(createRevision(generation)))
          .isEqualTo(generation < 4 ? 1000 : 1000 * (generation + 1));
    }
  }

  @Test
  void revisionThatWasStoredTwiceConvergesToTheLaterNumber() {
    Document earlier = addLeaf(ABSENT, 1, 0);
    Document later = addLeaf(ABSENT, 1, 7);

    assertThat(later.computeDigest())
        .isNotEqualTo(earlier.computeDigest())
        .isEqualTo(earlier.merge(later).computeDigest())
        .isEqualTo(later.merge(earlier).computeDigest());
  }

  private static Document addLeaf(Document document, int generation, int fenceNumber) {
    List<Revision> path =
        generation == 1
            ? List.of(createRevision(1))
            : List.of(createRevision(generation), createRevision(generation - 1));
    return new Mutation.AddLeaf(
            new byte[] {'a'}, path, 0, Content.TOMBSTONE, 1000, fenceNumber, 0, List.of())
        .applyTo(document);
  }

  private static Revision createRevision(int generation) {
    return new Revision(generation, 0, generation);
  }
}
