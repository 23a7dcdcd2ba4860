package io.purgedb.coordinator.find;

import java.io.IOException;
import java.io.InputStream;

/** A temporary file that needs no erasure. Its methods block. */
public interface RowSpool {
  /** Returns the offset of {@code bytes}. Must not follow {@link #openInput}. */
  long appendBytes(byte[] bytes) throws IOException;

  byte[] readBytes(long offset, int length) throws IOException;

  InputStream openInput() throws IOException;
}
