package io.purgedb.model;

import java.util.ArrayList;
import java.util.List;

/**
 * A leaf of a revision tree with its content and the path of its ancestors.
 *
 * @param epoch inherited from the parent; a new root takes {@link Covers#getRootEpoch}
 * @param version the document version at which the leaf joined the tree; see {@link Document}
 * @param recentHashes two words for each recent ancestor, parent first
 * @param archive the ancestors before those of {@code recentHashes}
 * @param contentStamp identifies the proposal of a replicated revision, whose id does not determine
 *     its content; otherwise 0. Of two instances, a merge keeps the content with the higher stamp
 * @param exemptions sorted and distinct
 * @param fallbackStemVersion {@link #NOT_PENDING}, or the stem version that remains valid if this
 *     pending leaf is dropped. It differs between copies, so the digest excludes it
 */
public record Leaf(
    Revision revision,
    int epoch,
    long version,
    long[] recentHashes,
    Archive archive,
    Content content,
    long contentStamp,
    Lineage lineage,
    List<Exemption> exemptions,
    long fallbackStemVersion) {
  static final long NOT_PENDING = -1;

  /** Creates a leaf that precedes every selector order. */
  public Leaf(
      Revision revision,
      int epoch,
      long version,
      long[] recentHashes,
      Archive archive,
      Content content) {
    this(
        revision,
        epoch,
        version,
        recentHashes,
        archive,
        content,
        0,
        Lineage.LEGACY,
        List.of(),
        NOT_PENDING);
  }

  /** Returns whether the leaf violates a {@link RulePhase#BLOCKED} rule of its copy. */
  public boolean isPending() {
    return fallbackStemVersion != NOT_PENDING;
  }

  public boolean isDeleted() {
    return content.isDeleted();
  }

  public int getAncestorCount() {
    return recentHashes.length / 2 + archive.revisionCount();
  }

  public FenceHistory fences() {
    return lineage.legacyFields().fences();
  }

  /** Returns the generation at which the history starts. It needs no loaded archive. */
  int getOldestGeneration() {
    return revision.generation() - getAncestorCount();
  }

  Revision getOldestRevision() {
    return getAncestor(getAncestorCount());
  }

  /** Returns the distance of the revision with {@code keyedHash} under {@code id}, or -1. */
  int findDistance(byte[] id, Revision keyedHash) {
    int distance = revision.generation() - keyedHash.generation();
    return distance >= 0
            && distance <= getAncestorCount()
            && ExactCover.computeKeyedHash(id, getAncestor(distance)).equals(keyedHash)
        ? distance
        : -1;
  }

  /** Returns the ancestor at {@code distance}: 0 is the leaf itself and 1 is its parent. */
  public Revision getAncestor(int distance) {
    if (distance == 0) {
      return revision;
    }
    int offset = (distance - 1) * 2;
    long[] hashes = recentHashes;
    if (offset >= hashes.length) {
      offset -= hashes.length;
      hashes = archive.getLoadedHashes();
    }
    return new Revision(revision.generation() - distance, hashes[offset], hashes[offset + 1]);
  }

  /** Returns whether {@code candidate} is this leaf or one of its known ancestors. */
  public boolean contains(Revision candidate) {
    int distance = revision.generation() - candidate.generation();
    return distance >= 0
        && distance <= getAncestorCount()
        && getAncestor(distance).equals(candidate);
  }

  /**
   * As {@link #contains}, and true if the history does not reach the generation of {@code
   * candidate}.
   */
  boolean mayDescendFrom(Revision candidate) {
    return contains(candidate) || getOldestGeneration() > candidate.generation();
  }

  /** Returns this revision and its known ancestors, newest first, at most {@code maxCount}. */
  public List<Revision> getPath(int maxCount) {
    int count = Math.min(maxCount, getAncestorCount() + 1);
    List<Revision> path = new ArrayList<>(count);
    for (int distance = 0; distance < count; distance++) {
      path.add(getAncestor(distance));
    }
    return path;
  }

  /** Folds this leaf into {@code hash}. It needs no loaded archive. */
  public long mixInto(long hash) {
    long result = Hashing.mix(revision.mixInto(hash), version);
    result = Hashing.mix(result, Covers.toPosition(epoch, getAncestorCount()));
    // Data files hold digests, so a leaf without a stamp must keep its result.
    if (contentStamp != 0) {
      result = Hashing.mix(result, contentStamp);
    }
    result = lineage.mixInto(result);
    for (Exemption exemption : exemptions) {
      result = Hashing.mix(exemption.ruleId().mixInto(result), exemption.generation());
    }
    if (isPending()) {
      result = Hashing.mix(result, 1);
    }
    return fences().mixInto(Hashing.mix(Hashing.mix(result, archive.id()), archive.version()));
  }

  public Leaf withArchive(Archive newArchive) {
    return new Leaf(
        revision,
        epoch,
        version,
        recentHashes,
        newArchive,
        content,
        contentStamp,
        lineage,
        exemptions,
        fallbackStemVersion);
  }

  public Leaf withFences(FenceHistory newFences) {
    return withLineage(lineage.withLegacyFields(lineage.legacyFields().withFences(newFences)));
  }

  Leaf withUnseenFork() {
    return withLineage(lineage.withFork(lineage.fork().withUnseen(true)));
  }

  Leaf withLineage(Lineage newLineage) {
    return new Leaf(
        revision,
        epoch,
        version,
        recentHashes,
        archive,
        content,
        contentStamp,
        newLineage,
        exemptions,
        fallbackStemVersion);
  }

  public Leaf withExemptions(List<Exemption> newExemptions) {
    return new Leaf(
        revision,
        epoch,
        version,
        recentHashes,
        archive,
        content,
        contentStamp,
        lineage,
        newExemptions,
        fallbackStemVersion);
  }

  Leaf withFallbackStemVersion(long newStemVersion) {
    return new Leaf(
        revision,
        epoch,
        version,
        recentHashes,
        archive,
        content,
        contentStamp,
        lineage,
        exemptions,
        newStemVersion);
  }

  Leaf withVersion(long newVersion) {
    return new Leaf(
        revision,
        epoch,
        newVersion,
        recentHashes,
        archive,
        content,
        contentStamp,
        lineage,
        exemptions,
        fallbackStemVersion);
  }

  Leaf withContentOf(Leaf other) {
    return withContent(other.content, other.contentStamp);
  }

  public Leaf withContent(Content newContent, long newStamp) {
    return new Leaf(
        revision,
        epoch,
        version,
        recentHashes,
        archive,
        newContent,
        newStamp,
        lineage,
        exemptions,
        fallbackStemVersion);
  }

  /** Returns (epoch, generation) as one number that orders lexicographically. */
  long getPosition() {
    return Covers.toPosition(epoch, revision.generation());
  }
}
