package io.purgedb.model;

import static io.purgedb.model.Encoding.readList;
import static io.purgedb.model.Encoding.readVarInt;
import static io.purgedb.model.Encoding.readVarLong;
import static io.purgedb.model.Encoding.writeList;
import static io.purgedb.model.Encoding.writeVarLong;

import io.netty.buffer.ByteBuf;
import io.purgedb.model.ExactCover.Kind;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;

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
 * <p>An exact cover is its keyed hash as a revision, and the number {@link #packEpochAndKind}.
 *
 * <p>A form alone is read by {@link LegacyCovers}. Other covers start with a <em>prefix</em>: a
 * number below 128 that is padded to two bytes, as no form starts.
 *
 * <pre>
 * compact   prefix 64 + root epoch, purged generation
 * extended  prefix of flags, the lists that they announce, one of the three forms
 * </pre>
 */
final class CoversCodec {
  private static final List<Kind> KINDS = List.of(Kind.values());

  private static final int PREFIX_MASK = 0x80FF;
  private static final int PREFIX_BITS = 0x8000;
  private static final int COMPACT_PREFIX = 64;
  private static final int HAS_MARKERS = 1;
  private static final int HAS_ORDER_IDS = 2;
  private static final int HAS_EPOCH_COUNTS = 4;
  private static final int HAS_REMOVED_LIVES = 8;

  private CoversCodec() {}

  static void writeCovers(ByteBuf buffer, Covers covers) {
    if (LegacyCovers.isRepresentable(covers)) {
      writeForm(buffer, covers);
      return;
    }
    ForeignTimelines timelines = covers.timelines();
    int flags =
        (covers.markers().isEmpty() ? 0 : HAS_MARKERS)
            | (covers.orderIds().isEmpty() ? 0 : HAS_ORDER_IDS)
            | (timelines.epochCounts().isEmpty() ? 0 : HAS_EPOCH_COUNTS)
            | (timelines.removedLives().isEmpty() ? 0 : HAS_REMOVED_LIVES);
    if (flags == 0 && covers.isClosed() && covers.getRootEpoch() < COMPACT_PREFIX) {
      writePrefix(buffer, COMPACT_PREFIX + covers.getRootEpoch());
      writeVarLong(buffer, covers.purgedGeneration());
      return;
    }
    writePrefix(buffer, flags);
    writeOptionalList(buffer, covers.markers(), CoversCodec::writeMarker);
    writeOptionalList(buffer, covers.orderIds(), RuleId::writeId);
    writeOptionalList(buffer, timelines.epochCounts(), CoversCodec::writeEntry);
    writeOptionalList(buffer, timelines.removedLives(), CoversCodec::writeEntry);
    writeForm(buffer, covers);
  }

  private static void writeForm(ByteBuf buffer, Covers covers) {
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
    int prefix = peekPrefix(buffer);
    if (prefix < 0) {
      return LegacyCovers.upgradeCovers(readForm(buffer));
    }
    buffer.skipBytes(Short.BYTES);
    if (prefix >= COMPACT_PREFIX) {
      return Covers.createClosed(prefix - COMPACT_PREFIX - 1, readVarInt(buffer));
    }
    List<PurgeMarker> markers =
        readOptionalList(buffer, prefix & HAS_MARKERS, CoversCodec::readMarker);
    List<RuleId> orderIds = readOptionalList(buffer, prefix & HAS_ORDER_IDS, RuleId::readId);
    ForeignTimelines timelines =
        new ForeignTimelines(
            readOptionalList(buffer, prefix & HAS_EPOCH_COUNTS, CoversCodec::readEntry),
            readOptionalList(buffer, prefix & HAS_REMOVED_LIVES, CoversCodec::readEntry));
    return readForm(buffer).withExtensions(markers, orderIds, timelines);
  }

  private static Covers readForm(ByteBuf buffer) {
    long tag = readVarLong(buffer);
    int generation = readVarInt(buffer);
    if (isBasicForm(tag, generation)) {
      List<Revision> revisions = DocumentCodec.readRevisions(buffer);
      return tag == 0 && generation == 0 && revisions.isEmpty()
          ? Covers.NONE
          : new Covers(Covers.toPosition((int) tag, generation), revisions);
    }
    int epochCount = (int) (tag / 2);
    int purgedGeneration = readVarInt(buffer);
    if (tag % 2 == 0) {
      return Covers.createClosed(epochCount - 1, purgedGeneration);
    }
    List<ExactCover> exactCovers = readList(buffer, CoversCodec::readExactCover);
    long watermark = Covers.toPosition(readVarInt(buffer), readVarInt(buffer));
    return new Covers(
        watermark, epochCount, purgedGeneration, exactCovers, DocumentCodec.readRevisions(buffer));
  }

  /** Allocates nothing for the compact and closed forms, which most covers have. */
  static void skipCovers(ByteBuf buffer) {
    int prefix = peekPrefix(buffer);
    if (prefix >= COMPACT_PREFIX) {
      readVarLong(buffer.skipBytes(Short.BYTES));
      return;
    }
    if (prefix >= 0) {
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

  private static void writePrefix(ByteBuf buffer, int prefix) {
    buffer.writeShort(PREFIX_BITS | prefix << Byte.SIZE);
  }

  /** Returns the prefix at the reader index, or -1 if there is none. */
  private static int peekPrefix(ByteBuf buffer) {
    int bits = buffer.getUnsignedShort(buffer.readerIndex());
    return (bits & PREFIX_MASK) == PREFIX_BITS ? (bits & ~PREFIX_MASK) >>> Byte.SIZE : -1;
  }

  private static <T> void writeOptionalList(
      ByteBuf buffer, List<T> elements, BiConsumer<ByteBuf, T> writer) {
    if (!elements.isEmpty()) {
      writeList(buffer, elements, writer);
    }
  }

  private static <T> List<T> readOptionalList(
      ByteBuf buffer, int flag, Function<ByteBuf, T> reader) {
    return flag == 0 ? List.of() : readList(buffer, reader);
  }

  private static void writeEntry(ByteBuf buffer, ForeignTimelines.Entry entry) {
    writeVarLong(buffer.writeLong(entry.timeline()), entry.value());
  }

  private static ForeignTimelines.Entry readEntry(ByteBuf buffer) {
    return new ForeignTimelines.Entry(buffer.readLong(), readVarInt(buffer));
  }

  private static void writeMarker(ByteBuf buffer, PurgeMarker marker) {
    DocumentCodec.writeRevision(buffer.writeByte(marker.getTag()), marker.keyedHash());
    writeVarLong(buffer, marker.epoch());
    if (marker instanceof PurgeMarker.HistoryGap gap) {
      writeVarLong(buffer, gap.endGeneration());
    }
  }

  private static PurgeMarker readMarker(ByteBuf buffer) {
    int tag = buffer.readByte();
    Revision keyedHash = DocumentCodec.readRevision(buffer);
    int epoch = readVarInt(buffer);
    for (PurgeMarker.MarkerType type : PurgeMarker.MarkerType.values()) {
      if (type.tag == tag) {
        return new PurgeMarker.RevisionMarker(keyedHash, epoch, type);
      }
    }
    for (PurgeMarker.Origin origin : PurgeMarker.Origin.values()) {
      if (origin.tag == tag) {
        return new PurgeMarker.HistoryGap(keyedHash, epoch, readVarInt(buffer), origin);
      }
    }
    throw new IndexOutOfBoundsException("marker tag " + tag + " is out of range");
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
