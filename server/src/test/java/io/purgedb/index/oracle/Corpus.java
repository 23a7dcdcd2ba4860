package io.purgedb.index.oracle;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * Random documents that are generated from their words, so that no tokenizer is needed to know
 * them. Word frequencies are skewed, and a word often has a fixed successor.
 */
final class Corpus {
  /** The text fields, in the order of a document's members. */
  static final List<String> FIELDS =
      List.of("title", "note", "name.family", "name.given", "code", "born", "summary");

  static final List<String> CITIES = List.of("Berlin", "Köln", "Lagos", "Oslo", "Zürich", "東京");
  static final String PARTITION_PREFIX = "clinic";
  static final int PARTITION_COUNT = 6;

  private static final int VOCABULARY_SIZE = 3000;
  private static final String LETTERS = "aeimnorstüж";
  private static final List<String> UNSPACED_LETTERS =
      List.of("糖 尿 病 患 者 高 血 压 痛 の は カ ル テ ก า ร บ ที่ ปั ผู้ ห ว น ม".split(" "));

  /**
   * A string value.
   *
   * @param field an index in {@link #FIELDS}
   * @param words indexes in the dictionary
   */
  record Value(int field, int[] words) {}

  /**
   * A document. Its {@code ages} and {@code cities} are value fields whose words are not indexed.
   */
  record Entry(String id, List<Value> values, List<Double> ages, List<String> cities) {}

  private final SplittableRandom random;
  private final List<String> dictionary = new ArrayList<>();
  private final Map<String, Integer> indexesByWord = new HashMap<>();

  /** Whether a few documents have thousands of words. */
  private final boolean hasLongNotes;

  Corpus(SplittableRandom random) {
    this.random = random;
    this.hasLongNotes = random.nextBoolean();
    while (dictionary.size() < VOCABULARY_SIZE) {
      int length = random.nextInt(40) == 0 ? random.nextInt(15, 22) : random.nextInt(3, 8);
      registerWord(
          random
              .ints(length, 0, LETTERS.length())
              .mapToObj(index -> LETTERS.substring(index, index + 1))
              .collect(Collectors.joining()));
    }
  }

  /** Returns every word so far. It grows with the documents. */
  List<String> getDictionary() {
    return dictionary;
  }

  /** Returns whether {@code word} is of the vocabulary of spaced words without digits. */
  static boolean isVocabulary(int word) {
    return word < VOCABULARY_SIZE;
  }

  /** Returns an index below {@code count}, with a probability of about 1 / (index + 1). */
  int drawZipfian(int count) {
    return (int) Math.pow(count + 1, random.nextDouble()) - 1;
  }

  int drawWord() {
    return drawZipfian(VOCABULARY_SIZE);
  }

  String drawPartition() {
    return PARTITION_PREFIX + drawZipfian(PARTITION_COUNT);
  }

  Entry drawEntry(String id) {
    List<Value> values = new ArrayList<>();
    addValues(values, "title", random.nextInt(2), () -> drawText(random.nextInt(1, 5)));
    addValues(values, "note", drawValueCount(), () -> drawText(drawNoteLength()));
    addValues(values, "name.family", 1, () -> drawText(random.nextInt(1, 3)));
    addValues(values, "name.given", drawValueCount(), () -> drawText(1));
    addValues(values, "code", drawValueCount(), this::drawCode);
    addValues(values, "born", random.nextInt(8) == 0 ? 0 : 1, this::drawDate);
    addValues(values, "summary", random.nextInt(3) == 0 ? drawValueCount() : 0, this::drawUnspaced);
    return new Entry(
        id,
        values,
        Stream.generate(() -> random.nextInt(-10, 200) / 2.0).limit(drawValueCount()).toList(),
        Stream.generate(() -> CITIES.get(drawZipfian(CITIES.size())))
            .limit(drawValueCount())
            .toList());
  }

  private int drawValueCount() {
    return random.nextInt(4) > 0 ? 1 : random.nextInt(4);
  }

  private int drawNoteLength() {
    int maxLength = random.nextInt(50) == 0 ? 400 : 30;
    return random.nextInt(1, hasLongNotes && random.nextInt(1000) == 0 ? 6000 : maxLength);
  }

  private static void addValues(
      List<Value> values, String field, int count, Supplier<int[]> words) {
    for (int index = 0; index < count; index++) {
      values.add(new Value(FIELDS.indexOf(field), words.get()));
    }
  }

  private int[] drawText(int length) {
    int[] words = new int[length];
    for (int index = 0; index < length; index++) {
      boolean isSuccessor = index > 0 && random.nextInt(3) == 0;
      words[index] = isSuccessor ? (2 * words[index - 1] + 1) % VOCABULARY_SIZE : drawWord();
    }
    return words;
  }

  private int[] drawCode() {
    int category = registerWord("ejk".charAt(random.nextInt(3)) + "" + (10 + drawZipfian(40)));
    return random.nextInt(5) == 0
        ? new int[] {category}
        : new int[] {category, registerWord("." + (900 + drawZipfian(12)))};
  }

  private int[] drawDate() {
    return IntStream.of(random.nextInt(1990, 2010), random.nextInt(1, 13), random.nextInt(1, 29))
        .map(number -> registerWord((number < 10 ? "0" : "") + number))
        .toArray();
  }

  private int[] drawUnspaced() {
    int[] words = new int[random.nextInt(1, 40)];
    int letter = 0;
    for (int index = 0; index < words.length; index++) {
      int count = UNSPACED_LETTERS.size();
      letter = random.nextBoolean() ? (letter + 1) % count : drawZipfian(count);
      words[index] = registerWord(UNSPACED_LETTERS.get(letter));
    }
    return words;
  }

  private int registerWord(String word) {
    return indexesByWord.computeIfAbsent(
        word,
        _ -> {
          dictionary.add(word);
          return dictionary.size() - 1;
        });
  }

  /** Returns the text of a value, or of some of its consecutive words. */
  String formatText(Value value) {
    String separator =
        switch (FIELDS.get(value.field)) {
          case "born", "name.family" -> "-";
          case "code", "summary" -> "";
          default -> " ";
        };
    return IntStream.of(value.words)
        .mapToObj(dictionary::get)
        .collect(Collectors.joining(separator));
  }

  String formatBody(Entry entry) {
    ObjectNode body = JsonNodeFactory.instance.objectNode();
    for (Value value : entry.values) {
      body.withArray("/" + FIELDS.get(value.field).replace('.', '/')).add(formatText(value));
    }
    entry.ages.forEach(body.putArray("age")::add);
    entry.cities.forEach(body.putArray("city")::add);
    for (String name : List.copyOf(body.propertyNames())) {
      if (body.get(name) instanceof ArrayNode array && array.size() == 1) {
        body.set(name, array.get(0));
      }
    }
    return body.toString();
  }
}
