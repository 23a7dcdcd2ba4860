package io.purgedb.standby;

import io.netty.buffer.ByteBuf;
import io.purgedb.admin.AdminJson;
import io.purgedb.erasure.LinkedOrders;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentCodec;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Encoding;
import io.purgedb.model.RuleId;
import io.purgedb.rule.Rule;
import io.purgedb.rule.RuleCodec;
import io.purgedb.shard.ShardPosition;
import io.purgedb.shard.StateScan;
import io.purgedb.transfer.RuleBatch;
import io.purgedb.transport.Codec;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The messages of the {@link PeerProtocol} that a {@link Handover} sends, in their order. A cause
 * is a value of the table in {@code docs/guide/standby.md}.
 */
final class HandoverProtocol {
  record Opening(PeerProtocol.Settings settings, Resolution resolution) {}

  /**
   * The promoted database has the settings of an {@link Opening}.
   *
   * @param positions those through which it has the changes of each shard
   * @param holdNames its names of the former primary's legal holds that it has not released
   * @param unsentHoldNames the former primary's names of those that it lacked at its promotion
   */
  record Start(
      List<ShardPosition> positions,
      Set<String> holdNames,
      Set<String> unsentHoldNames,
      Map<String, String> causesById) {}

  /**
   * States of one shard. An unresolved one has no effect.
   *
   * @param unsentRules the selector rules that only the former primary has
   * @param holdNames see {@link Start}
   */
  record StateBatch(
      List<Document> states, RuleBatch unsentRules, Set<String> holdNames, Resolution resolution) {}

  /** See {@link LinkedOrders#repeatRule}. */
  record RepetitionRequest(int shardIndex, Rule rule, Document receipt) {}

  private static final Codec<StateBatch> STATE_BATCH =
      new Codec<>(HandoverProtocol::writeBatch, HandoverProtocol::readBatch);

  static final PeerMethod<Opening, Start> BEGIN =
      PeerMethod.createForJson(17, Opening.class, Start.class);

  /** Stores the rules without their selectors, and returns the ids of those that lack one. */
  static final PeerMethod<RuleBatch, List<RuleId>> STORE_PHASES =
      new PeerMethod<>(
          18, RuleBatch.PEER_CODEC, Codec.createForList(RuleId::writeId, RuleId::readId));

  /** Takes one state. */
  static final PeerMethod<StateBatch, PeerProtocol.MissingChunks> FIND_MISSING_CHUNKS =
      new PeerMethod<>(19, STATE_BATCH, AdminJson.createCodec(PeerProtocol.MissingChunks.class));

  /** Returns the cause of each document that remains unresolved, by its id. */
  static final PeerMethod<StateBatch, Map<String, String>> MERGE_STATES =
      new PeerMethod<>(
          20, STATE_BATCH, new Codec<>(Encoding::writeStringMap, Encoding::readStringMap));

  /** Scans one shard for the matches of standing rules. */
  static final PeerMethod<RuleBatch, List<DocumentKey>> FIND_MATCHES =
      new PeerMethod<>(
          27,
          RuleBatch.PEER_CODEC,
          Codec.createForList(DocumentCodec::writeKey, DocumentCodec::readKey));

  static final PeerMethod<RepetitionRequest, LinkedOrders.Repetition> REPEAT_RULE =
      new PeerMethod<>(
          21,
          new Codec<>(
              (buffer, request) -> {
                RuleCodec.writeRule(buffer.writeInt(request.shardIndex()), request.rule());
                DocumentCodec.writeKeyedDocument(buffer, request.receipt());
              },
              buffer ->
                  new RepetitionRequest(
                      buffer.readInt(),
                      RuleCodec.readRule(buffer),
                      DocumentCodec.readKeyedDocument(buffer))),
          new Codec<>(
              (buffer, repetition) ->
                  Encoding.writeList(
                      buffer
                          .writeBoolean(repetition.isRunning())
                          .writeBoolean(repetition.hasFailed()),
                      repetition.sparedKeys(),
                      DocumentCodec::writeKey),
              buffer ->
                  new LinkedOrders.Repetition(
                      buffer.readBoolean(),
                      buffer.readBoolean(),
                      Encoding.readList(buffer, DocumentCodec::readKey))));

  /** See {@link LinkedOrders#reopenOrder}. */
  static final PeerMethod<RuleId, Boolean> REOPEN_ORDER =
      new PeerMethod<>(31, new Codec<>(RuleId::writeId, RuleId::readId), Codec.BOOLEAN);

  static final PeerMethod<List<Document>, Boolean> MERGE_RECEIPTS =
      new PeerMethod<>(22, StateScan.DOCUMENTS, Codec.BOOLEAN);

  /** The peer stores the saved orders that it lacks, which wait for {@link #MERGE_RECEIPTS}. */
  static final PeerMethod<List<Document>, Boolean> ADD_RECEIPTS =
      new PeerMethod<>(30, StateScan.DOCUMENTS, Codec.BOOLEAN);

  private HandoverProtocol() {}

  private static void writeBatch(ByteBuf buffer, StateBatch batch) {
    StateScan.DOCUMENTS.writer().accept(buffer, batch.states());
    RuleBatch.PEER_CODEC.writer().accept(buffer, batch.unsentRules());
    Encoding.writeList(buffer, batch.holdNames(), Encoding::writeString);
    Encoding.writeList(buffer, batch.resolution().keepIds(), Encoding::writeString);
    buffer.writeBoolean(batch.resolution().dropsOthers());
  }

  private static StateBatch readBatch(ByteBuf buffer) {
    return new StateBatch(
        StateScan.DOCUMENTS.reader().apply(buffer),
        RuleBatch.PEER_CODEC.reader().apply(buffer),
        Set.copyOf(Encoding.readList(buffer, Encoding::readString)),
        new Resolution(
            Set.copyOf(Encoding.readList(buffer, Encoding::readString)), buffer.readBoolean()));
  }
}
