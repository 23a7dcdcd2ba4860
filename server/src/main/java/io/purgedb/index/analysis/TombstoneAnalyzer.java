package io.purgedb.index.analysis;

import io.purgedb.model.Document;
import io.purgedb.model.Leaf;
import io.purgedb.storage.ShardStore;

/** Gives each deleted document the term that {@link IdAnalyzer} gives an undeleted one. */
public final class TombstoneAnalyzer implements Analyzer {
  public static final TombstoneAnalyzer INSTANCE = new TombstoneAnalyzer();

  private static final int REQUIRED_FLAGS = ShardStore.HAS_LEAVES | ShardStore.IS_DELETED;

  private TombstoneAnalyzer() {}

  @Override
  public boolean analyze(Document document, TermList terms) {
    Leaf winner = document.getWinner();
    if (winner == null || !winner.isDeleted() || document.isLocal()) {
      return false;
    }
    IdAnalyzer.appendTerm(false, document.id(), terms);
    return true;
  }

  @Override
  public boolean acceptsFlags(int flags) {
    return (flags & (REQUIRED_FLAGS | ShardStore.IS_LOCAL)) == REQUIRED_FLAGS;
  }

  @Override
  public boolean dependsOnContent() {
    return false;
  }

  @Override
  public boolean isOrderedByTerm() {
    return true;
  }

  @Override
  public int getSuffixLength() {
    return 0;
  }
}
