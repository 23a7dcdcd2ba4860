package io.purgedb.replication.chunk;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.model.Chunks;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.replication.copy.ChunkProtocol;
import io.purgedb.replication.copy.ChunkProtocol.ChunkAddress;
import io.purgedb.replication.copy.CopyWriter;
import io.purgedb.replication.copy.LocalCopies;
import io.purgedb.replication.copy.MergePolicy;
import io.purgedb.replication.copy.ShardCopy;
import io.purgedb.transport.Rpc;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.concurrent.CompletableFuture;

/** Serves the {@link ChunkProtocol} from the local copies. */
public final class ChunkReplica {
  private static final byte[] NO_BYTES = {};

  private final LocalCopies copies;
  private final CopyWriter writer;

  public ChunkReplica(LocalCopies copies, CopyWriter writer) {
    this.copies = copies;
    this.writer = writer;
  }

  public void registerMethods(Rpc rpc) {
    rpc.register(ChunkStoreProtocol.STORE, this::storeChunk);
    rpc.register(ChunkProtocol.READ, this::readChunk);
    rpc.register(ChunkProtocol.ERASE_UNUSED, this::eraseUnusedChunks);
  }

  private CompletableFuture<Boolean> eraseUnusedChunks(ChunkProtocol.EraseRequest request) {
    ShardCopy copy = copies.getServingCopy(request.shard());
    return ChunkMaintenance.eraseChunksIfUnused(
            copy, request.owner(), new LongOpenHashSet(request.chunkIds()))
        .thenCompose(_ -> copy.store.awaitSync())
        .thenApply(_ -> true);
  }

  private CompletableFuture<Boolean> storeChunk(ChunkStoreProtocol.Request request) {
    ChunkAddress address = request.address();
    ShardCopy copy = copies.getServingCopy(address.shard());
    return applyCovers(copy, address.owner())
        .thenCompose(
            _ ->
                writer.storeChunk(
                    copy,
                    address.owner(),
                    address.chunkId(),
                    request.bytes(),
                    MergePolicy.DEFAULT));
  }

  /** A copy that refuses service answers too: it may be the source of a recovery or a move. */
  private CompletableFuture<ChunkProtocol.ReadResponse> readChunk(ChunkAddress address) {
    ShardCopy copy = copies.findCopy(address.shard());
    if (copy == null || !copy.isActive()) {
      throw copies.createRefusal(address.shard());
    }
    DocumentKey ownerKey = address.owner().key();
    return applyCovers(copy, address.owner())
        .thenCompose(_ -> copy.store.load(Chunks.getKey(ownerKey, address.chunkId()), false))
        .thenCompose(
            chunk -> {
              byte[] bytes = Chunks.findBytes(chunk);
              return bytes != null
                  ? completedFuture(new ChunkProtocol.ReadResponse(bytes, false))
                  : copy.store
                      .load(ownerKey, false)
                      .thenApply(
                          owner ->
                              new ChunkProtocol.ReadResponse(
                                  NO_BYTES,
                                  Chunks.collectIds(owner).contains(address.chunkId())
                                      && !copy.chunks.hasChunk(ownerKey, address.chunkId())));
            });
  }

  private CompletableFuture<?> applyCovers(ShardCopy copy, Document entry) {
    return entry.covers().isEmpty() ? completedFuture(null) : writer.merge(copy, entry, NO_BYTES);
  }
}
