package io.purgedb.storage.segment;

import static io.purgedb.storage.segment.StoreFixture.createContent;
import static io.purgedb.storage.segment.StoreFixture.toKey;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.purgedb.model.Content;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentCodec;
import io.purgedb.model.Edit;
import io.purgedb.model.Revision;
import io.purgedb.model.ShardId;
import io.purgedb.storage.RecordBatch;
import io.purgedb.storage.ShardStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/**
 * Random concurrent operations on a store. Each change also stores its version number, which tells
 * after a crash which {@link StoreModel} the store must equal.
 */
final class StoreWorkload {
  private static final String VERSION = "version";

  final RandomGenerator random;
  final Set<String> writtenStates = new HashSet<>();

  /** Whether a new key enters the store as a {@link RecordBatch}. */
  boolean appendsRecords;

  int appendedRecordCount;

  private final StoreFixture fixture;
  private final int keyCount;
  private final List<StoreModel> versions = new ArrayList<>(List.of(new StoreModel()));
  private int acknowledgedVersion;
  private int textCount;
  private int incarnation;

  StoreWorkload(StoreFixture fixture) {
    this.fixture = fixture;
    this.random = fixture.scheduler.createRandom();
    this.keyCount = 1 << random.nextInt(1, 6);
  }

  StoreModel getModel() {
    return versions.getLast();
  }

  /** Starts operations until {@code operationCount} is reached or the process crashes. */
  void run(int operationCount) {
    for (int index = 0; index < operationCount && !fixture.process.isCrashed(); index++) {
      startOperation();
      fixture.scheduler.tryRunUntil(
          fixture.process::isCrashed,
          Duration.ofNanos(random.nextLong(1L << random.nextInt(10, 25))));
    }
  }

  /** Discards the versions that a crash lost, none of which may have been acknowledged. */
  void rollBack() {
    byte[] stored = fixture.store.getAttribute(VERSION);
    int version = stored == null ? 0 : Integer.parseInt(new String(stored, UTF_8));
    assertThat(version).isGreaterThanOrEqualTo(acknowledgedVersion);
    acknowledgedVersion = version;
    versions.subList(version + 1, versions.size()).clear();
  }

  void advanceCheckpoint(ShardId shardId) {
    ShardStore copy = fixture.store.findShard(shardId);
    StoreModel.Shard shard = beginVersion().shards.get(shardId);
    shard.checkpoint = copy.getPurgeLog().getSequence();
    assertThat(copy.getPurgeLog().advanceCheckpoint(StoreModel.CONSUMER, shard.checkpoint))
        .isTrue();
  }

  private void startOperation() {
    ShardId shardId = new ShardId(1, random.nextInt(3));
    ShardStore copy = fixture.store.findShard(shardId);
    int choice = random.nextInt(400);
    if (copy == null) {
      StoreModel.Shard shard = new StoreModel.Shard();
      beginVersion().shards.put(shardId, shard);
      ShardStore created = fixture.store.createShard(shardId);
      created.getPurgeLog().registerCheckpoint(StoreModel.CONSUMER, 0);
      shard.integrityId = created.getIntegrityId();
    } else if (choice == 0) {
      beginVersion().shards.remove(shardId);
      fixture.store.dropShard(shardId);
    } else if (choice < 3) {
      fixture.store.compact();
    } else if (choice < 6) {
      copy.startIncarnation(++incarnation);
    } else if (choice < 20) {
      advanceCheckpoint(shardId);
    } else {
      String id =
          "id-" + copy.getIntegrityId() + "-" + random.nextInt(1 + random.nextInt(keyCount)) + ";";
      failOnError(
          copy, copy.load(toKey(id), true).thenAccept(document -> edit(copy, id, document)));
    }
  }

  private void edit(ShardStore copy, String id, Document previous) {
    StoreModel.Entry entry = getModel().shards.get(copy.getShard()).entries.get(id);
    assertThat(StoreFixture.encode(previous))
        .isEqualTo(
            StoreFixture.encode(
                entry == null ? Document.createAbsent(toKey(id)) : entry.document()));
    String text = "text-" + textCount++ + ";";
    Document next = StoreFixture.applyEdit(previous, createEdit(previous, id, text));
    if (next.computeDigest() == previous.computeDigest()) {
      return;
    }
    StoreModel.Shard shard = beginVersion().shards.get(copy.getShard());
    if (appendsRecords && next.covers().isEmpty() && !copy.mayContainKey(next.key())) {
      assertThat(copy.appendRecordBatch(createBatch(next))).containsExactly(next.key());
      appendedRecordCount++;
    } else {
      copy.put(previous, next, id.getBytes(UTF_8));
    }
    writtenStates.add(StoreFixture.encode(next));
    List<String> texts = new ArrayList<>(entry == null ? List.of() : entry.texts());
    texts.add(text);
    if (expectsPurgeRecord(previous, next)) {
      List<String> erased = texts.stream().filter(each -> !containsText(next, each)).toList();
      texts.removeAll(erased);
      shard.purges.add(
          new StoreModel.Purge(
              copy.getPurgeLog().getSequence(), id, next.toRegistryEntry(), erased));
    }
    int ordinal =
        copy.getColdSequence() > 0
            ? copy.findOrdinal(next.key())
            : entry == null ? shard.entries.size() : entry.ordinal();
    shard.entries.put(id, new StoreModel.Entry(next, ordinal, copy.getUpdateSequence(), texts));
    int version = versions.size() - 1;
    (random.nextBoolean() ? copy.awaitSync(next.key()) : copy.awaitSync())
        .thenRun(() -> acknowledgedVersion = Math.max(acknowledgedVersion, version));
  }

  private static RecordBatch createBatch(Document document) {
    int flags =
        ShardStore.HAS_LEAVES | (document.getWinner().isDeleted() ? ShardStore.IS_DELETED : 0);
    ByteBuf payload = Unpooled.buffer();
    DocumentCodec.writeDocument(payload, document);
    return new RecordBatch(
        List.of(
            new RecordBatch.Entry(
                document.key(), document.computeDigest(), flags, ByteBufUtil.getBytes(payload))));
  }

  private Edit createEdit(Document document, String id, String text) {
    byte[] idBytes = id.getBytes(UTF_8);
    Content content = createContent(text + "x".repeat(random.nextInt(1 << random.nextInt(12))));
    int choice = random.nextInt(40);
    if (choice < 2) {
      return new Edit.PurgeAll(idBytes);
    }
    if (choice < 4 && document.getWinner() != null) {
      return new Edit.Purge(idBytes, List.of(document.leaves().getLast().revision()));
    }
    // One id collects enough conflicts to be stored in pages.
    if (choice < (id.endsWith("-1;") ? 28 : 7)) {
      return new Edit.Replicate(
          idBytes, List.of(new Revision(1, random.nextLong(), random.nextLong())), content);
    }
    return StoreFixture.createUpdate(document, id, choice < 9 ? Content.TOMBSTONE : content);
  }

  private StoreModel beginVersion() {
    versions.add(getModel().copy());
    fixture.store.setAttribute(VERSION, Integer.toString(versions.size() - 1).getBytes(UTF_8));
    return getModel();
  }

  private void failOnError(ShardStore copy, CompletableFuture<Void> future) {
    future.whenComplete(
        (_, failure) -> {
          if (failure != null
              && !(DatabaseException.unwrap(failure) instanceof DatabaseException
                  && !fixture.store.getShards().contains(copy))) {
            fixture.scheduler.fail(failure);
          }
        });
  }

  private static boolean containsText(Document document, String text) {
    return document.leaves().stream()
        .anyMatch(leaf -> new String(leaf.content().body(), UTF_8).contains(text));
  }

  /** The store's contract, stated without the production predicate that the store calls. */
  private static boolean expectsPurgeRecord(Document previous, Document next) {
    boolean dropsStemmedLeaf =
        previous.leaves().stream()
            .anyMatch(
                leaf ->
                    leaf.version() <= next.stemVersion() && next.findLeaf(leaf.revision()) == null);
    return !next.covers().equals(previous.covers())
        || (next.leaves().isEmpty() && !previous.leaves().isEmpty())
        || (dropsStemmedLeaf && next.covers().getExactCount() > 0);
  }
}
