package io.purgedb.model;

/**
 * An ancestor that was a leaf after the purges above it, so that none of its descendants precedes
 * their revisions. It remains valid if the ancestor is stemmed.
 *
 * @param purgeDigest identifies those purges; see {@link StemmedAncestors}
 */
public record SparedAncestor(int generation, long purgeDigest) {
  static final SparedAncestor NONE = new SparedAncestor(Integer.MAX_VALUE, 0);
}
