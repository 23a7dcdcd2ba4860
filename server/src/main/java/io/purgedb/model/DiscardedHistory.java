package io.purgedb.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.purgedb.model.PurgeMarker.MarkerType;
import io.purgedb.model.PurgeMarker.RevisionMarker;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Records that a restore, or a deletion of the database, has discarded revisions of a document. A
 * released erasure order needs that to tell a superseded revision on a device from a new one.
 */
public final class DiscardedHistory {
  /** Stands for the origin of an exemption of generation 0, which every revision inherits. */
  private static final Revision ANY_ROOT = new Revision(1, 0, 0);

  private DiscardedHistory() {}

  /**
   * Returns a registry entry that marks every leaf of {@code document} and its exemptions, if one
   * of them may have superseded another revision. Store only its {@link #selectMissingLeaves}.
   * Needs full history.
   */
  public static Optional<Document> markLeaves(Document document) {
    return document.leaves().stream().allMatch(leaf -> leaf.revision().generation() == 1)
        ? Optional.empty()
        : createEntry(
            document.key(),
            document.leaves().stream()
                .flatMap(leaf -> createMarkers(document.id(), leaf))
                .toList());
  }

  private static Stream<PurgeMarker> createMarkers(byte[] id, Leaf leaf) {
    return Stream.concat(
        Stream.of(MarkerType.DISCARDED_LEAF.createMarker(id, leaf.revision(), leaf.epoch())),
        leaf.exemptions().stream()
            .filter(exemption -> exemption.generation() <= leaf.revision().generation())
            .map(
                exemption ->
                    new RevisionMarker(
                        hashExemption(id, exemption.ruleId(), findOrigin(leaf, exemption)),
                        leaf.epoch(),
                        MarkerType.LEAF_EXEMPTION)));
  }

  /** Returns the oldest known revision of {@code leaf} whose descendants have {@code exemption}. */
  private static Revision findOrigin(Leaf leaf, Exemption exemption) {
    return exemption.generation() == 0
        ? ANY_ROOT
        : leaf.getAncestor(
            Math.min(
                leaf.revision().generation() - exemption.generation(), leaf.getAncestorCount()));
  }

  private static Revision hashExemption(byte[] id, RuleId ruleId, Revision origin) {
    return ExactCover.computeKeyedHash(
        ruleId.toString().getBytes(UTF_8), ExactCover.computeKeyedHash(id, origin));
  }

  /**
   * Returns the exemption from {@code ruleId} that {@code write} inherits from a discarded leaf.
   */
  public static Optional<Exemption> findExemption(
      Covers covers, Mutation.AddLeaf write, RuleId ruleId) {
    Set<Revision> hashes =
        listMarkers(covers).map(PurgeMarker::keyedHash).collect(Collectors.toSet());
    if (hashes.contains(hashExemption(write.id(), ruleId, ANY_ROOT))) {
      return Optional.of(new Exemption(ruleId, 0));
    }
    Set<Integer> generations =
        hashes.stream().map(Revision::generation).collect(Collectors.toSet());
    return write.path().stream()
        .filter(revision -> generations.contains(revision.generation()))
        .filter(revision -> hashes.contains(hashExemption(write.id(), ruleId, revision)))
        .findFirst()
        .map(origin -> new Exemption(ruleId, origin.generation()));
  }

  /**
   * Returns {@code entry} with only the highest of the marked leaves that {@code successor} lacks,
   * and the exemptions up to their generation, if it lacks any. Needs the full history of {@code
   * successor}.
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
    Stream<PurgeMarker> exemptions =
        entry.covers().markers().stream()
            .filter(marker -> marker.getTag() == MarkerType.LEAF_EXEMPTION.tag)
            .filter(marker -> marker.keyedHash().generation() <= generation)
            .map(
                marker ->
                    new RevisionMarker(
                        marker.keyedHash(), marker.epoch(), MarkerType.DISCARDED_LEAF));
    return createEntry(
        entry.key(),
        Stream.concat(
                missing.stream().filter(marker -> marker.keyedHash().generation() == generation),
                exemptions)
            .toList());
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

  /** As {@link #lacksLatestLeaf}, but false for a document that has purges and no leaf. */
  public static boolean lacksUnpurgedLeaf(Document document) {
    return document.leaves().isEmpty() ? !hasPurges(document.covers()) : lacksLatestLeaf(document);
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
    return marker.getTag() == MarkerType.DISCARDED_LEAF.tag;
  }
}
