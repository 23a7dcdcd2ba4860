package io.purgedb.model;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An admitted change. Copies with equal state that apply it get equal results. */
public sealed interface Mutation {
  /** Returns the UTF-8 document id. */
  byte[] id();

  /** Returns whether {@link #applyTo} needs the archives of {@code document}. */
  boolean needsFullHistory(Document document);

  Document applyTo(Document document);

  /** Adds covers and removes the leaves that they cover. */
  record AddCovers(byte[] id, Covers covers) implements Mutation {
    @Override
    public boolean needsFullHistory(Document document) {
      return covers.getExactCount() > 0 || document.covers().getExactCount() > 0;
    }

    @Override
    public Document applyTo(Document document) {
      return document.applyCovers(covers);
    }
  }

  /**
   * Adds a leaf and removes the leaves that are its ancestors.
   *
   * @param path the new revision, then its ancestors, down to the newest one that the tree holds
   * @param fenceNumber see {@link FenceHistory}
   */
  record AddLeaf(
      byte[] id, List<Revision> path, int epoch, Content content, int revsLimit, int fenceNumber)
      implements Mutation {
    /** The bounds of the number of edits between two changes of a leaf's archive. */
    private static final int MIN_ARCHIVE_INTERVAL = 4;

    private static final int MAX_ARCHIVE_INTERVAL = 32;

    public AddLeaf(byte[] id, List<Revision> path, int epoch, Content content, int revsLimit) {
      this(id, path, epoch, content, revsLimit, 0);
    }

    public AddLeaf withFenceNumber(int number) {
      return new AddLeaf(id, path, epoch, content, revsLimit, number);
    }

    @Override
    public boolean needsFullHistory(Document document) {
      if (path.size() == 1) {
        return false;
      }
      Leaf base = document.findLeaf(path.getLast());
      return base == null
          || isArchiveDue(
              base.recentHashes().length / 2 + path.size() - 1,
              base.archive(),
              document.version() + 1);
    }

    @Override
    public Document applyTo(Document document) {
      Revision oldest = path.getLast();
      Leaf base = document.findLeaf(oldest);
      long[] recentHashes;
      Archive archive = Archive.EMPTY;
      Leaf relative = base != null || path.size() == 1 ? base : document.findDescendant(oldest);
      if (base != null) {
        recentHashes = concatenate(toAncestorHashes(path), base.recentHashes());
        archive = base.archive();
      } else {
        recentHashes = toAncestorHashes(extendPath(relative));
      }
      long version = document.version() + 1;
      long stemVersion = document.stemVersion();
      if (isArchiveDue(recentHashes.length / 2, archive, version)) {
        long[] hashes = concatenate(recentHashes, archive.getLoadedHashes());
        // Only ancestors of the previous archive may go: their versions are below its version.
        int retainedLength = (int) Math.max(recentHashes.length, 2L * revsLimit);
        if (hashes.length > retainedLength) {
          hashes = Arrays.copyOf(hashes, retainedLength);
          stemVersion = Math.max(stemVersion, archive.version());
        }
        archive = Archive.create(version, hashes);
        recentHashes = new long[0];
      }
      List<Leaf> leaves = new ArrayList<>(document.leaves());
      leaves.removeIf(leaf -> leaf.revision().equals(oldest));
      FenceHistory fences =
          relative == null
              ? FenceHistory.EMPTY.createBranch(1, fenceNumber)
              : relative.fences().createBranch(oldest.generation() + 1, fenceNumber);
      leaves.add(new Leaf(path.getFirst(), epoch, version, recentHashes, archive, fences, content));
      return Document.create(document.key(), id, leaves, document.covers(), version, stemVersion);
    }

    /** Returns {@code path} with the ancestors that it shares with {@code sibling}. */
    private List<Revision> extendPath(@Nullable Leaf sibling) {
      if (sibling == null) {
        return path;
      }
      List<Revision> siblingPath = sibling.getPath(Integer.MAX_VALUE);
      List<Revision> extended = new ArrayList<>(path);
      extended.addAll(
          siblingPath.subList(siblingPath.indexOf(path.getLast()) + 1, siblingPath.size()));
      return extended;
    }

    private boolean isArchiveDue(int recentCount, Archive archive, long version) {
      int interval = Math.clamp(revsLimit, MIN_ARCHIVE_INTERVAL, MAX_ARCHIVE_INTERVAL);
      return recentCount >= interval && version - archive.version() >= interval;
    }

    private static long[] toAncestorHashes(List<Revision> path) {
      long[] hashes = new long[(path.size() - 1) * 2];
      for (int index = 1; index < path.size(); index++) {
        hashes[index * 2 - 2] = path.get(index).hashHigh();
        hashes[index * 2 - 1] = path.get(index).hashLow();
      }
      return hashes;
    }

    private static long[] concatenate(long[] first, long[] second) {
      long[] result = Arrays.copyOf(first, first.length + second.length);
      System.arraycopy(second, 0, result, first.length, second.length);
      return result;
    }
  }
}
