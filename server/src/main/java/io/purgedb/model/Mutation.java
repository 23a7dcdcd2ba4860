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
      Document next = document.applyCovers(covers);
      if (next.covers().equals(document.covers())
          || covers.exactCovers().stream().noneMatch(ExactCover::isProvisional)) {
        return next;
      }
      // A copy that drops the unknown revision lacks its parent, which must not count as stemmed.
      List<Leaf> leaves = new ArrayList<>(next.leaves());
      leaves.replaceAll(leaf -> leaf.withVersion(next.version()));
      return next.withLeaves(leaves);
    }
  }

  /**
   * Adds a leaf and removes the leaves that are its ancestors.
   *
   * @param path the new revision, then its ancestors, down to the newest one that the tree holds,
   *     or further if they extend its history
   * @param contentStamp see {@link Leaf}
   * @param exemptions all those of the new leaf, inherited ones included
   * @param treeMarker the one of the {@link TreeMarkers} that the leaf gets if it inherits no root
   *     hash, {@link #STEMMED_ROOT_MARKER}, or 0 below feature level 7
   */
  record AddLeaf(
      byte[] id,
      List<Revision> path,
      int epoch,
      Content content,
      int revsLimit,
      long contentStamp,
      List<Exemption> exemptions,
      int treeMarker)
      implements Mutation {
    /** Stands for the marker of the root if the write stems the history, and otherwise for none. */
    static final int STEMMED_ROOT_MARKER = -1;

    /** The bounds of the number of edits between two changes of a leaf's archive. */
    private static final int MIN_ARCHIVE_INTERVAL = 4;

    private static final int MAX_ARCHIVE_INTERVAL = 32;

    public AddLeaf(byte[] id, List<Revision> path, int epoch, Content content, int revsLimit) {
      this(id, path, epoch, content, revsLimit, 0, List.of(), 0);
    }

    /** Only a write with {@code new_edits=false} gets a content stamp. */
    public boolean isReplicated() {
      return contentStamp != 0;
    }

    public AddLeaf withContentStamp(long stamp) {
      return new AddLeaf(id, path, epoch, content, revsLimit, stamp, exemptions, treeMarker);
    }

    public AddLeaf withContent(Content newContent) {
      return new AddLeaf(
          id, path, epoch, newContent, revsLimit, contentStamp, exemptions, treeMarker);
    }

    public AddLeaf withExemptions(List<Exemption> newExemptions) {
      return new AddLeaf(
          id, path, epoch, content, revsLimit, contentStamp, newExemptions, treeMarker);
    }

    public AddLeaf withTreeMarker(int marker) {
      return new AddLeaf(id, path, epoch, content, revsLimit, contentStamp, exemptions, marker);
    }

    @Override
    public boolean needsFullHistory(Document document) {
      if (path.size() == 1) {
        return false;
      }
      Leaf base = document.findLeaf(path.getLast());
      return base == null
          || path.size() > 2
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
      if (base != null) {
        recentHashes = concatenate(toAncestorHashes(path), base.recentHashes());
        archive = base.archive();
      } else {
        recentHashes =
            toAncestorHashes(extendPath(path.size() == 1 ? null : document.findDescendant(oldest)));
      }
      Junction junction = findJunction(document);
      Lineage lineage = computeLineage(document, junction);
      if (treeMarker > 0 && lineage.rootHash() == 0) {
        lineage = lineage.withRootHash(treeMarker);
      }
      long version = document.version() + 1;
      long stemVersion = document.stemVersion();
      if (isArchiveDue(recentHashes.length / 2, archive, version)) {
        long[] hashes = concatenate(recentHashes, archive.getLoadedHashes());
        // Only ancestors of the previous archive may go: their versions are below its version.
        long retainedLength = Math.max(recentHashes.length, 2L * revsLimit);
        if (hashes.length > retainedLength) {
          if (treeMarker == STEMMED_ROOT_MARKER && lineage.rootHash() == 0) {
            Revision root = listAncestors(hashes, hashes.length - 2).getFirst();
            lineage = lineage.withRootHash(TreeMarkers.hashStemmedRoot(id, root));
          }
          if (document.leaves().size() > 1 || !document.covers().isEmpty()) {
            List<Revision> stemmed = listAncestors(hashes, (int) retainedLength);
            lineage =
                lineage.withSamples(
                    lineage
                        .samples()
                        .addAncestors(
                            stemmed,
                            selectShared(document, stemmed),
                            revsLimit,
                            document.covers().getExactCount()));
          }
          hashes = Arrays.copyOf(hashes, (int) retainedLength);
          stemVersion = Math.max(stemVersion, archive.version());
        }
        archive = Archive.create(version, hashes);
        recentHashes = new long[0];
      }
      List<Leaf> leaves = new ArrayList<>(document.leaves());
      leaves.removeIf(this::replacesLeaf);
      Leaf added =
          new Leaf(
              path.getFirst(),
              epoch,
              version,
              recentHashes,
              archive,
              content,
              contentStamp,
              lineage,
              exemptions,
              Leaf.NOT_PENDING);
      if (junction == null) {
        leaves.replaceAll(leaf -> AncestryBound.markUnseenFork(leaf, added));
      }
      leaves.add(added);
      return Document.create(document.key(), id, leaves, document.covers(), version, stemVersion);
    }

    /** Returns whether {@code path} names {@code leaf}. */
    boolean replacesLeaf(Leaf leaf) {
      return leaf.revision().equals(path.getLast()) || leaf.revision().findIndex(path) >= 0;
    }

    /** The newest revision of {@code path} that the tree holds, and a leaf that has it. */
    private record Junction(Revision revision, Leaf leaf) {}

    private @Nullable Junction findJunction(Document document) {
      for (Revision revision : path) {
        Leaf leaf = document.findLeaf(revision);
        if (leaf == null && !revision.equals(path.getFirst())) {
          leaf = document.findDescendant(revision);
        }
        if (leaf != null) {
          return new Junction(revision, leaf);
        }
      }
      return null;
    }

    private Lineage computeLineage(Document document, @Nullable Junction junction) {
      if (junction == null) {
        return Lineage.OWN
            .withFork(AncestryBound.computeRootFork(document, this))
            .withRootHash(isReplicated() ? Timelines.hashRoot(id, path.getLast()) : 0);
      }
      Leaf leaf = junction.leaf();
      return leaf.lineage()
          .withFork(AncestryBound.computeBranchFork(document, this, leaf, junction.revision()))
          .withLegacyFields(LegacyLeafFields.computeForBranch(this, leaf, junction.revision()));
    }

    /** Returns the new leaf's ancestors from {@code startOffset} of their {@code hashes} on. */
    private List<Revision> listAncestors(long[] hashes, int startOffset) {
      List<Revision> ancestors = new ArrayList<>();
      for (int offset = startOffset; offset < hashes.length; offset += 2) {
        int generation = path.getFirst().generation() - 1 - offset / 2;
        ancestors.add(new Revision(generation, hashes[offset], hashes[offset + 1]));
      }
      return ancestors;
    }

    /**
     * Returns the {@code ancestors} that are covered, or that a purge of another leaf would cover.
     */
    private List<Revision> selectShared(Document document, List<Revision> ancestors) {
      List<Leaf> others = document.leaves().stream().filter(leaf -> !replacesLeaf(leaf)).toList();
      return ancestors.stream()
          .filter(
              ancestor ->
                  document.covers().coversExactly(id, ancestor)
                      || others.stream().anyMatch(leaf -> leaf.contains(ancestor)))
          .toList();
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
