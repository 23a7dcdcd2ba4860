package io.purgedb.http;

import io.purgedb.model.DatabaseException;
import io.purgedb.model.Revision;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;

/**
 * Writes JSON into a byte array and inserts the commas. Unlike a general-purpose generator, it
 * copies stored UTF-8 ids and bodies without decoding them. It does not check the nesting. Not
 * thread-safe.
 */
public final class JsonWriter {
  private static final int MAX_RETAINED_BYTES = 4 << 10;
  private static final byte[] HEX_DIGITS = "0123456789abcdef".getBytes(StandardCharsets.US_ASCII);

  private byte[] bytes;
  private int size;
  private long takenBytes;
  private boolean needsComma;

  public JsonWriter() {
    this(128);
  }

  public JsonWriter(int initialCapacityBytes) {
    bytes = new byte[initialCapacityBytes];
  }

  public JsonWriter beginObject() {
    return beginContainer('{');
  }

  public JsonWriter endObject() {
    return endContainer('}');
  }

  public JsonWriter beginArray() {
    return beginContainer('[');
  }

  public JsonWriter endArray() {
    return endContainer(']');
  }

  public JsonWriter writeName(String name) {
    return writeString(name).endName();
  }

  public JsonWriter writeName(byte[] utf8) {
    return writeString(utf8).endName();
  }

  public JsonWriter writeString(String text) {
    for (int index = 0; index < text.length(); index++) {
      char next = text.charAt(index);
      if (next > Byte.MAX_VALUE || needsEscape((byte) next)) {
        return writeString(text.getBytes(StandardCharsets.UTF_8));
      }
    }
    return beginContainer('"').appendAscii(text).endContainer('"');
  }

  /** Writes valid UTF-8, such as a document id, as a string. */
  public JsonWriter writeString(byte[] utf8) {
    beginContainer('"');
    int runStart = 0;
    for (int index = 0; index < utf8.length; index++) {
      byte next = utf8[index];
      if (needsEscape(next)) {
        append(utf8, runStart, index);
        runStart = index + 1;
        append('\\');
        if (next >= ' ') {
          append(next);
        } else {
          append('u');
          appendHex(next, 4);
        }
      }
    }
    append(utf8, runStart, utf8.length);
    return endContainer('"');
  }

  /** Writes a string that is known to need no escaping, such as a change token. */
  public JsonWriter writeSafeString(byte[] ascii) {
    beginContainer('"').append(ascii, 0, ascii.length);
    return endContainer('"');
  }

  public JsonWriter writeRevision(Revision revision) {
    beginContainer('"').appendAscii(Integer.toString(revision.generation()));
    append('-');
    appendHex(revision.hashHigh(), 16);
    appendHex(revision.hashLow(), 16);
    return endContainer('"');
  }

  public JsonWriter writeRevisions(List<Revision> revisions) {
    beginArray();
    revisions.forEach(this::writeRevision);
    return endArray();
  }

  public JsonWriter writeNumber(long value) {
    return writeLiteral(Long.toString(value));
  }

  public JsonWriter writeBoolean(boolean value) {
    return writeLiteral(Boolean.toString(value));
  }

  public JsonWriter writeNull() {
    return writeLiteral("null");
  }

  /** Writes a valid JSON value, such as the result of {@link Json#serialize}. */
  public JsonWriter writeRawValue(byte[] json) {
    return writeRaw(json, 0, json.length);
  }

  /** Writes the members of {@code object}, which has the form of a stored document body. */
  public JsonWriter writeMembers(byte[] object) {
    return object.length > 2 ? writeRaw(object, 1, object.length - 1) : this;
  }

  /** Writes the members {@code error} and {@code reason}. */
  public JsonWriter writeErrorMembers(DatabaseException error) {
    writeName("error").writeString(error.getError());
    return writeName("reason").writeString(error.getReason());
  }

  /**
   * Writes a line feed after a top-level value or a container's last value; no comma precedes the
   * next value.
   */
  public JsonWriter endLine() {
    append('\n');
    return endValue();
  }

  /** Starts a new line for the next element or member, after the comma that precedes it. */
  public JsonWriter beginLine() {
    appendSeparator();
    return endLine();
  }

  /** Ends a top-level value; no comma precedes the next value. */
  public JsonWriter endValue() {
    needsComma = false;
    return this;
  }

  public int getSizeBytes() {
    return size;
  }

  /** Includes the bytes that {@link #takeBytes} has removed. */
  public long getWrittenBytes() {
    return takenBytes + size;
  }

  /** Removes and returns the bytes written so far. Later writes continue the same JSON text. */
  public byte[] takeBytes() {
    takenBytes += size;
    byte[] result = Arrays.copyOf(bytes, size);
    if (bytes.length > MAX_RETAINED_BYTES) {
      // A stream that waits for its client must not retain the array of its largest batch.
      bytes = new byte[MAX_RETAINED_BYTES];
    }
    size = 0;
    return result;
  }

  /** Discards the bytes written so far, and starts a new JSON text. */
  JsonWriter clear() {
    size = 0;
    return endValue();
  }

  /** Returns the internal array, whose first {@link #getSizeBytes} bytes are valid. */
  byte[] getArray() {
    return bytes;
  }

  private static boolean needsEscape(byte next) {
    return next == '"' || next == '\\' || (next >= 0 && next < ' ');
  }

  private JsonWriter endName() {
    append(':');
    return endValue();
  }

  private JsonWriter writeRaw(byte[] json, int start, int end) {
    appendSeparator();
    append(json, start, end);
    needsComma = true;
    return this;
  }

  private JsonWriter writeLiteral(String literal) {
    appendSeparator();
    appendAscii(literal);
    needsComma = true;
    return this;
  }

  private JsonWriter beginContainer(char delimiter) {
    appendSeparator();
    append(delimiter);
    needsComma = false;
    return this;
  }

  private JsonWriter endContainer(char delimiter) {
    append(delimiter);
    needsComma = true;
    return this;
  }

  private void appendSeparator() {
    if (needsComma) {
      append(',');
    }
  }

  private void appendHex(long value, int digitCount) {
    ensureCapacity(digitCount);
    for (int index = 0; index < digitCount; index++) {
      bytes[size + index] = HEX_DIGITS[(int) (value >>> (4 * (digitCount - 1 - index))) & 0xF];
    }
    size += digitCount;
  }

  /** Appends bytes that are not JSON, such as those of a response head. */
  JsonWriter appendBytes(byte[] source) {
    append(source, 0, source.length);
    return this;
  }

  /** Appends the low byte of each character. */
  JsonWriter appendAscii(String text) {
    ensureCapacity(text.length());
    for (int index = 0; index < text.length(); index++) {
      bytes[size++] = (byte) text.charAt(index);
    }
    return this;
  }

  private void append(int value) {
    ensureCapacity(1);
    bytes[size++] = (byte) value;
  }

  private void append(byte[] source, int start, int end) {
    ensureCapacity(end - start);
    System.arraycopy(source, start, bytes, size, end - start);
    size += end - start;
  }

  private void ensureCapacity(int byteCount) {
    if (byteCount > bytes.length - size) {
      // With the margin, the delimiters after a large value need no further copy.

      bytes =
          Arrays.copyOf(
              bytes, Math.max(Math.addExact(size, byteCount + byteCount / 16), bytes.length * 2));
    }
  }
}
