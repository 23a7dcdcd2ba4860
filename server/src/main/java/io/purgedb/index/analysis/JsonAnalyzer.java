package io.purgedb.index.analysis;

import io.purgedb.model.Document;
import io.purgedb.model.Leaf;
import io.purgedb.selector.Collation;
import io.purgedb.selector.FieldPath;
import io.purgedb.selector.Selector;
import io.purgedb.selector.SortKeys;
import io.purgedb.storage.ShardStore;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * The analyzer of a JSON index. A document that has the first field gets one <em>entry</em>: the
 * {@link SortKeys} of all fields, truncated to {@link #MAX_KEY_BYTES}, then the UTF-8 id. Its term
 * has the layout of the id-order index, with the entry in place of the id.
 */
public final class JsonAnalyzer implements Analyzer {
  public static final int MAX_KEY_BYTES = SortKeys.MAX_KEY_BYTES;

  /** The {@link Collation#getSortKeyVersion} of release 0.1.0. */
  private static final long FIRST_SORT_KEY_VERSION = 0x4F_9990_0000L;

  private final List<FieldPath> paths;
  private final Set<String> memberNames;

  /** Without {@code fields}, an entry is the id, as in the id-order index. */
  public JsonAnalyzer(List<String> fields) {
    paths = fields.stream().map(FieldPath::parse).toList();
    memberNames = paths.stream().map(path -> path.names().getFirst()).collect(Collectors.toSet());
  }

  /** Returns the leaf that a query tests, or null for a deleted, local or design document. */
  public static @Nullable Leaf findQueriedWinner(Document document) {
    Leaf winner = document.getWinner();
    return winner == null
            || winner.isDeleted()
            || document.isLocal()
            || Document.isDesignId(document.id())
        ? null
        : winner;
  }

  /** Returns the entry of {@code document}, or null if the index excludes it. */
  public byte @Nullable [] computeEntry(Document document) {
    Leaf winner = findQueriedWinner(document);
    if (winner == null) {
      return null;
    }
    if (paths.isEmpty()) {
      return document.id();
    }
    JsonNode tree = Selector.createTree(document, winner, memberNames);
    if (paths.getFirst().findValue(tree) == null) {
      return null;
    }
    ByteArrayOutputStream key = new ByteArrayOutputStream();
    paths.forEach(path -> SortKeys.appendKey(key, path, path.findValue(tree)));
    int keyLength = Math.min(key.size(), MAX_KEY_BYTES);
    byte[] entry = Arrays.copyOf(key.toByteArray(), keyLength + document.id().length);
    System.arraycopy(document.id(), 0, entry, keyLength, document.id().length);
    return entry;
  }

  @Override
  public boolean analyze(Document document, TermList terms) {
    byte[] entry = computeEntry(document);
    if (entry != null) {
      IdAnalyzer.appendTerm(false, entry, terms);
    }
    return entry != null;
  }

  @Override
  public boolean acceptsFlags(int flags) {
    return IdAnalyzer.INSTANCE.acceptsFlags(flags) && (flags & ShardStore.IS_LOCAL) == 0;
  }

  @Override
  public boolean dependsOnContent() {
    return true;
  }

  @Override
  public boolean isOrderedByTerm() {
    return true;
  }

  @Override
  public long getTermVersion() {
    return Collation.getSortKeyVersion() - FIRST_SORT_KEY_VERSION;
  }

  @Override
  public int getSuffixLength() {
    return 0;
  }
}
