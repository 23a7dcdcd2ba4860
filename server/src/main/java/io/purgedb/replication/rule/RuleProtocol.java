package io.purgedb.replication.rule;

import static io.purgedb.model.DocumentCodec.readShard;
import static io.purgedb.model.DocumentCodec.writeShard;
import static io.purgedb.model.Encoding.readList;
import static io.purgedb.model.Encoding.writeList;

import io.netty.buffer.ByteBuf;
import io.purgedb.model.DocumentCodec;
import io.purgedb.model.Encoding;
import io.purgedb.model.RuleId;
import io.purgedb.model.ShardId;
import io.purgedb.replication.copy.Vote;
import io.purgedb.rule.Rule;
import io.purgedb.rule.RuleCodec;
import io.purgedb.rule.RuleTarget;
import io.purgedb.transport.Codec;
import io.purgedb.transport.Method;
import io.purgedb.transport.MethodId;
import io.purgedb.transport.WorkerRouting;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** The messages from a {@link RuleClient} to the {@link RuleReplica} of one copy. */
final class RuleProtocol {
  /** Exceeds the timeout of a barrier. */
  static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  static final int ANY_INCARNATION = -1;

  /**
   * Asks a copy to merge and sync the covers of {@code targets}, and then {@code rules}.
   *
   * @param incarnation that of the copy that stored the earlier pages, or {@link #ANY_INCARNATION}
   */
  record ApplyRequest(ShardId shard, int incarnation, List<RuleTarget> targets, List<Rule> rules) {}

  record IdRequest(ShardId shard, List<RuleId> ruleIds) {}

  /** The synced rules of a copy among the first {@code idCount} requested ids. */
  record ReadResponse(Vote vote, int idCount, List<Rule> rules) {}

  private static final Codec<IdRequest> ID_REQUEST =
      new Codec<>(
          (buffer, request) -> {
            writeShard(buffer, request.shard());
            writeList(buffer, request.ruleIds(), RuleId::writeId);
          },
          buffer -> new IdRequest(readShard(buffer), readList(buffer, RuleId::readId)));

  static final Method<ApplyRequest, Vote> APPLY =
      new Method<ApplyRequest, Vote>(
              MethodId.APPLY_RULE,
              new Codec<>(
                  (buffer, request) -> {
                    writeShard(buffer, request.shard());
                    buffer.writeInt(request.incarnation());
                    writeList(buffer, request.targets(), RuleProtocol::writeTarget);
                    writeList(buffer, request.rules(), RuleCodec::writeRule);
                  },
                  buffer ->
                      new ApplyRequest(
                          readShard(buffer),
                          buffer.readInt(),
                          readList(buffer, RuleProtocol::readTarget),
                          readList(buffer, RuleCodec::readRule))),
              new Codec<>(Vote::write, Vote::read))
          .withRouting(WorkerRouting.toOwner(ApplyRequest::shard));

  static final Method<IdRequest, ReadResponse> READ =
      new Method<IdRequest, ReadResponse>(
              MethodId.READ_RULE,
              ID_REQUEST,
              new Codec<>(
                  (buffer, response) -> {
                    Vote.write(buffer, response.vote());
                    writeList(
                        buffer.writeInt(response.idCount()),
                        response.rules(),
                        RuleCodec::writeRule);
                  },
                  buffer ->
                      new ReadResponse(
                          Vote.read(buffer),
                          buffer.readInt(),
                          readList(buffer, RuleCodec::readRule))))
          .withRouting(WorkerRouting.toOwner(IdRequest::shard));

  /** Runs {@link ViolationSweep#dropViolations}. */
  static final Method<IdRequest, Boolean> ENFORCE =
      new Method<>(MethodId.ENFORCE_RULE, ID_REQUEST, Codec.BOOLEAN)
          .withRouting(WorkerRouting.toOwner(IdRequest::shard));

  private RuleProtocol() {}

  private static void writeTarget(ByteBuf buffer, RuleTarget target) {
    RuleId.writeId(buffer, target.ruleId());
    DocumentCodec.writeKey(buffer, target.key());
    Encoding.writeVarLong(buffer, target.epoch());
    Encoding.writeVarLong(buffer, target.generation());
  }

  private static RuleTarget readTarget(ByteBuf buffer) {
    return new RuleTarget(
        RuleId.readId(buffer),
        DocumentCodec.readKey(buffer),
        Encoding.readVarInt(buffer),
        Encoding.readVarInt(buffer));
  }
}
