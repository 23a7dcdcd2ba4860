package io.purgedb.index;

import io.purgedb.cluster.IndexDefinition;
import io.purgedb.index.analysis.Analyzer;
import io.purgedb.index.analysis.ElementAnalyzer;
import io.purgedb.index.analysis.FieldAnalyzer;
import io.purgedb.index.analysis.IdAnalyzer;
import io.purgedb.index.analysis.JsonAnalyzer;
import io.purgedb.index.analysis.PartitionEntryAnalyzer;
import io.purgedb.index.analysis.TextAnalyzer;
import io.purgedb.index.analysis.TombstoneAnalyzer;
import io.purgedb.index.view.ViewAnalyzer;
import io.purgedb.index.view.ViewDefinition;
import io.purgedb.script.ScriptQueue;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Maps the index definitions of a database to the indexes that each of its copies needs. */
final class IndexAnalyzers {
  private IndexAnalyzers() {}

  /** Returns a new, mutable map of the analyzers by index id. */
  static Map<Long, Analyzer> createAnalyzers(
      long databaseId,
      List<IndexDefinition> definitions,
      @Nullable FieldAnalyzer fieldAnalyzer,
      ScriptQueue scripts) {
    Map<Long, Analyzer> analyzers = new LinkedHashMap<>();
    analyzers.put(IndexManager.ID_INDEX, IdAnalyzer.INSTANCE);
    if (fieldAnalyzer != null) {
      analyzers.put(IndexManager.FIELD_INDEX, fieldAnalyzer);
    }
    boolean isPartitioned = definitions.contains(IndexDefinition.TOMBSTONES);
    for (IndexDefinition definition : definitions) {
      if (isPartitioned && PartitionEntryAnalyzer.appliesTo(definition)) {
        analyzers.put(
            PartitionEntryAnalyzer.getIndexId(definition.id()),
            new PartitionEntryAnalyzer(definition.fields()));
      }
      analyzers.computeIfAbsent(
          definition.id(),
          _ ->
              switch (definition.type()) {
                case TEXT -> new TextAnalyzer(definition);
                case JSON, PARTIAL_JSON ->
                    ElementAnalyzer.hasElementPath(definition.fields())
                        ? new ElementAnalyzer(definition.fields())
                        : new JsonAnalyzer(definition.fields());
                case TOMBSTONES -> TombstoneAnalyzer.INSTANCE;
                case VIEW ->
                    new ViewAnalyzer(
                        ViewDefinition.parseFields(definition.fields()),
                        databaseId,
                        isPartitioned,
                        scripts);
                case VALIDATION, SCRIPT_VALIDATION -> null;
              });
    }
    return analyzers;
  }
}
