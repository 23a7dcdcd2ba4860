package io.purgedb.index.search;

import io.purgedb.index.postings.Bitmaps;
import io.purgedb.index.postings.DocumentSet;
import io.purgedb.index.postings.PageBounds;
import io.purgedb.index.postings.PostingCursor;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;

/**
 * Finds the documents that may reach the rising threshold of a search in score order (block-max
 * MaxScore). It first scores the pages with the highest bounds among all parts, which nearly
 * settles the threshold, and then passes over the essential {@link ScoredLists} of each part.
 */
final class CompetitiveScan {
  private record BestPage(double maxShare, RankedPart part, int listIndex, int page) {}

  /** Scoring one list at a time probes all others, so its cost grows with the square of this. */
  private static final int MAX_SEEDED_LIST_COUNT = 8;

  /** A probe for the frequency in a document costs as much as scoring this many postings. */
  private static final int POSTINGS_PER_PROBE = 3;

  private static final int MIN_WINDOW_LENGTH = 1024;
  private static final int MAX_WINDOW_LENGTH = 32_768;

  /** Covers the rounding errors of the share that a score requires. */
  private static final double SHARE_MARGIN = 1e-9;

  private final List<RankedPart> parts;
  private final CandidateBatch batch;
  private final int limit;

  /** The sums of the essential lists, by document number relative to the window. */
  private double[] windowScores = {};

  private long[] windowBits = {};

  CompetitiveScan(List<RankedPart> parts, CandidateBatch batch, int limit) {
    this.parts = parts;
    this.batch = batch;
    this.limit = limit;
  }

  void scanParts() throws IOException {
    List<RankedPart> seededParts = new ArrayList<>();
    for (RankedPart part : parts) {
      ScoredLists lists = part.lists;
      if (lists.lists.size() <= MAX_SEEDED_LIST_COUNT
          && !prefersProbes(part, lists.getLeadCount())) {
        seededParts.add(part);
      }
    }
    scanBestPages(seededParts);
    for (RankedPart part : seededParts) {
      scanShortLeads(part);
    }
    for (RankedPart part : parts) {
      scanPart(part);
    }
  }

  /** Returns whether probing for the part's documents is faster than reading the first lists. */
  private static boolean prefersProbes(RankedPart part, int listCount) {
    return (long) part.documents.getSize() * listCount * POSTINGS_PER_PROBE
        < part.lists.countPostings(listCount);
  }

  private void scanBestPages(List<RankedPart> seededParts) throws IOException {
    PriorityQueue<BestPage> best =
        new PriorityQueue<>(Comparator.comparingDouble(BestPage::maxShare));
    for (RankedPart part : seededParts) {
      for (int index = 0; index < part.lists.getLeadCount(); index++) {
        addBestPages(part, index, best);
      }
    }
    List<BestPage> ascending = new ArrayList<>(best.size());
    while (!best.isEmpty()) {
      ascending.add(best.remove());
    }
    for (BestPage next : ascending.reversed()) {
      ScoredList list = next.part.lists.lists.get(next.listIndex);
      PageBounds bounds = list.readBounds();
      if (next.maxShare
          >= computeMinShare(list, next.part.lists.getRemainingScore(0, next.listIndex))) {
        scanRange(
            next.part,
            next.listIndex,
            0,
            bounds.getEndNumber(next.page - 1),
            bounds.getEndNumber(next.page));
        list.scannedPages.add(next.page);
      }
    }
  }

  private void addBestPages(RankedPart part, int listIndex, PriorityQueue<BestPage> best)
      throws IOException {
    PageBounds bounds = part.lists.lists.get(listIndex).readBounds();
    int pageCount = bounds.getPageCount();
    for (int page = 0; pageCount > 1 && page < pageCount; page++) {
      double minShare = best.size() < limit ? 0 : Math.nextUp(best.element().maxShare);
      page = bounds.findPage(page, minShare, PostingCursor.END);
      if (page == pageCount) {
        return;
      }
      best.add(new BestPage(bounds.getMaxShare(page), part, listIndex, page));
      if (best.size() > limit) {
        best.remove();
      }
    }
  }

  /** Scores and removes the leading lists without bounds. */
  private void scanShortLeads(RankedPart part) throws IOException {
    ScoredLists lists = part.lists;
    for (int index = lists.getLeadCount() - 1; index >= 0; index--) {
      if (lists.lists.get(index).needsFullScan()) {
        scanRange(part, index, 0, 0, PostingCursor.END);
        lists.removeLead(index);
      }
    }
  }

  /** Returns a lower bound of the share in {@code list} of a competitive document. */
  private double computeMinShare(ScoredList list, double remainingScore) {
    return (batch.getMinScore() - remainingScore) / list.weight - SHARE_MARGIN;
  }

  private void scanPart(RankedPart part) throws IOException {
    ScoredLists lists = part.lists;
    part.isSeeding = false;
    int page = 0;
    int pageListCount = 0;
    for (int start = part.documents.start; start < part.documents.end; ) {
      int essentialCount = lists.countEssential(batch.getMinScore());
      if (essentialCount == 0 && part.hasScores) {
        return;
      }
      if (essentialCount <= 0 || prefersProbes(part, essentialCount)) {
        start = batch.scanDocuments(part, start);
        continue;
      }
      // The longest essential list skips pages as far as the others have no posting.
      int otherNumber = PostingCursor.END;
      for (int index = 0; index < essentialCount - 1; index++) {
        otherNumber = Math.min(otherNumber, lists.lists.get(index).findNumber(start));
      }
      ScoredList list = lists.lists.get(essentialCount - 1);
      PageBounds bounds = list.readBounds();
      page = bounds.findPage(essentialCount == pageListCount ? page : 0, Double.MAX_VALUE, start);
      pageListCount = essentialCount;
      double minShare = computeMinShare(list, lists.getRemainingScore(essentialCount));
      page = bounds.findPage(page, minShare, otherNumber);
      if (page == bounds.getPageCount()) {
        start =
            otherNumber == PostingCursor.END
                ? otherNumber
                : scanWindow(part, essentialCount, otherNumber, MAX_WINDOW_LENGTH);
        continue;
      }
      start = Math.max(start, bounds.getEndNumber(page - 1));
      int end = bounds.getEndNumber(page);
      if (otherNumber < end) {
        start = Math.min(otherNumber, list.findNumber(start));
        int length = Math.clamp(end - start, MIN_WINDOW_LENGTH, MAX_WINDOW_LENGTH);
        start = scanWindow(part, essentialCount, start, length);
      } else {
        if (!list.scannedPages.contains(page)) {
          scanRange(part, essentialCount - 1, essentialCount, start, end);
        }
        start = end;
      }
    }
  }

  /** Scores the documents of one list in a range, with the lists from {@code probedIndex} on. */
  private void scanRange(RankedPart part, int listIndex, int probedIndex, int start, int end)
      throws IOException {
    ScoredList list = part.lists.lists.get(listIndex);
    double remainingScore = part.lists.getRemainingScore(probedIndex, listIndex);
    int limitNumber = Math.min(end, part.documents.end);
    for (int next = Math.max(start, part.documents.start); next < limitNumber; ) {
      int count = batch.readPostings(list, next, limitNumber);
      next = count == batch.numbers.length ? batch.numbers[count - 1] + 1 : limitNumber;
      count = batch.scorePostings(part, list, count, computeMinShare(list, remainingScore));
      batch.visitCompetitive(part, count, probedIndex, listIndex);
    }
  }

  /** Scores the documents of the first {@code listCount} lists, and returns the window's end. */
  private int scanWindow(RankedPart part, int listCount, int start, int length) throws IOException {
    DocumentSet documents = part.documents;
    int end = Math.min(start + length, documents.end);
    if (end - start > windowScores.length) {
      windowScores = new double[Math.min(MAX_WINDOW_LENGTH, 2 * (end - start))];
      windowBits = new long[Bitmaps.getWordCount(windowScores.length)];
    }
    int[] numbers = batch.numbers;
    double[] scores = batch.scores;
    double minSum =
        batch.getMinScore() * (1 - SHARE_MARGIN) - part.lists.getRemainingScore(listCount);
    for (ScoredList list : part.lists.lists.subList(0, listCount)) {
      for (int next = start; next < end; ) {
        int count = batch.readPostings(list, next, end);
        next = count == numbers.length ? numbers[count - 1] + 1 : end;
        batch.scorePostings(part, list, count, 0);
        addToWindow(count, start, minSum);
      }
    }
    int count = 0;
    for (int wordIndex = 0; wordIndex << 6 < end - start; wordIndex++) {
      if (count > numbers.length - Long.SIZE) {
        batch.visitCompetitive(part, count, listCount, -1);
        count = 0;
      }
      for (long word = windowBits[wordIndex]; word != 0; word &= word - 1) {
        int offset = (wordIndex << 6) + Long.numberOfTrailingZeros(word);
        numbers[count] = start + offset;
        scores[count++] = windowScores[offset];
      }
      windowBits[wordIndex] = 0;
    }
    Arrays.fill(windowScores, 0, Math.max(0, end - start), 0);
    batch.visitCompetitive(part, count, listCount, -1);
    return end;
  }

  /** Adds the scores of the batch, and marks the documents whose sum exceeds {@code minSum}. */
  private void addToWindow(int count, int start, double minSum) {
    int[] numbers = batch.numbers;
    double[] scores = batch.scores;
    double[] sums = windowScores;
    long[] bits = windowBits;
    for (int index = 0; index < count; index++) {
      int offset = numbers[index] - start;
      double sum = sums[offset] + scores[index];
      sums[offset] = sum;
      // A branch would often be mispredicted.
      bits[offset >>> 6] |= Double.doubleToRawLongBits(minSum - sum) >>> 63 << offset;
    }
  }
}
