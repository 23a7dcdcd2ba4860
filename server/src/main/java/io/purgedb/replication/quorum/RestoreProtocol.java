package io.purgedb.replication.quorum;

import io.netty.buffer.ByteBuf;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentCodec;
import io.purgedb.model.Encoding;
import io.purgedb.model.RestoreMerge;
import io.purgedb.model.Revision;
import io.purgedb.model.ShardId;
import io.purgedb.replication.copy.CopyWriter;
import io.purgedb.replication.copy.LocalCopies;
import io.purgedb.replication.copy.QuorumContext;
import io.purgedb.replication.copy.Refusals;
import io.purgedb.replication.copy.ReplicaSet;
import io.purgedb.replication.copy.ShardCopy;
import io.purgedb.replication.copy.Vote;
import io.purgedb.runtime.Futures;
import io.purgedb.storage.Store;
import io.purgedb.transport.Codec;
import io.purgedb.transport.Method;
import io.purgedb.transport.WorkerRouting;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** One worker's part in a restore, as coordinator and as copy. Use it on the worker's loop. */
public final class RestoreProtocol {
  /** The arguments of {@link RestoreMerge#mergeStates}, without the stored state. */
  public record MergeInput(Document state, List<Revision> liveRevisions) {}

  private record MergeRequest(ShardId shard, List<MergeInput> inputs, boolean dropsAmbiguous) {}

  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** Merges states into a copy, which responds after its sync. */
  private static final Method<MergeRequest, Vote> MERGE_BATCH =
      new Method<MergeRequest, Vote>(
              120,
              new Codec<>(
                  (buffer, request) -> {
                    DocumentCodec.writeShard(buffer, request.shard());
                    Encoding.writeList(buffer, request.inputs(), RestoreProtocol::writeInput);
                    buffer.writeBoolean(request.dropsAmbiguous());
                  },
                  buffer ->
                      new MergeRequest(
                          DocumentCodec.readShard(buffer),
                          Encoding.readList(buffer, RestoreProtocol::readInput),
                          buffer.readBoolean())),
              new Codec<>(Vote::write, Vote::read))
          .withRouting(WorkerRouting.toOwner(MergeRequest::shard));

  /** Takes an operation id. The sync keeps a restarted node from applying older metadata. */
  private static final Method<Long, Boolean> AWAIT_FROZEN =
      createDatabaseMethod(121).withRouting(WorkerRouting.toAllWorkers());

  /** Takes the id of a former staging database, and syncs for the same reason. */
  private static final Method<Long, Boolean> CONFIRM_PUBLISHED =
      createDatabaseMethod(123).withRouting(WorkerRouting.toAllWorkers());

  private final QuorumContext context;
  private final LocalCopies copies;
  private final CopyWriter writer;

  public RestoreProtocol(
      QuorumContext context, Store store, LocalCopies copies, CopyWriter writer, EditGate gate) {
    this.context = context;
    this.copies = copies;
    this.writer = writer;
    context.rpc().register(MERGE_BATCH, this::mergeBatch);
    context
        .rpc()
        .register(
            AWAIT_FROZEN,
            id -> gate.awaitFrozen(id).thenCompose(_ -> store.awaitSync()).thenApply(_ -> true));
    context
        .rpc()
        .register(
            CONFIRM_PUBLISHED,
            id -> {
              gate.checkPublished(id);
              return store.awaitSync().thenApply(_ -> true);
            });
  }

  /**
   * Makes {@code inputs} durable on a quorum, or fails with status 503. It waits for every
   * responsive copy, so that a restore leaves none behind. Without {@code dropsAmbiguous}, it fails
   * with {@link RestoreMerge#AMBIGUITY_ERROR} if a merge is ambiguous.
   */
  public CompletableFuture<Void> storeDocuments(
      ReplicaSet replicaSet, List<MergeInput> inputs, boolean dropsAmbiguous) {
    MergeRequest request = new MergeRequest(replicaSet.getShard(), inputs, dropsAmbiguous);
    List<Vote> votes = new ArrayList<>();
    List<String> reasons = new ArrayList<>();
    List<CompletableFuture<?>> calls = new ArrayList<>();
    for (int copyIndex = 0; copyIndex < replicaSet.getCopyCount(); copyIndex++) {
      if (replicaSet.isResponsive(copyIndex)) {
        CompletableFuture<Boolean> call = new CompletableFuture<>();
        calls.add(call);
        context.handleOutcome(
            context
                .rpc()
                .call(replicaSet.getNodeId(copyIndex), MERGE_BATCH, request, TIMEOUT_NANOS),
            vote -> call.complete(votes.add(vote)),
            error -> {
              if (error.getError().equals(RestoreMerge.AMBIGUITY_ERROR)) {
                call.completeExceptionally(error);
              } else {
                call.complete(reasons.add(error.getReason()));
              }
            });
      }
    }
    return Futures.awaitAll(calls)
        .thenRun(
            () -> {
              if (votes.stream().noneMatch(vote -> vote.completesQuorum(votes))) {
                throw DatabaseException.createUnavailable(
                    "Shard " + request.shard() + " has no quorum. " + String.join(" ", reasons));
              }
            });
  }

  /** Calls {@link EditGate#awaitFrozen} on {@code nodeId}. */
  public CompletableFuture<Boolean> awaitFrozen(int nodeId, long operationId) {
    return context.rpc().call(nodeId, AWAIT_FROZEN, operationId, TIMEOUT_NANOS);
  }

  /**
   * Fails with status 503 unless the counterpart on {@code nodeId} has renamed {@code stagingId}.
   */
  public CompletableFuture<Boolean> confirmPublished(int nodeId, long stagingId) {
    return context.rpc().call(nodeId, CONFIRM_PUBLISHED, stagingId, TIMEOUT_NANOS);
  }

  private static void writeInput(ByteBuf buffer, MergeInput input) {
    DocumentCodec.writeKeyedDocument(buffer, input.state());
    DocumentCodec.writeRevisions(buffer, input.liveRevisions());
  }

  private static MergeInput readInput(ByteBuf buffer) {
    return new MergeInput(
        DocumentCodec.readKeyedDocument(buffer), DocumentCodec.readRevisions(buffer));
  }

  private static Method<Long, Boolean> createDatabaseMethod(int id) {
    return new Method<>(id, Codec.LONG, Codec.BOOLEAN);
  }

  private CompletableFuture<Vote> mergeBatch(MergeRequest request) {
    ShardCopy copy = copies.getServingCopy(request.shard());
    writer.checkBacklog();
    long continuityId = copy.store.getContinuityId();
    List<String> ambiguousIds = new ArrayList<>();
    return Futures.awaitAll(
            request.inputs().stream()
                .map(
                    input ->
                        copy.store
                            .load(input.state().key(), true)
                            .thenCompose(
                                stored -> {
                                  Document document = input.state();
                                  RestoreMerge merge =
                                      RestoreMerge.mergeStates(
                                          stored, document, input.liveRevisions());
                                  if (merge.isAmbiguous() && !request.dropsAmbiguous()) {
                                    ambiguousIds.add(
                                        new String(
                                            (stored.leaves().isEmpty() ? document : stored).id(),
                                            StandardCharsets.UTF_8));
                                    return CompletableFuture.completedFuture(stored);
                                  }
                                  return writer.merge(copy, merge.state(), document.id());
                                }))
                .toList())
        .thenCompose(
            _ -> {
              if (!ambiguousIds.isEmpty()) {
                throw new DatabaseException(
                    409,
                    RestoreMerge.AMBIGUITY_ERROR,
                    "A purged revision may descend from the backup's revision of "
                        + ambiguousIds
                        + ".");
              }
              if (!copy.isServing() || copy.store.getContinuityId() != continuityId) {
                throw Refusals.createCopyUnavailable("The copy left service during a restore.");
              }
              Vote vote = copy.getVote();
              return copy.store.awaitSync().thenApply(_ -> vote);
            });
  }
}
