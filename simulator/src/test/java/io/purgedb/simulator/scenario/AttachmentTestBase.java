package io.purgedb.simulator.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.coordinator.attachment.AttachmentDownload;
import io.purgedb.coordinator.attachment.AttachmentUpload;
import io.purgedb.coordinator.document.ChunkService;
import io.purgedb.coordinator.document.DeferredChunks;
import io.purgedb.coordinator.document.DocumentCoordinator;
import io.purgedb.coordinator.document.WriteRouting;
import io.purgedb.model.Attachment;
import io.purgedb.model.Content;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.Edit;
import io.purgedb.model.Leaf;
import io.purgedb.model.Revision;
import io.purgedb.node.Worker;
import io.purgedb.replication.copy.ChunkTable;
import io.purgedb.simulator.cluster.ClusterConfig;
import io.purgedb.simulator.cluster.SimulatedCluster;
import io.purgedb.simulator.cluster.SimulatedCopy;
import io.purgedb.simulator.cluster.SimulatedNode;
import io.purgedb.testing.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A simulated cluster with one document, whose attachments have bytes that follow from their names.
 */
abstract class AttachmentTestBase {
  static final byte[] ID = {'a'};
  static final Duration ERASURE_DEADLINE = Duration.ofSeconds(10);

  final List<String> names = new ArrayList<>();
  Scheduler scheduler;
  SimulatedCluster cluster;
  RandomGenerator random;
  SimulatedNode first;
  SimulatedNode second;
  SimulatedNode third;

  void startCluster(long seed, Function<RandomGenerator, ClusterConfig> configFactory) {
    scheduler = new Scheduler(seed);
    random = scheduler.createRandom();
    cluster = new SimulatedCluster(scheduler, configFactory.apply(scheduler.createRandom()), null);
    first = cluster.nodes.get(0);
    second = cluster.nodes.get(1);
    third = cluster.nodes.get(2);
    awaitEqualCopies();
  }

  void assertEveryCopyHasItsAttachments() {
    awaitEqualCopies();
    Document owner = readOwner(first);
    List<SimulatedCopy> copies =
        cluster.getCopies().stream()
            .filter(copy -> copy.getShard().equals(cluster.getDatabase().getShard(owner.key())))
            .toList();
    // After damage, a copy fetches its chunks in the background.
    scheduler.runUntil(
        () -> copies.stream().noneMatch(copy -> ChunkTable.lacksChunk(copy.store(), owner)));
    for (Leaf leaf : owner.leaves()) {
      for (Attachment attachment : Attachment.decodeAll(leaf.content())) {
        for (SimulatedCopy copy : copies) {
          awaitSuccess(
              copy.node(),
              () ->
                  checkDownload(
                      startDownload(copy.node(), owner, leaf, attachment),
                      createBytes(attachment.name()),
                      0));
        }
      }
    }
  }

  void assertErased(List<SimulatedNode> nodes, List<String> erasedNames) {
    scheduler.runFor(ERASURE_DEADLINE);
    for (SimulatedNode node : nodes) {
      assertThat(erasedNames).as("attachments on %s", node).noneMatch(name -> hasBytes(node, name));
    }
  }

  static CompletableFuture<Void> checkDownload(
      AttachmentDownload download, byte[] expected, int offset) {
    return download
        .readBatch()
        .thenCompose(
            bytes -> {
              int endOffset = bytes.length == 0 ? expected.length : offset + bytes.length;
              assertThat(bytes).isEqualTo(Arrays.copyOfRange(expected, offset, endOffset));
              return bytes.length == 0
                  ? completedFuture(null)
                  : checkDownload(download, expected, endOffset);
            });
  }

  AttachmentDownload startDownload(
      SimulatedNode node, Document owner, Leaf leaf, Attachment attachment) {
    return node.getAttachments()
        .startDownload(
            cluster.getDatabase(), owner, leaf.revision(), attachment, 0, attachment.length());
  }

  CompletableFuture<Attachment> storeChunk(SimulatedNode node, Document owner, String name) {
    return node.call(
        () -> {
          AttachmentUpload upload =
              node.getAttachments()
                  .startUpload(
                      cluster.getDatabase(), owner, new DeferredChunks(null), createData(name));
          return upload.appendChunk(createBytes(name)).thenCompose(_ -> upload.finishUpload());
        });
  }

  Revision saveEdit(SimulatedNode node, Edit edit) {
    return awaitSuccess(node, () -> node.getClientDocuments().edit(cluster.getDatabase(), edit))
        .revisions()
        .stream()
        .findFirst()
        .orElse(null);
  }

  Document readOwner(SimulatedNode node) {
    return awaitSuccess(
        node, () -> node.getClientDocuments().read(cluster.getDatabase(), ID, true));
  }

  /** Repeats {@code request} after status 503, which a peer's restart or its damage causes. */
  <T> T awaitSuccess(SimulatedNode node, Supplier<CompletableFuture<T>> request) {
    CompletableFuture<T> result = node.call(request);
    for (int attemptCount = 1; getStatus(result) == 503 && attemptCount < 20; attemptCount++) {
      scheduler.runFor(Duration.ofSeconds(1));
      result = node.call(request);
    }
    return scheduler.await(result);
  }

  int getStatus(CompletableFuture<?> request) {
    return scheduler.await(
        request.handle(
            (_, failure) ->
                failure == null
                    ? 200
                    : DatabaseException.unwrap(failure) instanceof DatabaseException error
                        ? error.getStatus()
                        : 500));
  }

  void awaitEqualCopies() {
    scheduler.runUntil(() -> cluster.findDivergence() == null);
  }

  long getDigest(SimulatedNode node) {
    return Scenario.getCopy(node).store().getDigest(cluster.getDatabase().computeKey(ID));
  }

  static boolean hasBytes(SimulatedNode node, String name) {
    return !node.disk.findFilesContaining("<" + name + ":").isEmpty();
  }

  static ChunkService getChunks(SimulatedNode node) {
    return new DocumentCoordinator(
        node.getWorkers().stream().map(Worker::getReplication).toList(), WriteRouting.LOCAL_COPY);
  }

  static Content createContent(Attachment... attachments) {
    return new Content(false, Content.TOMBSTONE.body(), Attachment.encodeAll(List.of(attachments)));
  }

  static Attachment createData(String name) {
    return new Attachment(name, "a/b", 0, "", false, -1, new Attachment.Inline(createBytes(name)));
  }

  static Attachment createStub(String name) {
    return new Attachment(name, "a/b", 0, "", false, -1, new Attachment.Stub());
  }

  /** Every chunk differs from the others, and holds the marker that {@link #hasBytes} finds. */
  static byte[] createBytes(String name) {
    return IntStream.range(0, 64)
        .mapToObj(index -> "<" + name + ":" + index + ">")
        .collect(Collectors.joining())
        .getBytes(UTF_8);
  }
}
