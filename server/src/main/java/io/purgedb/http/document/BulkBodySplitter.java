package io.purgedb.http.document;

import io.purgedb.http.JsonScanner;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.JsonTokenizer;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import java.util.ArrayList;
import java.util.List;

/**
 * Divides the array {@code docs} of a streamed body into groups of whole elements. It follows only
 * strings and nesting; the groups and the envelope are validated when they are parsed.
 */
final class BulkBodySplitter {
  /**
   * Consecutive elements, which one separator byte follows in the body.
   *
   * @param isOversized whether the group is a single element above {@link #MAX_ELEMENT_BYTES}
   */
  record Group(int sizeBytes, boolean isOversized) {}

  static final int MAX_ELEMENT_BYTES = 64 << 20;

  private static final int MAX_ENVELOPE_BYTES = 64 << 10;
  private static final int GROUP_SIZE_BYTES = 2 << 20;

  private final ByteArrayList envelope = new ByteArrayList();
  private final List<Group> groups = new ArrayList<>();
  private final JsonTokenizer tokenizer = new JsonTokenizer();
  private int firstGroupOffset;
  private int groupSizeBytes;
  private int elementSizeBytes;
  private int nameOffset = -1;
  private boolean isInDocs;

  void scanBytes(byte[] bytes, int length) {
    for (int offset = 0; offset < length; ) {
      boolean isStructural = !tokenizer.isInString();
      int endOffset = tokenizer.readToken(bytes, offset, length);
      addToken(bytes, offset, endOffset - offset, isStructural);
      offset = endOffset;
    }
    if (envelope.size() > MAX_ENVELOPE_BYTES) {
      throw DatabaseException.createTooLarge(
          "The body outside `docs` exceeds the limit of " + MAX_ENVELOPE_BYTES + " bytes.");
    }
  }

  /** Returns the body without the elements of {@code docs}. */
  byte[] getEnvelope() {
    return envelope.toByteArray();
  }

  int getFirstGroupOffset() {
    return firstGroupOffset;
  }

  List<Group> getGroups() {
    return groups;
  }

  /** {@code isStructural} is false for the continuation of a string. */
  private void addToken(byte[] bytes, int offset, int sizeBytes, boolean isStructural) {
    byte next = bytes[offset];
    int depth = tokenizer.getDepth();
    if (isInDocs && depth > 1) {
      countElementBytes(sizeBytes, isStructural && depth == 2 && next == ',');
      return;
    }
    envelope.addElements(envelope.size(), bytes, offset, sizeBytes);
    if (isInDocs) {
      isInDocs = false;
      finishGroup();
    } else if (isStructural && next == '"') {
      nameOffset = envelope.size() - sizeBytes;
    } else if (isStructural && next == '[' && depth == 2 && nameOffset >= 0 && groups.isEmpty()) {
      byte[] name = envelope.subList(nameOffset, envelope.size()).toByteArray();
      isInDocs = new JsonScanner(name).readString().equals("docs");
      firstGroupOffset = envelope.size();
      nameOffset = -1;
    }
  }

  private void countElementBytes(int sizeBytes, boolean isSeparator) {
    if (isSeparator && groupSizeBytes >= GROUP_SIZE_BYTES) {
      finishGroup();
    } else {
      groupSizeBytes += sizeBytes;
    }
    elementSizeBytes = isSeparator ? 0 : elementSizeBytes + sizeBytes;
  }

  private void finishGroup() {
    if (elementSizeBytes <= MAX_ELEMENT_BYTES) {
      groups.add(new Group(groupSizeBytes, false));
    } else {
      if (groupSizeBytes > elementSizeBytes) {
        groups.add(new Group(groupSizeBytes - elementSizeBytes - 1, false));
      }
      groups.add(new Group(elementSizeBytes, true));
    }
    groupSizeBytes = 0;
  }
}
