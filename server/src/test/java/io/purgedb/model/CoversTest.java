package io.purgedb.model;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.List;
import org.junit.jupiter.api.Test;

class CoversTest {
  private static final RuleId FIRST_ORDER = new RuleId(1, 2);
  private static final RuleId SECOND_ORDER = new RuleId(-1, 2);

  @Test
  void mergesOrderIdsByUnion() {
    Covers first = Covers.createClosed(3, 7, FIRST_ORDER);
    Covers second = Covers.createClosed(0, 1, SECOND_ORDER);

    assertThat(second.merge(first)).isEqualTo(first.merge(second));
    assertThat(second.merge(first).orderIds()).containsExactly(FIRST_ORDER, SECOND_ORDER);
    assertThat(first.merge(second).mixInto(0)).isNotEqualTo(first.mixInto(0));
  }

  @Test
  void repeatedPurgeOfAnOrderRetainsALaterDocument() {
    Edit purge = new Edit.PurgeAll(Documents.ID, Edit.PurgeAll.CURRENT_EPOCH, null, FIRST_ORDER);
    Document recreated =
        Documents.applyEdits(Documents.ABSENT, purge, Documents.createUpdate(null, 1));

    assertThat(recreated.covers().orderIds()).containsExactly(FIRST_ORDER);
    assertThat(EditRules.evaluate(recreated, purge, 1)).isInstanceOf(Verdict.Unchanged.class);
    assertThat(EditAssumptions.isAssumptionValid(recreated, purge, 0)).isTrue();
  }

  @Test
  void purgeOfAnOrderNeedsTheCurrentRootEpoch() {
    Edit purge = new Edit.PurgeAll(Documents.ID, 0, null, FIRST_ORDER);
    Document purged = Documents.applyEdits(Documents.ABSENT, new Edit.PurgeAll(Documents.ID));

    assertThat(EditAssumptions.isAssumptionValid(Documents.ABSENT, purge, 0)).isTrue();
    assertThat(EditAssumptions.isAssumptionValid(purged, purge, 0)).isFalse();
  }

  @Test
  void encodesAndSkipsOrderIdsWithEveryForm() {
    Covers closed = Covers.createClosed(63, 7, FIRST_ORDER);
    for (Covers covers :
        List.of(closed, closed.merge(Covers.createPending(64, 9)), Covers.createClosed(63, 7))) {
      ByteBuf buffer = Unpooled.buffer();
      DocumentCodec.writeCovers(buffer, covers);
      DocumentCodec.writeCovers(buffer, covers);
      DocumentCodec.skipCovers(buffer);

      assertThat(DocumentCodec.readCovers(buffer)).isEqualTo(covers);
      assertThat(buffer.isReadable()).isFalse();
    }
  }
}
