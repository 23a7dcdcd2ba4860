package io.purgedb.storage.segment;

import static io.purgedb.storage.segment.StoreFixture.applyEdit;
import static io.purgedb.storage.segment.StoreFixture.createContent;
import static io.purgedb.storage.segment.StoreFixture.createUpdate;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Edit;
import org.junit.jupiter.api.Test;

class DocumentCacheTest {
  private static final int RECORD_BYTES = 2_000;

  private final DocumentCache cache = new DocumentCache(2 * RECORD_BYTES);
  private final Document first = createDocument(1);

  @Test
  void returnsDocumentOnlyForItsPosition() {
    cache.offerDocument(first, 10, RECORD_BYTES);

    assertThat(cache.findDocument(first.key(), 10)).isSameAs(first);
    assertThat(cache.findDocument(first.key(), 20)).isNull();
  }

  @Test
  void dropsContentOfPurgedDocument() {
    cache.offerDocument(first, 10, RECORD_BYTES);
    assertThat(cache.findDocument(first.key(), 10)).isSameAs(first);

    cache.offerDocument(applyEdit(first, new Edit.PurgeAll(first.id())), 20, 50);

    assertThat(cache.findDocument(first.key(), 10)).isNull();
  }

  @Test
  void entryWithHitSurvivesOneCollision() {
    Document colliding = createDocument(1 + DocumentCache.SLOT_COUNT);
    cache.offerDocument(first, 10, RECORD_BYTES);
    assertThat(cache.findDocument(first.key(), 10)).isSameAs(first);

    cache.offerDocument(colliding, 20, RECORD_BYTES);
    assertThat(cache.findDocument(colliding.key(), 20)).isNull();

    cache.offerDocument(colliding, 20, RECORD_BYTES);
    assertThat(cache.findDocument(colliding.key(), 20)).isSameAs(colliding);
    assertThat(cache.findDocument(first.key(), 10)).isNull();
  }

  @Test
  void refusesEntryAboveItsSizeLimit() {
    Document second = createDocument(2);
    cache.offerDocument(first, 10, RECORD_BYTES);
    cache.offerDocument(second, 20, RECORD_BYTES);
    assertThat(cache.findDocument(second.key(), 20)).isNull();

    cache.removeEntries();
    cache.offerDocument(second, 20, RECORD_BYTES);
    assertThat(cache.findDocument(second.key(), 20)).isSameAs(second);
  }

  private static Document createDocument(long keyBits) {
    Document absent = Document.createAbsent(new DocumentKey(0, keyBits));
    return applyEdit(absent, createUpdate(absent, "id" + keyBits, createContent("text")));
  }
}
