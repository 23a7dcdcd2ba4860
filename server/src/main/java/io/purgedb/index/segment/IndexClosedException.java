package io.purgedb.index.segment;

import java.io.IOException;

/** Ends the pending work of an index that was closed, dropped or replaced by a rebuild. */
public final class IndexClosedException extends IOException {
  private static final long serialVersionUID = 1L;

  public IndexClosedException() {
    super("the index was closed");
  }
}
