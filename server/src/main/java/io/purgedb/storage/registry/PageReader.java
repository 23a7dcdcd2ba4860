package io.purgedb.storage.registry;

import io.purgedb.runtime.io.FileHandle;
import java.io.IOException;
import java.nio.ByteBuffer;

/** Reads a range of a registry file, with or without waiting for the disk. */
public enum PageReader {
  BLOCKING,
  /** For an event loop. It throws unless the range is in the page cache. */
  CACHED;

  void readPages(FileHandle file, byte[] target, long offset) throws IOException {
    if (this == BLOCKING) {
      file.read(ByteBuffer.wrap(target), offset);
    } else if (!file.tryReadCached(target, target.length, offset)) {
      throw new IOException("offset " + offset + " is not in the page cache");
    }
  }
}
