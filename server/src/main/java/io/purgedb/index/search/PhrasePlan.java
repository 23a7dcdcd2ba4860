package io.purgedb.index.search;

import io.purgedb.index.postings.DocumentSet;
import io.purgedb.index.postings.TermPostings;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the lists of the words and of their pairs tell about a phrase in one part. No result of a
 * search depends on which pairs the part has.
 *
 * @param documentFrequency the number of documents with all words in one field
 * @param possible a superset of the matches
 * @param certain a subset of the matches
 * @param fields those that add to the frequency of a possible match
 */
record PhrasePlan(
    int documentFrequency, DocumentSet possible, DocumentSet certain, List<FieldLists> fields) {
  /** {@code withWords} have all words in the field, and {@code candidates} all its pairs too. */
  private record Field(
      List<TermPostings> words,
      List<TermPostings> pairs,
      DocumentSet withWords,
      DocumentSet candidates) {
    boolean hasAllPairs() {
      return pairs.size() == words.size() - 1;
    }
  }

  /** {@code wordsByField} has the lists of the words for each field with all of them. */
  static PhrasePlan createPlan(List<List<TermPostings>> wordsByField, SearchScope searchScope)
      throws IOException {
    if (wordsByField.size() == 1) {
      return createSingleFieldPlan(wordsByField.getFirst(), searchScope);
    }
    List<Field> fields = new ArrayList<>(wordsByField.size());
    List<DocumentSet> withWordSets = new ArrayList<>();
    List<DocumentSet> possibleSets = new ArrayList<>();
    List<DocumentSet> certainSets = new ArrayList<>();
    for (List<TermPostings> words : wordsByField) {
      DocumentSet withWords =
          searchScope.restrictSet(FieldLists.intersectLists(words, searchScope.getBound()));
      if (!withWords.isEmpty()) {
        List<TermPostings> pairs = findPairs(words);
        Field field =
            pairs == null
                ? new Field(words, List.of(), withWords, DocumentSet.EMPTY)
                : new Field(
                    words,
                    pairs,
                    withWords,
                    pairs.isEmpty() ? withWords : FieldLists.intersectLists(pairs, withWords));
        fields.add(field);
        withWordSets.add(withWords);
        possibleSets.add(field.candidates);
        certainSets.add(
            words.size() == 2 && field.hasAllPairs() ? field.candidates : DocumentSet.EMPTY);
      }
    }
    DocumentSet possible = DocumentSet.uniteAll(possibleSets);
    return new PhrasePlan(
        DocumentSet.uniteAll(withWordSets).getSize(),
        possible,
        DocumentSet.uniteAll(certainSets),
        selectLists(fields, possible));
  }

  /** If the pairs give the candidates, the documents with all words are only counted. */
  private static PhrasePlan createSingleFieldPlan(List<TermPostings> words, SearchScope searchScope)
      throws IOException {
    DocumentSet scope = searchScope.getDocuments();
    List<TermPostings> pairs = findPairs(words);
    if (pairs == null) {
      return new PhrasePlan(
          FieldLists.countCommon(words, scope), DocumentSet.EMPTY, DocumentSet.EMPTY, List.of());
    }
    boolean hasAllPairs = pairs.size() == words.size() - 1;
    DocumentSet superset = hasAllPairs ? scope : FieldLists.intersectLists(words, scope);
    DocumentSet candidates =
        pairs.isEmpty() ? superset : FieldLists.intersectLists(pairs, superset);
    return new PhrasePlan(
        hasAllPairs ? FieldLists.countCommon(words, scope) : superset.getSize(),
        candidates,
        hasAllPairs && words.size() == 2 ? candidates : DocumentSet.EMPTY,
        candidates.isEmpty()
            ? List.of()
            : List.of(new FieldLists(words, hasAllPairs ? pairs : List.of(), candidates)));
  }

  /** Returns the members of {@code scope} in which {@code words} may be consecutive. */
  static DocumentSet findCandidates(List<TermPostings> words, DocumentSet scope)
      throws IOException {
    List<TermPostings> lists = findPairs(words);
    if (lists == null) {
      return DocumentSet.EMPTY;
    }
    if (lists.isEmpty() || lists.size() < words.size() - 1) {
      lists.addAll(words);
    }
    return FieldLists.intersectLists(lists, scope);
  }

  /** Returns the lists of the adjacent words that are paired, or null if one of them is empty. */
  private static @Nullable List<TermPostings> findPairs(List<TermPostings> words)
      throws IOException {
    List<TermPostings> pairs = new ArrayList<>();
    for (int index = 1; index < words.size(); index++) {
      if (words.get(index - 1).isPairedWith(words.get(index))) {
        TermPostings pair = words.get(index - 1).findPair(words.get(index));
        if (pair == null) {
          return null;
        }
        pairs.add(pair);
      }
    }
    return pairs;
  }

  /**
   * A match counts in each field that has all words, even if they are not adjacent there. The pairs
   * give the frequencies of a field only if that concerns no document.
   */
  private static List<FieldLists> selectLists(List<Field> fields, DocumentSet possible) {
    List<FieldLists> selected = new ArrayList<>(fields.size());
    for (Field field : fields) {
      int countedSize =
          field.candidates.getSize() == possible.getSize()
              ? possible.getSize()
              : field.withWords.intersectWith(possible).getSize();
      if (countedSize > 0) {
        boolean usesPairs = field.hasAllPairs() && countedSize == field.candidates.getSize();
        selected.add(
            new FieldLists(field.words, usesPairs ? field.pairs : List.of(), field.candidates));
      }
    }
    return selected;
  }
}
