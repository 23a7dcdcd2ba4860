package io.purgedb.model;

import io.netty.buffer.ByteBuf;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Comparator;
import java.util.List;

/**
 * A leaf that a legal hold covered while an erasure order retained its document.
 *
 * @param idHash the {@link Routing#hashId} of the document, which a reshard does not change
 * @param revisionHash the {@link Timelines#hashRoot} of the revision. It is short because it stays
 *     forever, and a revision can be a digest of content
 */
public record HeldLeaf(long idHash, int epoch, int revisionHash) implements Comparable<HeldLeaf> {
  private static final Comparator<HeldLeaf> ORDER =
      Comparator.comparingLong(HeldLeaf::idHash)
          .thenComparingInt(HeldLeaf::epoch)
          .thenComparingInt(HeldLeaf::revisionHash);

  public static List<HeldLeaf> listLeaves(Document document) {
    return document.leaves().stream()
        .map(
            leaf ->
                new HeldLeaf(
                    document.key().low(),
                    leaf.epoch(),
                    Timelines.hashRoot(document.id(), leaf.revision())))
        .toList();
  }

  public static void writeLeaf(ByteBuf buffer, HeldLeaf leaf) {
    Encoding.writeVarLong(buffer.writeLong(leaf.idHash).writeInt(leaf.revisionHash), leaf.epoch);
  }

  public static HeldLeaf readLeaf(ByteBuf buffer) {
    long idHash = buffer.readLong();
    int revisionHash = buffer.readInt();
    return new HeldLeaf(idHash, Encoding.readVarInt(buffer), revisionHash);
  }

  /** Returns whether {@code document} has neither all of {@code leaves} nor their purges. */
  public static boolean lacksAnyLeaf(Document document, List<HeldLeaf> leaves) {
    IntSet hashes = new IntOpenHashSet();
    listLeaves(document).forEach(leaf -> hashes.add(leaf.revisionHash));
    Covers covers = document.covers();
    covers.exactCovers().forEach(cover -> hashes.add(Timelines.shortenHash(cover.keyedHash())));
    return leaves.stream()
        .anyMatch(
            leaf ->
                !hashes.contains(leaf.revisionHash)
                    && Covers.toPosition(leaf.epoch, Integer.MAX_VALUE) > covers.watermark());
  }

  @Override
  public int compareTo(HeldLeaf other) {
    return ORDER.compare(this, other);
  }
}
