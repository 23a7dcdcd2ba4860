package io.purgedb.http;

/** Follows the strings and containers of JSON byte by byte, without validating it. */
public final class JsonNesting {
  private int depth;
  private boolean isInString;
  private boolean isEscaped;

  public void addByte(byte next) {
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
  }

  /** Returns the number of open arrays and objects. */
  public int getDepth() {
    return depth;
  }

  public boolean isInString() {
    return isInString;
  }
}
