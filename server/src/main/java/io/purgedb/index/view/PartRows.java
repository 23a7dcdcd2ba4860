package io.purgedb.index.view;

import io.purgedb.index.buffer.TermBuffer;
import io.purgedb.index.postings.TermRecords;
import io.purgedb.index.segment.RegionReader;
import io.purgedb.index.segment.Segment;
import io.purgedb.index.segment.SegmentCursor;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.io.IOException;
import java.util.Arrays;

/** The terms of one buffer or segment at one moment, by their rank in term order. */
interface PartRows {
  /** Reads on one thread. */
  interface TermReader {
    /** Returns the number of terms below a padded {@code bound}. */
    int findRank(byte[] bound, int length) throws IOException;

    byte[] readTerm(int rank) throws IOException;
  }

  long[] liveRanks();

  ReductionCache reductions();

  TermReader openReader(RegionReader regions);

  /** In a segment, a term's rank is its document number. */
  record SegmentRows(Segment segment, long[] liveRanks, ReductionCache reductions)
      implements PartRows {
    @Override
    public TermReader openReader(RegionReader regions) {
      SegmentCursor cursor = new SegmentCursor(segment, regions);
      return new TermReader() {
        @Override
        public int findRank(byte[] bound, int length) throws IOException {
          return cursor.seekTerm(bound, length) ? cursor.getTermIndex() : segment.documentCount;
        }

        @Override
        public byte[] readTerm(int rank) throws IOException {
          cursor.seekIndex(rank);
          return Arrays.copyOf(cursor.term, cursor.termLength);
        }
      };
    }
  }

  /** Later changes of the buffer do not affect it. */
  record BufferRows(
      TermRecords records, int[] sortedRecords, long[] liveRanks, ReductionCache reductions)
      implements PartRows, TermReader {
    static BufferRows createSnapshot(TermBuffer buffer, ReductionCache reductions) {
      return new BufferRows(
          buffer.records.createSnapshot(),
          buffer.getSortedRecords(),
          buffer.computeLiveRanks(),
          reductions);
    }

    @Override
    public TermReader openReader(RegionReader regions) {
      return this;
    }

    @Override
    public int findRank(byte[] bound, int length) {
      return ~IntArrays.binarySearch(
          sortedRecords,
          0,
          (record, _) -> records.compareWithTerm(record, bound, 0, length) < 0 ? -1 : 1);
    }

    @Override
    public byte[] readTerm(int rank) {
      return records.copyTerm(sortedRecords[rank], 0);
    }
  }
}
