package io.purgedb.storage.segment;

import static io.purgedb.storage.segment.StoreFixture.SHARD;
import static io.purgedb.storage.segment.StoreFixture.createContent;
import static io.purgedb.storage.segment.StoreFixture.encode;
import static io.purgedb.storage.segment.StoreFixture.toKey;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Edit;
import io.purgedb.model.Revision;
import io.purgedb.storage.RecordBatch;
import io.purgedb.storage.ShardStore;
import io.purgedb.storage.StoreConfig;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Records that one store reads, and another appends. */
class RecordBatchTest {
  private static final int NO_LIMIT = Integer.MAX_VALUE;

  private final StoreFixture source = createStore(1);
  private final StoreFixture target = createStore(2);

  @Test
  void appendedRecordsEqualThoseOfPutAlsoAfterARestart() {
    StoreFixture reference = createStore(2);
    List<String> ids = IntStream.range(0, 300).mapToObj(index -> "id" + index).toList();
    for (int index = 0; index < ids.size(); index++) {
      source.write(ids.get(index), "text ".repeat(index * 7));
    }
    // The updates make the order of the positions differ from that of the request.
    IntStream.range(0, 100).forEach(index -> source.write(ids.get(index * 3), "updated"));
    source.sync();
    for (String id : ids) {
      reference.getShard().put(Document.createAbsent(toKey(id)), source.load(id), null);
    }

    ByteBuf message = Unpooled.buffer();
    RecordBatch batch = readBatch(ids.toArray(String[]::new));
    RecordBatch.writeBatch(message, batch);
    assertThat(target.getShard().appendRecordBatch(RecordBatch.readBatch(message))).hasSize(300);
    assertThat(batch.entries()).allMatch(entry -> entry.payload().length < 600);
    assertThat(batch.estimateSizeBytes())
        .isGreaterThan(message.writerIndex())
        .isGreaterThan(target.getShard().getStatistics().liveBytes());

    target.scheduler.await(target.getShard().awaitSync());
    for (int restartCount = 0; restartCount < 2; restartCount++) {
      ShardStore actual = target.getShard();
      ShardStore expected = reference.getShard();
      assertThat(actual.getStatistics()).isEqualTo(expected.getStatistics());
      for (int ordinal = 0; ordinal < ids.size(); ordinal++) {
        String id = ids.get(ordinal);
        assertThat(encode(target.load(id)))
            .isEqualTo(encode(reference.load(id)))
            .isEqualTo(encode(actual.decodeRecord(batch.entries().get(ordinal))));
        assertThat(actual.getFlags(ordinal)).isEqualTo(expected.getFlags(ordinal));
        assertThat(actual.getDigest(ordinal)).isEqualTo(expected.getDigest(ordinal));
        assertThat(actual.getUpdateSequence(ordinal))
            .isEqualTo(expected.getUpdateSequence(ordinal));
      }
      target.restart();
    }
  }

  @Test
  void readOmitsRecordsThatAreNotSelfContainedAndLoadAllReturnsThem() {
    source.write("plain", "text");
    source.write("purged", "text");
    source.purge("purged");
    source.write("recreated", "text");
    source.purge("recreated");
    source.write("recreated", "text");
    source.write("large", "x".repeat(ShardStore.LARGE_RECORD_BYTES));
    while (source.load("archived").leaves().stream()
        .noneMatch(leaf -> leaf.archive().revisionCount() > 0)) {
      Document previous = source.load("archived");
      Edit edit = StoreFixture.createUpdate(previous, "archived", createContent("text"));
      source.getShard().put(previous, StoreFixture.applyEdit(previous, edit, 1000), null);
    }
    for (int index = 0; index < 20; index++) {
      Document previous = source.load("paged");
      Edit edit =
          new Edit.Replicate(
              "paged".getBytes(UTF_8), List.of(new Revision(1, 0, index)), createContent("text"));
      source.getShard().put(previous, StoreFixture.applyEdit(previous, edit), null);
    }
    source.sync();

    assertThat(
            listKeys(
                readBatch("absent", "purged", "recreated", "large", "archived", "paged", "plain")))
        .containsExactly(toKey("plain"));

    source.write("unsynced", "text");
    List<String> ids =
        List.of("absent", "plain", "purged", "recreated", "large", "archived", "paged", "unsynced");
    List<Document> documents =
        source.scheduler.await(
            source.getShard().loadAll(ids.stream().map(StoreFixture::toKey).toList(), true));
    assertThat(documents.stream().map(StoreFixture::encode))
        .containsExactlyElementsOf(ids.stream().map(id -> encode(source.load(id))).toList());
  }

  @Test
  void readOmitsUnsyncedRecords() {
    source.write("synced", "text");
    source.sync();
    source.write("unsynced", "text");
    assertThat(listKeys(readBatch("unsynced", "synced"))).containsExactly(toKey("synced"));
  }

  @Test
  void readOmitsRecordsThatAreReplacedMeanwhile() {
    List<String> ids = List.of("purged", "updated", "unchanged");
    List<Document> documents = ids.stream().map(id -> source.write(id, "text")).toList();
    source.sync();
    CompletableFuture<RecordBatch.Prefix> read =
        source.getShard().readRecordBatch(ids.stream().map(StoreFixture::toKey).toList(), NO_LIMIT);
    List<Edit> edits =
        List.of(
            new Edit.PurgeAll("purged".getBytes(UTF_8)),
            StoreFixture.createUpdate(documents.get(1), "updated", createContent("next")));
    for (int index = 0; index < edits.size(); index++) {
      Document previous = documents.get(index);
      source
          .getShard()
          .put(previous, StoreFixture.applyEdit(previous, edits.get(index)), previous.id());
    }
    assertThat(listKeys(source.scheduler.await(read).batch())).containsExactly(toKey("unchanged"));
  }

  @Test
  void readOmitsDamagedRecords() {
    source.write("damaged", "flipped");
    source.write("intact", "text");
    source.sync();
    source.flipBitAt("flipped".getBytes(UTF_8), 0);
    assertThat(listKeys(readBatch("damaged", "intact"))).containsExactly(toKey("intact"));
  }

  @Test
  void readStopsAtTheFirstRecordThatReachesTheSizeLimit() {
    Stream.of("a", "b", "c").forEach(id -> source.write(id, "x".repeat(200)));
    source.sync();
    List<DocumentKey> keys = Stream.of("a", "absent", "b", "c").map(StoreFixture::toKey).toList();
    RecordBatch.Prefix prefix =
        source.scheduler.await(source.getShard().readRecordBatch(keys, 400));
    assertThat(prefix.keyCount()).isEqualTo(3);
    assertThat(listKeys(prefix.batch())).containsExactly(toKey("a"), toKey("b"));
  }

  @Test
  void appendSkipsKeysWithAStateInMemoryOrInTheRegistry() {
    Stream.of("cold", "purged", "written", "new").forEach(id -> source.write(id, "from source"));
    source.sync();
    target.purge("cold");
    target.scheduler.runUntil(() -> target.getShard().findOrdinal(toKey("cold")) < 0);
    target.purge("purged");
    Document written = target.write("written", "from target");

    RecordBatch batch = readBatch("cold", "purged", "written", "new", "new");
    assertThat(target.getShard().appendRecordBatch(batch)).containsExactly(toKey("new"));
    assertThat(target.load("cold").leaves()).isEmpty();
    assertThat(target.load("purged").leaves()).isEmpty();
    assertThat(encode(target.load("written"))).isEqualTo(encode(written));
  }

  private RecordBatch readBatch(String... ids) {
    List<DocumentKey> keys = Stream.of(ids).map(StoreFixture::toKey).toList();
    RecordBatch.Prefix prefix =
        source.scheduler.await(source.getShard().readRecordBatch(keys, NO_LIMIT));
    assertThat(prefix.keyCount()).isEqualTo(ids.length);
    return prefix.batch();
  }

  private static List<DocumentKey> listKeys(RecordBatch batch) {
    return batch.entries().stream().map(RecordBatch.Entry::key).toList();
  }

  private static StoreFixture createStore(long seed) {
    StoreConfig config =
        StoreFixture.createConfig(1 << 14, Long.MAX_VALUE, 64 << 20, 1).withCompressionThreshold(0);
    StoreFixture fixture = new StoreFixture(seed, config);
    fixture.store.createShard(SHARD);
    fixture.sync();
    return fixture;
  }
}
