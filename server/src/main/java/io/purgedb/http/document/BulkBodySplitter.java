package io.purgedb.http.document;

import io.purgedb.http.JsonScanner;
import io.purgedb.model.DatabaseException;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import java.util.ArrayList;
import java.util.List;

/**
 * Divides the array {@code docs} of a streamed body into groups of whole elements. It follows only
 * strings and nesting; the groups and the envelope are validated when they are parsed.
 */
final class BulkBodySplitter {
  private static final int MAX_ENVELOPE_BYTES = 64 << 10;
  private static final int GROUP_SIZE_BYTES = 2 << 20;
  private static final int MAX_ELEMENT_BYTES = 64 << 20;

  private final ByteArrayList envelope = new ByteArrayList();
  private final List<Integer> groupSizes = new ArrayList<>();
  private int firstGroupOffset;
  private int groupSizeBytes;
  private int elementSizeBytes;
  private int nameOffset = -1;
  private int depth;
  private boolean isInDocs;
  private boolean isInString;
  private boolean isEscaped;

  void scanBytes(byte[] bytes, int length) {
    for (int index = 0; index < length; index++) {
      scanByte(bytes[index]);
    }
    if (elementSizeBytes > MAX_ELEMENT_BYTES || envelope.size() > MAX_ENVELOPE_BYTES) {
      throw DatabaseException.createTooLarge(
          "An element of `docs` is limited to %d bytes, and the rest of the body to %d bytes."
              .formatted(MAX_ELEMENT_BYTES, MAX_ENVELOPE_BYTES));
    }
  }

  /** Returns the body without the elements of {@code docs}. */
  byte[] getEnvelope() {
    return envelope.toByteArray();
  }

  int getFirstGroupOffset() {
    return firstGroupOffset;
  }

  /** Returns the size in bytes of each group. One separator byte follows each in the body. */
  List<Integer> getGroupSizes() {
    return groupSizes;
  }

  private void scanByte(byte next) {
    boolean isStructural = !isInString;
    if (isInString) {
      isInString = isEscaped || next != '"';
      isEscaped = !isEscaped && next == '\\';
    } else if (next == '{' || next == '[') {
      depth++;
    } else if (next == '}' || next == ']') {
      depth--;
    } else {
      isInString = next == '"';
    }
    if (isInDocs && depth > 1) {
      countElementByte(isStructural && depth == 2 && next == ',');
      return;
    }
    envelope.add(next);
    if (isInDocs) {
      isInDocs = false;
      groupSizes.add(groupSizeBytes);
    } else if (isStructural && next == '"') {
      nameOffset = envelope.size() - 1;
    } else if (isStructural
        && next == '['
        && depth == 2
        && nameOffset >= 0
        && groupSizes.isEmpty()) {
      byte[] name = envelope.subList(nameOffset, envelope.size()).toByteArray();
      isInDocs = new JsonScanner(name).readString().equals("docs");
      firstGroupOffset = envelope.size();
      nameOffset = -1;
    }
  }

  private void countElementByte(boolean isSeparator) {
    elementSizeBytes = isSeparator ? 0 : elementSizeBytes + 1;
    if (isSeparator && groupSizeBytes >= GROUP_SIZE_BYTES) {
      groupSizes.add(groupSizeBytes);
      groupSizeBytes = 0;
    } else {
      groupSizeBytes++;
    }
  }
}
