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
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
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
public final class ElementAnalyzer implements WordAnalyzer {
  private interface ClauseFactory<T> {
    /** Returns null if no query of at most {@code maxWordCount} words narrows {@code operand}. */
    @Nullable Query createClause(T operand, int maxWordCount);
  }

  private static final String EVERY_ELEMENT = "[]";

  /** A query omits the conditions that would add more words. */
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
    return addTerms(document, terms, () -> {});
  }

  @Override
  public boolean includesDocument(Document document) {
    return JsonAnalyzer.findQueriedWinner(document) != null;
  }

  @Override
  public void analyzeInChunks(Document document, TermList terms, Runnable consumer) {
    terms.clear();
    addTerms(
        document,
        terms,
        () -> {
          if (terms.count == CHUNK_TERM_COUNT) {
            consumer.run();
            terms.clear();
          }
        });
    consumer.run();
  }

  /** Runs {@code wordListener} after it has added the word of a value. */
  private boolean addTerms(Document document, TermList terms, Runnable wordListener) {
    Leaf winner = JsonAnalyzer.findQueriedWinner(document);
    if (winner == null) {
      return false;
    }
    JsonNode tree = Selector.createTree(document, winner, memberNames);
    for (List<String> path : paths) {
      visitValues(
          tree.get(path.getFirst()),
          path,
          1,
          value -> {
            addWord(path, value, terms);
            wordListener.run();
          });
    }
    PartitionTerms.appendTerm(document.id(), terms);
    return true;
  }

  private static void visitValues(
      @Nullable JsonNode node, List<String> path, int depth, Consumer<JsonNode> visitor) {
    if (node == null) {
      return;
    }
    if (depth == path.size() && node.isArray()) {
      node.forEach(element -> visitValues(element, path, depth, visitor));
    } else if (depth == path.size()) {
      visitor.accept(node);
    } else if (node.isArray() && path.get(depth).equals(EVERY_ELEMENT)) {
      node.forEach(element -> visitValues(element, path, depth + 1, visitor));
    } else {
      visitValues(
          new FieldPath(path.subList(depth, depth + 1)).findValue(node), path, depth + 1, visitor);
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
    return createQuery(condition, List.of(), MAX_QUERY_WORD_COUNT);
  }

  /** {@code condition} tests the values at {@code path}. */
  private @Nullable Query createQuery(Condition condition, List<String> path, int maxWordCount) {
    ClauseFactory<Condition> conditions = (each, limit) -> createQuery(each, path, limit);
    ClauseFactory<JsonNode> values =
        (value, limit) -> limit > 0 ? createEquality(path, value) : null;
    return switch (condition) {
      case Condition.And and -> requireAll(and.conditions(), conditions, maxWordCount);
      case Condition.Or or -> requireAny(or.conditions(), conditions, maxWordCount);
      case Condition.Field field when !field.path().names().contains(EVERY_ELEMENT) ->
          createQuery(field.condition(), extendPath(path, field.path().names()), maxWordCount);
      case Condition.ElementMatch match ->
          createQuery(match.condition(), extendPath(path, List.of(EVERY_ELEMENT)), maxWordCount);
      case Condition.Comparison comparison when comparison.operator() == Condition.Operator.EQ ->
          values.createClause(comparison.operand(), maxWordCount);
      case Condition.In in -> requireAny(in.operands(), values, maxWordCount);
      case Condition.All all -> requireAll(all.operands(), values, maxWordCount);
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

  private static <T> @Nullable Query requireAll(
      Iterable<T> operands, ClauseFactory<T> factory, int maxWordCount) {
    List<Query> clauses = createClauses(operands, factory, maxWordCount);
    return clauses.isEmpty() ? null : new Query.And(clauses);
  }

  private static <T> @Nullable Query requireAny(
      Collection<T> operands, ClauseFactory<T> factory, int maxWordCount) {
    List<Query> clauses = createClauses(operands, factory, maxWordCount);
    return clauses.size() < operands.size() ? null : new Query.Or(clauses);
  }

  /** Omits the operands that have no clause within the remaining words. */
  private static <T> List<Query> createClauses(
      Iterable<T> operands, ClauseFactory<T> factory, int maxWordCount) {
    List<Query> clauses = new ArrayList<>();
    int remainingCount = maxWordCount;
    for (T operand : operands) {
      Query clause = factory.createClause(operand, remainingCount);
      if (clause != null) {
        clauses.add(clause);
        remainingCount -= clause.listWords().size();
      }
    }
    return clauses;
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
