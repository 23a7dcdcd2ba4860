package io.purgedb.model;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Records that a restore, or a deletion of the database, has discarded revisions of a document. A
 * released erasure order needs that to tell a superseded revision on a device from a new one.
 */
public final class DiscardedHistory {
  private DiscardedHistory() {}

  /** Returns whether a leaf of {@code document} may have superseded another revision. */
  public static boolean hasAncestors(Document document) {
    return document.leaves().stream().anyMatch(leaf -> leaf.revision().generation() > 1);
  }

  /**
   * Returns a registry entry that marks the highest leaf of {@code former} that {@code successor}
   * lacks, if there is one. Needs the full history of {@code successor}.
   */
  public static Optional<Document> createEntry(Document former, Document successor) {
    return former.leaves().stream()
        .filter(leaf -> successor.findDescendant(leaf.revision()) == null)
        .max(Comparator.comparing(Leaf::revision))
        .map(
            leaf ->
                PurgeMarker.MarkerType.DISCARDED_LEAF.createMarker(
                    former.id(), leaf.revision(), leaf.epoch()))
        .map(
            marker ->
                new Document(
                    former.key(),
                    new byte[0],
                    List.of(),
                    Covers.createMarkers(List.of(marker)),
                    0,
                    0));
  }

  /** Returns the highest generation of a discarded leaf, or 0. */
  public static int findGeneration(Covers covers) {
    return listMarkers(covers).mapToInt(marker -> marker.keyedHash().generation()).max().orElse(0);
  }

  /** Returns whether {@code write} stores the highest discarded leaf, or a descendant of it. */
  public static boolean continuesHistory(Covers covers, Mutation.AddLeaf write) {
    int generation = findGeneration(covers);
    return write.path().stream()
        .filter(revision -> revision.generation() == generation)
        .map(revision -> ExactCover.computeKeyedHash(write.id(), revision))
        .anyMatch(hash -> listMarkers(covers).anyMatch(marker -> marker.keyedHash().equals(hash)));
  }

  /** Returns whether {@code covers} record anything but discarded leaves. */
  public static boolean hasPurges(Covers covers) {
    return !covers
        .withExtensions(
            covers.markers().stream().filter(marker -> !isDiscardedLeaf(marker)).toList(),
            covers.orderIds(),
            covers.timelines())
        .isEmpty();
  }

  private static Stream<PurgeMarker> listMarkers(Covers covers) {
    return covers.markers().stream().filter(DiscardedHistory::isDiscardedLeaf);
  }

  private static boolean isDiscardedLeaf(PurgeMarker marker) {
    return marker.getTag() == PurgeMarker.MarkerType.DISCARDED_LEAF.tag;
  }
}
