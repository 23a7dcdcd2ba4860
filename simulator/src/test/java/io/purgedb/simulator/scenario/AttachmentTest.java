package io.purgedb.simulator.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.coordinator.attachment.AttachmentDownload;
import io.purgedb.model.Attachment;
import io.purgedb.model.Chunks;
import io.purgedb.model.Content;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Edit;
import io.purgedb.model.Leaf;
import io.purgedb.model.Revision;
import io.purgedb.replication.chunk.ChunkClaim;
import io.purgedb.replication.chunk.ChunkPermit;
import io.purgedb.replication.quorum.EditProtocol;
import io.purgedb.simulator.cluster.ClusterConfig;
import io.purgedb.simulator.cluster.FaultInjector;
import io.purgedb.simulator.cluster.SimulatedCopy;
import io.purgedb.simulator.cluster.SimulatedNode;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Attachments stay while a leaf uses them, and leave every disk with their last leaf. */
class AttachmentTest extends AttachmentTestBase {
  private int remainingRequestCount = 150;

  @SeededTest
  void randomFaultsLoseNoAttachmentAndLeaveNoPurgedBytes(long seed) {
    startCluster(seed, ClusterConfig::createRandom);
    FaultInjector faults = new FaultInjector(cluster);
    faults.start();
    List<CompletableFuture<Void>> clients =
        Stream.generate(CompletableFuture<Void>::new).limit(3).toList();
    clients.forEach(this::sendRandomRequests);
    scheduler.runUntil(() -> remainingRequestCount <= 0);
    faults.stop();
    clients.forEach(scheduler::await);
    scheduler.runFor(ERASURE_DEADLINE);
    assertEveryCopyHasItsAttachments();
    saveEdit(first, new Edit.PurgeAll(ID));
    awaitEqualCopies();
    assertErased(cluster.nodes.stream().filter(node -> !node.isDeclaredLost()).toList(), names);
  }

  @SeededTest
  void copiesConvergeOnTheSavedContentOfAReplicatedRevision(long seed) {
    startCluster(seed, ClusterConfig::createSingleShard);
    List<Revision> path = List.of(new Revision(1, 7, 7));
    cluster.network.isolate(second.id);
    cluster.network.blockOneWay(third.id, first.id);
    Edit unsaved = new Edit.Replicate(ID, path, Content.TOMBSTONE);
    assertThat(
            getStatus(first.call(() -> first.getDocuments().edit(cluster.getDatabase(), unsaved))))
        .isEqualTo(503);
    assertThat(getDigest(third)).isNotEqualTo(getDigest(first));
    cluster.network.heal();
    cluster.network.isolate(third.id);

    saveEdit(second, new Edit.Replicate(ID, path, createContent(createData("saved"))));

    cluster.network.heal();
    assertEveryCopyHasItsAttachments();
    assertThat(cluster.nodes)
        .allMatch(node -> hasBytes(node, "saved") && !readOwner(node).getWinner().isDeleted());
  }

  @SeededTest
  void purgeErasesSupersededAndAbandonedUploadsAlsoOnACopyThatWasCutOff(long seed) {
    startCluster(seed, ClusterConfig::createSingleShard);
    Revision parent = saveEdit(first, new Edit.Update(ID, null, createContent(createData("old"))));
    Revision leaf = saveEdit(first, new Edit.Update(ID, parent, createContent(createData("new"))));
    Document owner = readOwner(first);
    scheduler.await(storeChunk(first, owner, "abandoned"));
    first.crashProcess();
    first.start();
    awaitEqualCopies();
    List<String> erased = List.of("old", "new", "abandoned");
    assertThat(erased).allMatch(name -> hasBytes(second, name) || hasBytes(third, name));

    cluster.network.isolate(third.id);
    saveEdit(first, new Edit.Purge(ID, List.of(leaf)));
    first.crashProcess();
    first.start();
    assertErased(List.of(first, second), erased);
    cluster.network.heal();
    assertErased(cluster.nodes, erased);

    assertThat(getStatus(storeChunk(third, owner, "late"))).isEqualTo(503);
    assertThat(cluster.nodes).noneMatch(node -> hasBytes(node, "late"));
  }

  @SeededTest
  void purgeOfOneBranchKeepsWhatTheOtherUses(long seed) {
    startCluster(seed, ClusterConfig::createSingleShard);
    Revision root = saveEdit(first, new Edit.Update(ID, null, createContent(createData("shared"))));
    Revision purged =
        saveEdit(
            first,
            new Edit.Update(ID, root, createContent(createStub("shared"), createData("own"))));
    awaitEqualCopies();
    // The third copy gets the purge before the branch, and so erases what it then needs again.
    cluster.network.isolate(third.id);
    saveEdit(
        first,
        new Edit.Replicate(
            ID, List.of(new Revision(2, 0, 1), root), createContent(createStub("shared"))));
    saveEdit(first, new Edit.Purge(ID, List.of(purged)));
    cluster.network.heal();
    assertErased(cluster.nodes, List.of("own"));
    assertEveryCopyHasItsAttachments();
    assertThat(cluster.nodes).allMatch(node -> hasBytes(node, "shared"));
  }

  @SeededTest
  void copyThatMissedAnUpdateAndAPurgeErasesTheDroppedChunks(long seed) {
    assertErasedAfterMissedUpdateAndPurge(seed, createBytes("scan"));
  }

  @SeededTest
  void copyThatMissedAnUpdateAndAPurgeErasesTheDroppedInlineBytes(long seed) {
    assertErasedAfterMissedUpdateAndPurge(seed, "<scan:".getBytes(UTF_8));
  }

  private void assertErasedAfterMissedUpdateAndPurge(long seed, byte[] bytes) {
    startCluster(seed, ClusterConfig::createSingleShard);
    Attachment scan = new Attachment("scan", "a/b", 0, "", false, -1, new Attachment.Inline(bytes));
    Revision root = saveEdit(first, new Edit.Update(ID, null, createContent(scan)));
    Revision child = saveEdit(first, new Edit.Update(ID, root, createContent(createStub("scan"))));
    awaitEqualCopies();
    scheduler.runUntil(() -> hasBytes(third, "scan"));
    cluster.network.isolate(third.id);
    saveEdit(first, new Edit.Update(ID, child, createContent()));
    saveEdit(first, new Edit.Purge(ID, List.of(root)));
    assertErased(List.of(first, second), List.of("scan"));

    cluster.network.heal();
    awaitEqualCopies();

    assertErased(cluster.nodes, List.of("scan"));
  }

  @SeededTest
  void updateThatOutlivesThePurgeOfItsParentKeepsItsStub(long seed) {
    startCluster(seed, ClusterConfig::createSingleShard);
    Revision parent = saveEdit(first, new Edit.Update(ID, null, createContent(createData("kept"))));
    awaitEqualCopies();
    Content content =
        Content.TOMBSTONE.withAttachments(Attachment.inheritAll(readOwner(first).getWinner()));
    // Only the third copy stores the update: its proposer never hears of that.
    cluster.network.isolate(second.id);
    cluster.network.blockOneWay(third.id, first.id);
    long digest = getDigest(third);
    first.call(
        () ->
            first.getDocuments().edit(cluster.getDatabase(), new Edit.Update(ID, parent, content)));
    scheduler.runUntil(() -> getDigest(third) != digest);
    first.crashProcess();
    cluster.network.heal();
    cluster.network.isolate(third.id);
    first.start();
    // The purge ends after its first phase: the second would cover the update.
    scheduler.runFor(Duration.ofSeconds(5));
    cluster.network.blockOneWay(second.id, first.id);
    Edit purge = new Edit.Purge(ID, List.of(parent));
    first.call(() -> first.getDocuments().edit(cluster.getDatabase(), purge));
    scheduler.runUntil(() -> getDigest(second) != digest);
    first.crashProcess();
    cluster.network.heal();
    cluster.network.isolate(third.id);
    first.start();
    assertErased(List.of(first, second), List.of("kept"));

    cluster.network.heal();
    assertEveryCopyHasItsAttachments();
    assertThat(cluster.nodes).allMatch(node -> hasBytes(node, "kept"));
  }

  @SeededTest
  void downloadEndsAtAPurgeEvenFromACopyThatMissedIt(long seed) {
    startCluster(seed, ClusterConfig::createSingleShard);
    saveEdit(first, new Edit.Update(ID, null, createContent(createData("scan"))));
    awaitEqualCopies();
    Document owner = readOwner(third);
    AttachmentDownload download =
        startDownload(
            third,
            owner,
            owner.getWinner(),
            Attachment.decodeAll(owner.getWinner().content()).getFirst());
    assertThat(scheduler.await(third.call(download::readBatch))).isNotEmpty();
    cluster.network.isolate(third.id);
    saveEdit(first, new Edit.PurgeAll(ID));
    assertThat(getStatus(third.call(download::readBatch))).isEqualTo(503);
    cluster.network.heal();
    awaitEqualCopies();
    download =
        startDownload(
            third,
            owner,
            owner.getWinner(),
            Attachment.decodeAll(owner.getWinner().content()).getFirst());
    assertThat(getStatus(third.call(download::readBatch))).isEqualTo(404);
  }

  @Test
  void unusedChunksAreErasedWithoutAPurgeAndAcrossARestart() {
    startCluster(1, ClusterConfig::createSingleShard);
    Revision parent = saveEdit(first, new Edit.Update(ID, null, createContent(createData("old"))));
    saveEdit(first, new Edit.Update(ID, parent, createContent(createData("new"))));
    scheduler.await(storeChunk(first, readOwner(first), "abandoned"));
    first.crashProcess();
    first.start();
    scheduler.runFor(Duration.ofMinutes(10).plusSeconds(5));
    assertErased(cluster.nodes, List.of("old", "abandoned"));
    assertEveryCopyHasItsAttachments();
  }

  @SeededTest
  void uploadWhoseChunkIdHoldsOtherBytesIsRefused(long seed) {
    startCluster(seed, ClusterConfig::createSingleShard);
    storeCollidingChunk(first, "scan");

    assertThat(
            getStatus(
                first.call(
                    () ->
                        first
                            .getClientDocuments()
                            .edit(
                                cluster.getDatabase(),
                                new Edit.Update(ID, null, createContent(createData("scan")))))))
        .isEqualTo(409);
    assertThat(readOwner(first).leaves()).isEmpty();
  }

  @SeededTest
  void damagedChunkDoesNotAcknowledgeARepeatedUpload(long seed) {
    startCluster(seed, ClusterConfig::createSingleShard);
    cluster.network.isolate(third.id);
    Document owner = readOwner(first);
    scheduler.await(storeChunk(first, owner, "scan"));
    String damagedText = "<scan:7>";
    for (Path path : second.disk.findFilesContaining(damagedText)) {
      String content = second.disk.readPlaintext(path);
      second.disk.flipBit(path, content.lastIndexOf(damagedText));
    }

    assertThat(getStatus(storeChunk(first, owner, "scan"))).isEqualTo(503);
  }

  @SeededTest
  void downloadSkipsACopyWhoseChunkIdHoldsOtherBytes(long seed) {
    startCluster(seed, ClusterConfig::createSingleShard);
    cluster.network.isolate(third.id);
    storeCollidingChunk(third, "scan");
    saveEdit(first, new Edit.Update(ID, null, createContent(createData("scan"))));
    cluster.network.heal();

    assertEveryCopyHasItsAttachments();
    assertThat(hasBytes(third, "colliding")).isTrue();
    Document owner = readOwner(third);
    byte[] expected = Arrays.copyOf(createBytes("scan"), 128);
    long chunkId = Chunks.computeHash(owner.key(), expected).id();
    assertThat(Chunks.matchesLeaves(owner, chunkId, expected)).isTrue();
    assertThat(Chunks.matchesLeaves(owner, chunkId, new byte[128])).isFalse();
  }

  @SeededTest
  void purgeKeepsTheChunksOfAnOwnerWithACollidingKey(long seed) {
    startCluster(seed, ClusterConfig::createSingleShard);
    saveEdit(first, new Edit.Update(ID, null, createContent(createData("kept"))));
    awaitEqualCopies();
    first.crashProcess();
    first.start();
    DocumentKey ownerKey = readOwner(first).key();
    DocumentKey collidingKey = new DocumentKey(ownerKey.high(), ownerKey.low() ^ 1);
    byte[] bytes = createBytes("purged");
    awaitSuccess(
        first,
        () ->
            getChunks(first)
                .storeChunk(
                    cluster.getDatabase(),
                    Document.createAbsent(collidingKey),
                    Chunks.computeHash(collidingKey, bytes).id(),
                    bytes,
                    ChunkPermit.createUntested(new ChunkClaim())));

    // No id with such a key is known, so the purge goes to the copy by key.
    SimulatedCopy copy = Scenario.getCopy(second);
    EditProtocol.Request purge =
        new EditProtocol.Request(
            copy.getShard(), collidingKey, new Edit.PurgeAll(new byte[] {'b'}, 0), 0, 0, false);
    scheduler.await(
        copy.worker()
            .getParts()
            .call(second.id, EditProtocol.EDIT, purge, ERASURE_DEADLINE.toNanos()));

    assertErased(cluster.nodes, List.of("purged"));
    assertThat(cluster.nodes).allMatch(node -> hasBytes(node, "kept"));
    assertEveryCopyHasItsAttachments();
  }

  /**
   * Stores other bytes under the id of the first chunk of {@code name}, on the reachable copies.
   */
  private void storeCollidingChunk(SimulatedNode node, String name) {
    DocumentKey key = cluster.getDatabase().computeKey(ID);
    long chunkId = Chunks.computeHash(key, Arrays.copyOf(createBytes(name), 128)).id();
    byte[] bytes = Arrays.copyOf(createBytes("colliding"), 128);
    getStatus(
        node.call(
            () ->
                getChunks(node)
                    .storeChunk(
                        cluster.getDatabase(),
                        Document.createAbsent(key),
                        chunkId,
                        bytes,
                        ChunkPermit.createUntested(new ChunkClaim()))));
  }

  private void sendRandomRequests(CompletableFuture<Void> completion) {
    if (remainingRequestCount-- <= 0) {
      completion.complete(null);
      return;
    }
    SimulatedNode node = cluster.nodes.get(random.nextInt(cluster.nodes.size()));
    node.call(
            () ->
                node.getClientDocuments()
                    .read(cluster.getDatabase(), ID, true)
                    .thenCompose(owner -> sendRandomRequest(node, owner)))
        .whenComplete(
            (_, failure) -> {
              if (failure == null
                  || DatabaseException.unwrap(failure) instanceof DatabaseException) {
                scheduler.schedule(
                    random.nextLong(200_000_000), () -> sendRandomRequests(completion));
              } else {
                scheduler.fail(new AssertionError(failure));
              }
            });
  }

  private CompletableFuture<Void> sendRandomRequest(SimulatedNode node, Document owner) {
    Leaf leaf =
        owner.leaves().isEmpty() ? null : owner.leaves().get(random.nextInt(owner.leaves().size()));
    List<Attachment> stored = leaf == null ? List.of() : Attachment.decodeAll(leaf.content());
    int kind = leaf == null ? 0 : random.nextInt(12);
    if (kind >= 9) {
      return checkDownload(
          startDownload(node, owner, leaf, stored.getFirst()),
          createBytes(stored.getFirst().name()),
          0);
    }
    names.add("random" + names.size());
    List<Attachment> next = new ArrayList<>(List.of(createData(names.getLast())));
    stored.stream()
        .filter(_ -> random.nextBoolean())
        .forEach(kept -> next.add(createStub(kept.name())));
    Content content = createContent(next.toArray(Attachment[]::new));
    Edit edit =
        switch (kind) {
          case 5, 6 -> {
            List<Revision> path = leaf.getPath(Integer.MAX_VALUE);
            path.set(0, new Revision(leaf.revision().generation(), 0, names.size()));
            yield new Edit.Replicate(ID, path, content);
          }
          case 7 -> new Edit.Purge(ID, List.of(leaf.revision()));
          case 8 ->
              random.nextInt(4) == 0
                  ? new Edit.PurgeAll(ID)
                  : new Edit.Purge(ID, List.of(leaf.revision()));
          default -> new Edit.Update(ID, leaf == null ? null : leaf.revision(), content);
        };
    return node.getClientDocuments().edit(cluster.getDatabase(), edit).thenAccept(_ -> {});
  }
}
