package io.purgedb.model;

import static io.purgedb.model.Encoding.readList;
import static io.purgedb.model.Encoding.readVarInt;
import static io.purgedb.model.Encoding.readVarLong;
import static io.purgedb.model.Encoding.writeList;
import static io.purgedb.model.Encoding.writeVarLong;

import io.netty.buffer.ByteBuf;
import io.purgedb.model.ExactCover.Kind;
import java.util.List;

/**
 * The three binary forms of {@link Covers}. Formats 1 and 2 have only the basic form, in which a
 * nonzero epoch is never followed by generation 0, so one reader serves all format versions.
 *
 * <pre>
 * basic   watermark epoch, watermark generation, legacy revisions
 * closed  2 * root epoch, 0, purged generation
 * full    2 * pending epoch count + 1, 0, purged generation, exact covers, the basic form
 * </pre>
 *
 * <p>An exact cover is its keyed hash as a revision, and the number {@link #packEpochAndKind}. If
 * the covers name orders, {@link #EXTENSION_PREFIX} and the list of their ids precede the form.
 */
final class CoversCodec {
  private static final List<Kind> KINDS = List.of(Kind.values());

  /** A padded encoding of the number 0, with which no form starts. */
  private static final short EXTENSION_PREFIX = (short) 0x8000;

  private CoversCodec() {}

  static void writeCovers(ByteBuf buffer, Covers covers) {
    if (!covers.orderIds().isEmpty()) {
      writeList(buffer.writeShort(EXTENSION_PREFIX), covers.orderIds(), RuleId::writeId);
    }
    if (covers.isClosed()) {
      writeHeader(buffer, 2L * covers.getRootEpoch(), covers);
      return;
    }
    if (covers.pendingEpochCount() != 0
        || covers.purgedGeneration() != 0
        || !covers.exactCovers().isEmpty()) {
      writeHeader(buffer, 2L * covers.pendingEpochCount() + 1, covers);
      writeList(buffer, covers.exactCovers(), CoversCodec::writeExactCover);
    }
    writeVarLong(buffer, covers.watermark() >>> 32);
    writeVarLong(buffer, covers.watermark() & 0xFFFF_FFFFL);
    DocumentCodec.writeRevisions(buffer, covers.legacyRevisions());
  }

  static Covers readCovers(ByteBuf buffer) {
    if (!hasExtension(buffer)) {
      return readForm(buffer);
    }
    List<RuleId> orderIds = readList(buffer.skipBytes(Short.BYTES), RuleId::readId);
    return readForm(buffer).withOrderIds(orderIds);
  }

  private static boolean hasExtension(ByteBuf buffer) {
    return buffer.getShort(buffer.readerIndex()) == EXTENSION_PREFIX;
  }

  private static Covers readForm(ByteBuf buffer) {
    long tag = readVarLong(buffer);
    int generation = readVarInt(buffer);
    if (isBasicForm(tag, generation)) {
      Covers covers =
          new Covers(Covers.toPosition((int) tag, generation), DocumentCodec.readRevisions(buffer));
      return covers.isEmpty() ? Covers.NONE : covers;
    }
    int epochCount = (int) (tag / 2);
    int purgedGeneration = readVarInt(buffer);
    if (tag % 2 == 0) {
      return Covers.createClosed(epochCount - 1, purgedGeneration);
    }
    List<ExactCover> exactCovers = readList(buffer, CoversCodec::readExactCover);
    long watermark = Covers.toPosition(readVarInt(buffer), readVarInt(buffer));
    return new Covers(
        watermark,
        epochCount,
        purgedGeneration,
        exactCovers,
        DocumentCodec.readRevisions(buffer),
        List.of());
  }

  /** Allocates nothing for covers that consist of three numbers, which most do. */
  static void skipCovers(ByteBuf buffer) {
    if (hasExtension(buffer)) {
      readCovers(buffer);
      return;
    }
    int startIndex = buffer.readerIndex();
    long tag = readVarLong(buffer);
    int generation = readVarInt(buffer);
    long thirdNumber = readVarLong(buffer);
    if (isBasicForm(tag, generation) ? thirdNumber != 0 : tag % 2 != 0) {
      readCovers(buffer.readerIndex(startIndex));
    }
  }

  /** Returns 4 * (epoch + 1) + the index of the kind, with -1 for the unknown epoch. */
  static long packEpochAndKind(ExactCover cover) {
    return (cover.hasKnownEpoch() ? cover.epoch() + 1L : 0) << 2 | KINDS.indexOf(cover.kind());
  }

  private static boolean isBasicForm(long tag, int generation) {
    return tag == 0 || generation != 0;
  }

  private static void writeHeader(ByteBuf buffer, long tag, Covers covers) {
    writeVarLong(buffer, tag);
    writeVarLong(buffer, 0);
    writeVarLong(buffer, covers.purgedGeneration());
  }

  private static void writeExactCover(ByteBuf buffer, ExactCover cover) {
    DocumentCodec.writeRevision(buffer, cover.keyedHash());
    writeVarLong(buffer, packEpochAndKind(cover));
  }

  private static ExactCover readExactCover(ByteBuf buffer) {
    Revision keyedHash = DocumentCodec.readRevision(buffer);
    long packed = readVarLong(buffer);
    int epoch = (int) (packed >>> 2) - 1;
    return new ExactCover(
        keyedHash, epoch < 0 ? ExactCover.UNKNOWN_EPOCH : epoch, KINDS.get((int) packed & 3));
  }
}
