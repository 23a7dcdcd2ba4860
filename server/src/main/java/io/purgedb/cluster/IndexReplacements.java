package io.purgedb.cluster;

import io.purgedb.cluster.IndexDefinition.Role;
import io.purgedb.cluster.MetadataCommand.AdvanceIndexReplacement;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rules by which a text or JSON index outlasts its definition, from feature level 7. Each name
 * has one current index, and at most one <em>predecessor</em> with another {@link Role}. To the
 * copies both are ordinary indexes, so both receive every change and purge.
 */
public final class IndexReplacements {
  private IndexReplacements() {}

  /** Returns the predecessor of {@code index} among {@code indexes}, or null. */
  public static @Nullable IndexDefinition findPredecessor(
      List<IndexDefinition> indexes, IndexDefinition index) {
    return findVersion(indexes, index, false);
  }

  /** Returns the current index with the name of {@code index} among {@code indexes}, or null. */
  public static @Nullable IndexDefinition findCurrent(
      List<IndexDefinition> indexes, IndexDefinition index) {
    return findVersion(indexes, index, true);
  }

  private static @Nullable IndexDefinition findVersion(
      List<IndexDefinition> indexes, IndexDefinition index, boolean isCurrent) {
    for (IndexDefinition other : indexes) {
      if (other.isCurrent() == isCurrent
          && getFamily(other) == getFamily(index)
          && other.name().equals(index.name())
          && other.designDocumentId().equals(index.designDocumentId())) {
        return other;
      }
    }
    return null;
  }

  private static IndexDefinition.Type getFamily(IndexDefinition index) {
    return index.type() == IndexDefinition.Type.PARTIAL_JSON
        ? IndexDefinition.Type.JSON
        : index.type();
  }

  /** Returns the indexes that answer a query without a bookmark. */
  public static List<IndexDefinition> listServing(List<IndexDefinition> indexes) {
    List<IndexDefinition> serving = new ArrayList<>(indexes);
    for (IndexDefinition index : indexes) {
      if (!index.isCurrent()) {
        serving.remove(index.role() == Role.FORMER ? findCurrent(indexes, index) : index);
      }
    }
    return serving;
  }

  /**
   * Returns the indexes of the name of {@code requested}, which has a new id, after it is defined.
   * An existing index with the same terms lends it its id.
   */
  static List<IndexDefinition> defineIndex(
      List<IndexDefinition> indexes, IndexDefinition requested, boolean keepsPredecessor) {
    IndexDefinition defined =
        indexes.stream()
            .filter(index -> index.designDocumentId().equals(requested.designDocumentId()))
            .filter(requested::hasSameTerms)
            .map(index -> requested.withId(index.id()))
            .findFirst()
            .orElse(requested);
    IndexDefinition current = findCurrent(indexes, requested);
    IndexDefinition.Type family = getFamily(requested);
    if (current == null
        || !keepsPredecessor
        || (family != IndexDefinition.Type.TEXT && family != IndexDefinition.Type.JSON)) {
      return List.of(defined);
    }
    IndexDefinition predecessor = findPredecessor(indexes, requested);
    if (defined.id() == current.id()) {
      return predecessor == null ? List.of(defined) : List.of(defined, predecessor);
    }
    IndexDefinition serving =
        predecessor != null && predecessor.role() == Role.FORMER ? predecessor : current;
    return serving.id() == defined.id()
        ? List.of(defined)
        : List.of(defined, serving.withRole(Role.FORMER));
  }

  /** Returns {@code indexes} unchanged if the replacement of {@code command} has ended. */
  static List<IndexDefinition> advanceReplacement(
      List<IndexDefinition> indexes, AdvanceIndexReplacement command) {
    List<IndexDefinition> next = new ArrayList<>();
    for (IndexDefinition index : indexes) {
      IndexDefinition current =
          index.id() == command.predecessorId() && !index.isCurrent()
              ? findCurrent(indexes, index)
              : null;
      if (current == null || current.id() != command.successorId()) {
        next.add(index);
      } else if (!command.dropsPredecessor()) {
        next.add(index.withRole(Role.RETIRED));
      }
    }
    return List.copyOf(next);
  }
}
