package io.purgedb.index;

import io.purgedb.model.Document;
import io.purgedb.runtime.EventLoop;
import io.purgedb.storage.ShardStore;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Compares the postings of one index, for a range of one copy's ordinals, with the terms of the
 * stored documents. It keeps one fingerprint per ordinal: the sum of the hashes of its key and of
 * its distinct terms, or 0 if the index lacks it. Use it on the event loop.
 */
public final class IndexAudit {
  private static final long HASH_SEED = 0x2545F4914F6CDD1DL;

  private final EventLoop loop;
  private final ShardStore copy;
  private final int shard;
  private final Analyzer analyzer;
  private final long updateSequence;
  private final int firstOrdinal;
  private final long[] fingerprints;
  private long differenceCount;
  private long changedCount;

  /** Audits the state that {@code member} has now. */
  IndexAudit(
      EventLoop loop, IndexMember member, Analyzer analyzer, int firstOrdinal, int endOrdinal) {
    this.loop = loop;
    this.copy = member.copy;
    this.shard = member.shard;
    this.analyzer = analyzer;
    this.updateSequence = member.position.updateSequence();
    this.firstOrdinal = firstOrdinal;
    this.fingerprints = new long[endOrdinal - firstOrdinal];
  }

  /** Compares {@code documents}, which were loaded for the ordinals from {@code ordinal} on. */
  public CompletableFuture<Void> checkDocuments(int ordinal, List<Document> documents) {
    return loop.offload(() -> computeFingerprints(documents))
        .thenAccept(
            expected -> {
              for (int index = 0; index < expected.length; index++) {
                if (expected[index] == fingerprints[ordinal + index - firstOrdinal]) {
                  continue;
                }
                if (copy.getUpdateSequence(ordinal + index) > updateSequence) {
                  changedCount++;
                } else {
                  differenceCount++;
                }
              }
            });
  }

  /** Returns the number of documents whose postings are missing, surplus or wrong. */
  public long getDifferenceCount() {
    return differenceCount;
  }

  /** Returns the number of documents that changed after the postings were read. */
  public long getChangedCount() {
    return changedCount;
  }

  /** Adds the live postings of an immutable {@code part}. Blocks; call it before any check. */
  void readPart(IndexPart part, long[] liveBits) throws IOException {
    long[] keys = part.readKeys();
    char[] shards = part.listShards();
    int[] offsets = new int[part.documentCount];
    for (int number = 0; number < offsets.length; number++) {
      int offset = part.ordinals[number] - firstOrdinal;
      offsets[number] =
          shards[number] == shard && Bitmaps.isSet(liveBits, number) && offset < fingerprints.length
              ? offset
              : -1;
      if (offsets[number] >= 0) {
        fingerprints[offset] += keys[2 * number] ^ keys[2 * number + 1];
      }
    }
    if (Arrays.stream(offsets).allMatch(offset -> offset < 0)) {
      return;
    }
    PostingList postings = new PostingList(0, part.documentCount);
    TermIterator terms = part.iterateTerms();
    while (terms.advanceTerm()) {
      postings.count = 0;
      terms.collectPostings(offsets, postings);
      long hash =
          postings.count == 0
              ? 0
              : Bytes.computeHash(terms.term, terms.termOffset, terms.termLength, HASH_SEED);
      for (int index = 0; index < postings.count; index++) {
        fingerprints[postings.numbers[index]] += hash;
      }
    }
  }

  private long[] computeFingerprints(List<Document> documents) {
    long[] result = new long[documents.size()];
    TermList terms = new TermList();
    for (int index = 0; index < result.length; index++) {
      Document document = documents.get(index);
      terms.clear();
      if (analyzer.analyze(document, terms)) {
        result[index] = (document.key().high() ^ document.key().low()) + sumDistinctHashes(terms);
      }
    }
    return result;
  }

  private static long sumDistinctHashes(TermList terms) {
    LongOpenHashSet hashes = new LongOpenHashSet(terms.count);
    long sum = 0;
    for (int index = 0; index < terms.count; index++) {
      long hash =
          Bytes.computeHash(
              terms.content.bytes, terms.offsets[index], terms.getLength(index), HASH_SEED);
      sum += hashes.add(hash) ? hash : 0;
    }
    return sum;
  }
}
