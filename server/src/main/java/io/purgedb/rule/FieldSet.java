package io.purgedb.rule;

import io.purgedb.selector.Selector;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * Some paths of documents, as keyed hashes. Both lists are sorted and distinct.
 *
 * @param pathHashes see {@link Term#pathHash}
 * @param namePrefixes includes the {@link JsonHasher#decodePrefix} of each name on the paths
 */
public record FieldSet(List<Long> pathHashes, List<Long> namePrefixes) {
  public static final FieldSet EMPTY = new FieldSet(List.of(), List.of());

  public FieldSet {
    pathHashes = List.copyOf(new TreeSet<>(pathHashes));
    namePrefixes = List.copyOf(new TreeSet<>(namePrefixes));
  }

  /**
   * Returns the paths at which the matches of the hashed {@code selector} have particular values.
   */
  public static FieldSet fromSelector(JsonNode selector) {
    return fromTerms(
        selector,
        TermCondition.fromCondition(0, Selector.parse(selector).getCondition(), null)
            .restrictToPaths(_ -> true)
            .streamTerms());
  }

  /** Returns the paths of {@code terms}, which are those of the hashed {@code selector}. */
  static FieldSet fromTerms(JsonNode selector, Stream<Term> terms) {
    List<Long> namePrefixes = new ArrayList<>();
    collectNames(selector, namePrefixes);
    return new FieldSet(terms.map(Term::pathHash).toList(), namePrefixes);
  }

  private static void collectNames(JsonNode node, List<Long> namePrefixes) {
    for (String path : node.propertyNames()) {
      for (String name : path.split("\\.", -1)) {
        if (!name.startsWith("$") && !JsonHasher.isArrayIndex(name)) {
          namePrefixes.add(JsonHasher.decodePrefix(name));
        }
      }
    }
    node.forEach(child -> collectNames(child, namePrefixes));
  }

  public boolean containsPath(long pathHash) {
    return pathHashes.contains(pathHash);
  }

  public FieldSet unionWith(FieldSet other) {
    return new FieldSet(
        Stream.concat(pathHashes.stream(), other.pathHashes.stream()).toList(),
        Stream.concat(namePrefixes.stream(), other.namePrefixes.stream()).toList());
  }

  public FieldSet retainPaths(LongPredicate isRetained) {
    return new FieldSet(pathHashes.stream().filter(isRetained::test).toList(), namePrefixes);
  }
}
