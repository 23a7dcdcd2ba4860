package io.purgedb.model;

import java.util.ArrayList;
import java.util.List;

/** Gives a document the leaves of another database, whose versions are not comparable. */
public final class LeafReplacement {
  private LeafReplacement() {}

  /**
   * Returns a state with {@code leaves} and {@code covers}. Its merge into {@code stored} removes
   * the other leaves of {@code stored}, unless they descend from {@code leaves}, but no later edit.
   *
   * @param source has those of {@code leaves} that {@code stored} lacks
   */
  public static Document replaceLeaves(
      Document stored, Document source, List<Leaf> leaves, Covers covers) {
    long newVersion = Math.max(stored.version(), source.version()) + 1;
    long version = stored.version();
    List<Leaf> versioned = new ArrayList<>();
    for (Leaf leaf : leaves) {
      if (stored.findLeaf(leaf.revision()) != null) {
        version = Math.max(version, leaf.version());
        versioned.add(leaf);
      } else {
        version = Math.max(version, newVersion);
        versioned.add(markStemmedHistory(source, leaf).withVersion(newVersion));
      }
    }
    long stemVersion = stored.stemVersion();
    for (Leaf leaf : stored.leaves()) {
      if (!covers.covers(stored.id(), leaf)
          && leaves.stream().noneMatch(other -> other.contains(leaf.revision()))) {
        stemVersion = Math.max(stemVersion, leaf.version());
      }
    }
    byte[] id = (stored.leaves().isEmpty() ? source : stored).id();
    return Document.create(stored.key(), id, versioned, covers, version, stemVersion);
  }

  /**
   * As {@link #replaceLeaves} with all leaves and covers of {@code source}, but the merge removes
   * their descendants too: a leaf with an unseen fork yields to no stemmed one.
   */
  public static Document revertLeaves(Document stored, Document source) {
    List<Leaf> leaves = new ArrayList<>(source.leaves());
    leaves.replaceAll(
        leaf ->
            stored.findLeaf(leaf.revision()) == null
                    && stored.findDescendant(leaf.revision()) != null
                ? leaf.withUnseenFork()
                : leaf);
    return replaceLeaves(stored, source, leaves, source.covers());
  }

  /** The stem version of {@code source} stays behind, and a later purge needs that fact. */
  private static Leaf markStemmedHistory(Document source, Leaf leaf) {
    ForkState stemmed = new ForkState(false, AncestryBound.isStemmed(source, leaf), 0, 0);
    return leaf.withLineage(leaf.lineage().withFork(leaf.lineage().fork().merge(stemmed)));
  }
}
