package io.purgedb.index;

import static io.purgedb.index.IndexFixture.ERASURE_DEADLINE;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.cluster.IndexDefinition;
import io.purgedb.index.analysis.JsonAnalyzer;
import io.purgedb.index.feed.IndexCheckpoint;
import io.purgedb.index.postings.Bytes;
import io.purgedb.index.search.IdPage;
import io.purgedb.index.search.IdRange;
import io.purgedb.index.segment.IndexConsumer;
import io.purgedb.model.Content;
import io.purgedb.model.DocumentKey;
import io.purgedb.storage.PurgeLog;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JsonIndexTest {
  private static final long INDEX_ID = 9;

  /** The key of a number holds its digits, so a search of the files finds it. */
  private static final String FIRST_KEY = "7351982467";

  private static final String SECOND_KEY = "59283746152937";

  private final IndexFixture fixture = new IndexFixture(1, IndexFixture.createConfig(4, 200, 1000));

  @BeforeEach
  void defineIndex() {
    fixture.setDefinitions(
        List.of(
            new IndexDefinition(
                INDEX_ID, "_design/a", "a", IndexDefinition.Type.JSON, List.of("number"))));
  }

  @ParameterizedTest
  @ValueSource(strings = {"compact", "deadline"})
  void erasesKeysOfPurgedAndSupersededRevisions(String trigger) {
    writeFlushedRevision(FIRST_KEY);
    writeFlushedRevision(SECOND_KEY);
    fixture.purge("patient");
    assertThat(scanKeys()).hasSize(6).doesNotContain(IndexFixture.toKey("patient"));
    if (trigger.equals("compact")) {
      fixture.await(fixture.compactIndexes());
    } else {
      fixture.scheduler.runFor(ERASURE_DEADLINE);
    }
    fixture.crash(true);
    for (String marker : List.of(FIRST_KEY, SECOND_KEY, "patient")) {
      assertThat(fixture.indexDisk.findFilesContaining(marker)).as(marker).isEmpty();
    }
    fixture.open();
    assertThat(scanKeys()).hasSize(6);
  }

  @Test
  void deletionErasesFilesAndReleasesCheckpoint() {
    writeFlushedRevision(FIRST_KEY);
    PurgeLog purgeLog = fixture.copy.getPurgeLog();
    fixture.purge(FIRST_KEY.length() + "-0");
    fixture.waitUntilIdle();
    assertThat(purgeLog.findCheckpoint("index/9").sequence()).isEqualTo(purgeLog.getSequence());

    fixture.setDefinitions(List.of());
    fixture.waitUntilIdle();
    assertThat(purgeLog.findCheckpoint("index/9")).isNull();
    fixture.crash(true);
    assertThat(fixture.indexDisk.findFilesContaining(FIRST_KEY)).isEmpty();
  }

  @Test
  void restartRebuildsOnlyAnIndexOfAnotherCollatorVersion() {
    writeFlushedRevision(FIRST_KEY);
    long buildId = getBuildId();
    restartIndexes();
    assertThat(getBuildId()).isEqualTo(buildId);

    // The build that a release with another ICU version would have recorded.
    byte[] attribute = fixture.copy.getAttribute("index/9").clone();
    Bytes.setLong(attribute, 40, new JsonAnalyzer(List.of()).getTermVersion() + 1);
    fixture.copy.setAttribute("index/9", attribute);
    restartIndexes();

    assertThat(getBuildId()).isNotIn(0L, buildId);
    assertThat(scanKeys()).hasSize(4);
  }

  @Test
  void commitIsValidOnlyForItsTermVersion() {
    IndexCheckpoint checkpoint = new IndexCheckpoint(fixture.copy, 10, 5);
    IndexConsumer.Position position = new IndexConsumer.Position(0, checkpoint.register(1));
    IndexConsumer.Commit commit = new IndexConsumer.Commit(checkpoint.recordOrigin(true), position);

    for (long termVersion : new long[] {0, 5, 6}) {
      assertThat(
              new IndexCheckpoint(fixture.copy, 10, termVersion).validateCommit(commit).isPresent())
          .isEqualTo(termVersion == 5);
    }
  }

  /** The padding makes some batches too large to be applied inline. */
  @Test
  void scanFollowsRandomEditsAndCrashes() {
    Random random = new Random(1);
    Map<String, Integer> numbers = new HashMap<>();
    for (int step = 1; step <= 1500; step++) {
      String id = "id" + random.nextInt(40);
      int number = random.nextInt(6);
      if (number == 0) {
        fixture.purge(id);
        numbers.remove(id);
      } else if (number == 1) {
        fixture.write(id, "no number");
        numbers.remove(id);
      } else {
        fixture.write(id, createBody(number + ",\"a\":\"" + "x".repeat(random.nextInt(150)) + '"'));
        numbers.put(id, number);
      }
      if (step % 100 == 0) {
        fixture.await(fixture.copy.awaitSync());
        fixture.crash(random.nextBoolean());
        fixture.open();
      }
      if (random.nextInt(5) == 0) {
        assertThat(scanKeys())
            .isEqualTo(
                numbers.keySet().stream()
                    .sorted(
                        Comparator.<String, Integer>comparing(numbers::get)
                            .thenComparing(Comparator.naturalOrder()))
                    .map(IndexFixture::toKey)
                    .toList());
      }
    }
  }

  private void restartIndexes() {
    fixture.await(fixture.copy.awaitSync());
    fixture.crash(false);
    fixture.open();
    fixture.waitUntilIdle();
  }

  private long getBuildId() {
    return Bytes.getLong(fixture.copy.getAttribute("index/9"), 0);
  }

  private void writeFlushedRevision(String number) {
    fixture.write("patient", createBody(number));
    for (int index = 0; index < 3; index++) {
      fixture.write(number.length() + "-" + index, createBody("1"));
    }
    fixture.waitUntilIdle();
    assertThat(fixture.indexDisk.findFilesContaining(number)).isNotEmpty();
  }

  private static Content createBody(String number) {
    return IndexFixture.createContent("{\"number\":" + number + "}");
  }

  private List<DocumentKey> scanKeys() {
    return fixture
        .await(fixture.manager.getQueries().scanEntries(fixture.copy, INDEX_ID, IdRange.ALL, 1000))
        .rows()
        .stream()
        .map(IdPage.Row::key)
        .toList();
  }
}
