package io.purgedb.model;

import static io.purgedb.model.Encoding.readLongs;
import static io.purgedb.model.Encoding.readVarInt;
import static io.purgedb.model.Encoding.writeLongs;
import static io.purgedb.model.Encoding.writeVarLong;

import io.netty.buffer.ByteBuf;
import java.util.Arrays;

/**
 * The optional fields of a leaf that hold its {@link Lineage}. Each starts with a tag byte, and
 * modifies the value that the earlier fields give, starting from {@link Lineage#LEGACY}. {@link
 * DocumentCodec} uses the tags that are missing here.
 */
final class LineageCodec {
  private static final int FENCE_HISTORY_TAG = 2;
  private static final int SAMPLES_TAG = 4;
  private static final int SPARED_ANCESTOR_TAG = 5;
  private static final int OWN_TIMELINE_TAG = 8;
  private static final int FOREIGN_TIMELINE_TAG = 9;
  private static final int FORK_TAG = 10;
  private static final int ROOT_HASH_TAG = 11;

  private LineageCodec() {}

  static void writeFields(ByteBuf buffer, Lineage lineage) {
    LegacyLeafFields implied = LegacyLeafFields.ABSENT;
    if (lineage.timeline() == Timelines.OWN) {
      buffer.writeByte(OWN_TIMELINE_TAG);
    } else if (lineage.timeline() == Timelines.LEGACY) {
      implied = LegacyLeafFields.ZERO;
    } else {
      buffer.writeByte(FOREIGN_TIMELINE_TAG).writeLong(lineage.timeline());
    }
    if (lineage.rootHash() != 0) {
      buffer.writeByte(ROOT_HASH_TAG).writeInt(lineage.rootHash());
    }
    ForkState fork = lineage.fork();
    if (!fork.equals(ForkState.SEEN)) {
      buffer
          .writeByte(FORK_TAG)
          .writeBoolean(fork.isUnseen())
          .writeBoolean(fork.isStemmedBySender());
      writeVarLong(buffer, fork.provenGeneration());
      writeVarLong(buffer, fork.gapCount());
    }
    if (!lineage.samples().isEmpty()) {
      writeLongs(buffer.writeByte(SAMPLES_TAG), lineage.samples().hashes());
      writeLongs(buffer, lineage.samples().sharedHashes());
    }
    LegacyLeafFields legacy = lineage.legacyFields();
    if (!Arrays.equals(legacy.fences().runs(), implied.fences().runs())) {
      legacy.fences().write(buffer.writeByte(FENCE_HISTORY_TAG));
    }
    if (legacy.sparedGeneration() != 0) {
      writeVarLong(buffer.writeByte(SPARED_ANCESTOR_TAG), legacy.sparedGeneration());
      buffer.writeLong(legacy.sparedDigest());
    }
  }

  /** Returns {@code lineage} with the field that follows {@code tag}. */
  static Lineage readField(ByteBuf buffer, int tag, Lineage lineage) {
    LegacyLeafFields legacy = lineage.legacyFields();
    return switch (tag) {
      case OWN_TIMELINE_TAG -> Lineage.OWN;
      case FOREIGN_TIMELINE_TAG -> Lineage.OWN.withTimeline(buffer.readLong());
      case ROOT_HASH_TAG -> lineage.withRootHash(buffer.readInt());
      case FORK_TAG ->
          lineage.withFork(
              new ForkState(
                  buffer.readBoolean(),
                  buffer.readBoolean(),
                  readVarInt(buffer),
                  readVarInt(buffer)));
      case SAMPLES_TAG ->
          lineage.withSamples(new AncestorSamples(readLongs(buffer), readLongs(buffer)));
      case FENCE_HISTORY_TAG ->
          lineage.withLegacyFields(legacy.withFences(FenceHistory.read(buffer)));
      case SPARED_ANCESTOR_TAG ->
          lineage.withLegacyFields(
              new LegacyLeafFields(legacy.fences(), readVarInt(buffer), buffer.readLong()));
      default -> throw new IndexOutOfBoundsException("leaf field tag " + tag + " is out of range");
    };
  }
}
