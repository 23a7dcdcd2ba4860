package io.purgedb.index.analysis;

import com.ibm.icu.util.VersionInfo;
import io.purgedb.cluster.IndexDefinition;
import io.purgedb.cluster.TextIndexOptions;
import io.purgedb.model.Document;
import io.purgedb.model.Leaf;
import io.purgedb.storage.ShardStore;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Tokenizes the strings and booleans of a document's winning revision. A field path is the dotted
 * member names from the root, arrays are transparent, and a selected path includes everything below
 * it. A selected path may also have the escape sequences and array indexes of a selector's path.
 */
public final class TextAnalyzer implements WordAnalyzer {
  /** The Java release that 0.1.0 ran on. */
  private static final int FIRST_JAVA_RELEASE = 25;

  /** Counts the changes of the analysis, or of its libraries, that give a text other terms. */
  private static final long TOKENIZER_REVISION = 5;

  /** Marks the term version of an index that needs a {@link PathMatcher}. */
  private static final long PATH_MATCHER_FLAG = 1L << 48;

  private static final Pattern ESCAPE_OR_INDEX = Pattern.compile("\\\\|\\.\\d+(?=\\\\?\\.|$)");

  /** The selected paths, without {@code *}. */
  private final List<String> fields;

  private final boolean selectsAll;
  private final long[] selectedHashes;
  private final PathMatcher.@Nullable Node pathTree;

  final FieldForms forms;
  private final ValueFields valueFields;

  public TextAnalyzer(IndexDefinition definition) {
    this(definition.fields(), definition.textOptions());
  }

  public TextAnalyzer(List<String> fields) {
    this(fields, TextIndexOptions.NONE);
  }

  public TextAnalyzer(List<String> fields, TextIndexOptions options) {

    valueFields = new ValueFields(options.valueFields());
    selectsAll = fields.contains("*");
    this.fields = fields.stream().filter(field -> !field.equals("*")).toList();
    forms = new FieldForms(this.fields, options);
    selectedHashes = new long[this.fields.size()];
    Arrays.setAll(
        selectedHashes, index -> StringValueCursor.computeFieldHash(this.fields.get(index)));
    Arrays.sort(selectedHashes);
    pathTree = selectsAll ? null : PathMatcher.createTree(fields);
  }

  @Override
  public boolean analyze(Document document, TermList terms) {
    StringValueCursor cursor = openCursor(document);
    int startCount = terms.count;
    while (cursor != null && cursor.advanceValue()) {
      cursor.readWords(terms, Integer.MAX_VALUE);
    }
    forms.normalizeTerms(terms, startCount);
    if (cursor != null) {
      appendCodes(document, terms, Integer.MAX_VALUE, () -> {});
      PartitionTerms.appendTerm(document.id(), terms);
    }
    return cursor != null;
  }

  /**
   * Appends the phonetic codes of the words. They follow all words, so that a phrase of either kind
   * has consecutive positions. Runs {@code consumer} after each part of a value.
   */
  private void appendCodes(Document document, TermList terms, int termLimit, Runnable consumer) {
    StringValueCursor cursor = forms.hasCodes() ? openCursor(document) : null;
    while (cursor != null && cursor.advanceValue()) {
      WordForm form = forms.getForm(cursor.getFieldHash());
      while (form.hasCodes() && cursor.isInsideValue()) {
        int start = terms.count;
        cursor.readWords(terms, termLimit);
        forms.normalizeTerms(terms, start);
        form.encodeTerms(terms, start);
        consumer.run();
      }
    }
  }

  @Override
  public byte[] computeValues(Document document) {
    return valueFields.computeEntries(document, Objects.requireNonNull(document.getWinner()));
  }

  public ValueFields getValueFields() {
    return valueFields;
  }

  /** Returns whether the index has the words of the strings at {@code path}. */
  boolean selectsField(String path) {
    int end = path.lastIndexOf('.');
    return !path.equals("_id")
        && (selectsAll
            || Arrays.binarySearch(selectedHashes, StringValueCursor.computeFieldHash(path)) >= 0
            || (end > 0 && selectsField(path.substring(0, end))));
  }

  /** Returns whether the index can have words at or below {@code path}. */
  boolean mayHoldField(String path) {
    String queriedPath = simplifyPath(path);
    return !path.equals("_id")
        && (selectsAll
            || fields.stream()
                .map(TextAnalyzer::simplifyPath)
                .anyMatch(
                    field ->
                        FieldFilter.isAtOrBelow(queriedPath, field)
                            || FieldFilter.isAtOrBelow(field, queriedPath)));
  }

  /** Removes the backslashes, and the numbers that may be array indexes. */
  private static String simplifyPath(String path) {
    return ESCAPE_OR_INDEX.matcher(path).replaceAll("");
  }

  FieldFilter createFieldFilter(String path) {
    return new FieldFilter(path, fields);
  }

  @Override
  public boolean includesDocument(Document document) {
    return openCursor(document) != null;
  }

  @Override
  public void analyzeInChunks(Document document, TermList terms, Runnable consumer) {
    StringValueCursor cursor = openCursor(document);
    if (cursor != null) {
      while (cursor.isInsideValue() || cursor.advanceValue()) {
        terms.clear();
        cursor.readWords(terms, CHUNK_TERM_COUNT);
        forms.normalizeTerms(terms, 0);
        consumer.run();
      }
      terms.clear();
      appendCodes(
          document,
          terms,
          CHUNK_TERM_COUNT,
          () -> {
            consumer.run();
            terms.clear();
          });
      PartitionTerms.appendTerm(document.id(), terms);
      consumer.run();
    }
  }

  /** Returns a cursor over the selected values, or null if the index excludes {@code document}. */
  @Nullable StringValueCursor openCursor(Document document) {
    Leaf winner = JsonAnalyzer.findQueriedWinner(document);
    if (winner == null) {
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
