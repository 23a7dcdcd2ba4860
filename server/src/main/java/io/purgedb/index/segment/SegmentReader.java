package io.purgedb.index.segment;

import io.purgedb.index.analysis.PartReader;
import io.purgedb.index.analysis.TermMatcher;
import io.purgedb.index.analysis.TermQuery;
import io.purgedb.index.postings.Bytes;
import io.purgedb.index.postings.PairTerms;
import io.purgedb.index.postings.ValueCursor;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * One search's access to a segment. It starts with the reader of the event loop, and can continue
 * on another thread after {@link #allowBlocking}.
 */
public final class SegmentReader implements PartReader, RegionReader {
  private final Segment segment;
  private RegionReader delegate;

  private long retainableBytes;

  /** The search may keep {@code retainableBytes} of posting lists in memory. */
  public SegmentReader(Segment segment, RegionReader delegate, long retainableBytes) {
    this.retainableBytes = retainableBytes;
    this.segment = segment;
    this.delegate = delegate;
  }

  boolean tryRetainBytes(int length) {
    boolean fits = length <= retainableBytes;
    retainableBytes -= fits ? length : 0;
    return fits;
  }

  public boolean mayBlock() {
    return delegate.equals(RegionReader.BLOCKING);
  }

  /** Cursors whose read was abandoned must be opened again. */
  public void allowBlocking() {
    delegate = RegionReader.BLOCKING;
  }

  @Override
  public void readUnverified(Segment source, long offset, byte[] target, int length)
      throws IOException {
    // A cached read need not queue for the disk.
    if (!mayBlock() || !segment.file.tryReadCached(target, length, offset)) {
      delegate.readUnverified(source, offset, target, length);
    }
  }

  /** The result may be shared with other searches, and must not be modified. */
  @Override
  public byte[] read(Segment source, long offset, int length) throws IOException {
    byte[] region = segment.cache.findBytes(offset);
    if (region == null) {
      region = RegionReader.super.read(source, offset, length);
      if (segment.cache.recordMiss(offset, length, length)) {
        segment.cache.addBytes(offset, region);
      }
    }
    return region;
  }

  @Override
  public void chargeDecoding(int count) {
    delegate.chargeDecoding(count);
  }

  @Override
  public void visitTerms(TermQuery query, TermVisitor visitor) throws IOException {
    if (query.isExact() && !segment.mightContainStem(query.stemHash)) {
      return;
    }
    FieldTerms fieldTerms =
        query.maxEditCount > 0 ? FieldTerms.findTerms(segment, this, query) : null;
    if (fieldTerms == null) {
      scanDictionary(query, visitor);
      return;
    }
    SegmentCursor cursor = new SegmentCursor(segment, this);
    fieldTerms.visitMatches(
        query.createMatcher(),
        (term, length) -> {
          cursor.seekTerm(term, length);
          visitor.visitTerm(TermQuery.getFieldHash(term, 0, length), createPostings(cursor));
        });
  }

  private void scanDictionary(TermQuery query, TermVisitor visitor) throws IOException {
    SegmentCursor cursor =
        new SegmentCursor(segment, query.isExact() ? this : new Sequential(this));
    TermMatcher matcher = query.createMatcher();
    boolean hasTerm = cursor.seekTerm(query.bytes, query.length);
    while (hasTerm
        && !PairTerms.isPairTerm(cursor.term, 0)
        && query.hasLeadingBytes(cursor.term, 0, cursor.termLength)) {
      if (matcher.matchesTerm(cursor.term, 0, cursor.termLength)) {
        visitor.visitTerm(
            TermQuery.getFieldHash(cursor.term, 0, cursor.termLength), createPostings(cursor));
      }
      hasTerm = matcher.skipTerms(cursor);
    }
  }

  private StoredPostings createPostings(SegmentCursor cursor) {
    return new StoredPostings(segment, this, cursor.getListEntry(), cursor.pairCode);
  }

  /** Returns the list of the words with two pair codes, or null if no document has that pair. */
  @Nullable StoredPostings findPair(int firstCode, int secondCode) throws IOException {
    int length = PairTerms.TERM_LENGTH;
    byte[] term = new byte[length + Bytes.PADDING];
    PairTerms.writeTerm(term, 0, PairTerms.getNumber(firstCode), PairTerms.getNumber(secondCode));
    SegmentCursor cursor = new SegmentCursor(segment, this);
    return cursor.seekTerm(term, length)
            && Bytes.compare(cursor.term, 0, cursor.termLength, term, 0, length) == 0
        ? createPostings(cursor)
        : null;
  }

  /** {@code field} is an index in the value fields. */
  public ValueColumnReader openColumn(int field) {
    ValueColumn found = ValueColumn.EMPTY;
    for (ValueColumn column : segment.valueColumns) {
      found = column.field() == field ? column : found;
    }
    return new ValueColumnReader(segment, found, this);
  }

  @Override
  public ValueCursor openValues() {
    return segment.valuePages.openCursor(segment, this);
  }
}
