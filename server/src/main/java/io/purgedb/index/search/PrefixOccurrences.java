package io.purgedb.index.search;

import io.purgedb.index.postings.DocumentSet;
import io.purgedb.index.postings.PostingCursor;
import io.purgedb.index.postings.TermPostings;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.util.Arrays;

/**
 * The occurrences of the words with a prefix in one field, as one list. A phrase that ends with the
 * prefix then passes over its other lists once, however many words the prefix stands for.
 */
final class PrefixOccurrences implements TermPostings, PostingCursor {
  /** Each is a document number above a position. */
  private final LongArrayList occurrences = new LongArrayList();

  private int index;

  /** Adds the occurrences in the documents of {@code scope}, and returns their number. */
  int addTerm(TermPostings postings, DocumentSet scope) throws IOException {
    int startCount = occurrences.size();
    DocumentSet documents = postings.intersectWith(scope);
    PostingCursor cursor = postings.openCursor();
    IntArrayList positions = new IntArrayList();
    documents.visitMembers(
        number -> {
          cursor.advanceTo(number);
          cursor.readPositions(positions);
          positions.forEach((int position) -> occurrences.add((long) number << 32 | position));
        });
    return occurrences.size() - startCount;
  }

  @Override
  public int estimateCount() {
    return occurrences.size();
  }

  @Override
  public void addDocumentsTo(DocumentSet.Builder documents) {
    occurrences.forEach((long occurrence) -> documents.addNumber((int) (occurrence >>> 32)));
  }

  /** It follows the last {@link #addTerm}, and ends any earlier cursor. */
  @Override
  public PostingCursor openCursor() {
    Arrays.sort(occurrences.elements(), 0, occurrences.size());
    index = 0;
    return this;
  }

  private int getNumber(int occurrenceIndex) {
    return occurrenceIndex < occurrences.size()
        ? (int) (occurrences.getLong(occurrenceIndex) >>> 32)
        : END;
  }

  @Override
  public int advanceTo(int target) {
    while (getNumber(index) < target) {
      index++;
    }
    return getNumber(index);
  }

  @Override
  public int getFrequency() {
    int count = 1;
    while (getNumber(index + count) == getNumber(index)) {
      count++;
    }
    return count;
  }

  @Override
  public void readPositions(IntArrayList positions) {
    positions.clear();
    for (int next = index; getNumber(next) == getNumber(index); next++) {
      positions.add((int) occurrences.getLong(next));
    }
  }

  @Override
  public void retainPositions(IntArrayList positions, int distance) {
    long base = ((long) getNumber(index) << 32) + distance;
    int end = index + getFrequency();
    positions.removeIf(
        (int position) ->
            Arrays.binarySearch(occurrences.elements(), index, end, base + position) < 0);
  }
}
