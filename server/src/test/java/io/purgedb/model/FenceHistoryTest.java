package io.purgedb.model;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.List;
import org.junit.jupiter.api.Test;

class FenceHistoryTest {
  private final Document updated = Documents.updateWinner(Documents.ABSENT, 4, 1000);

  @Test
  void editAfterTheUpgradeRetainsTheStoredNumbersAndFollowsEveryOrder() {
    Document document =
        Documents.updateWinner(Documents.toLegacyLeaves(updated, 9, 4, 7, 3), 2, 1000);
    ByteBuf buffer = Unpooled.wrappedBuffer(Documents.encodeDocument(document));

    Document decoded = DocumentCodec.readDocument(buffer, document.key());

    assertThat(decoded.computeDigest()).isEqualTo(document.computeDigest());
    assertThat(List.of(2, 3, 4, 5, 6))
        .map(decoded.getWinner().fences()::getNumber)
        .containsExactly(0, 7, 9, Integer.MAX_VALUE, Integer.MAX_VALUE);
  }

  @Test
  void creationAfterTheUpgradeFollowsEveryOrder() {
    assertThat(updated.computeSupersessionNumber(null)).isEqualTo(Integer.MAX_VALUE);
  }

  @Test
  void revisionThatWasStoredTwiceConvergesToTheLaterNumber() {
    Document earlier = Documents.toLegacyLeaves(updated);
    Document later = Documents.toLegacyLeaves(updated, 7, 1);

    assertThat(later.computeDigest())
        .isNotEqualTo(earlier.computeDigest())
        .isEqualTo(earlier.merge(later).computeDigest())
        .isEqualTo(later.merge(earlier).computeDigest());
  }
}
