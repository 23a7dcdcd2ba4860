package io.purgedb.replication.quorum;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.cluster.lifecycle.LinkPhase;
import io.purgedb.model.Chunks;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentCodec;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.DocumentSizes;
import io.purgedb.model.Encoding;
import io.purgedb.model.HiddenIds;
import io.purgedb.model.RuleId;
import io.purgedb.model.ShardId;
import io.purgedb.replication.copy.CopyWriter;
import io.purgedb.replication.copy.LocalCopies;
import io.purgedb.replication.copy.MergePolicy;
import io.purgedb.replication.copy.QuorumContext;
import io.purgedb.replication.copy.Refusals;
import io.purgedb.replication.copy.ReplicaSet;
import io.purgedb.replication.copy.ShardCopy;
import io.purgedb.replication.copy.Vote;
import io.purgedb.rule.Rule;
import io.purgedb.rule.RuleCodec;
import io.purgedb.runtime.Futures;
import io.purgedb.storage.ShardStore;
import io.purgedb.storage.Store;
import io.purgedb.transport.Codec;
import io.purgedb.transport.Method;
import io.purgedb.transport.MethodId;
import io.purgedb.transport.WorkerRouting;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One worker's part in a restore, as coordinator and as copy. Use it on the worker's loop. */
public final class RestoreProtocol {
  /** Which results of a merge a copy stores. */
  public enum Mode {
    DRY_RUN,
    /** Those without an {@link UnresolvedDocument}. */
    STORE_RESOLVED,
    /** Also the conflicts. */
    STORE_UNAMBIGUOUS,
    STORE_ALL,
    /** Merges the states of the primary into a standby, like those of another copy. */
    STREAM,
    /** Merges states into a standby whose forced promotion has begun. */
    PROMOTION,
    /** Merges states into a promoted database. The caller has resolved them against a quorum. */
    HANDOVER;

    private boolean storesResult(@Nullable UnresolvedDocument unresolved) {
      return switch (this) {
        case DRY_RUN -> false;
        case STORE_RESOLVED -> unresolved == null;
        case STORE_UNAMBIGUOUS ->
            unresolved == null || unresolved.cause() != UnresolvedDocument.Cause.AMBIGUOUS;
        case STORE_ALL, STREAM, PROMOTION, HANDOVER -> true;
      };
    }
  }

  /** Only a dry run returns {@code chunkIds}, which the merged states need. */
  public record MergeResult(List<UnresolvedDocument> unresolved, long[] chunkIds) {}

  private record MergeRequest(
      ShardId shard, List<Rule> rules, List<RestoreInput> inputs, Mode mode) {}

  private record MergeReply(Vote vote, MergeResult result) {}

  private record FactsReply(Vote vote, HandoverFacts facts) {}

  /** The purge feed omits a hidden id, whereas it would ask the other copies for an empty one. */
  private static final byte[] INHERITED_PURGE_ID = HiddenIds.createId("inherited");

  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** Merges rules and then states into a copy, which responds after its sync. */
  private static final Method<MergeRequest, MergeReply> MERGE_BATCH =
      new Method<MergeRequest, MergeReply>(
              MethodId.MERGE_RESTORE_BATCH,
              new Codec<>(
                  (buffer, request) -> {
                    DocumentCodec.writeShard(buffer, request.shard());
                    Encoding.writeList(buffer, request.rules(), RuleCodec::writeRule);
                    Encoding.writeList(buffer, request.inputs(), RestoreInput::writeInput);
                    Encoding.writeString(buffer, request.mode().name());
                  },
                  buffer ->
                      new MergeRequest(
                          DocumentCodec.readShard(buffer),
                          Encoding.readList(buffer, RuleCodec::readRule),
                          Encoding.readList(buffer, RestoreInput::readInput),
                          Mode.valueOf(Encoding.readString(buffer)))),
              new Codec<>(
                  (buffer, reply) -> {
                    Vote.write(buffer, reply.vote());
                    Encoding.writeList(
                        buffer, reply.result().unresolved(), UnresolvedDocument::writeDocument);
                    Encoding.writeLongs(buffer, reply.result().chunkIds());
                  },
                  buffer ->
                      new MergeReply(
                          Vote.read(buffer),
                          new MergeResult(
                              Encoding.readList(buffer, UnresolvedDocument::readDocument),
                              Encoding.readLongs(buffer)))))
          .withRouting(WorkerRouting.toOwner(MergeRequest::shard));

  private static final Method<HandoverFacts.Request, FactsReply> READ_HANDOVER_FACTS =
      new Method<HandoverFacts.Request, FactsReply>(
              MethodId.READ_HANDOVER_FACTS,
              new Codec<>(HandoverFacts.Request::writeRequest, HandoverFacts.Request::readRequest),
              new Codec<>(
                  (buffer, reply) -> {
                    Vote.write(buffer, reply.vote());
                    HandoverFacts.writeFacts(buffer, reply.facts());
                  },
                  buffer -> new FactsReply(Vote.read(buffer), HandoverFacts.readFacts(buffer))))
          .withRouting(WorkerRouting.toOwner(HandoverFacts.Request::shard));

  /** Takes an operation id. The sync keeps a restarted node from applying older metadata. */
  private static final Method<Long, Boolean> AWAIT_FROZEN =
      createDatabaseMethod(MethodId.AWAIT_FROZEN).withRouting(WorkerRouting.toAllWorkers());

  /** Takes the id of a former staging database, and syncs for the same reason. */
  private static final Method<Long, Boolean> CONFIRM_PUBLISHED =
      createDatabaseMethod(MethodId.CONFIRM_PUBLISHED).withRouting(WorkerRouting.toAllWorkers());

  private final QuorumContext context;
  private final LocalCopies copies;
  private final CopyWriter writer;
  private final EditGate gate;
  private final MergeWindow window;

  public RestoreProtocol(
      QuorumContext context, Store store, LocalCopies copies, CopyWriter writer, EditGate gate) {
    this.context = context;
    this.copies = copies;
    this.writer = writer;
    this.gate = gate;
    this.window = new MergeWindow(context.loop());
    context.rpc().register(MERGE_BATCH, this::serveMergeRequest);
    context
        .rpc()
        .register(
            READ_HANDOVER_FACTS,
            request -> {
              ShardCopy copy = copies.getServingCopy(request.shard());
              return completedFuture(
                  new FactsReply(
                      copy.getVote(), HandoverFacts.readCopy(copy, gate.rewrites, request)));
            });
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

  /** Makes the results that {@code mode} selects durable on a quorum, or fails with status 503. */
  public CompletableFuture<MergeResult> mergeStates(
      ReplicaSet replicaSet, List<RestoreInput> inputs, Mode mode) {
    return callCopies(replicaSet, new MergeRequest(replicaSet.getShard(), List.of(), inputs, mode));
  }

  public CompletableFuture<MergeResult> storeRules(
      ReplicaSet replicaSet, List<Rule> rules, Mode mode) {
    return callCopies(replicaSet, new MergeRequest(replicaSet.getShard(), rules, List.of(), mode));
  }

  /**
   * Returns the facts of a quorum.
   *
   * @param getPromotionSequence maps a copy index to its sequence before the database served
   */
  public CompletableFuture<HandoverFacts> readHandoverFacts(
      ReplicaSet replicaSet,
      List<Document> states,
      List<RuleId> ruleIds,
      IntToLongFunction getPromotionSequence) {
    return callQuorum(
            replicaSet,
            READ_HANDOVER_FACTS,
            copyIndex ->
                new HandoverFacts.Request(
                    replicaSet.getShard(),
                    states,
                    ruleIds,
                    getPromotionSequence.applyAsLong(copyIndex)),
            FactsReply::vote)
        .thenApply(
            replies ->
                HandoverFacts.combineFacts(replies.stream().map(FactsReply::facts).toList()));
  }

  private CompletableFuture<MergeResult> callCopies(ReplicaSet replicaSet, MergeRequest request) {
    return callQuorum(replicaSet, MERGE_BATCH, _ -> request, MergeReply::vote)
        .thenApply(
            replies ->
                new MergeResult(
                    replies.stream()
                        .flatMap(reply -> reply.result().unresolved().stream())
                        .distinct()
                        .toList(),
                    replies.stream()
                        .flatMapToLong(reply -> Arrays.stream(reply.result().chunkIds()))
                        .distinct()
                        .toArray()));
  }

  /** Waits for every responsive copy, so that a restore leaves none behind. */
  private <Q, R> CompletableFuture<List<R>> callQuorum(
      ReplicaSet replicaSet,
      Method<Q, R> method,
      IntFunction<Q> createRequest,
      Function<R, Vote> getVote) {
    List<R> replies = new ArrayList<>();
    List<String> reasons = new ArrayList<>();
    List<CompletableFuture<?>> calls = new ArrayList<>();
    for (int copyIndex = 0; copyIndex < replicaSet.getCopyCount(); copyIndex++) {
      if (replicaSet.isResponsive(copyIndex)) {
        CompletableFuture<Boolean> call = new CompletableFuture<>();
        calls.add(call);
        context.handleOutcome(
            context
                .rpc()
                .call(
                    replicaSet.getNodeId(copyIndex),
                    method,
                    createRequest.apply(copyIndex),
                    TIMEOUT_NANOS),
            reply -> call.complete(replies.add(reply)),
            error -> call.complete(reasons.add(error.getReason())));
      }
    }
    return Futures.awaitAll(calls)
        .thenApply(
            _ -> {
              List<Vote> votes = replies.stream().map(getVote).toList();
              if (votes.stream().noneMatch(vote -> vote.completesQuorum(votes))) {
                throw DatabaseException.createUnavailable(
                    "Shard "
                        + replicaSet.getShard()
                        + " has no quorum. "
                        + String.join(" ", reasons));
              }
              return replies;
            });
  }

  /** Call it before {@code copy} stores the state of {@code key} again. */
  public void recordRewrite(ShardStore copy, DocumentKey key) {
    gate.rewrites.recordRewrite(copy, key);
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

  private static Method<Long, Boolean> createDatabaseMethod(MethodId id) {
    return new Method<>(id, Codec.LONG, Codec.BOOLEAN);
  }

  private CompletableFuture<MergeReply> serveMergeRequest(MergeRequest request) {
    long sizeBytes =
        request.inputs().stream()
            .mapToLong(input -> DocumentSizes.estimateEncodedBytes(input.state()))
            .sum();
    return request.mode() == Mode.DRY_RUN
        ? mergeBatch(request)
        : window.runMerge(sizeBytes, () -> mergeBatch(request));
  }

  private CompletableFuture<MergeReply> mergeBatch(MergeRequest request) {
    ShardCopy copy = copies.getServingCopy(request.shard());
    long databaseId = request.shard().databaseId();
    switch (request.mode()) {
      case STREAM -> gate.checkAcceptsStream(databaseId);
      case PROMOTION -> gate.checkLinkPhase(databaseId, LinkPhase.PROMOTING::equals);
      case HANDOVER -> gate.checkLinkPhase(databaseId, LinkPhase::acceptsHandover);
      default ->
          gate.checkAcceptsStates(
              databaseId, request.inputs().stream().anyMatch(RestoreInput::isKept));
    }
    writer.checkBacklog();
    long continuityId = copy.store.getContinuityId();
    CompletableFuture<List<RestoreInput.Result>> merges =
        writer
            .mergeRules(copy, request.rules())
            .thenCompose(
                _ ->
                    Futures.collectAll(
                        request.inputs().stream()
                            .map(input -> mergeInput(copy, input, request.mode()))
                            .toList()));
    gate.trackEdit(databaseId, merges);
    return merges.thenCompose(
        results -> {
          if (!copy.isServing() || copy.store.getContinuityId() != continuityId) {
            throw Refusals.createCopyUnavailable("The copy left service during a restore.");
          }
          MergeReply reply =
              new MergeReply(copy.getVote(), summarizeResults(results, request.mode()));
          return copy.store.awaitSync().thenApply(_ -> reply);
        });
  }

  private CompletableFuture<RestoreInput.Result> mergeInput(
      ShardCopy copy, RestoreInput input, Mode mode) {
    if (mode == Mode.STREAM || mode == Mode.PROMOTION || mode == Mode.HANDOVER) {
      return (mode == Mode.HANDOVER ? checkHandover(copy, input) : completedFuture(null))
          .thenCompose(_ -> mergeState(copy, input.state(), input.state().id()))
          .thenApply(_ -> new RestoreInput.Result(input.state(), null));
    }
    return copy.store
        .load(input.state().key(), true)
        .thenCompose(
            stored -> {
              RestoreInput.Result result = input.mergeInto(stored, copy.rules.getRuleSet());
              return mode.storesResult(result.unresolved())
                  ? mergeState(copy, result.state(), input.state().id()).thenApply(_ -> result)
                  : completedFuture(result);
            });
  }

  /** A database that is being filled has no purge consumer, and a later one needs no id of it. */
  private CompletableFuture<Document> mergeState(ShardCopy copy, Document state, byte[] id) {
    boolean isInherited =
        id.length == 0 && state.leaves().isEmpty() && gate.isFilling(copy.getShard().databaseId());
    return writer.merge(copy, state, isInherited ? INHERITED_PURGE_ID : id, MergePolicy.RESTORE);
  }

  /** A promoted database serves while its coordinator resolves a state. */
  private CompletableFuture<Void> checkHandover(ShardCopy copy, RestoreInput input) {
    return copy.store
        .load(input.state().key(), true)
        .thenAccept(
            stored -> {
              if (input.isOutdated(stored, gate.getLinkedHolds(copy.getShard().databaseId()))) {
                throw DatabaseException.createUnavailable(
                    "A document or a legal hold has changed during the handover.");
              }
            });
  }

  private static MergeResult summarizeResults(List<RestoreInput.Result> results, Mode mode) {
    return new MergeResult(
        results.stream().flatMap(result -> Stream.ofNullable(result.unresolved())).toList(),
        mode == Mode.DRY_RUN
            ? results.stream()
                .flatMapToLong(result -> Chunks.collectIds(result.state()).longStream())
                .toArray()
            : new long[0]);
  }
}
