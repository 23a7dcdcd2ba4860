package io.purgedb.index.search;

import io.purgedb.index.analysis.PartReader;
import io.purgedb.index.analysis.PartitionTerms;
import io.purgedb.index.analysis.Query;
import io.purgedb.index.analysis.TermQuery;
import io.purgedb.index.analysis.ValueRange;
import io.purgedb.index.postings.DocumentSet;
import io.purgedb.index.postings.IndexPart;
import io.purgedb.index.postings.LengthCodes;
import io.purgedb.index.postings.ShortDocuments;
import io.purgedb.index.postings.TermPostings;
import io.purgedb.index.postings.ValueCursor;
import io.purgedb.index.segment.SegmentReader;
import io.purgedb.model.Partition;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The first phase of a search in one part: what the document numbers of the postings decide. The
 * result does not change with the part, and one thread at a time may use it.
 */
final class PartMatches {
  /**
   * The documents that match a clause.
   *
   * @param verifier decides on those that are {@code possible} but not {@code certain}
   */
  private record Bounds(
      DocumentSet possible, DocumentSet certain, DocumentSet.MemberTest verifier) {
    static final Bounds NONE = new Bounds(DocumentSet.EMPTY, DocumentSet.EMPTY, _ -> false);

    boolean isExact() {
      return possible.getSize() == certain.getSize();
    }

    boolean matchesDocument(int number) throws IOException {
      return certain.contains(number) || (possible.contains(number) && verifier.test(number));
    }
  }

  private static final int LENGTH_WINDOW = 256;

  /** Only the event loop may use it. */
  final IndexPart part;

  final byte[] lengthCodes;
  final char[] keyPrefixes;
  final ShortDocuments shortDocuments;
  final IntUnaryOperator getShard;

  /** The number and the total length of the documents of the requested partition, if any. */
  int partitionCount;

  long partitionLength;

  final ClauseMatches[] scoredMatches;

  private final PartReader reader;
  private final List<Query> scoredClauses;

  /** The searched documents. Only the constructor uses it, because it may wrap the live bits. */
  private final SearchScope scope;

  private final List<ClauseMatches> allMatches = new ArrayList<>();

  private final Bounds root;
  private @Nullable ValueCursor values;
  private int currentNumber;

  PartMatches(
      SearchRequest request,
      List<Query> scoredClauses,
      IndexPart part,
      PartReader reader,
      SearchScope shardScope)
      throws IOException {
    this.part = part;
    this.lengthCodes = part.lengthCodes;
    this.keyPrefixes = part.keyPrefixes;
    this.shortDocuments = part.shortDocuments;
    this.getShard = part.createShardLookup();
    this.reader = reader;
    this.scoredClauses = scoredClauses;
    Partition partition = request.partition();
    scope =
        partition == null
            ? shardScope
            : new SearchScope(part, findPartition(partition, shardScope), null);
    scoredMatches = new ClauseMatches[scoredClauses.size()];
    for (int clause = 0; clause < scoredMatches.length; clause++) {
      scoredMatches[clause] = findMatches(scoredClauses.get(clause));
    }
    root = evaluateQuery(request.query());
  }

  private DocumentSet findPartition(Partition partition, SearchScope shardScope)
      throws IOException {
    List<TermPostings> lists = new ArrayList<>(1);
    reader.visitTerms(PartitionTerms.createQuery(partition), (_, postings) -> lists.add(postings));
    DocumentSet documents =
        lists.isEmpty()
            ? DocumentSet.EMPTY
            : lists.getFirst().intersectInRange(shardScope.getDocuments());
    partitionCount = documents.getSize();
    documents.visitWindows(
        LENGTH_WINDOW,
        (numbers, count) -> partitionLength += LengthCodes.sumLengths(lengthCodes, numbers, count));
    return documents;
  }

  private ClauseMatches findMatches(Query clause) throws IOException {
    ClauseMatches matches = ClauseMatches.findMatches(clause.getWords(), reader, scope);
    allMatches.add(matches);
    return matches;
  }

  private Bounds evaluateQuery(Query query) throws IOException {
    return switch (query) {
      case TermQuery _, Query.Phrase _ -> {
        int index = scoredClauses.indexOf(query);
        ClauseMatches matches = index >= 0 ? scoredMatches[index] : findMatches(query);
        yield new Bounds(matches.documents, matches.certainDocuments, matches::matchesDocument);
      }
      case ValueRange range -> evaluateRange(range, scope.getDocuments());
      case Query.All() -> negateBounds(Bounds.NONE);
      case Query.Not(Query clause) -> negateBounds(evaluateQuery(clause));
      case Query.And(List<Query> clauses) -> combineClauses(clauses, true);
      case Query.Or(List<Query> clauses) -> combineClauses(clauses, false);
    };
  }

  /** The result has only members of {@code documents}. */
  private Bounds evaluateRange(ValueRange range, DocumentSet documents) throws IOException {
    if (reader instanceof SegmentReader segment) {
      DocumentSet matches = new ColumnScan(segment, range.field()).matchRange(range, documents);
      return new Bounds(matches, matches, _ -> true);
    }
    return new Bounds(
        documents.createCopy(),
        DocumentSet.EMPTY,
        number -> range.matchesDocument(seekValues(number)));
  }

  private Bounds negateBounds(Bounds bounds) throws IOException {
    DocumentSet all = scope.getDocuments();
    DocumentSet possible =
        bounds.certain.isEmpty() ? all.createCopy() : all.subtract(bounds.certain);
    return new Bounds(
        possible,
        bounds.isExact() ? possible : all.subtract(bounds.possible),
        number -> !bounds.verifier.test(number));
  }

  private Bounds combineClauses(List<Query> clauses, boolean needsAll) throws IOException {
    List<DocumentSet> possibleSets = new ArrayList<>(clauses.size());
    List<DocumentSet> certainSets = new ArrayList<>(clauses.size());
    // The exact clauses cannot decide on a document between the combined bounds.
    List<Bounds> inexactClauses = new ArrayList<>();
    List<Query> rangesLast = new ArrayList<>(clauses);
    rangesLast.sort(Comparator.comparing(clause -> clause instanceof ValueRange));
    for (Query clause : rangesLast) {
      Bounds next =
          needsAll && !possibleSets.isEmpty() && clause instanceof ValueRange range
              ? evaluateRange(range, DocumentSet.intersectAll(possibleSets))
              : evaluateQuery(clause);
      if (needsAll && next.possible.isEmpty()) {
        return Bounds.NONE;
      }
      if (!next.isExact()) {
        inexactClauses.add(next);
      }
      possibleSets.add(next.possible);
      certainSets.add(next.certain);
    }
    Function<List<DocumentSet>, DocumentSet> combineSets =
        needsAll ? DocumentSet::intersectAll : DocumentSet::uniteAll;
    DocumentSet possible = combineSets.apply(possibleSets);
    DocumentSet certain = inexactClauses.isEmpty() ? possible : combineSets.apply(certainSets);
    return new Bounds(
        possible,
        certain,
        number -> {
          for (Bounds clause : inexactClauses) {
            if (clause.matchesDocument(number) != needsAll) {
              return !needsAll;
            }
          }
          return needsAll;
        });
  }

  /** Returns a superset of the matches. */
  DocumentSet getPossibleMatches() {
    return root.possible;
  }

  /** Returns a subset of the matches. */
  DocumentSet getCertainMatches() {
    return root.certain;
  }

  /** Reads positions and values to decide on a possible match that is not certain. */
  boolean verifyMatch(int number) throws IOException {
    return root.verifier.test(number);
  }

  ValueCursor seekValues(int number) throws IOException {
    ValueCursor cursor = values == null ? reader.openValues() : values;
    values = cursor;
    cursor.seekDocument(number);
    return cursor;
  }

  /** Returns null for a buffer. */
  @Nullable SegmentReader findSegmentReader() {
    return reader instanceof SegmentReader segment ? segment : null;
  }

  boolean mayBlock() {
    return reader instanceof SegmentReader segmentReader
        && segmentReader.mayBlock()
        && !root.possible.isEmpty();
  }

  /** Permits reads for document {@code number}, even if it precedes the previous one. */
  void seekDocument(int number) {
    if (number < currentNumber) {
      rewindCursors();
    }
    currentNumber = number;
  }

  private void rewindCursors() {
    allMatches.forEach(ClauseMatches::rewindCursors);
    values = null;
  }

  /** Prepares a new pass over the documents, on a thread that may block. */
  void restartBlocking() {
    rewindCursors();
    if (reader instanceof SegmentReader segmentReader) {
      segmentReader.allowBlocking();
    }
  }
}
