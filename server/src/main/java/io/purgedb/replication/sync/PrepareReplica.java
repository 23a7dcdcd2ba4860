package io.purgedb.replication.sync;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.netty.buffer.ByteBuf;
import io.purgedb.model.DocumentCodec;
import io.purgedb.model.Encoding;
import io.purgedb.model.ShardId;
import io.purgedb.replication.copy.CopyWriter;
import io.purgedb.replication.copy.LocalCopies;
import io.purgedb.replication.copy.PeerLink;
import io.purgedb.replication.copy.Refetches;
import io.purgedb.replication.copy.Refusals;
import io.purgedb.replication.copy.ShardCopy;
import io.purgedb.rule.Rule;
import io.purgedb.rule.RuleCodec;
import io.purgedb.transport.Codec;
import io.purgedb.transport.Method;
import io.purgedb.transport.MethodId;
import io.purgedb.transport.Rpc;
import io.purgedb.transport.WorkerRouting;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Serves the steps by which a coordinator prepares rules on two copies. It keeps no state. */
public final class PrepareReplica {
  public static final int NO_PEER = -1;

  /**
   * Stores {@code rules}, then completes a round with the copy {@code peerIndex} unless that is
   * {@link #NO_PEER}, and syncs both.
   */
  public record Step(ShardId shard, List<Rule> rules, int peerIndex) {
    static Step read(ByteBuf buffer) {
      return new Step(
          DocumentCodec.readShard(buffer),
          Encoding.readList(buffer, RuleCodec::readRule),
          buffer.readByte());
    }

    static void write(ByteBuf buffer, Step step) {
      DocumentCodec.writeShard(buffer, step.shard);
      Encoding.writeList(buffer, step.rules, RuleCodec::writeRule);
      buffer.writeByte(step.peerIndex);
    }
  }

  /**
   * The copy that ran a step, at the end of that step.
   *
   * @param generation that of its placement
   * @param refetchSequence see {@link Refetches#getLatestSequence}
   * @param hasOutstandingRefetch whether it has to refetch a key from the step's peer
   */
  public record CopyState(
      int copyIndex,
      int incarnation,
      int generation,
      long continuityId,
      long updateSequence,
      long refetchSequence,
      boolean hasOutstandingRefetch) {
    /** Returns whether the copy has neither recovered nor seen a cut-over since {@code earlier}. */
    public boolean isSameCopyAs(CopyState earlier) {
      return incarnation == earlier.incarnation
          && generation == earlier.generation
          && continuityId == earlier.continuityId;
    }

    /** Returns whether a refetch was outstanding at {@code earlier} or at any later time. */
    public boolean hasRefetchSince(CopyState earlier) {
      return earlier.hasOutstandingRefetch || refetchSequence > earlier.updateSequence;
    }

    static CopyState read(ByteBuf buffer) {
      return new CopyState(
          buffer.readByte(),
          buffer.readInt(),
          buffer.readInt(),
          buffer.readLong(),
          buffer.readLong(),
          buffer.readLong(),
          buffer.readBoolean());
    }

    static void write(ByteBuf buffer, CopyState state) {
      buffer.writeByte(state.copyIndex).writeInt(state.incarnation).writeInt(state.generation);
      buffer.writeLong(state.continuityId).writeLong(state.updateSequence);
      buffer.writeLong(state.refetchSequence).writeBoolean(state.hasOutstandingRefetch);
    }
  }

  public static final Method<Step, CopyState> RUN_STEP =
      new Method<Step, CopyState>(
              MethodId.RUN_PREPARE_STEP,
              new Codec<>(Step::write, Step::read),
              new Codec<>(CopyState::write, CopyState::read))
          .withRouting(WorkerRouting.toOwner(Step::shard));

  private final LocalCopies copies;
  private final CopyWriter writer;
  private final BarrierService barrier;

  public PrepareReplica(LocalCopies copies, CopyWriter writer, BarrierService barrier) {
    this.copies = copies;
    this.writer = writer;
    this.barrier = barrier;
  }

  public void registerMethods(Rpc rpc) {
    rpc.register(RUN_STEP, this::runStep);
  }

  private CompletableFuture<CopyState> runStep(Step step) {
    ShardCopy copy = copies.getServingCopy(step.shard);
    PeerLink link = step.peerIndex == NO_PEER ? null : copy.findLink(step.peerIndex);
    return writer
        .mergeRules(copy, step.rules)
        .thenCompose(_ -> link == null ? completedFuture(true) : barrier.awaitRound(link))
        .thenCompose(
            isComplete -> {
              if (!isComplete || !copy.isServing()) {
                throw Refusals.createCopyUnavailable(
                    "A copy of shard " + step.shard + " completed no round with its peer.");
              }
              CopyState state =
                  new CopyState(
                      copy.getCopyIndex(),
                      copy.getIncarnation().number(),
                      copy.role.getGeneration(),
                      copy.store.getContinuityId(),
                      copy.store.getUpdateSequence(),
                      copy.refetches.getLatestSequence(),
                      link != null && copy.refetches.isOutstanding(link));
              return copy.store.awaitSync().thenApply(_ -> state);
            });
  }
}
