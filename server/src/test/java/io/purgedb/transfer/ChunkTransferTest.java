package io.purgedb.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.model.Attachment;
import io.purgedb.model.Chunks;
import io.purgedb.model.Content;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Mutation;
import io.purgedb.model.Revision;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ChunkTransferTest {
  private static final int CHUNK_COUNT = 20;

  private final List<Document> storedStates = new ArrayList<>();
  private final List<Long> storedChunkIds = new ArrayList<>();
  private final ArrayDeque<CompletableFuture<?>> pendingWrites = new ArrayDeque<>();

  private final ChunkTransfer transfer =
      new ChunkTransfer(
          (_, _) -> completedFuture(new byte[1]),
          new ChunkTransfer.Target() {
            @Override
            public CompletableFuture<?> storeStates(List<Document> states) {
              return completedFuture(storedStates.addAll(states));
            }

            @Override
            public CompletableFuture<ChunkTransfer.Upload> beginUpload(Document owner) {
              return completedFuture(
                  new ChunkTransfer.Upload(
                      List.copyOf(Chunks.collectIds(owner)),
                      (chunkId, _) -> {
                        pendingWrites.add(new CompletableFuture<>());
                        return pendingWrites.getLast().thenRun(() -> storedChunkIds.add(chunkId));
                      },
                      () -> storeStates(List.of(owner))));
            }
          });

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 30})
  void severalChunksAreInFlightAndEachOwnerFollowsItsChunks(int ownerCount) {
    List<Document> owners =
        IntStream.range(0, ownerCount).mapToObj(ChunkTransferTest::createOwner).toList();

    CompletableFuture<Void> result = transfer.copyStates(owners);

    assertThat(pendingWrites).hasSizeBetween(6, 8);
    while (!pendingWrites.isEmpty()) {
      pendingWrites.removeLast().complete(null);
      assertThat(pendingWrites).hasSizeLessThanOrEqualTo(8);
      assertThat(storedStates)
          .allMatch(owner -> storedChunkIds.containsAll(Chunks.collectIds(owner)));
    }
    assertThat(result).isCompleted();
    assertThat(storedStates).containsExactlyInAnyOrderElementsOf(owners);
  }

  @Test
  void ownerIsNotStoredAfterAFailedChunk() {
    CompletableFuture<Void> result = transfer.copyStates(List.of(createOwner(0)));

    pendingWrites.remove().completeExceptionally(DatabaseException.createUnavailable("No quorum."));
    while (!pendingWrites.isEmpty()) {
      pendingWrites.remove().complete(null);
    }

    assertThat(result).isCompletedExceptionally();
    assertThat(storedStates).isEmpty();
  }

  private static Document createOwner(int index) {
    byte[] id = ("d" + index).getBytes(UTF_8);
    long[] chunkIds =
        LongStream.range(0, CHUNK_COUNT).map(offset -> 100L * index + offset).toArray();
    Attachment attachment =
        new Attachment(
            "file",
            "text/plain",
            1,
            "md5-",
            false,
            CHUNK_COUNT,
            new Attachment.Chunked(1, chunkIds, new long[2 * CHUNK_COUNT]),
            0,
            List.of());
    Content content =
        new Content(false, "{}".getBytes(UTF_8), new byte[0]).withAttachments(List.of(attachment));
    return new Mutation.AddLeaf(id, List.of(new Revision(1, 1, 1)), 0, content, 10)
        .applyTo(Document.createAbsent(DocumentKey.compute(new byte[16], id)));
  }
}
