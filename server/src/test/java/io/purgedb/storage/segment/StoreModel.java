package io.purgedb.storage.segment;

import static io.purgedb.storage.segment.StoreFixture.encode;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.model.Document;
import io.purgedb.model.ShardId;
import io.purgedb.storage.PurgeCheckpoint;
import io.purgedb.storage.PurgeLog;
import io.purgedb.storage.PurgeRecord;
import io.purgedb.storage.ShardStore;
import io.purgedb.storage.state.DataRecords;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;

/** The expected content of a store after some prefix of a workload. */
final class StoreModel {
  static final String CONSUMER = "peer/1";

  private static final Pattern TEXT = Pattern.compile("text-[0-9]+;");

  /** {@code texts} are the bodies that were written since the last purge. */
  record Entry(Document document, int ordinal, long sequence, List<String> texts) {}

  /** {@code erasedTexts} are the bodies that the purge made erasable. */
  record Purge(long sequence, String id, Document state, List<String> erasedTexts) {}

  static final class Shard {
    final TreeMap<String, Entry> entries = new TreeMap<>();
    final List<Purge> purges = new ArrayList<>();
    long integrityId;
    long checkpoint;

    Shard copy() {
      Shard copy = new Shard();
      copy.entries.putAll(entries);
      copy.purges.addAll(purges);
      copy.integrityId = integrityId;
      copy.checkpoint = checkpoint;
      return copy;
    }
  }

  final TreeMap<ShardId, Shard> shards = new TreeMap<>();

  StoreModel copy() {
    StoreModel copy = new StoreModel();
    shards.forEach((id, shard) -> copy.shards.put(id, shard.copy()));
    return copy;
  }

  /** Checks that the eraser's checkpoints claim nothing that the files contradict. */
  void checkErasure(StoreFixture fixture) {
    Set<String> storedTexts = new HashSet<>();
    for (String content : fixture.fileSystem.readAllTexts().values()) {
      TEXT.matcher(content).results().forEach(match -> storedTexts.add(match.group()));
    }
    shards.forEach(
        (shardId, shard) -> {
          PurgeLog purgeLog = fixture.store.findShard(shardId).getPurgeLog();
          long erasedSequence = purgeLog.findCheckpoint(PurgeCheckpoint.ERASER).sequence();
          for (Purge purge : shard.purges) {
            if (purge.sequence <= erasedSequence) {
              assertThat(purge.erasedTexts).noneMatch(storedTexts::contains);
            }
          }
        });
  }

  void checkContent(StoreFixture fixture) {
    assertThat(fixture.store.getShards().stream().map(ShardStore::getShard))
        .containsExactlyElementsOf(shards.keySet());
    for (Map.Entry<ShardId, Shard> each : shards.entrySet()) {
      ShardStore copy = fixture.store.findShard(each.getKey());
      checkDocuments(fixture, copy, each.getValue());
      checkPurgeLog(fixture, copy.getPurgeLog(), each.getValue());
      assertThat(copy.getIntegrityId()).isEqualTo(each.getValue().integrityId);
    }
  }

  private static void checkDocuments(StoreFixture fixture, ShardStore copy, Shard shard) {
    List<Entry> entries =
        shard.entries.values().stream().sorted(Comparator.comparingLong(Entry::sequence)).toList();
    for (Entry entry : entries) {
      if (isCold(copy, entry)) {
        assertThat(copy.findOrdinal(entry.document.key())).isEqualTo(-1);
      } else {
        assertThat(copy.findOrdinal(entry.document.key())).isEqualTo(entry.ordinal);
        assertThat(copy.getDigest(entry.ordinal)).isEqualTo(entry.document.computeDigest());
      }
      if (fixture.config.maxCacheBytes() > 0) {
        assertThat(encode(fixture.scheduler.await(copy.load(entry.document.key(), false))))
            .isEqualTo(encode(DataRecords.unloadArchives(entry.document)));
      }
      assertThat(encode(fixture.scheduler.await(copy.load(entry.document.key(), true))))
          .isEqualTo(encode(entry.document));
    }
    List<String> changes = new ArrayList<>();
    copy.scanChanges(0, (sequence, ordinal) -> changes.add(sequence + ":" + ordinal));
    assertThat(changes)
        .isEqualTo(
            entries.stream()
                .filter(each -> !isCold(copy, each))
                .map(each -> each.sequence + ":" + each.ordinal)
                .toList());
    List<String> expectedCold =
        entries.stream()
            .filter(each -> isCold(copy, each))
            .map(each -> each.sequence + encode(each.document))
            .toList();
    assertThat(
            fixture.readColdEntries(copy).stream()
                .map(each -> each.sequence() + encode(each.state())))
        .containsAll(expectedCold);
    assertThat(copy.getUpdateSequence())
        .isEqualTo(entries.isEmpty() ? 0 : entries.getLast().sequence);
    List<Document> documents = entries.stream().map(Entry::document).toList();
    ShardStore.Statistics statistics = copy.getStatistics();
    assertThat(statistics.registryCount())
        .isEqualTo(documents.stream().filter(each -> !each.covers().isEmpty()).count());
    assertThat(statistics.documentCount())
        .isEqualTo(
            documents.stream()
                .filter(each -> each.getWinner() != null && !each.getWinner().isDeleted())
                .count());
    assertThat(statistics.deletedCount())
        .isEqualTo(
            documents.stream()
                .filter(each -> each.getWinner() != null && each.getWinner().isDeleted())
                .count());
  }

  private static boolean isCold(ShardStore copy, Entry entry) {
    return entry.document.leaves().isEmpty() && entry.sequence <= copy.getColdSequence();
  }

  private static void checkPurgeLog(StoreFixture fixture, PurgeLog purgeLog, Shard shard) {
    assertThat(purgeLog.findCheckpoint(CONSUMER).sequence()).isEqualTo(shard.checkpoint);
    assertThat(purgeLog.getFloor()).isLessThanOrEqualTo(shard.checkpoint);
    assertThat(purgeLog.getSequence())
        .isEqualTo(shard.purges.isEmpty() ? 0 : shard.purges.getLast().sequence);
    List<String> expected =
        shard.purges.stream()
            .filter(purge -> purge.sequence > shard.checkpoint)
            .map(purge -> purge.sequence + purge.id + encode(purge.state))
            .toList();
    List<PurgeRecord> records =
        fixture.scheduler.await(purgeLog.read(shard.checkpoint, Integer.MAX_VALUE));
    assertThat(
            records.stream()
                .map(each -> each.sequence() + new String(each.id(), UTF_8) + encode(each.state())))
        .containsExactlyElementsOf(expected);
    assertThat(purgeLog.getRecordCount(shard.checkpoint)).isEqualTo(expected.size());
  }
}
