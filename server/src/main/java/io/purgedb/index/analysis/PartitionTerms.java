package io.purgedb.index.analysis;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.purgedb.model.Checksums;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Partition;
import java.util.Arrays;
import java.util.HexFormat;

/**
 * The term by which a text index tells apart the partitions of one shard. Its word starts with a
 * colon, which no word or prefix of a query does.
 */
public final class PartitionTerms {

  private static final HexFormat HEX = HexFormat.of();

  private PartitionTerms() {}

  public static TermQuery createQuery(Partition partition) {
    TermList terms = new TermList();
    appendTerm(partition.getLowerBound(), terms);
    terms.expandWords();
    return new TermQuery(terms, 0, null, false);
  }

  /** Returns the number by which a segment groups the documents of a partition. */
  public static int computeSortHash(byte[] id) {
    return Checksums.computeCrc32c(id, 0, Partition.findNameLength(id));
  }

  /** Adds no term unless {@code id} has the form of a partitioned database. */
  static void appendTerm(byte[] id, TermList terms) {
    int nameLength = Partition.findNameLength(id);
    if (nameLength > 0) {
      DocumentKey hash = DocumentKey.compute(new byte[0], Arrays.copyOf(id, nameLength));
      byte[] word =
          (TermList.INTERNAL_MARKER + HEX.toHexDigits(hash.high()) + HEX.toHexDigits(hash.low()))
              .getBytes(US_ASCII);
      terms.addWord(word, 0);
    }
  }
}
