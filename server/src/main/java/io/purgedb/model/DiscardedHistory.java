package io.purgedb.model;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Records that a restore, or a deletion of the database, has discarded revisions of a document. A
 * released erasure order needs that to tell a superseded revision on a device from a new one.
 */
public final class DiscardedHistory {
  private DiscardedHistory() {}

  /**
   * Returns a registry entry that marks every leaf of {@code document}, if one of them may have
   * superseded another revision. Store only its {@link #selectMissingLeaves}.
   */
  public static Optional<Document> markLeaves(Document document) {
    return document.leaves().stream().allMatch(leaf -> leaf.revision().generation() == 1)
        ? Optional.empty()
        : createEntry(
            document.key(),
            document.leaves().stream()
                .map(
                    leaf ->
                        PurgeMarker.MarkerType.DISCARDED_LEAF.createMarker(
                            document.id(), leaf.revision(), leaf.epoch()))
                .toList());
  }

  /**
   * Returns {@code entry} with only the highest of the marked leaves that {@code successor} lacks,
   * if it lacks any. Needs the full history of {@code successor}.
   */
  public static Optional<Document> selectMissingLeaves(Document entry, Document successor) {
    List<PurgeMarker> missing =
        listMarkers(entry.covers())
            .filter(
                marker ->
                    successor.leaves().stream()
                        .allMatch(
                            leaf -> leaf.findDistance(successor.id(), marker.keyedHash()) < 0))
            .toList();
    int generation = findGeneration(Covers.createMarkers(missing));
    return createEntry(
        entry.key(),
        missing.stream().filter(marker -> marker.keyedHash().generation() == generation).toList());
  }

  private static Optional<Document> createEntry(DocumentKey key, List<PurgeMarker> markers) {
    return markers.isEmpty()
        ? Optional.empty()
        : Optional.of(
            new Document(key, new byte[0], List.of(), Covers.createMarkers(markers), 0, 0));
  }

  /** Returns the highest generation of a discarded leaf, or 0. */
  public static int findGeneration(Covers covers) {
    return listMarkers(covers).mapToInt(marker -> marker.keyedHash().generation()).max().orElse(0);
  }

  /** Returns whether {@code document} has no leaf, or only leaves below a discarded one. */
  public static boolean lacksLatestLeaf(Document document) {
    int generation = findGeneration(document.covers());
    return document.leaves().stream().allMatch(leaf -> leaf.revision().generation() < generation);
  }

  /** Returns whether {@code write} stores a highest discarded leaf, or a descendant of one. */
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
