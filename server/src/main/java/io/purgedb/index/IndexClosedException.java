package io.purgedb.index;

import java.io.IOException;

/** Ends the pending work of an index that was closed, dropped or replaced by a rebuild. */
final class IndexClosedException extends IOException {
  private static final long serialVersionUID = 1L;

  IndexClosedException() {
    super("the index was closed");
  }
}
