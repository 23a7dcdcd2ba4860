package io.purgedb.replication.quorum;

import static io.purgedb.model.DocumentCodec.readKey;
import static io.purgedb.model.DocumentCodec.readKeyedDocument;
import static io.purgedb.model.DocumentCodec.readShard;
import static io.purgedb.model.DocumentCodec.writeKey;
import static io.purgedb.model.DocumentCodec.writeKeyedDocument;
import static io.purgedb.model.DocumentCodec.writeShard;

import io.purgedb.model.Covers;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentCodec;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Encoding;
import io.purgedb.model.ShardId;
import io.purgedb.replication.copy.ContentStamps;
import io.purgedb.replication.copy.Vote;
import io.purgedb.transport.Codec;
import io.purgedb.transport.Method;
import io.purgedb.transport.MethodId;
import io.purgedb.transport.WorkerRouting;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The messages with which copies vote on one document. {@link QuorumReplica} serves them. */
public final class QuorumProtocol {
  public static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** How much of its state a copy returns. */
  enum Detail {
    DIGEST,
    LEAVES,
    FULL_HISTORY,
    /** The full history without the leaves that the copy's rules drop. The digest includes them. */
    REPAIR
  }

  /**
   * Asks for a synced state. While an edit awaits its sync, {@code acceptsPriorState} lets a copy
   * answer at once with the state before it.
   *
   * @param priorDigest the digest that such a prior state must have, or {@link #ANY_DIGEST}
   */
  record ReadRequest(
      ShardId shard, DocumentKey key, Detail detail, boolean acceptsPriorState, long priorDigest) {
    /** A prior state has leaves, so it never has this digest. */
    static final long ANY_DIGEST = Document.ABSENT_DIGEST;
  }

  /**
   * A synced state without a pending leaf.
   *
   * @param ruleDigest see {@link io.purgedb.rule.RuleSet#getRuleDigest}
   * @param document null for {@link Detail#DIGEST}
   */
  record ReadResponse(
      Vote vote, boolean isStale, long digest, long ruleDigest, @Nullable Document document) {
    /**
     * A rule that drops a leaf can return a copy to an earlier state, so the rules must be equal.
     */
    boolean formsQuorumWith(ReadResponse other) {
      return ruleDigest == other.ruleDigest && vote.formsQuorumWith(other.vote);
    }
  }

  /** Asks whether a copy applied the write with the {@link AppliedRequests#computeTag tag}. */
  record AppliedQuery(ShardId shard, long tag) {}

  /**
   * Asks a copy to merge {@code document}.
   *
   * @param isUnanimousPurge whether it is the second phase of a purge whose first phase matched the
   *     state of every copy
   * @param expectedCovers for the second phase of a purge, see {@link
   *     io.purgedb.model.UnresolvedPurges#mayBeAbandoned}
   * @param sources the copies from which the leaves of {@code document} were read
   * @param ruleDigest identifies the rules against which {@code sources} tested those leaves
   */
  record MergeRequest(
      ShardId shard,
      Document document,
      byte[] id,
      boolean isUnanimousPurge,
      Covers expectedCovers,
      long ruleDigest,
      List<Vote> sources) {
    /** Creates a request that repairs a copy. */
    MergeRequest(ShardId shard, Document document, byte[] id, List<Vote> sources, long ruleDigest) {
      this(shard, document, id, false, Covers.NONE, ruleDigest, sources);
    }

    /** Returns whether this is the second phase of a purge, which no copy may hold yet. */
    boolean isSecondPhase() {
      return sources.isEmpty();
    }
  }

  /**
   * An interim response means "applied", and a final one with {@code isStored} "synced".
   *
   * @param promisedStamp see {@link ContentStamps}; only a refusal transmits it
   * @param digest the state of a copy that refuses a proposal, or else 0. It may be unsynced, so it
   *     is only a hint
   */
  record StoreResponse(
      Vote vote, boolean isStale, boolean isStored, long promisedStamp, long digest) {}

  private static final List<Detail> DETAILS = List.of(Detail.values());

  static final Codec<StoreResponse> STORE_RESPONSE =
      new Codec<>(
          (buffer, response) -> {
            Vote.write(buffer, response.vote());
            buffer.writeBoolean(response.isStale()).writeBoolean(response.isStored());
            if (!response.isStored()) {
              buffer.writeLong(response.promisedStamp()).writeLong(response.digest());
            }
          },
          buffer -> {
            Vote vote = Vote.read(buffer);
            boolean isStale = buffer.readBoolean();
            boolean isStored = buffer.readBoolean();
            return isStored
                ? new StoreResponse(vote, isStale, true, 0, 0)
                : new StoreResponse(vote, isStale, false, buffer.readLong(), buffer.readLong());
          });

  /** Names one state of a document. */
  record StateRequest(ShardId shard, DocumentKey key, long digest) {}

  /** Returns whether the copy has that state, and knows that a peer has synced it too. */
  static final Method<StateRequest, Boolean> CHECK_SAVED =
      new Method<StateRequest, Boolean>(
              MethodId.CHECK_SAVED,
              new Codec<>(
                  (buffer, request) -> {
                    writeShard(buffer, request.shard());
                    writeKey(buffer, request.key());
                    buffer.writeLong(request.digest());
                  },
                  buffer ->
                      new StateRequest(readShard(buffer), readKey(buffer), buffer.readLong())),
              Codec.BOOLEAN)
          .withRouting(WorkerRouting.toOwner(StateRequest::shard));

  static final Method<ReadRequest, ReadResponse> READ =
      new Method<ReadRequest, ReadResponse>(
              MethodId.READ_DOCUMENT,
              new Codec<>(
                  (buffer, request) -> {
                    writeShard(buffer, request.shard());
                    writeKey(buffer, request.key());
                    buffer
                        .writeByte(DETAILS.indexOf(request.detail()))
                        .writeBoolean(request.acceptsPriorState());
                    Encoding.writeVarLong(buffer, request.priorDigest());
                  },
                  buffer ->
                      new ReadRequest(
                          readShard(buffer),
                          readKey(buffer),
                          DETAILS.get(buffer.readByte()),
                          buffer.readBoolean(),
                          Encoding.readVarLong(buffer))),
              new Codec<>(
                  (buffer, response) -> {
                    Vote.write(buffer, response.vote());
                    Document document = response.document();
                    buffer.writeBoolean(response.isStale()).writeLong(response.digest());
                    Encoding.writeVarLong(buffer, response.ruleDigest());
                    buffer.writeBoolean(document != null);
                    if (document != null) {
                      writeKeyedDocument(buffer, document);
                    }
                  },
                  buffer ->
                      new ReadResponse(
                          Vote.read(buffer),
                          buffer.readBoolean(),
                          buffer.readLong(),
                          Encoding.readVarLong(buffer),
                          buffer.readBoolean() ? readKeyedDocument(buffer) : null)))
          .withRouting(WorkerRouting.toOwner(ReadRequest::shard));

  static final Method<AppliedQuery, Boolean> QUERY_APPLIED =
      new Method<AppliedQuery, Boolean>(
              MethodId.QUERY_APPLIED,
              new Codec<>(
                  (buffer, query) -> {
                    writeShard(buffer, query.shard());
                    buffer.writeLong(query.tag());
                  },
                  buffer -> new AppliedQuery(readShard(buffer), buffer.readLong())),
              Codec.BOOLEAN)
          .withRouting(WorkerRouting.toOwner(AppliedQuery::shard));

  /** Makes a copy refuse the proposals for a key that still wait for its disk. */
  static final Method<DocumentKey, Boolean> WITHDRAW =
      new Method<>(
              MethodId.WITHDRAW_PROPOSAL,
              new Codec<>(DocumentCodec::writeKey, DocumentCodec::readKey),
              Codec.BOOLEAN)
          .withRouting(WorkerRouting.toAllWorkers());

  static final Method<MergeRequest, StoreResponse> MERGE =
      new Method<MergeRequest, StoreResponse>(
              MethodId.MERGE_DOCUMENT,
              new Codec<>(
                  (buffer, request) -> {
                    writeShard(buffer, request.shard());
                    writeKeyedDocument(buffer, request.document());
                    Encoding.writeBytes(buffer, request.id());
                    buffer.writeBoolean(request.isUnanimousPurge());
                    DocumentCodec.writeCovers(buffer, request.expectedCovers());
                    Encoding.writeVarLong(buffer, request.ruleDigest());
                    Encoding.writeList(buffer, request.sources(), Vote::write);
                  },
                  buffer ->
                      new MergeRequest(
                          readShard(buffer),
                          readKeyedDocument(buffer),
                          Encoding.readBytes(buffer),
                          buffer.readBoolean(),
                          DocumentCodec.readCovers(buffer),
                          Encoding.readVarLong(buffer),
                          Encoding.readList(buffer, Vote::read))),
              STORE_RESPONSE)
          .withRouting(WorkerRouting.toOwner(MergeRequest::shard));

  private QuorumProtocol() {}
}
