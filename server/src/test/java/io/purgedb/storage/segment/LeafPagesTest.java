package io.purgedb.storage.segment;

import static io.purgedb.storage.segment.StoreFixture.createContent;
import static io.purgedb.storage.segment.StoreFixture.encode;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.model.Document;
import io.purgedb.model.Edit;
import io.purgedb.model.Revision;
import io.purgedb.storage.log.Log;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class LeafPagesTest {
  private static final String ID = "conflicted";
  private static final byte[] ID_BYTES = ID.getBytes(UTF_8);
  private static final int BODY_BYTES = 1500;

  private final StoreFixture fixture = StoreFixture.createWithShard(1, 1 << 20);

  @Test
  void writtenBytesGrowLinearlyWithTheConflicts() {
    long firstHalfBytes = addConflicts(0, 500);
    long secondHalfBytes = addConflicts(500, 1000);
    assertThat(secondHalfBytes)
        .isLessThan(firstHalfBytes * 3 / 2)
        .isLessThan(500L * 10 * BODY_BYTES);
    assertThat(fixture.load(ID).leaves()).hasSize(1000);
  }

  @Test
  void purgeOfOneConflictErasesEveryCopyOfItsPage() {
    addConflicts(0, 20);
    fixture.scheduler.await(fixture.store.compact());
    addConflicts(20, 40);
    fixture.sync();
    fixture.restart();
    fixture.scheduler.await(fixture.store.compact());

    Document previous = fixture.load(ID);
    Document next =
        StoreFixture.applyEdit(previous, new Edit.Purge(ID_BYTES, List.of(createRevision(7))));
    fixture.getShard().put(previous, next, ID_BYTES);
    fixture.scheduler.runFor(Duration.ofSeconds(5));
    fixture.restart();

    assertThat(fixture.fileSystem.containsText("body-7;")).isFalse();
    assertThat(encode(fixture.load(ID))).isEqualTo(encode(next));
  }

  @Test
  void pagesOfALostDocumentRecordAreErased() {
    addConflicts(0, 20);
    fixture.scheduler.await(fixture.store.compact());
    Document document = fixture.load(ID);
    fixture.kill();
    fixture.flipHeaderBit(document);
    fixture.open();
    fixture.scheduler.runFor(Duration.ofSeconds(5));

    assertThat(fixture.load(ID).leaves()).isEmpty();
    assertThat(fixture.fileSystem.containsText("body-")).isFalse();
  }

  /** Returns the number of bytes that the edits appended to the log. */
  private long addConflicts(int fromIndex, int toIndex) {
    Log log = ((SegmentStore) fixture.store).log;
    long sizeBytes = 0;
    Document document = fixture.load(ID);
    for (int index = fromIndex; index < toIndex; index++) {
      Edit edit =
          new Edit.Replicate(
              ID_BYTES,
              List.of(createRevision(index)),
              createContent("body-" + index + ";" + "x".repeat(BODY_BYTES)));
      Document next = StoreFixture.applyEdit(document, edit);
      long startPosition = log.getEndPosition();
      fixture.getShard().put(document, next, ID_BYTES);
      sizeBytes += log.getEndPosition() - startPosition;
      document = next;
    }
    return sizeBytes;
  }

  private static Revision createRevision(int index) {
    return new Revision(1, 0, index);
  }
}
