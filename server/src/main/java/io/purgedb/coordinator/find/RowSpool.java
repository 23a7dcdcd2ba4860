package io.purgedb.coordinator.find;

import java.io.IOException;
import java.io.InputStream;

/** A temporary file that needs no erasure. It is written and then read once. Its methods block. */
public interface RowSpool {
  void appendBytes(byte[] bytes) throws IOException;

  InputStream openInput() throws IOException;
}
