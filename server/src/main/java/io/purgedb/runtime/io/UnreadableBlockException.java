package io.purgedb.runtime.io;

import java.io.IOException;
import java.nio.file.Path;

/** A working device cannot read one block, which {@link BadBlocks} may not mask now. */
public final class UnreadableBlockException extends IOException {
  private static final long serialVersionUID = 1L;

  UnreadableBlockException(Path path, long offset) {
    super("cannot read offset " + offset + " of " + path);
  }
}
