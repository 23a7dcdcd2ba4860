package io.purgedb.index.analysis;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.purgedb.cluster.TextIndexOptions;
import io.purgedb.index.postings.Bytes;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.Leaf;
import io.purgedb.selector.FieldPath;
import io.purgedb.selector.NfcTrees;
import io.purgedb.selector.Selector;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import tools.jackson.databind.JsonNode;

/**
 * The fields whose whole values a text index stores, for sorting, facets and ranges. A document's
 * values are distinct <em>entries</em> in unsigned byte order: the index of the field (1 byte), the
 * length (1), and the value in an encoding whose byte order is that of the values.
 */
public final class ValueFields {
  public static final int HEADER_BYTES = 2;
  private static final int MAX_STRING_BYTES = 255;

  private final List<TextIndexOptions.ValueField> fields;
  private final List<FieldPath> paths = new ArrayList<>();
  private final Set<String> memberNames = new HashSet<>();

  ValueFields(List<TextIndexOptions.ValueField> fields) {
    this.fields = fields;
    for (TextIndexOptions.ValueField field : fields) {
      paths.add(FieldPath.parse(field.path()));
      memberNames.add(paths.getLast().names().getFirst());
    }
  }

  /** Returns the index of the field {@code path}, or -1. */
  int findField(String path) {
    for (int index = 0; index < fields.size(); index++) {
      // The query syntax removes the backslash of an escaped dot.
      if (fields.get(index).path().equals(path)
          || String.join(".", paths.get(index).names()).equals(path)) {
        return index;
      }
    }
    return -1;
  }

  /** Returns the index of the field {@code path}, or throws status 400 for {@code parameter}. */
  public int requireField(String path, String parameter) {
    int index = findField(path);
    if (index < 0) {
      throw DatabaseException.createBadRequest(
          "`%s` needs the field `%s` in the `value_fields` of the index."
              .formatted(parameter, path));
    }
    return index;
  }

  public boolean isNumber(int field) {
    return fields.get(field).isNumber();
  }

  public static int getEntryEnd(byte[] entries, int offset) {
    return offset + HEADER_BYTES + Byte.toUnsignedInt(entries[offset + 1]);
  }

  /** Returns the {@link Bytes#getSortPrefix} of the value of an entry in a padded array. */
  public static long getSortPrefix(byte[] entries, int offset) {
    return Bytes.getSortPrefix(
        entries, offset + HEADER_BYTES, Byte.toUnsignedInt(entries[offset + 1]));
  }

  public static byte[] createEntry(int field, byte[] value) {
    return ByteBuffer.allocate(HEADER_BYTES + value.length)
        .put((byte) field)
        .put((byte) value.length)
        .put(value)
        .array();
  }

  public static byte[] encodeNumber(double value) {
    // Adding 0 turns -0 into 0.
    long bits = Double.doubleToLongBits(value + 0.0);
    return ByteBuffer.allocate(Long.BYTES).putLong(bits ^ (bits >> 63 | Long.MIN_VALUE)).array();
  }

  public static double decodeNumber(byte[] encoded) {
    long bits = ByteBuffer.wrap(encoded).getLong();
    return Double.longBitsToDouble(bits ^ (~bits >> 63 | Long.MIN_VALUE));
  }

  /** Returns the UTF-8 of normalization form C, truncated between two characters. */
  public static byte[] encodeString(String value) {
    String head = value.substring(0, Math.min(value.length(), 4 * MAX_STRING_BYTES));
    byte[] bytes = NfcTrees.normalizeText(head).getBytes(UTF_8);
    int length = Math.min(bytes.length, MAX_STRING_BYTES);
    while (length < bytes.length && (bytes[length] & 0xC0) == 0x80) {
      length--;
    }
    return Arrays.copyOf(bytes, length);
  }

  byte[] computeEntries(Document document, Leaf winner) {
    if (fields.isEmpty()) {
      return Analyzer.NO_VALUES;
    }
    JsonNode tree = Selector.createTree(document, winner, memberNames);
    ByteArrayOutputStream entries = new ByteArrayOutputStream();
    for (int field = 0; field < fields.size(); field++) {
      Set<byte[]> values = new TreeSet<>(Arrays::compareUnsigned);
      collectValues(tree, field, 0, values);
      for (byte[] value : values) {
        entries.writeBytes(createEntry(field, value));
      }
    }
    return entries.toByteArray();
  }

  /** A path continues into every element of an array. A value of another type is left out. */
  private void collectValues(JsonNode node, int field, int depth, Set<byte[]> values) {
    List<String> names = paths.get(field).names();
    if (node.isArray()) {
      node.forEach(element -> collectValues(element, field, depth, values));
    } else if (depth < names.size()) {
      if (node.has(names.get(depth))) {
        collectValues(node.get(names.get(depth)), field, depth + 1, values);
      }
    } else if (isNumber(field) && node.isNumber()) {
      double number = node.numberValue().doubleValue();
      values.add(encodeNumber(Math.clamp(number, -Double.MAX_VALUE, Double.MAX_VALUE)));
    } else if (!isNumber(field) && (node.isString() || node.isBoolean())) {
      values.add(encodeString(node.asString()));
    }
  }
}
