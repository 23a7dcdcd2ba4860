package io.purgedb.index.segment;

import io.purgedb.index.analysis.Analyzer;
import io.purgedb.index.analysis.TermList;
import io.purgedb.index.postings.BitWriter;
import io.purgedb.index.postings.Bitmaps;
import io.purgedb.index.postings.Bytes;
import io.purgedb.index.postings.IndexPart;
import io.purgedb.index.postings.LengthCodes;
import io.purgedb.index.postings.PairTerms;
import io.purgedb.index.postings.PostingCursor;
import io.purgedb.index.postings.PostingSink;
import io.purgedb.index.postings.TermIterator;
import io.purgedb.model.Document;
import io.purgedb.model.Leaf;
import io.purgedb.runtime.EventLoop;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Compares the postings of one index, for a range of one copy's ordinals, with the terms of the
 * stored documents. It keeps one fingerprint per ordinal: the sum of the hashes of its key, of its
 * terms with their positions, of its pair terms and of its values, or 0 if the index lacks it. Use
 * it on the event loop.
 */
public final class IndexAudit {
  /** The most ordinals that one read of an index covers, at 10 bytes each. */
  public static final int MAX_ORDINAL_COUNT = 1 << 21;

  private static final long HASH_SEED = 0x2545F4914F6CDD1DL;

  private static final long PLACEHOLDER_HASH = 1;

  private final EventLoop loop;
  private final IndexMember member;
  private final Analyzer analyzer;

  private final int firstOrdinal;
  private final long[] fingerprints;

  /** As {@link #fingerprints}: the index in {@link #pairAudits} of the ordinal's part. */
  private final char[] partIndexes;

  /** The first one has no words. */
  private final List<PairAudit> pairAudits = new ArrayList<>(List.of(new PairAudit()));

  private long updateSequence;
  private long differenceCount;
  private long changedCount;

  public IndexAudit(
      EventLoop loop, IndexMember member, Analyzer analyzer, int firstOrdinal, int endOrdinal) {
    this.loop = loop;
    this.member = member;
    this.analyzer = analyzer;

    this.firstOrdinal = firstOrdinal;
    this.fingerprints = new long[endOrdinal - firstOrdinal];
    this.partIndexes = new char[fingerprints.length];
  }

  /** Compares {@code documents}, which were loaded for the ordinals from {@code ordinal} on. */
  public CompletableFuture<Void> checkDocuments(int ordinal, List<Document> documents) {
    return analyzer
        .mapDocuments(documents)
        .thenCompose(mapped -> loop.offload(() -> computeFingerprints(ordinal, mapped)))
        .thenCompose(
            expected -> {
              for (int index = 0; index < expected.length; index++) {
                if (matchesIndex(
                    documents.get(index), expected[index], getFingerprint(ordinal + index))) {
                  continue;
                }
                if (!coversOrdinal(ordinal + index)
                    || member.copy.getUpdateSequence(ordinal + index) > updateSequence) {
                  changedCount++;
                } else {
                  differenceCount++;
                }
              }
              return expected.length == documents.size()
                  ? CompletableFuture.completedFuture(null)
                  : checkDocuments(
                      ordinal + expected.length,
                      documents.subList(expected.length, documents.size()));
            });
  }

  /** A placeholder matches any analysis of a document that has a live winner. */
  private static boolean matchesIndex(Document document, long expected, long stored) {
    if (expected == stored) {
      return true;
    }
    long placeholder =
        IndexPart.computeKeyHash(document.key()) + computeOccurrenceHash(PLACEHOLDER_HASH, 0);
    Leaf winner = document.getWinner();
    return winner != null
        && !winner.isDeleted()
        && (expected == placeholder || stored == placeholder);
  }

  /** Returns the number of documents whose postings are missing, surplus or wrong. */
  public long getDifferenceCount() {
    return differenceCount;
  }

  /** Returns the number of documents that changed after the postings were read. */
  public long getChangedCount() {
    return changedCount;
  }

  IndexMember getMember() {
    return member;
  }

  /** Records the state of the copy that the index reflects now, when its parts are listed. */
  void recordPosition() {
    updateSequence = member.position.updateSequence();
  }

  /** Adds the live postings of an immutable {@code part} to {@code audits}. Blocks. */
  static void readPart(IndexPart part, long[] liveBits, List<IndexAudit> audits)
      throws IOException {
    Map<Integer, IndexAudit> auditsByShard = new HashMap<>();
    audits.forEach(audit -> auditsByShard.put(audit.member.shard, audit));
    char[] shards = part.listShards();
    @Nullable IndexAudit[] owners = new IndexAudit[part.documentCount];
    int[] numbers = new int[part.documentCount];
    for (int number = 0; number < numbers.length; number++) {
      IndexAudit audit = auditsByShard.get((int) shards[number]);
      boolean isAudited =
          audit != null
              && Bitmaps.isSet(liveBits, number)
              && audit.coversOrdinal(part.getOrdinal(number));
      owners[number] = isAudited ? audit : null;
      numbers[number] = isAudited ? number : PostingCursor.END;
    }
    if (Arrays.stream(numbers).allMatch(number -> number == PostingCursor.END)) {
      return;
    }
    if (part instanceof Segment segment && segment.hasPositions) {
      ListAudit.checkSegment(segment);
    }
    int[] keyHashes = part.readKeyHashes();
    PairAudit pairs = new PairAudit();
    long[] sums = sumTermHashes(audits.getFirst().analyzer, part, numbers, pairs);
    if (!audits.getFirst().analyzer.isOrderedByTerm()) {
      ValueAudit.addStoredHashes(part, numbers, sums);
    }
    audits.forEach(audit -> audit.pairAudits.add(pairs));
    for (int number = 0; number < numbers.length; number++) {
      IndexAudit owner = owners[number];
      if (owner != null) {
        int index = part.getOrdinal(number) - owner.firstOrdinal;
        owner.fingerprints[index] += keyHashes[number] + sums[number];
        owner.partIndexes[index] = (char) (owner.pairAudits.size() - 1);
      }
    }
  }

  /** Returns a sum for each document that keeps its number in {@code numbers}. */
  private static long[] sumTermHashes(
      Analyzer analyzer, IndexPart part, int[] numbers, PairAudit pairs) throws IOException {
    long[] sums = new long[numbers.length];
    TermIterator terms = part.iterateTerms(numbers);
    PostingSink sink =
        new PostingSink() {
          @Override
          public void consumePage() {
            if (!analyzer.isOrderedByTerm() && PairTerms.isPairTerm(terms.term, terms.termOffset)) {
              addPairPostings();
            } else {
              addOccurrences();
            }
            count = 0;
            positions.clear();
          }

          private void addPairPostings() {
            long hash = pairs.computeTermHash(terms.term, terms.termOffset);
            for (int index = 0; index < count; index++) {
              sums[this.numbers[index]] += PairAudit.computePostingHash(hash, frequencies[index]);
            }
          }

          private void addOccurrences() {
            long hash = computeTermHash(analyzer, terms.term, terms.termOffset, terms.termLength);
            byte[] bytes = positions.finishByte().bytes;
            long bitOffset = 0;
            for (int index = 0; index < count; index++) {
              int number = this.numbers[index];
              sums[number] += frequencies[index] == 0 ? computeOccurrenceHash(hash, 0) : 0;
              for (int remaining = frequencies[index]; remaining > 0; remaining--) {
                int width = LengthCodes.getPositionWidth(part.lengthCodes[number]);
                sums[number] +=
                    computeOccurrenceHash(hash, BitWriter.readBits(bytes, bitOffset, width));
                bitOffset += width;
              }
            }
          }
        };
    while (terms.advanceTerm()) {
      // A buffer stores no pair terms.
      if (terms.pairCode != PairTerms.NO_CODE && part instanceof Segment) {
        terms.assignPairCode(terms.pairCode);
        pairs.addWord(
            computeTermHash(analyzer, terms.term, terms.termOffset, terms.termLength),
            terms.pairCode);
      }
      if (terms.nextNumber != PostingCursor.END) {
        terms.copyPostings(PostingCursor.END, sink);
        sink.consumePage();
      }
    }
    return sums;
  }

  private static long computeTermHash(Analyzer analyzer, byte[] bytes, int offset, int length) {
    return analyzer.isPlaceholderTerm(bytes, offset)
        ? PLACEHOLDER_HASH
        : Bytes.computeHash(bytes, offset, length, HASH_SEED);
  }

  private static long computeOccurrenceHash(long termHash, long position) {
    return Bytes.foldProduct(termHash + position, HASH_SEED);
  }

  private boolean coversOrdinal(int ordinal) {
    return ordinal >= firstOrdinal && ordinal - firstOrdinal < fingerprints.length;
  }

  /** An ordinal beyond the range is newer than the audit. */
  private long getFingerprint(int ordinal) {
    return coversOrdinal(ordinal) ? fingerprints[ordinal - firstOrdinal] : 0;
  }

  private long[] computeFingerprints(int ordinal, List<Document> documents) {
    long[] result = new long[documents.size()];
    TermList terms = new TermList();
    for (int index = 0; index < result.length; index++) {
      Document document = documents.get(index);
      terms.clear();
      if (analyzer.analyze(document, terms)) {
        byte[] values = analyzer.computeValues(document);
        int numberCount = analyzer.isOrderedByTerm() ? terms.count : 1;
        result[index] =
            (long) numberCount * IndexPart.computeKeyHash(document.key())
                + ValueAudit.sumEntryHashes(values, 0, values.length)
                + sumOccurrenceHashes(terms, getPairAudit(ordinal + index));
      }
    }
    return result;
  }

  private PairAudit getPairAudit(int ordinal) {
    return pairAudits.get(coversOrdinal(ordinal) ? partIndexes[ordinal - firstOrdinal] : 0);
  }

  private long sumOccurrenceHashes(TermList terms, PairAudit pairs) {
    terms.expandWords();
    long[] hashes = new long[terms.count];
    long sum = 0;
    for (int index = 0; index < terms.count; index++) {
      hashes[index] =
          computeTermHash(
              analyzer, terms.content.bytes, terms.getOffset(index), terms.getLength(index));
      sum += computeOccurrenceHash(hashes[index], analyzer.isOrderedByTerm() ? 0 : index);
    }
    return sum + pairs.sumExpectedHashes(terms, hashes);
  }
}
