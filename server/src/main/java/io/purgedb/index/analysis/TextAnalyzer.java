package io.purgedb.index.analysis;

import com.ibm.icu.util.VersionInfo;
import io.purgedb.model.Document;
import io.purgedb.model.Leaf;
import io.purgedb.storage.ShardStore;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Tokenizes the string values of a document's winning revision. A field path is the dotted member
 * names from the root, arrays are transparent, and a selected path includes everything below it. A
 * selected path may also have the escape sequences and array indexes of a selector's path.
 */
public final class TextAnalyzer implements Analyzer {
  /** The Java release that 0.1.0 ran on. */
  private static final int FIRST_JAVA_RELEASE = 25;

  /** Counts the changes of {@link WordTokenizer} that give a text other terms. */
  private static final long TOKENIZER_REVISION = 2;

  /** Marks the term version of an index that needs a {@link PathMatcher}. */
  private static final long PATH_MATCHER_FLAG = 1L << 48;

  private static final int CHUNK_TERM_COUNT = 1024;

  private final boolean selectsAll;
  private final long[] selectedHashes;
  private final PathMatcher.@Nullable Node pathTree;

  public TextAnalyzer(List<String> fields) {
    selectsAll = fields.contains("*");
    selectedHashes =
        fields.stream().mapToLong(StringValueCursor::computeFieldHash).sorted().toArray();
    pathTree = selectsAll ? null : PathMatcher.createTree(fields);
  }

  @Override
  public boolean analyze(Document document, TermList terms) {
    StringValueCursor cursor = openCursor(document);
    while (cursor != null && cursor.advanceValue()) {
      cursor.readWords(terms, Integer.MAX_VALUE);
    }
    if (cursor != null) {
      PartitionTerms.appendTerm(document.id(), terms);
    }
    return cursor != null;
  }

  public boolean includesDocument(Document document) {
    return openCursor(document) != null;
  }

  /**
   * As {@link #analyze}, in bounded memory: runs {@code consumer} after each refill of {@code
   * terms}.
   */
  public void analyzeInChunks(Document document, TermList terms, Runnable consumer) {
    StringValueCursor cursor = openCursor(document);
    if (cursor != null) {
      terms.clear();
      PartitionTerms.appendTerm(document.id(), terms);
      consumer.run();
      while (cursor.isInsideValue() || cursor.advanceValue()) {
        terms.clear();
        cursor.readWords(terms, CHUNK_TERM_COUNT);
        consumer.run();
      }
    }
  }

  /** Returns a cursor over the selected values, or null if the index excludes {@code document}. */
  @Nullable StringValueCursor openCursor(Document document) {
    Leaf winner = document.getWinner();
    if (winner == null
        || winner.isDeleted()
        || document.isLocal()
        || Document.isDesignId(document.id())) {
      return null;
    }
    return new StringValueCursor(
        winner.content().body(),
        selectsAll,
        selectedHashes,
        pathTree == null ? null : new PathMatcher(pathTree));
  }

  @Override
  public boolean acceptsFlags(int flags) {
    return IdAnalyzer.INSTANCE.acceptsFlags(flags) && (flags & ShardStore.IS_LOCAL) == 0;
  }

  @Override
  public boolean dependsOnContent() {
    return true;
  }

  @Override
  public boolean isOrderedByTerm() {
    return false;
  }

  /** Words and their case folding follow the Unicode versions of Java and ICU. */
  @Override
  public long getTermVersion() {
    return (pathTree == null ? 0 : PATH_MATCHER_FLAG)
        + (TOKENIZER_REVISION << 32)
        + ((long) VersionInfo.ICU_VERSION.getMajor() << 16)
        + Runtime.version().feature()
        - FIRST_JAVA_RELEASE;
  }

  @Override
  public int getSuffixLength() {
    return WordTokenizer.FIELD_HASH_BYTES;
  }
}
