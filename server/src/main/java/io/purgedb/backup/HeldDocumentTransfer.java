package io.purgedb.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.model.Chunks;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.LeafReplacement;
import io.purgedb.rule.LegalHold;
import io.purgedb.runtime.Futures;
import io.purgedb.shard.StateScan;
import io.purgedb.transfer.ChunkTransfer;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Copies the documents under a legal hold from the frozen database {@code replaced} into {@code
 * staging}, whose backup may lack them. It is idempotent.
 */
record HeldDocumentTransfer(BackupContext context, DatabaseInfo replaced, DatabaseInfo staging)
    implements ChunkTransfer.Target {
  /** Fails with status 409 unless {@code staging} then has exactly the held leaves. */
  CompletableFuture<?> copyDocuments() {
    return replaced.getHolds().isEmpty()
        ? completedFuture(null)
        : context
            .reader()
            .scanSources(
                StateReader.listShards(replaced),
                StateScan.Scope.ALL,
                (_, states) -> copyPage(states));
  }

  private CompletableFuture<Boolean> copyPage(List<Document> states) {
    List<Document> held = states.stream().filter(replaced.getHolds()::coversDocument).toList();
    return new ChunkTransfer((owner, chunkId) -> context.readChunk(replaced, owner, chunkId), this)
        .copyStates(held)
        .thenApply(_ -> true);
  }

  @Override
  public CompletableFuture<?> storeStates(List<Document> held) {
    return Futures.collectAll(held.stream().map(this::createReplacement).toList())
        .thenCompose(replacements -> context.writer().storeStates(staging, replacements))
        .thenCompose(_ -> Futures.awaitAll(held.stream().map(this::checkLeaves).toList()));
  }

  @Override
  public CompletableFuture<ChunkTransfer.Upload> beginUpload(Document owner) {
    return completedFuture(
        new ChunkTransfer.Upload(
            List.copyOf(Chunks.collectIds(owner)),
            (_, bytes) -> context.writer().storeChunk(staging, owner.key(), bytes),
            () -> storeStates(List.of(owner))));
  }

  /** The backup may have a branch or a descendant that the held document lacks. */
  private CompletableFuture<Document> createReplacement(Document held) {
    return context
        .writer()
        .readState(staging, held.key())
        .thenApply(
            stored ->
                stored.leaves().isEmpty() ? held : LeafReplacement.revertLeaves(stored, held));
  }

  private CompletableFuture<Void> checkLeaves(Document held) {
    return context
        .writer()
        .readState(staging, held.key())
        .thenAccept(
            stored -> {
              if (stored.leaves().size() != held.leaves().size()
                  || held.leaves().stream()
                      .anyMatch(leaf -> stored.findLeaf(leaf.revision()) == null)) {
                throw DatabaseException.createConflict(
                    LegalHold.createRefusal(
                            "The backup or the registry file purges a revision that",
                            replaced.getHolds().findHoldNames(held))
                        .getReason());
              }
            });
  }
}
