package io.purgedb.bench.search;

import io.purgedb.bench.check.Tokens;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.core.WhitespaceTokenizer;
import org.apache.lucene.document.DoubleField;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.KeywordField;
import org.apache.lucene.document.SortedDocValuesField;
import org.apache.lucene.document.StringField;
import org.apache.lucene.document.TextField;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.FieldDoc;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.Sort;
import org.apache.lucene.search.SortedSetSelector;
import org.apache.lucene.search.TermInSetQuery;
import org.apache.lucene.search.TermQuery;
import org.apache.lucene.search.TopDocs;
import org.apache.lucene.search.TotalHits;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.FSDirectory;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IOUtils;

/** The corpus in Lucene, with the server's words, default merges and no query cache. */
final class LuceneIndex implements Closeable {
  /** Has the words of all strings, for the queries without a field. */
  static final String TEXT_FIELD = "text";

  private static final int BUFFER_MEBIBYTES = 256;
  private static final Sort BIRTH_DATE_ORDER =
      new Sort(KeywordField.newSortField("born", false, SortedSetSelector.Type.MIN));

  /**
   * The parts of a response that do not depend on the ranking.
   *
   * @param facetCounts without the labels that have no match
   */
  record Result(long count, List<String> sortValues, Map<String, Long> facetCounts) {}

  /** Splits text that {@link Tokens} has prepared. No phrase continues into the next value. */
  private static final class WordAnalyzer extends Analyzer {
    @Override
    protected TokenStreamComponents createComponents(String field) {
      return new TokenStreamComponents(new WhitespaceTokenizer());
    }

    @Override
    public int getPositionIncrementGap(String field) {
      return 1;
    }
  }

  private final Directory directory;
  private final DirectoryReader reader;
  private final IndexSearcher searcher;

  /** Builds the index of {@code corpus} below {@code parentDirectory}, unless it exists. */
  LuceneIndex(Path parentDirectory, PatientCorpus corpus) throws IOException {
    directory = FSDirectory.open(parentDirectory.resolve(corpus.formatName()));
    if (!DirectoryReader.indexExists(directory)) {
      buildIndex(directory, corpus);
    }
    reader = DirectoryReader.open(directory);
    searcher = new IndexSearcher(reader);
    searcher.setQueryCache(null);
  }

  private static void buildIndex(Directory directory, PatientCorpus corpus) throws IOException {
    IndexWriterConfig config =
        new IndexWriterConfig(new WordAnalyzer()).setRAMBufferSizeMB(BUFFER_MEBIBYTES);
    try (IndexWriter writer = new IndexWriter(directory, config)) {
      IntStream.range(0, corpus.documentCount)
          .parallel()
          .forEach(number -> writePatient(writer, corpus, number, false));
      IntStream.range(0, Math.ceilDiv(corpus.documentCount, PatientCorpus.UPDATE_INTERVAL))
          .parallel()
          .forEach(
              index -> writePatient(writer, corpus, index * PatientCorpus.UPDATE_INTERVAL, true));
    }
  }

  private static void writePatient(
      IndexWriter writer, PatientCorpus corpus, int number, boolean isUpdate) {
    Patient patient = corpus.createPatient(number, isUpdate);
    List<Field> fields = new ArrayList<>();
    Stream.concat(
            Stream.of(
                patient.key(),
                patient.givenName(),
                patient.familyName(),
                patient.birthDate(),
                patient.department(),
                patient.formatNotes()),
            patient.codes().stream())
        .map(text -> new TextField(TEXT_FIELD, new Tokens(text).formatWords(), Field.Store.NO))
        .forEach(fields::add);
    fields.add(new StringField("id", patient.id(), Field.Store.NO));
    fields.add(new TextField("name.family", patient.familyName(), Field.Store.NO));
    fields.add(new StringField("department", patient.department(), Field.Store.NO));
    fields.add(new SortedDocValuesField("department", new BytesRef(patient.department())));
    fields.add(new KeywordField("born", patient.birthDate(), Field.Store.NO));
    fields.add(new DoubleField("age", patient.age(), Field.Store.NO));
    String partition = corpus.findPartition(number);
    if (partition != null) {
      fields.add(new StringField("partition", partition, Field.Store.NO));
    }
    try {
      writer.updateDocument(isUpdate ? new Term("id", patient.id()) : null, fields);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Runs {@code search} as Lucene does by default: its count is a lower bound above 1,000. */
  Result runDefaultSearch(Search search) throws IOException {
    return runQuery(search, search.defaultQuery(), false);
  }

  Result runExactSearch(Search search) throws IOException {
    return runQuery(search, search.query(), true);
  }

  private Result runQuery(Search search, Query clause, boolean needsExactCount) throws IOException {
    Query query = restrictToPartition(search, clause);
    boolean isSorted = search.output() == Search.Output.SORTED_BY_BIRTH_DATE;
    TopDocs top =
        isSorted
            ? searcher.search(query, Search.LIMIT, BIRTH_DATE_ORDER)
            : searcher.search(query, Search.LIMIT);
    if (!isSorted && search.output() != Search.Output.RANKED) {
      Map<String, Long> counts =
          searcher.search(query, new FacetCounter(search.output() == Search.Output.AGE_RANGES));
      return new Result(counts.values().stream().reduce(0L, Long::sum), List.of(), counts);
    }
    return new Result(
        needsExactCount && top.totalHits.relation() != TotalHits.Relation.EQUAL_TO
            ? searcher.count(query)
            : top.totalHits.value(),
        Arrays.stream(top.scoreDocs)
            .filter(_ -> isSorted)
            .map(hit -> ((BytesRef) ((FieldDoc) hit).fields[0]).utf8ToString())
            .toList(),
        Map.of());
  }

  /** Returns how many of {@code ids} match. */
  int countMatchingIds(Search search, List<String> ids) throws IOException {
    return searcher.count(
        addFilter(
            restrictToPartition(search, search.query()),
            new TermInSetQuery("id", ids.stream().map(BytesRef::new).toList())));
  }

  private static Query restrictToPartition(Search search, Query query) {
    String partition = search.partition();
    return partition == null
        ? query
        : addFilter(query, new TermQuery(new Term("partition", partition)));
  }

  private static Query addFilter(Query query, Query filter) {
    return new BooleanQuery.Builder().add(query, Occur.MUST).add(filter, Occur.FILTER).build();
  }

  @Override
  public void close() throws IOException {
    IOUtils.close(reader, directory);
  }
}
