package io.purgedb.model;

import org.jspecify.annotations.Nullable;

/** Lets the simulator predict the revision of an edit whose response may never arrive. */
public final class RevisionHashes {
  private RevisionHashes() {}

  public static Revision computeRevision(
      DocumentKey key, int epoch, @Nullable Revision parent, Content content, int counter) {
    return Revision.compute(key, epoch, parent, content, counter);
  }
}
