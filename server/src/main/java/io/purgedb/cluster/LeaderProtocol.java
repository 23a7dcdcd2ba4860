package io.purgedb.cluster;

import io.purgedb.cluster.MetadataHistory.StateId;
import io.purgedb.cluster.raft.Codecs;
import io.purgedb.model.Encoding;
import io.purgedb.transport.Codec;
import io.purgedb.transport.Method;
import io.purgedb.transport.MethodId;
import java.util.Optional;

/** The calls to the leader of the metadata group. */
final class LeaderProtocol {
  /** The state that the caller of a read has already. Version 0 asks for the whole state. */
  record KnownState(String clusterId, StateId stateId) {
    KnownState(ClusterMetadata state) {
      this(state.clusterId(), state.getHistory().getStateId());
    }
  }

  record Reply(Outcome outcome, MetadataDelta delta) {}

  /** The reply is a delta against {@code knownVersion}. */
  record ProposalRequest(MetadataProposal proposal, long knownVersion) {}

  static final Method<KnownState, Optional<MetadataDelta>> READ =
      new Method<>(
          MethodId.READ_METADATA,
          new Codec<>(
              (buffer, known) -> {
                Encoding.writeString(buffer, known.clusterId());
                StateId.CODEC.writer().accept(buffer, known.stateId());
              },
              buffer ->
                  new KnownState(
                      Encoding.readString(buffer), StateId.CODEC.reader().apply(buffer))),
          Codecs.createOptional(MetadataDelta.CODEC));
  static final Method<ProposalRequest, Reply> PROPOSE =
      new Method<>(
          MethodId.PROPOSE_METADATA,
          new Codec<>(
              (buffer, request) -> {
                MetadataProposal.write(buffer, request.proposal());
                buffer.writeLong(request.knownVersion());
              },
              buffer -> new ProposalRequest(MetadataProposal.read(buffer), buffer.readLong())),
          new Codec<>(
              (buffer, reply) -> {
                Outcome.write(buffer, reply.outcome());
                MetadataDelta.CODEC.writer().accept(buffer, reply.delta());
              },
              buffer ->
                  new Reply(Outcome.read(buffer), MetadataDelta.CODEC.reader().apply(buffer))));

  private LeaderProtocol() {}
}
