package io.purgedb.replication.chunk;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.model.Chunks;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Mutation;
import io.purgedb.replication.chunk.ChunkStoreProtocol.Outcome;
import io.purgedb.replication.chunk.ChunkStoreProtocol.Request;
import io.purgedb.replication.chunk.ChunkStoreProtocol.Response;
import io.purgedb.replication.copy.ChunkClaims;
import io.purgedb.replication.copy.ChunkProtocol;
import io.purgedb.replication.copy.ChunkProtocol.ChunkAddress;
import io.purgedb.replication.copy.CopyWriter;
import io.purgedb.replication.copy.LocalCopies;
import io.purgedb.replication.copy.MergePolicy;
import io.purgedb.replication.copy.ShardCopy;
import io.purgedb.rule.RuleAdmission;
import io.purgedb.rule.RuleSet;
import io.purgedb.transport.Rpc;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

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
    rpc.register(ChunkStoreProtocol.STORE_CLAIMED, this::storeChunk);
    rpc.register(ChunkStoreProtocol.RELEASE, this::releaseChunks);
    rpc.register(ChunkProtocol.READ, this::readChunk);
  }

  private CompletableFuture<Response> storeChunk(Request request) {
    ChunkAddress address = request.address();
    ShardCopy copy = copies.getServingCopy(address.shard());
    return applyCovers(copy, address.owner())
        .thenCompose(
            _ ->
                request.write() == null
                    ? storeIfPermitted(copy, request, request.testedDigest())
                    : testAndStore(copy, request, request.write()));
  }

  private CompletableFuture<Response> testAndStore(
      ShardCopy copy, Request request, Mutation.AddLeaf write) {
    return copy.store
        .load(request.address().owner().key(), true)
        .thenCompose(
            owner -> {
              RuleAdmission admission = copy.rules.getAdmission();
              return admission.findRefusal(owner, admission.addExemptions(owner, write)) == null
                  ? storeIfPermitted(copy, request, admission.rules().getIdDigest())
                  : completedFuture(new Response(Outcome.NOT_PERMITTED, 0));
            });
  }

  /**
   * The audit of an order erases the unused chunks that preceded its rule on this copy, but no
   * later ones. It follows the erasure of a selector, so the refusal that makes a coordinator read
   * its earlier chunks back must outlast the selector.
   */
  private CompletableFuture<Response> storeIfPermitted(
      ShardCopy copy, Request request, long testedDigest) {
    RuleAdmission admission = copy.rules.getAdmission();
    Document owner = request.address().owner();
    RuleSet rules = admission.rules();
    BooleanSupplier isPermitted =
        () ->
            request.isExempt()
                || (admission.findStandingOrder(owner) == null
                    && (!(rules.hasSelector() || rules.hasErasedSelector())
                        || rules.getIdDigest() == testedDigest));
    if (!isPermitted.getAsBoolean()) {
      return completedFuture(new Response(Outcome.NOT_PERMITTED, testedDigest));
    }
    return writer
        .storeChunk(
            copy,
            owner,
            request.address().chunkId(),
            request.bytes(),
            MergePolicy.DEFAULT,
            request.claimId(),
            isPermitted)
        .thenApply(
            isStored -> {
              Outcome refusal = isPermitted.getAsBoolean() ? Outcome.PURGED : Outcome.NOT_PERMITTED;
              return new Response(isStored ? Outcome.STORED : refusal, testedDigest);
            });
  }

  private CompletableFuture<Boolean> releaseChunks(ChunkStoreProtocol.Release release) {
    ShardCopy copy = copies.getServingCopy(release.shard());
    DocumentKey owner = release.owner();
    ChunkClaims claims = copy.chunks.claims;
    LongSet chunkIds = new LongOpenHashSet(release.chunkIds());
    claims.releaseClaim(owner, chunkIds, release.claimId());
    return ChunkMaintenance.eraseChunksIfUnused(
            copy, owner, id -> chunkIds.contains(id) && claims.isUnclaimed(owner, id))
        .thenApply(_ -> true);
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
