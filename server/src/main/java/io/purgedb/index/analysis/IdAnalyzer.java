package io.purgedb.index.analysis;

import io.purgedb.model.Document;
import io.purgedb.model.Leaf;
import io.purgedb.storage.ShardStore;

/** Gives each undeleted document one term: a namespace byte, then the UTF-8 id. */
public final class IdAnalyzer implements Analyzer {
  public static final IdAnalyzer INSTANCE = new IdAnalyzer();

  private IdAnalyzer() {}

  public static byte getNamespace(boolean isLocal) {
    return (byte) (isLocal ? 1 : 0);
  }

  @Override
  public boolean analyze(Document document, TermList terms) {
    Leaf winner = document.getWinner();
    if (winner == null || winner.isDeleted()) {
      return false;
    }
    appendTerm(document.isLocal(), document.id(), terms);
    return true;
  }

  static void appendTerm(boolean isLocal, byte[] id, TermList terms) {
    int offset = terms.content.size;
    terms.content.appendVarLong(getNamespace(isLocal));
    terms.content.append(id, 0, id.length);
    terms.addExternal(offset);
  }

  @Override
  public boolean acceptsFlags(int flags) {
    return (flags & (ShardStore.HAS_LEAVES | ShardStore.IS_DELETED)) == ShardStore.HAS_LEAVES;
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
