package io.purgedb.index.analysis;

import io.purgedb.index.postings.Bytes;
import io.purgedb.model.Document;
import io.purgedb.model.Leaf;
import io.purgedb.selector.Collation;
import io.purgedb.selector.Condition;
import io.purgedb.selector.FieldPath;
import io.purgedb.selector.Selector;
import io.purgedb.selector.SortKeys;
import io.purgedb.storage.ShardStore;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * The analyzer of a JSON index on array elements: one with a path in which {@code []} stands for
 * every element of an array. Each value at a path gives one word, the hash of the path and of the
 * value's {@link SortKeys sort key}. So the index finds equal values only, in the order of the
 * document keys, and a collision costs a query one read.
 */
public final class ElementAnalyzer implements Analyzer {
  private static final String EVERY_ELEMENT = "[]";

  /** A condition with more alternatives does not use the index. */
  private static final int MAX_QUERY_WORD_COUNT = 1024;

  /** Each holds six bits of the hash. */
  private static final int WORD_BYTES = 10;

  /** Gives every value the default collation, under which equal ids are equal too. */
  private static final FieldPath UNNAMED_PATH = new FieldPath(List.of());

  private final List<List<String>> paths;
  private final Set<String> memberNames;

  public ElementAnalyzer(List<String> fields) {
    paths = fields.stream().map(field -> trimPath(FieldPath.parse(field).names())).toList();
    memberNames = paths.stream().map(List::getFirst).collect(Collectors.toSet());
  }

  /** Returns whether a JSON index on {@code fields} needs this analyzer. */
  public static boolean hasElementPath(List<String> fields) {
    return fields.stream()
        .anyMatch(
            field ->
                field.contains(EVERY_ELEMENT)
                    && FieldPath.parse(field).names().lastIndexOf(EVERY_ELEMENT) > 0);
  }

  @Override
  public boolean analyze(Document document, TermList terms) {
    Leaf winner = JsonAnalyzer.findQueriedWinner(document);
    if (winner == null) {
      return false;
    }
    JsonNode tree = Selector.createTree(document, winner, memberNames);
    paths.forEach(path -> addValues(tree.get(path.getFirst()), path, 1, terms));
    PartitionTerms.appendTerm(document.id(), terms);
    return true;
  }

  private static void addValues(
      @Nullable JsonNode node, List<String> path, int depth, TermList terms) {
    if (node == null) {
      return;
    }
    if (depth == path.size() && node.isArray()) {
      node.forEach(element -> addValues(element, path, depth, terms));
    } else if (depth == path.size()) {
      addWord(path, node, terms);
    } else if (node.isArray() && path.get(depth).equals(EVERY_ELEMENT)) {
      node.forEach(element -> addValues(element, path, depth + 1, terms));
    } else {
      addValues(
          new FieldPath(path.subList(depth, depth + 1)).findValue(node), path, depth + 1, terms);
    }
  }

  private static void addWord(List<String> path, JsonNode value, TermList terms) {
    ByteArrayOutputStream key = new ByteArrayOutputStream();
    SortKeys.appendKey(key, UNNAMED_PATH, value);
    int length = Math.min(key.size(), SortKeys.MAX_KEY_BYTES);
    long hash =
        Bytes.computeHash(
            Arrays.copyOf(key.toByteArray(), length + Bytes.PADDING), 0, length, path.hashCode());
    byte[] word = terms.content.reserve(TermList.MAX_INLINE_BYTES);
    for (int index = 0; index < WORD_BYTES; index++) {
      word[terms.content.size + index] = (byte) (0x40 | (hash >>> (6 * index) & 0x3F));
    }
    terms.addWord(WORD_BYTES, 0);
  }

  /** Returns a query for at least the matches of {@code condition}, or null if that takes all. */
  public @Nullable Query createQuery(Condition condition) {
    return createQuery(condition, List.of());
  }

  /** {@code condition} tests the values at {@code path}. */
  private @Nullable Query createQuery(Condition condition, List<String> path) {
    return switch (condition) {
      case Condition.And and ->
          requireAll(and.conditions().stream().map(each -> createQuery(each, path)));
      case Condition.Or or ->
          requireAny(or.conditions().stream().map(each -> createQuery(each, path)));
      case Condition.Field field when !field.path().names().contains(EVERY_ELEMENT) ->
          createQuery(field.condition(), extendPath(path, field.path().names()));
      case Condition.ElementMatch match ->
          createQuery(match.condition(), extendPath(path, List.of(EVERY_ELEMENT)));
      case Condition.Comparison comparison when comparison.operator() == Condition.Operator.EQ ->
          createEquality(path, comparison.operand());
      case Condition.In in when in.operands().size() <= MAX_QUERY_WORD_COUNT ->
          requireAny(in.operands().stream().map(operand -> createEquality(path, operand)));
      case Condition.All all ->
          requireAll(all.operands().stream().map(operand -> createEquality(path, operand)));
      default -> null;
    };
  }

  private @Nullable Query createEquality(List<String> path, JsonNode value) {
    if (value.isArray() || !paths.contains(trimPath(path))) {
      return null;
    }
    TermList terms = new TermList();
    addWord(trimPath(path), value, terms);
    terms.expandWords();
    return new TermQuery(terms, 0, null, false);
  }

  private static @Nullable Query requireAll(Stream<@Nullable Query> clauses) {
    List<Query> known = clauses.filter(Objects::nonNull).limit(MAX_QUERY_WORD_COUNT).toList();
    return known.isEmpty() ? null : new Query.And(known);
  }

  private static @Nullable Query requireAny(Stream<@Nullable Query> clauses) {
    List<@Nullable Query> all = clauses.limit(MAX_QUERY_WORD_COUNT + 1).toList();
    List<Query> known = all.stream().filter(Objects::nonNull).limit(MAX_QUERY_WORD_COUNT).toList();
    return known.size() < all.size() ? null : new Query.Or(known);
  }

  private static List<String> extendPath(List<String> path, List<String> names) {
    return Stream.concat(path.stream(), names.stream()).toList();
  }

  /** A path stands for its value and, if that is an array, for the elements at any depth. */
  private static List<String> trimPath(List<String> path) {
    return path.size() > 1 && path.getLast().equals(EVERY_ELEMENT)
        ? trimPath(path.subList(0, path.size() - 1))
        : path;
  }

  @Override
  public boolean acceptsFlags(int flags) {
    return IdAnalyzer.INSTANCE.acceptsFlags(flags) && (flags & ShardStore.IS_LOCAL) == 0;
  }

  @Override
  public boolean dependsOnContent() {
    return true;
  }

  @Override
  public boolean isOrderedByTerm() {
    return false;
  }

  @Override
  public long getTermVersion() {
    return ~Collation.getSortKeyVersion();
  }

  @Override
  public int getSuffixLength() {
    return WordTokenizer.FIELD_HASH_BYTES;
  }
}
