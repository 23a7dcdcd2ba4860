package io.purgedb.index.analysis;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;

/**
 * The fields that a query names with one path.
 *
 * <p>The <em>scope</em> of a value is the longest path in the index's {@code fields} that leads to
 * it, or else its top-level member. The field hash of a term has the upper half of the hash of the
 * scope, the lower half of the hash of the value's path, and {@link #IS_BOOLEAN}. So a filter
 * recognizes every value below a scope, without a dictionary of paths.
 */
final class FieldFilter {
  /** Marks the word of a boolean, which only a query with a field matches. */
  static final long IS_BOOLEAN = 1;

  private static final long SCOPE_MASK = -1L << Integer.SIZE;

  private final int pathBits;

  /** The possible scopes of a value at the path itself. */
  final IntSet enclosingScopes = new IntOpenHashSet(2);

  /** The scopes at or below the path. */
  final IntSet containedScopes = new IntOpenHashSet(2);

  FieldFilter(String path, List<String> indexedPaths) {
    pathBits = (int) StringValueCursor.computeFieldHash(path);
    for (int end = path.indexOf('.'); end >= 0; end = path.indexOf('.', end + 1)) {
      enclosingScopes.add(computeScopeBits(path.substring(0, end)));
    }
    containedScopes.add(computeScopeBits(path));
    for (String indexedPath : indexedPaths) {
      if (isAtOrBelow(indexedPath, path)) {
        containedScopes.add(computeScopeBits(indexedPath));
      }
    }
  }

  static boolean isAtOrBelow(String path, String ancestor) {
    return path.startsWith(ancestor)
        && (path.length() == ancestor.length() || path.charAt(ancestor.length()) == '.');
  }

  static long combineHashes(long scopeHash, long pathHash) {
    return (scopeHash & SCOPE_MASK) | (pathHash & ~SCOPE_MASK & ~IS_BOOLEAN);
  }

  private static int computeScopeBits(String path) {
    return (int) (StringValueCursor.computeFieldHash(path) >>> Integer.SIZE);
  }

  boolean matchesField(long fieldHash) {
    int scopeBits = (int) (fieldHash >>> Integer.SIZE);
    return containedScopes.contains(scopeBits)
        || ((int) (fieldHash & ~IS_BOOLEAN) == pathBits && enclosingScopes.contains(scopeBits));
  }
}
