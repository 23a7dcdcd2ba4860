package io.purgedb.transfer;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.model.Chunks;
import io.purgedb.model.Document;
import io.purgedb.runtime.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Gatherers;

/**
 * Copies a page of states with their chunks to another database, with several chunks in flight. A
 * state with chunks goes by itself, directly after them, because the target erases the chunks that
 * no leaf uses. Thread-safe.
 */
public record ChunkTransfer(ChunkReader reader, Target target) {
  @FunctionalInterface
  public interface ChunkReader {
    CompletableFuture<byte[]> readChunk(Document owner, long chunkId);
  }

  /** Its methods and those of its uploads may run concurrently, on any thread. */
  public interface Target {
    /** Stores states without chunks. */
    CompletableFuture<?> storeStates(List<Document> states);

    CompletableFuture<Upload> beginUpload(Document owner);
  }

  /**
   * The transfer of one state with chunks.
   *
   * @param chunkIds the chunks that the target needs, by their ids in the source
   * @param storeOwner runs after the last {@code storeChunk} has completed
   */
  public record Upload(
      List<Long> chunkIds,
      BiFunction<Long, byte[], CompletableFuture<?>> storeChunk,
      Supplier<CompletableFuture<?>> storeOwner) {}

  /** For one page. A pass reads up to 32 pages at once, so 64 MiB of chunks may be in flight. */
  private static final int MAX_CONCURRENT_CHUNK_COUNT = 8;

  public CompletableFuture<Void> copyStates(List<Document> states) {
    List<Document> owners = new ArrayList<>();
    List<Document> others = new ArrayList<>();
    states.forEach(state -> (Chunks.collectIds(state).isEmpty() ? others : owners).add(state));
    int chunkCountOfOwner = Math.max(1, MAX_CONCURRENT_CHUNK_COUNT / Math.max(1, owners.size()));
    return (others.isEmpty() ? completedFuture(null) : target.storeStates(others))
        .thenCompose(
            _ ->
                runConcurrently(
                    owners,
                    MAX_CONCURRENT_CHUNK_COUNT,
                    owner -> copyOwner(owner, chunkCountOfOwner)));
  }

  private CompletableFuture<?> copyOwner(Document owner, int maxConcurrentCount) {
    return target
        .beginUpload(owner)
        .thenCompose(
            upload ->
                runConcurrently(
                        upload.chunkIds,
                        maxConcurrentCount,
                        id ->
                            reader
                                .readChunk(owner, id)
                                .thenCompose(bytes -> upload.storeChunk.apply(id, bytes)))
                    .thenCompose(_ -> upload.storeOwner.get()));
  }

  /** Divides {@code items} among at most {@code maxConcurrentCount} sequences. */
  private static <T> CompletableFuture<Void> runConcurrently(
      List<T> items, int maxConcurrentCount, Function<T, CompletableFuture<?>> step) {
    int sequenceLength = Math.max(1, Math.ceilDiv(items.size(), maxConcurrentCount));
    return Futures.awaitAll(
        items.stream()
            .gather(Gatherers.windowFixed(sequenceLength))
            .map(sequence -> Futures.runInSequence(sequence, step))
            .toList());
  }
}
