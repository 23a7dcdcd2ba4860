package io.purgedb.index.analysis;

import io.purgedb.cluster.IndexDefinition;
import io.purgedb.model.Document;
import io.purgedb.model.Partition;
import java.util.Arrays;
import java.util.List;

/**
 * The analyzer of a JSON index's second order in a partitioned database. Each entry of {@link
 * JsonAnalyzer} follows its partition and a colon, so a partition's query reads no other entry.
 */
public final class PartitionEntryAnalyzer implements Analyzer {
  private static final long INDEX_ID_FLAG = 1L << 61;

  private final JsonAnalyzer entries;

  public PartitionEntryAnalyzer(List<String> fields) {
    entries = new JsonAnalyzer(fields);
  }

  /** Returns whether {@code definition} has a second order in a partitioned database. */
  public static boolean appliesTo(IndexDefinition definition) {
    return (definition.type() == IndexDefinition.Type.JSON
            || definition.type() == IndexDefinition.Type.PARTIAL_JSON)
        && !ElementAnalyzer.hasElementPath(definition.fields());
  }

  /** Returns the index id of the second order of the JSON index {@code jsonIndexId}. */
  public static long getIndexId(long jsonIndexId) {
    return jsonIndexId ^ INDEX_ID_FLAG;
  }

  /** Returns {@code entry} after the first {@code prefixLength} bytes of {@code id}. */
  public static byte[] prefixEntry(byte[] id, int prefixLength, byte[] entry) {
    byte[] prefixed = Arrays.copyOf(id, prefixLength + entry.length);
    System.arraycopy(entry, 0, prefixed, prefixLength, entry.length);
    return prefixed;
  }

  @Override
  public boolean analyze(Document document, TermList terms) {
    int nameLength = Partition.findNameLength(document.id());
    byte[] entry = nameLength == 0 ? null : entries.computeEntry(document);
    if (entry != null) {
      IdAnalyzer.appendTerm(false, prefixEntry(document.id(), nameLength + 1, entry), terms);
    }
    return entry != null;
  }

  @Override
  public boolean acceptsFlags(int flags) {
    return entries.acceptsFlags(flags);
  }

  @Override
  public boolean dependsOnContent() {
    return true;
  }

  @Override
  public boolean isOrderedByTerm() {
    return true;
  }

  @Override
  public long getTermVersion() {
    return entries.getTermVersion();
  }

  @Override
  public int getSuffixLength() {
    return 0;
  }
}
