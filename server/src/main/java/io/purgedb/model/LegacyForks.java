package io.purgedb.model;

import java.util.List;

/**
 * Formats 1 to 4 stored no {@link ForkState}, so {@link AncestryBound} admits the descendants of
 * their leaves, although a leaf may be a stemmed ancestor that a device returned.
 */
public final class LegacyForks {
  private LegacyForks() {}

  /** Returns those leaves that may be stemmed ancestors of another leaf or a purged revision. */
  public static List<Leaf> listUnverifiedLeaves(Document document) {
    if (document.stemVersion() == 0 || document.isLocal() || HiddenIds.isHidden(document.id())) {
      return List.of();
    }
    return document.leaves().stream()
        .filter(leaf -> leaf.lineage().timeline() == Timelines.LEGACY)
        .filter(leaf -> !leaf.lineage().fork().isUnseen())
        .filter(leaf -> hasStemmedGenerationAbove(document, leaf.revision().generation()))
        .toList();
  }

  private static boolean hasStemmedGenerationAbove(Document document, int generation) {
    return document.leaves().stream().anyMatch(leaf -> leaf.getOldestGeneration() > generation + 1)
        || !AncestryBound.listGapsAbove(document, generation + 1).isEmpty();
  }
}
