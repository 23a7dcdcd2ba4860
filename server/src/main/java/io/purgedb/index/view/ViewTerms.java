package io.purgedb.index.view;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.purgedb.model.Partition;
import io.purgedb.selector.Collation;
import io.purgedb.selector.JsonTrees;
import io.purgedb.selector.SortKeys;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;

/**
 * The terms of a view. The first byte is the namespace.
 *
 * <pre>
 * row       0, in a partitioned view the partition and a colon, the position, then a line feed
 *           before each of the JSON of the key and of the value
 * position  the {@link SortKeys} of the key, 0, each byte of the id plus 1, 0, and the number of the
 *           row in its document (2)
 * failure   1, the reason why the map function was aborted, a line feed, the id
 * skipped   2, the id of a document that was not mapped because of earlier failures
 * </pre>
 */
public final class ViewTerms {
  static final byte ROW_NAMESPACE = 0;
  static final byte FAILURE_NAMESPACE = 1;
  static final byte SKIPPED_NAMESPACE = 2;

  private record Emission(byte[] sortKey, byte[] key, byte[] value) {}

  /** Bounds what the sort keys and the repeated id add to the output for one document. */
  private static final int MAX_OVERHEAD_BYTES = 8 << 20;

  private static final byte[] NO_BYTES = {};
  private static final byte[] NULL_JSON = "null".getBytes(UTF_8);
  private static final Comparator<Emission> EMISSION_ORDER =
      Comparator.comparing(Emission::sortKey, Arrays::compareUnsigned)
          .thenComparing(emission -> JsonTrees.parse(emission.value), Collation.CODE_POINT);

  private ViewTerms() {}

  /** Returns the range of the rows with {@code key}, and with {@code id} unless that is null. */
  public static ViewRange createRange(JsonNode key, @Nullable String id) {
    ByteArrayOutputStream prefix = new ByteArrayOutputStream();
    prefix.writeBytes(SortKeys.computeBoundedKey(key));
    if (id != null) {
      appendId(prefix, id.getBytes(UTF_8));
    }
    return ViewRange.createForPrefix(prefix.toByteArray());
  }

  /** Returns the bytes that precede the position in each row of {@code partition}. */
  static byte[] createScope(@Nullable Partition partition) {
    return prefixBytes(ROW_NAMESPACE, partition == null ? NO_BYTES : partition.getLowerBound());
  }

  /**
   * Converts the {@code output} of a map function, or returns a failure term if it is too large.
   */
  static List<byte[]> createRowTerms(byte[] id, boolean isPartitioned, byte[] output) {
    List<Emission> emissions = new ArrayList<>();
    for (int end = output.length - 1; end > 0; ) {
      int valueStart = findPrevious(output, end, '\n') + 1;
      int keyStart = findPrevious(output, valueStart - 1, '\n') + 1;
      byte[] key = Arrays.copyOfRange(output, keyStart, valueStart - 1);
      emissions.add(
          new Emission(
              SortKeys.computeBoundedKey(JsonTrees.parse(key)),
              key,
              Arrays.copyOfRange(output, valueStart, end)));
      end = keyStart - 1;
    }
    emissions.sort(EMISSION_ORDER);
    List<byte[]> terms = new ArrayList<>(emissions.size());
    long sizeBytes = 0;
    for (Emission emission : emissions) {
      ByteArrayOutputStream term = new ByteArrayOutputStream(128);
      term.write(ROW_NAMESPACE);
      term.write(id, 0, isPartitioned ? Partition.findNameLength(id) + 1 : 0);
      term.writeBytes(emission.sortKey);
      appendId(term, id);
      term.write(terms.size() >> Byte.SIZE);
      term.write(terms.size());
      term.write('\n');
      term.writeBytes(emission.key);
      term.write('\n');
      term.writeBytes(emission.value);
      terms.add(term.toByteArray());
      sizeBytes += term.size();
      if (sizeBytes - output.length > MAX_OVERHEAD_BYTES) {
        return List.of(
            createFailureTerm(
                id,
                "The ids and sort keys of its rows have over " + MAX_OVERHEAD_BYTES + " bytes."));
      }
    }
    return terms;
  }

  static byte[] createFailureTerm(byte[] id, String reason) {
    return prefixBytes(
        FAILURE_NAMESPACE,
        (reason.replace('\n', ' ') + '\n' + new String(id, UTF_8)).getBytes(UTF_8));
  }

  static byte[] createSkippedTerm(byte[] id) {
    return prefixBytes(SKIPPED_NAMESPACE, id);
  }

  static String getFailedId(byte[] failureTerm) {
    return splitFailure(failureTerm)[1];
  }

  private static String[] splitFailure(byte[] term) {
    return new String(term, 1, term.length - 1, UTF_8).split("\n", 2);
  }

  /** Returns the reason in a failure term, with its id if {@code request} may read that. */
  static String describeFailure(byte[] term, ViewRequest request) {
    String[] parts = splitFailure(term);
    return "The map function fails on "
        + (request.mayBlockReads() ? "a document" : "`" + parts[1] + "`")
        + ". "
        + parts[0];
  }

  static ViewRow parseRow(byte[] term, int scopeLength, int rangeIndex) {
    int keyEnd = findPrevious(term, term.length, '\n');
    int positionEnd = findPrevious(term, keyEnd, '\n');
    int idEnd = positionEnd - Short.BYTES - 1;
    byte[] id = Arrays.copyOfRange(term, findPrevious(term, idEnd, 0) + 1, idEnd);
    for (int index = 0; index < id.length; index++) {
      id[index]--;
    }
    return new ViewRow(
        rangeIndex,
        Arrays.copyOfRange(term, scopeLength, positionEnd),
        id,
        Arrays.copyOfRange(term, positionEnd + 1, keyEnd),
        Arrays.copyOfRange(term, keyEnd + 1, term.length));
  }

  /** Returns the range of the rows that have the key and the id of {@code row}. */
  public static ViewRange createEqualRange(ViewRow row) {
    return ViewRange.createForPrefix(
        Arrays.copyOf(row.position(), row.position().length - Short.BYTES));
  }

  /** Returns the length of the sort key, with which the position of {@code row} starts. */
  static int getSortKeyLength(ViewRow row) {
    return row.position().length - Short.BYTES - row.id().length - 2;
  }

  /**
   * Returns the group of {@code row} without a value. Its position is a prefix of those of its
   * rows.
   */
  static ViewRow createGroup(ViewRow row, int groupLevel) {
    if (groupLevel == 0) {
      return new ViewRow(row.rangeIndex(), NO_BYTES, NO_BYTES, NULL_JSON, NO_BYTES);
    }
    int length = SortKeys.findElementsEnd(row.position(), groupLevel);
    byte[] key = row.key();
    if (length < 0) {
      length = getSortKeyLength(row);
    } else {
      key =
          JsonNodeFactory.instance
              .arrayNode()
              .addAll(JsonTrees.parseWithRawNumbers(key).valueStream().limit(groupLevel).toList())
              .toString()
              .getBytes(UTF_8);
    }
    return new ViewRow(
        row.rangeIndex(), Arrays.copyOf(row.position(), length), NO_BYTES, key, NO_BYTES);
  }

  private static void appendId(ByteArrayOutputStream output, byte[] id) {
    byte[] escaped = new byte[id.length + 2];
    for (int index = 0; index < id.length; index++) {
      escaped[index + 1] = (byte) (id[index] + 1);
    }
    output.writeBytes(escaped);
  }

  private static byte[] prefixBytes(byte namespace, byte[] bytes) {
    return ByteBuffer.allocate(1 + bytes.length).put(namespace).put(bytes).array();
  }

  /** Returns the last index of {@code value} below {@code endIndex}, or -1. */
  private static int findPrevious(byte[] bytes, int endIndex, int value) {
    int index = endIndex - 1;
    while (index >= 0 && bytes[index] != value) {
      index--;
    }
    return index;
  }
}
