package io.purgedb.model;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decides what a client's edit does to a document. */
public final class EditRules {
  /** Bounds the work of a merge, which is quadratic in the number of leaves. */
  public static final int MAX_LEAF_COUNT = 1000;

  /** Bounds the record of one document, which holds the bodies of all its leaves. */
  public static final int MAX_TOTAL_CONTENT_BYTES = 24 << 20;

  /**
   * A state with its histories is transferred in one message of at most 1 GiB, which must also hold
   * the merge of three diverged copies.
   */
  private static final long MAX_STATE_BYTES = 256 << 20;

  /** No client reads the history of a {@code _local} document, such as a checkpoint. */
  private static final int LOCAL_REVS_LIMIT = 1;

  private EditRules() {}

  /** Returns whether {@link #evaluate} may need the document's archives for {@code edit}. */
  public static boolean needsFullHistory(Edit edit) {
    return edit instanceof Edit.Replicate || edit instanceof Edit.Purge;
  }

  /**
   * Returns the verdict at feature level 7. Only its mutation depends on the level, and must not be
   * sent to another node.
   */
  public static Verdict evaluate(Document document, Edit edit, int revsLimit) {
    return evaluate(document, edit, revsLimit, true);
  }

  public static Verdict evaluate(Document document, Edit edit, int revsLimit, boolean hasLevel7) {
    Verdict verdict =
        switch (edit) {
          case Edit.Update update ->
              evaluateUpdate(document, update, document.isLocal() ? LOCAL_REVS_LIMIT : revsLimit);
          case Edit.Replicate replicate ->
              limitStateSize(document, evaluateReplicate(document, replicate, revsLimit));
          case Edit.Purge purge -> PurgeRules.evaluatePurge(document, purge, hasLevel7);
          case Edit.PurgeAll purge -> PurgeRules.evaluatePurgeAll(document, purge, hasLevel7);
        };
    return hasLevel7
            && !document.isLocal()
            && verdict instanceof Verdict.Admitted(Mutation.AddLeaf write, EditResult result)
        ? new Verdict.Admitted(
            write.withTreeMarker(
                edit instanceof Edit.Update update && update.creationHash() != 0
                    ? update.creationHash()
                    : Mutation.AddLeaf.STEMMED_ROOT_MARKER),
            result)
        : verdict;
  }

  /**
   * Returns the revision that an earlier attempt of {@code update} stored in {@code document}, or
   * null. A create counts only if it extends the state that {@code removalDigest} names and was not
   * deleted since, because an older create may have had the same content. Needs full history.
   */
  public static @Nullable Revision findStoredRevision(
      Document document, Edit.Update update, long removalDigest) {
    Revision parent = update.parent();
    for (Leaf leaf : document.leaves()) {
      // A create may have made a root or extended a tombstone, and may have been updated since.
      int maxDistance = leaf.getAncestorCount();
      int firstDistance =
          parent == null ? 0 : leaf.revision().generation() - parent.generation() - 1;
      int lastDistance = parent == null ? maxDistance : Math.min(firstDistance, maxDistance);
      for (int distance = Math.max(firstDistance, 0); distance <= lastDistance; distance++) {
        Revision base = parent;
        if (parent == null && distance < maxDistance) {
          base = leaf.getAncestor(distance + 1);
        }
        Revision revision = computeRevision(document, leaf.epoch(), base, update);
        if (leaf.getAncestor(distance).equals(revision)
            && (parent != null
                || ((distance == 0 || !leaf.isDeleted())
                    && document.computeRemovalDigest(base) == removalDigest))) {
          return revision;
        }
      }
    }
    return null;
  }

  private static Verdict evaluateUpdate(Document document, Edit.Update update, int revsLimit) {
    Revision named = update.parent();
    Leaf parent = named != null ? document.findLeaf(named) : document.getWinner();
    if (named != null ? parent == null : parent != null && !parent.isDeleted()) {
      return new Verdict.Refused(DatabaseException.createConflict());
    }
    if (parent != null && parent.revision().generation() >= Revision.MAX_GENERATION) {
      return new Verdict.Refused(
          DatabaseException.createBadRequest(
              "The revision has the highest generation, %d, and can only be purged."
                  .formatted(Revision.MAX_GENERATION)));
    }
    int epoch = parent != null ? parent.epoch() : document.covers().getRootEpoch();
    Revision parentRevision = parent != null ? parent.revision() : null;
    Revision revision = computeRevision(document, epoch, parentRevision, update);
    if (document.covers().covers(update.id(), epoch, revision)) {
      return createPurgedRefusal();
    }
    if (document.findLeaf(revision) != null) {
      return new Verdict.Refused(DatabaseException.createConflict());
    }
    List<Revision> path =
        parentRevision != null ? List.of(revision, parentRevision) : List.of(revision);
    return admitLeaf(
        document, new Mutation.AddLeaf(update.id(), path, epoch, update.content(), revsLimit));
  }

  private static Revision computeRevision(
      Document document, int epoch, @Nullable Revision parent, Edit.Update update) {
    if (parent != null) {
      return Revision.compute(document.key(), epoch, parent, update.content(), 0);
    }
    // A local document is not replicated, and clients see its generation as a write count.
    int generation =
        Document.isLocalId(update.id()) ? 1 : AncestryBound.computeRootGeneration(document);
    return computeRoot(document, update.id(), epoch, generation, update.content());
  }

  /** Returns an uncovered revision for a new root of the document {@code id}. */
  static Revision computeRoot(
      Document document, byte[] id, int epoch, int generation, Content content) {
    int counter = 0;
    Revision root;
    do {
      root =
          Revision.compute(document.key(), epoch, null, content, counter++)
              .withGeneration(generation);
    } while (document.covers().coversExactly(id, root));
    return root;
  }

  /** Only a replicated revision adds more than one ancestor. */
  private static Verdict limitStateSize(Document document, Verdict verdict) {
    return verdict instanceof Verdict.Admitted
            && DocumentSizes.estimateEncodedBytes(document) > MAX_STATE_BYTES
        ? new Verdict.Refused(
            new DatabaseException(
                413,
                "document_too_large",
                "The document's histories and purged revisions exceed %d bytes; purge the whole document."
                    .formatted(MAX_STATE_BYTES)))
        : verdict;
  }

  private static Verdict evaluateReplicate(Document document, Edit.Replicate edit, int revsLimit) {
    List<Revision> path = edit.path();
    Covers covers = document.covers();
    int newCount = 0;
    Leaf attachedLeaf = null;
    while (newCount < path.size()
        && (attachedLeaf = document.findDescendant(path.get(newCount))) == null) {
      newCount++;
    }
    if (newCount == 0 && attachedLeaf != null) {
      return evaluateStoredRevision(document, attachedLeaf, path, revsLimit);
    }
    // If the history attaches to no tree, a sample may prove the stemmed revision that it extends.
    Leaf relatedLeaf = attachedLeaf;
    int baseIndex = newCount;
    for (Leaf leaf : attachedLeaf == null ? document.leaves() : List.<Leaf>of()) {
      int sampleIndex = leaf.lineage().samples().findFirstIndex(path);
      if (sampleIndex < baseIndex) {
        relatedLeaf = leaf;
        baseIndex = sampleIndex;
      }
    }
    int epoch = relatedLeaf != null ? relatedLeaf.epoch() : 0;
    boolean hasPurgedBase =
        attachedLeaf != null
            ? isPurgedByName(covers, edit.id(), path.get(newCount))
            : relatedLeaf != null
                ? hasNamedCover(document, path)
                : mayDescendFromPurged(document, path);
    // The deletion of a leaf, which resolves a conflict, can return no purged content.
    boolean deletesLeaf =
        attachedLeaf != null
            && attachedLeaf.revision().equals(path.get(newCount))
            && edit.content().isEmptyTombstone();
    if (hasPurgedBase
        || (!deletesLeaf && AncestryBound.mayPrecedePurge(document, path, attachedLeaf, newCount))
        || path.subList(0, Math.max(baseIndex, 1)).stream()
            .anyMatch(
                revision ->
                    covers.covers(edit.id(), epoch, revision)
                        || covers.hasMarker(
                            PurgeMarker.MarkerType.OMISSION, edit.id(), revision))) {
      return createPurgedRefusal();
    }
    int pathLength =
        attachedLeaf == null
            ? path.size()
            : Math.max(newCount + 1, computeGraftLength(document, attachedLeaf, path, revsLimit));
    Mutation.AddLeaf mutation =
        new Mutation.AddLeaf(
            edit.id(), path.subList(0, pathLength), epoch, edit.content(), revsLimit);
    // The child of a leaf is not covered, but a longer or shared history may reach a purged
    // subtree.
    boolean extendsLeaf =
        pathLength == newCount + 1 && document.findLeaf(path.get(newCount)) != null;
    return !extendsLeaf && isCovered(document, mutation)
        ? createPurgedRefusal()
        : admitLeaf(document, mutation);
  }

  /** A longer history of a stored revision can show that another leaf is its ancestor. */
  private static Verdict evaluateStoredRevision(
      Document document, Leaf descendant, List<Revision> path, int revsLimit) {
    EditResult result = new EditResult(List.of(path.getFirst()), List.of(descendant.revision()));
    int graftLength = computeGraftLength(document, descendant, path, 0);
    if (graftLength == 0) {
      return new Verdict.Unchanged(result);
    }
    List<Revision> joined =
        new ArrayList<>(
            descendant.getPath(descendant.revision().generation() - path.getFirst().generation()));
    joined.addAll(path.subList(0, graftLength));
    Mutation.AddLeaf mutation =
        new Mutation.AddLeaf(
            document.id(), joined, descendant.epoch(), descendant.content(), revsLimit);
    return isCovered(document, mutation)
        ? createPurgedRefusal()
        : new Verdict.Admitted(mutation, result);
  }

  /**
   * Returns the length of the prefix of {@code path} that names every stored leaf in it and has
   * {@code minLength} revisions, or 0 if that does not extend the history of {@code attachedLeaf}.
   */
  private static int computeGraftLength(
      Document document, Leaf attachedLeaf, List<Revision> path, int minLength) {
    int length = Math.min(minLength, path.size());
    for (Leaf leaf : document.leaves()) {
      length = Math.max(length, leaf.revision().findIndex(path) + 1);
    }
    int oldestIndex = attachedLeaf.getAncestor(attachedLeaf.getAncestorCount()).findIndex(path);
    return oldestIndex >= 0 && length > oldestIndex + 1 ? length : 0;
  }

  private static boolean isCovered(Document document, Mutation.AddLeaf mutation) {
    return document.covers().getExactCount() > 0
        && mutation.applyTo(document).leaves().stream()
            .anyMatch(leaf -> document.covers().covers(mutation.id(), leaf));
  }

  /**
   * Returns whether {@code path}, which attaches to no stored tree, may belong to a purged tree or
   * omit a purged ancestor.
   */
  private static boolean mayDescendFromPurged(Document document, List<Revision> path) {
    Covers covers = document.covers();
    return covers.watermark() != 0
        || (covers.getRootEpoch() != 0
            && document.leaves().stream().noneMatch(leaf -> leaf.epoch() == 0))
        || covers.hasExactCoverBelow(path.getLast().generation());
  }

  /** The second phase of a purge of a stemmed ancestor may remove every history that names it. */
  private static boolean hasNamedCover(Document document, List<Revision> path) {
    return path.stream()
        .map(revision -> document.covers().findExactCover(document.id(), revision))
        .anyMatch(cover -> cover != null && cover.includesKind(ExactCover.Kind.NAMED));
  }

  static boolean isPurgedByName(Covers covers, byte[] id, Revision revision) {
    ExactCover cover = covers.findExactCover(id, revision);
    return cover != null
        && cover.includesKind(ExactCover.Kind.NAMED)
        && covers.removesRevision(id, revision);
  }

  private static Verdict admitLeaf(Document document, Mutation.AddLeaf mutation) {
    int growthBytes = mutation.content().getSizeBytes();
    boolean replacesLeaf = false;
    for (Leaf leaf : document.leaves()) {
      if (mutation.replacesLeaf(leaf)) {
        replacesLeaf = true;
        growthBytes -= leaf.content().getSizeBytes();
      }
    }
    if ((!replacesLeaf && document.leaves().size() >= MAX_LEAF_COUNT)
        || (growthBytes > 0
            && document.getContentSizeBytes() + growthBytes > MAX_TOTAL_CONTENT_BYTES)) {
      return new Verdict.Refused(
          new DatabaseException(
              413,
              "document_too_large",
              "The document's conflicts would exceed %d leaves or %d bytes; purge some of them."
                  .formatted(MAX_LEAF_COUNT, MAX_TOTAL_CONTENT_BYTES)));
    }
    return new Verdict.Admitted(
        mutation, new EditResult(List.of(mutation.path().getFirst()), List.of()));
  }

  private static Verdict createPurgedRefusal() {
    return new Verdict.Refused(
        DatabaseException.createForbidden("The revision or one of its ancestors was purged."));
  }
}
