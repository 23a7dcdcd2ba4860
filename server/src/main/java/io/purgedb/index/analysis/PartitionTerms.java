package io.purgedb.index.analysis;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.purgedb.model.DocumentKey;
import io.purgedb.model.Partition;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The term by which a text index tells apart the partitions of one shard. Its word starts with a
 * colon, which no word or prefix of a query does.
 */
public final class PartitionTerms {
  private static final char MARKER = ':';
  private static final HexFormat HEX = HexFormat.of();

  private PartitionTerms() {}

  /** Returns {@code query} for the documents of {@code partition}, or unchanged if that is null. */
  public static Query restrictQuery(Query query, @Nullable Partition partition) {
    return partition == null
        ? query
        : new Query.And(
            List.of(new TermQuery(createTerms(partition.getLowerBound()), 0, null, false), query));
  }

  /** Adds no term unless {@code id} has the form of a partitioned database. */
  static void appendTerm(byte[] id, TermList terms) {
    int nameLength = Partition.findNameLength(id);
    if (nameLength > 0) {
      DocumentKey hash = DocumentKey.compute(new byte[0], Arrays.copyOf(id, nameLength));
      byte[] word =
          (MARKER + HEX.toHexDigits(hash.high()) + HEX.toHexDigits(hash.low())).getBytes(US_ASCII);
      System.arraycopy(
          word, 0, terms.content.reserve(word.length), terms.content.size, word.length);
      terms.addWord(word.length, 0);
    }
  }

  static boolean isPartitionTerm(TermQuery query) {
    return query.bytes[0] == MARKER;
  }

  static boolean matchesId(TermQuery query, byte[] id) {
    TermList terms = createTerms(id);
    return terms.count > 0
        && query.matchesWord(terms.content.bytes, terms.getOffset(0), terms.getLength(0));
  }

  private static TermList createTerms(byte[] id) {
    TermList terms = new TermList();
    appendTerm(id, terms);
    return terms;
  }
}
