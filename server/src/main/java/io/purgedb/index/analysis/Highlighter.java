package io.purgedb.index.analysis;

import io.purgedb.model.Document;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Marks the words and phrases of {@code query} in fragments of a document's strings. */
public record Highlighter(TextAnalyzer analyzer, Query query) {
  /** Bounds the work for one document, which is done on an event loop. */
  private static final int MAX_COMPARISON_COUNT = 200_000;

  private static final int MAX_WORD_COUNT = 20_000;

  /**
   * What to return for each document.
   *
   * @param fragmentCount the most fragments of one field
   * @param fragmentLength the number of characters to which the context extends a fragment
   */
  public record Options(
      List<String> fields, String preTag, String postTag, int fragmentCount, int fragmentLength) {}

  /** Returns the first fragments with a match for each field, as HTML. */
  public Map<String, List<String>> highlightDocument(Document document, Options options) {
    Map<String, List<String>> fragmentsByField = new LinkedHashMap<>();
    Map<FieldFilter, List<String>> fragmentsByFilter = new LinkedHashMap<>();
    for (String field : options.fields()) {
      List<String> fragments = new ArrayList<>();
      fragmentsByField.put(field, fragments);
      fragmentsByFilter.put(analyzer.createFieldFilter(field.replace("\\.", ".")), fragments);
    }
    int remainingCount =
        Math.min(MAX_WORD_COUNT, MAX_COMPARISON_COUNT / Math.max(1, query.listWords().size()));
    StringValueCursor cursor = analyzer.openCursor(document);
    while (cursor != null && remainingCount > 0 && cursor.advanceValue()) {
      List<List<String>> targets = new ArrayList<>();
      fragmentsByFilter.forEach(
          (filter, fragments) -> {
            if (filter.matchesField(cursor.getFieldHash())
                && fragments.size() < options.fragmentCount) {
              targets.add(fragments);
            }
          });
      if (!targets.isEmpty() && cursor.isInsideValue()) {
        Words words = new Words(cursor, remainingCount);
        remainingCount -= 1 + words.terms.count;
        analyzer.forms.normalizeTerms(words.terms, 0);
        words.markClauses(query);
        WordForm form = analyzer.forms.getForm(cursor.getFieldHash());
        if (form.hasCodes()) {
          form.encodeTerms(words.terms, 0);
          words.markClauses(query);
        }
        targets.forEach(fragments -> words.addFragments(options, fragments));
      }
    }
    return fragmentsByField;
  }

  /** The first words of one string value, and their ranges in its decoded text. */
  private static final class Words {
    final TermList terms = new TermList();
    private final StringBuilder text = new StringBuilder();
    private final IntArrayList starts = new IntArrayList();
    private final IntArrayList ends = new IntArrayList();
    private final BitSet markedWords = new BitSet();
    private final BitSet markedCharacters = new BitSet();

    Words(StringValueCursor cursor, int maxCount) {
      byte[] json = cursor.getJson();
      int offset = cursor.getOffset();
      while (json[offset] != '"' && terms.count < maxCount) {
        int endOffset = WordTokenizer.tokenizeWord(json, offset, cursor.getFieldHash(), terms);
        int start = text.length();
        int end = start;
        while (offset < endOffset) {
          int decoded = JsonStrings.decodeCharacter(json, offset);
          offset += JsonStrings.getEncodedLength(decoded);
          text.appendCodePoint(JsonStrings.getCodePoint(decoded));
          boolean isSeparator =
              CharacterClasses.getCharacterClass(JsonStrings.getCodePoint(decoded)) == 0;
          end = isSeparator ? end : text.length();
        }
        while (starts.size() < terms.count) {
          starts.add(start);
          ends.add(end);
        }
      }
    }

    void markClauses(Query query) {
      terms.expandWords();
      for (Query clause : query.listScoredClauses()) {
        if (clause.getWords().getFirst().slop > 0) {
          markNearWords(clause.getWords());
        } else {
          markMatches(clause.getWords());
        }
      }
    }

    private void markNearWords(List<TermQuery> words) {
      WordProximity proximity = new WordProximity(words);
      for (int word = 0; word < words.size(); word++) {
        TermMatcher matcher = words.get(word).createMatcher();
        for (int index = 0; index < terms.count; index++) {
          if (matchesTerm(matcher, index)) {
            proximity.positions[word].add(index);
          }
        }
      }
      proximity.findMatch(
          match -> {
            Arrays.stream(match).forEach(index -> markWords(index, index + 1));
            return false;
          });
    }

    private boolean matchesTerm(TermMatcher matcher, int index) {
      return matcher.matchesTerm(
          terms.content.bytes, terms.getOffset(index), terms.getLength(index));
    }

    private void markWords(int start, int end) {
      markedWords.set(start, end);
      markedCharacters.set(starts.getInt(start), ends.getInt(end - 1));
    }

    private void markMatches(List<TermQuery> phrase) {
      List<TermMatcher> matchers = phrase.stream().map(TermQuery::createMatcher).toList();
      for (int first = 0; first + phrase.size() <= terms.count; first++) {
        int next = first;
        while (next - first < phrase.size() && matchesTerm(matchers.get(next - first), next)) {
          next++;
        }
        if (next - first == phrase.size()) {
          markWords(first, next);
        }
      }
    }

    /** Each fragment starts as a match, and grows by whole words on both sides. */
    void addFragments(Options options, List<String> fragments) {
      int minWord = 0;
      for (int match = markedWords.nextSetBit(0);
          match >= 0 && fragments.size() < options.fragmentCount;
          match = markedWords.nextSetBit(minWord)) {
        int first = match;
        int last = markedWords.nextClearBit(match) - 1;
        for (boolean hasGrown = true; hasGrown; ) {
          boolean growsRight =
              last + 1 < terms.count
                  && getEnd(last + 1) - getStart(first) <= options.fragmentLength;
          last += growsRight ? 1 : 0;
          boolean growsLeft =
              first > minWord && getEnd(last) - getStart(first - 1) <= options.fragmentLength;
          first -= growsLeft ? 1 : 0;
          hasGrown = growsRight || growsLeft;
        }
        fragments.add(renderFragment(getStart(first), getEnd(last), options));
        minWord = last + 1;
      }
    }

    private int getStart(int word) {
      return word == 0 ? 0 : starts.getInt(word);
    }

    private int getEnd(int word) {
      return word == terms.count - 1 ? text.length() : ends.getInt(word);
    }

    private String renderFragment(int start, int end, Options options) {
      StringBuilder html = new StringBuilder();
      for (int index = start; index < end; index++) {
        boolean isMarked = markedCharacters.get(index);
        if (isMarked && (index == start || !markedCharacters.get(index - 1))) {
          html.append(options.preTag);
        }
        switch (text.charAt(index)) {
          case '&' -> html.append("&amp;");
          case '<' -> html.append("&lt;");
          case '>' -> html.append("&gt;");
          case '"' -> html.append("&quot;");
          case '\'' -> html.append("&#39;");
          default -> html.append(text.charAt(index));
        }
        if (isMarked && (index + 1 == end || !markedCharacters.get(index + 1))) {
          html.append(options.postTag);
        }
      }
      return html.toString();
    }
  }
}
