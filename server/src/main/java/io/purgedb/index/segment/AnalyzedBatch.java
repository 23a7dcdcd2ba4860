package io.purgedb.index.segment;

import io.purgedb.index.analysis.Analyzer;
import io.purgedb.index.analysis.TermList;
import io.purgedb.model.Document;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The terms of a batch. Those of document {@code i} end at {@code endIndexes[i]}, and {@code
 * values[i]} is null if the index excludes it.
 */
public record AnalyzedBatch(TermList terms, int[] endIndexes, byte[] @Nullable [] values) {
  /** Runs on any thread. */
  static AnalyzedBatch analyzeDocuments(Analyzer analyzer, List<Document> documents) {
    int count = documents.size();
    AnalyzedBatch result = new AnalyzedBatch(new TermList(), new int[count], new byte[count][]);
    for (int index = 0; index < count; index++) {
      Document document = documents.get(index);
      if (analyzer.analyze(document, result.terms)) {
        result.values[index] = analyzer.computeValues(document);
      }
      result.endIndexes[index] = result.terms.count;
    }
    return result;
  }
}
