package io.purgedb.index.search;

import io.purgedb.index.analysis.PartReader;
import io.purgedb.index.analysis.TermQuery;
import io.purgedb.index.postings.DocumentSet;
import io.purgedb.index.postings.PostingCursor;
import io.purgedb.index.postings.TermPostings;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.PriorityQueue;

/**
 * Matches a fuzzy term of several words, which share its edits. An edit changes a character within
 * a word, or inserts, deletes, replaces or swaps letters of a script without spaces, each of which
 * is a word.
 */
final class FuzzyPhrase {
  /** A term that is within {@code editCount} edits of the word at {@code wordIndex}. */
  private record Variant(int wordIndex, int editCount, TermPostings postings) {}

  private static final class VariantCursor implements Comparable<VariantCursor> {
    final Variant variant;
    final PostingCursor postings;
    int number = -1;

    VariantCursor(Variant variant) throws IOException {
      this.variant = variant;
      this.postings = variant.postings.openCursor();
    }

    @Override
    public int compareTo(VariantCursor other) {
      return Integer.compare(number, other.number);
    }
  }

  private final List<TermQuery> words;
  private final int maxEditCount;

  /** The least edits for each word index and position that occur in the current document. */
  private final Long2IntMap occurrences = new Long2IntOpenHashMap();

  private final IntArrayList positions = new IntArrayList();

  private FuzzyPhrase(List<TermQuery> words) {
    this.words = words;
    this.maxEditCount = words.getFirst().phraseEditCount;
    occurrences.defaultReturnValue(maxEditCount + 1);
  }

  /** Returns the matches among {@code scope}. */
  static DocumentSet findDocuments(List<TermQuery> words, PartReader reader, DocumentSet scope)
      throws IOException {
    FuzzyPhrase phrase = new FuzzyPhrase(words);
    DocumentSet.Builder matches = scope.createBuilder();
    for (List<Variant> variants : phrase.findVariants(reader).values()) {
      DocumentSet candidates = phrase.findCandidates(variants, scope);
      if (!candidates.isEmpty()) {
        PriorityQueue<VariantCursor> cursors = new PriorityQueue<>();
        for (Variant variant : variants) {
          cursors.add(new VariantCursor(variant));
        }
        matches.addSet(candidates.selectMembers(number -> phrase.matchesDocument(cursors, number)));
      }
    }
    return matches.build();
  }

  /** Returns the variants by their field hash. */
  private Long2ObjectMap<List<Variant>> findVariants(PartReader reader) throws IOException {
    Long2ObjectMap<List<Variant>> variantsByField = new Long2ObjectOpenHashMap<>();
    for (int index = 0; index < words.size(); index++) {
      int wordIndex = index;
      for (int count = 0; count <= words.get(index).maxEditCount; count++) {
        int editCount = count;
        reader.visitTerms(
            words.get(index).withMaxEditCount(count),
            (fieldHash, postings) ->
                variantsByField
                    .computeIfAbsent(fieldHash, (long _) -> new ArrayList<>())
                    .add(new Variant(wordIndex, editCount, postings)));
      }
    }
    return variantsByField;
  }

  /** Returns the documents that have the words within the permitted edits, in any order. */
  private DocumentSet findCandidates(List<Variant> variants, DocumentSet scope) throws IOException {
    DocumentSet[] documentsByEditCount = new DocumentSet[maxEditCount + 1];
    Arrays.fill(documentsByEditCount, scope);
    for (int index = 0; index < words.size(); index++) {
      DocumentSet[] previous = documentsByEditCount.clone();
      Arrays.fill(documentsByEditCount, DocumentSet.EMPTY);
      for (int count = 0; count <= maxEditCount; count++) {
        DocumentSet found =
            count > 0 && isLetter(index) ? scope : uniteVariants(variants, index, count, scope);
        for (int total = count; total <= maxEditCount; total++) {
          documentsByEditCount[total] =
              DocumentSet.uniteAll(
                  List.of(
                      documentsByEditCount[total], previous[total - count].intersectWith(found)));
        }
      }
    }
    return documentsByEditCount[maxEditCount];
  }

  private static DocumentSet uniteVariants(
      List<Variant> variants, int wordIndex, int editCount, DocumentSet scope) throws IOException {
    DocumentSet.Builder documents = scope.createBuilder();
    for (Variant variant : variants) {
      if (variant.wordIndex == wordIndex && variant.editCount == editCount) {
        variant.postings.addDocumentsTo(documents);
      }
    }
    return documents.buildIntersection(scope);
  }

  private boolean matchesDocument(PriorityQueue<VariantCursor> cursors, int number)
      throws IOException {
    while (cursors.element().number < number) {
      VariantCursor cursor = cursors.remove();
      cursor.number = cursor.postings.advanceTo(number);
      cursors.add(cursor);
    }
    occurrences.clear();
    List<VariantCursor> currentCursors = new ArrayList<>();
    while (!cursors.isEmpty() && cursors.element().number == number) {
      VariantCursor cursor = cursors.remove();
      currentCursors.add(cursor);
      cursor.postings.readPositions(positions);
      for (int index = 0; index < positions.size(); index++) {
        occurrences.mergeInt(
            packOccurrence(cursor.variant.wordIndex, positions.getInt(index)),
            cursor.variant.editCount,
            Math::min);
      }
    }
    cursors.addAll(currentCursors);
    for (long occurrence : occurrences.keySet()) {
      int wordIndex = (int) (occurrence >>> Integer.SIZE);
      if (wordIndex <= maxEditCount && matchesFrom(0, (int) occurrence, maxEditCount, false)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns whether the words from {@code index} on match at {@code position} with at most {@code
   * editCount} edits. An unknown word, which may be the end of a value, matches only after {@code
   * hasStarted}.
   */
  private boolean matchesFrom(int index, int position, int editCount, boolean hasStarted) {
    if (editCount < 0 || index == words.size()) {
      return editCount >= 0;
    }
    if (matchesFrom(index + 1, position + 1, editCount - countEdits(index, position), true)) {
      return true;
    }
    if (editCount == 0 || !isLetter(index)) {
      return false;
    }
    boolean isSwapped =
        index + 1 < words.size()
            && isLetter(index + 1)
            && countEdits(index, position + 1) == 0
            && countEdits(index + 1, position) == 0;
    return matchesFrom(index + 1, position, editCount - 1, hasStarted)
        || (hasStarted && matchesFrom(index + 1, position + 1, editCount - 1, true))
        || (hasStarted && matchesFrom(index, position + 1, editCount - 1, true))
        || (isSwapped && matchesFrom(index + 2, position + 2, editCount - 1, true));
  }

  private int countEdits(int wordIndex, int position) {
    return occurrences.get(packOccurrence(wordIndex, position));
  }

  private boolean isLetter(int wordIndex) {
    return words.get(wordIndex).maxEditCount == 0;
  }

  private static long packOccurrence(int wordIndex, int position) {
    return (long) wordIndex << Integer.SIZE | position;
  }
}
