package io.purgedb.index.oracle;

import io.purgedb.index.RankingModel;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Draws searches, most of which take their words from a document. */
record SearchGenerator(
    SplittableRandom random, Corpus corpus, List<Corpus.Entry> entries, boolean isPartitioned) {
  private static final List<String> SORTS =
      List.of(
          "age",
          "-age",
          "born",
          "-born",
          "city",
          "-city",
          "<doc>",
          "-relevance",
          "city -age",
          "-city relevance",
          "relevance born",
          "_id");

  /**
   * The parameters of a search.
   *
   * @param partition is null for the whole database
   */
  record Search(
      Expression query, String partition, List<String> sort, int limit, boolean hasFacets) {
    @Override
    public String toString() {
      return "q=%s partition=%s sort=%s limit=%d facets=%b"
          .formatted(query.formatQuery(), partition, sort, limit, hasFacets);
    }
  }

  Search drawSearch() {
    return new Search(
        drawExpression(0),
        isPartitioned && random.nextBoolean() ? corpus.drawPartition() : null,
        List.of((random.nextInt(4) == 0 ? drawElement(SORTS) : "relevance").split(" ")),
        drawElement(List.of(0, 1, 3, 10, 10, 10, 10, 16, 17, 25, 25, 70, 300)),
        random.nextInt(8) == 0);
  }

  private Expression drawExpression(int depth) {
    Expression expression = drawUnboostedExpression(depth);
    return random.nextInt(10) == 0
        ? new Expression.Boost(expression, drawElement(List.of(0.25, 0.7, 2.0, 5.0)))
        : expression;
  }

  /** Takes words of an excerpt in any order, and sometimes twice. */
  private Expression drawProximity(int field, Corpus.Value value) {
    if (Corpus.FIELDS.get(value.field()).equals("code")) {
      // By itself, the second word of a code is a number.
      return createText(field, value);
    }
    int[] excerpt = drawExcerpt(new Corpus.Value(0, value.words()), 6).words();
    int[] words =
        random.ints(random.nextInt(2, 5), 0, excerpt.length).map(index -> excerpt[index]).toArray();
    return new Expression.Proximity(
        createText(field, new Corpus.Value(0, words)), drawElement(List.of(1, 2, 3, 5, 12)));
  }

  private Expression drawUnboostedExpression(int depth) {
    if (depth == 3 || random.nextInt(2 + 4 * depth) > 0) {
      return random.nextInt(25) == 0 ? new Expression.Not(drawClause()) : drawClause();
    }
    boolean needsAll = random.nextBoolean();
    int count = !needsAll && depth == 0 && random.nextInt(6) == 0 ? 12 : random.nextInt(2, 5);
    List<Expression> operands = new ArrayList<>();
    boolean hasOnlyWords = count > 4 || random.nextInt(3) == 0;
    while (operands.size() < (needsAll ? Math.max(2, count - 1) : count)) {
      operands.add(
          hasOnlyWords
              ? createText(Expression.ANY_FIELD, new Corpus.Value(0, new int[] {corpus.drawWord()}))
              : drawExpression(depth + 1));
    }
    if (random.nextInt(needsAll ? 3 : 20) == 0) {
      operands.set(1, random.nextBoolean() ? new Expression.Not(operands.get(1)) : drawFilter());
    }
    return new Expression.Combination(needsAll, operands);
  }

  private Expression drawClause() {
    Corpus.Value value = drawElement(drawElement(entries).values());
    int field =
        switch (random.nextInt(12)) {
          case 0 -> random.nextInt(Corpus.FIELDS.size());
          case 1, 2, 3 -> value.field();
          default -> Expression.ANY_FIELD;
        };
    return switch (random.nextInt(23)) {
      case 20, 21, 22 -> drawProximity(field, value);
      case 0 -> drawFilter();
      case 1 -> drawFuzzyTerm(field);
      case 2 -> createPrefix(field, drawExcerpt(value, 1));
      case 3 -> createPrefix(field, drawExcerpt(value, random.nextInt(1, 4)));
      case 4, 5, 6, 7, 8 -> createText(field, drawExcerpt(value, 1));
      case 9, 10 ->
          createText(
              field,
              new Corpus.Value(
                  0,
                  IntStream.generate(() -> corpus.drawZipfian(30))
                      .limit(random.nextInt(2, 4))
                      .toArray()));
      case 11, 12, 13, 14 -> createText(field, drawExcerpt(value, 2));
      default -> createText(field, drawExcerpt(value, random.nextInt(3, 6)));
    };
  }

  private Corpus.Value drawExcerpt(Corpus.Value value, int maxLength) {
    int length = Math.min(maxLength, value.words().length);
    boolean isCode = Corpus.FIELDS.get(value.field()).equals("code");
    int start = isCode ? 0 : random.nextInt(value.words().length - length + 1);
    return new Corpus.Value(
        value.field(), Arrays.copyOfRange(value.words(), start, start + length));
  }

  private Expression.Text createText(int field, Corpus.Value value) {
    List<BitSet> words = new ArrayList<>();
    for (int word : value.words()) {
      words.add(new BitSet());
      words.getLast().set(word);
    }
    return new Expression.Text(
        formatField(field) + '"' + corpus.formatText(value) + '"', field, words, false);
  }

  private Expression createPrefix(int field, Corpus.Value value) {
    List<BitSet> words = createText(field, value).words();
    int lastWord = value.words()[words.size() - 1];
    String word = corpus.getDictionary().get(lastWord);
    int removedCount = Corpus.isVocabulary(lastWord) ? random.nextInt(word.length()) : 0;
    String prefix = word.substring(0, word.length() - removedCount);
    words.set(words.size() - 1, selectWords(other -> other.startsWith(prefix)));
    String text = corpus.formatText(value);
    return new Expression.Text(
        formatField(field) + '"' + text.substring(0, text.length() - removedCount) + "\"*",
        field,
        words,
        true);
  }

  private Expression drawFuzzyTerm(int field) {
    String word =
        corpus.getDictionary().get(corpus.drawWord()) + drawElement(List.of("", "a", "tü"));
    int maxEditCount = word.length() > 3 ? random.nextInt(1, 3) : 1;
    return new Expression.Fuzzy(
        formatField(field) + word + "~" + maxEditCount,
        IntStream.rangeClosed(0, maxEditCount)
            .mapToObj(
                count ->
                    new Expression.Text(
                        word,
                        field,
                        List.of(
                            selectWords(other -> RankingModel.countEdits(word, other) <= count)),
                        count > 0))
            .toList());
  }

  private Expression drawFilter() {
    int min = random.nextInt(-5, 100);
    int max = min + corpus.drawZipfian(100);
    String city = drawElement(Corpus.CITIES);
    return drawElement(
        List.of(
            new Expression.Filter("*:*", _ -> true),
            new Expression.Filter("city:" + city, entry -> entry.cities().contains(city)),
            createAgeFilter("\"" + min + "\"", age -> age == min),
            createAgeFilter("[" + min + " TO " + max + "}", age -> age >= min && age < max),
            createAgeFilter("{" + min + " TO " + max + "]", age -> age > min && age <= max),
            createAgeFilter("[* TO " + max + "]", age -> age <= max),
            new Expression.Filter(
                "city:{" + city + " TO *]",
                entry -> entry.cities().stream().anyMatch(other -> other.compareTo(city) > 0))));
  }

  private static Expression createAgeFilter(String range, Predicate<Double> test) {
    return new Expression.Filter("age:" + range, entry -> entry.ages().stream().anyMatch(test));
  }

  private BitSet selectWords(Predicate<String> test) {
    BitSet words = new BitSet();
    for (int word = 0; word < corpus.getDictionary().size(); word++) {
      words.set(word, test.test(corpus.getDictionary().get(word)));
    }
    return words;
  }

  private static String formatField(int field) {
    return field == Expression.ANY_FIELD ? "" : Corpus.FIELDS.get(field) + ":";
  }

  private <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
