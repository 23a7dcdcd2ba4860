package io.purgedb.coordinator.feed;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.model.Checksums;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Encoding;
import io.purgedb.storage.Sequences;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Objects;

/**
 * A consumer's position in all shards. The text is URL-safe Base64 of: the version byte 2; the
 * registration's token; for each shard the issuer, the required copies, the incarnation and counter
 * of each sequence, the incomplete copies and the incarnations, as variable-length numbers; and the
 * CRC-32C of all that. Version 1 lacks the last two fields of each shard.
 */
record FeedCursor(Registration registration, List<ShardCursor> shards) {
  private static final int VERSION = 2;

  /** Throws status 400 for malformed {@code text}, and 410 for that of another registration. */
  static FeedCursor parse(DatabaseInfo database, Registration registration, String text) {
    try {
      byte[] bytes = Base64.getUrlDecoder().decode(text);
      ByteBuf buffer = Unpooled.wrappedBuffer(bytes);
      int contentLength = bytes.length - Integer.BYTES;
      int version = buffer.readByte();
      if (buffer.getInt(contentLength) != computeChecksum(bytes, contentLength)
          || version < 1
          || version > VERSION) {
        throw createFormatError();
      }
      if (buffer.readLong() != registration.token()) {
        throw PurgeFeed.createGoneError("The cursor belongs to another registration.");
      }
      List<ShardCursor> shards = new ArrayList<>();
      for (List<Integer> nodeIds : database.placement()) {
        shards.add(readShard(buffer, nodeIds.size(), version));
      }
      return new FeedCursor(registration, shards);
    } catch (IllegalArgumentException | IndexOutOfBoundsException | ArithmeticException _) {
      throw createFormatError();
    }
  }

  /** Returns the token of the registration that issued {@code text}, or throws status 400. */
  static long parseToken(String text) {
    try {
      return Unpooled.wrappedBuffer(Base64.getUrlDecoder().decode(text)).getLong(1);
    } catch (IllegalArgumentException | IndexOutOfBoundsException _) {
      throw createFormatError();
    }
  }

  String formatText() {
    ByteBuf buffer = Unpooled.buffer().writeByte(VERSION).writeLong(registration.token());
    for (ShardCursor shard : shards) {
      Encoding.writeVarLong(buffer, shard.issuer());
      Encoding.writeVarLong(buffer, shard.requiredCopies());
      for (long sequence : shard.sequences()) {
        int incarnation = Sequences.getIncarnation(sequence);
        Encoding.writeVarLong(buffer, incarnation);
        Encoding.writeVarLong(buffer, sequence - Sequences.getBase(incarnation));
      }
      Encoding.writeVarLong(buffer, shard.incompleteCopies());
      shard.incarnations().forEach(incarnation -> Encoding.writeVarLong(buffer, incarnation));
    }
    buffer.writeInt(computeChecksum(ByteBufUtil.getBytes(buffer), buffer.readableBytes()));
    return Base64.getUrlEncoder().withoutPadding().encodeToString(ByteBufUtil.getBytes(buffer));
  }

  private static ShardCursor readShard(ByteBuf buffer, int copyCount, int version) {
    int issuer = Objects.checkIndex(Encoding.readVarInt(buffer), copyCount);
    int requiredCopies = Objects.checkIndex(Encoding.readVarInt(buffer), 1 << copyCount);
    List<Long> sequences = new ArrayList<>();
    for (int index = 0; index < copyCount; index++) {
      sequences.add(Sequences.getBase(Encoding.readVarInt(buffer)) + Encoding.readVarLong(buffer));
    }
    if (version == 1) {
      return new ShardCursor(
          issuer,
          requiredCopies,
          requiredCopies == 0 ? 0 : (1 << copyCount) - 1,
          sequences,
          sequences.stream().map(Sequences::getIncarnation).toList());
    }
    int incompleteCopies = Objects.checkIndex(Encoding.readVarInt(buffer), 1 << copyCount);
    List<Integer> incarnations = new ArrayList<>();
    for (int index = 0; index < copyCount; index++) {
      incarnations.add(Encoding.readVarInt(buffer));
    }
    return new ShardCursor(issuer, requiredCopies, incompleteCopies, sequences, incarnations);
  }

  private static int computeChecksum(byte[] bytes, int length) {
    return Checksums.computeCrc32c(bytes, 0, length);
  }

  static DatabaseException createFormatError() {
    return DatabaseException.createBadRequest("The cursor is malformed.");
  }
}
