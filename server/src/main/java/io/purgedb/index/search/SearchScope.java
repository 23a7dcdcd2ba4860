package io.purgedb.index.search;

import io.purgedb.index.postings.DocumentSet;
import io.purgedb.index.postings.IndexPart;
import io.purgedb.index.segment.Segment;
import java.io.IOException;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/** The documents of one part that a search covers. It may wrap the part's live bits. */
final class SearchScope {
  /** Looking up the shard of a document costs as much as masking this many documents. */
  private static final int DOCUMENTS_PER_LOOKUP = 64;

  private final IndexPart part;
  private DocumentSet documents;

  /** Tests a shard index. Is null once {@link #documents} has no other shard. */
  private @Nullable IntPredicate isSearched;

  SearchScope(IndexPart part, DocumentSet documents, @Nullable IntPredicate isSearched) {
    this.part = part;
    this.documents = documents;
    this.isSearched = isSearched;
  }

  /** Returns a superset of the documents, with their range. */
  DocumentSet getBound() {
    return documents;
  }

  /** Returns the covered members of {@code set}, which is a subset of {@link #getBound}. */
  DocumentSet restrictSet(DocumentSet set) throws IOException {
    IntPredicate shardTest = isSearched;
    if (shardTest == null) {
      return set;
    }
    if (set.getSize() > part.documentCount / DOCUMENTS_PER_LOOKUP) {
      return set.intersectWith(getDocuments());
    }
    IntUnaryOperator getShard = part.createShardLookup();
    return set.selectMembers(number -> shardTest.test(getShard.applyAsInt(number)));
  }

  DocumentSet getDocuments() throws IOException {
    IntPredicate shardTest = isSearched;
    if (shardTest != null && part instanceof Segment segment) {
      DocumentSet.Builder sections = documents.createBuilder();
      for (Segment.Section section : segment.sections) {
        if (shardTest.test(section.shard())) {
          sections.addRange(section.start(), section.end());
        }
      }
      documents = documents.intersectWith(sections.build());
    } else if (shardTest != null) {
      char[] shards = part.listShards();
      documents = documents.selectMembers(number -> shardTest.test(shards[number]));
    }
    isSearched = null;
    return documents;
  }
}
