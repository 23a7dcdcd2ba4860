package io.purgedb.model;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Everything that a copy knows about one document key: its leaves and its purge covers. Copies
 * converge by {@link #merge}. A wholly purged document has covers, no leaves and no id.
 *
 * <p>Stemming drops old ancestors, so a lagging copy's leaf can be an ancestor that no history
 * names any more. {@code version} and {@code stemVersion} keep it from returning as a conflict:
 * every edit is admitted by two copies with equal state and increments {@code version}, so a leaf
 * with a version at or below {@code stemVersion} that this state lacks was superseded or never
 * saved.
 */
public final class Document {
  /** The digest of a key that a copy knows nothing about. */
  public static final long ABSENT_DIGEST = 0;

  public static final String DESIGN_PREFIX = "_design/";

  /**
   * A client's deletion of a local document. Any other tombstone only removes a leaf that has lost.
   */
  public static final Content FINAL_TOMBSTONE =
      new Content(true, "{\"final\":true}".getBytes(StandardCharsets.UTF_8), new byte[0]);

  private static final byte[] DESIGN_PREFIX_BYTES = DESIGN_PREFIX.getBytes(StandardCharsets.UTF_8);
  private static final byte[] NO_ID = {};
  private static final byte[] LOCAL_PREFIX = "_local/".getBytes(StandardCharsets.UTF_8);
  private static final Comparator<Leaf> WINNER_FIRST =
      Comparator.comparing(Leaf::isDeleted)
          .thenComparing(Leaf::revision, Comparator.reverseOrder());

  /** The last write first. An unsaved write is at most one generation above a saved one. */
  private static final Comparator<Leaf> LOCAL_WINNER_FIRST =
      Comparator.comparing(
              (Leaf leaf) ->
                  !leaf.isDeleted() || Arrays.equals(leaf.content().body(), FINAL_TOMBSTONE.body()))
          .thenComparingInt(leaf -> leaf.revision().generation())
          .thenComparing(Leaf::isDeleted)
          .thenComparing(Leaf::revision)
          .reversed();

  private final DocumentKey key;
  private final byte[] id;
  private final List<Leaf> leaves;
  private final Covers covers;
  private final long version;
  private final long stemVersion;

  /** Computed on first use. Every thread computes the same value, so a race is harmless. */
  private long cachedDigest = ABSENT_DIGEST;

  /** Takes ownership of {@code leaves}, which must not change afterwards. */
  public Document(
      DocumentKey key,
      byte[] id,
      List<Leaf> leaves,
      Covers covers,
      long version,
      long stemVersion) {
    this.key = key;
    this.id = id;
    // Most documents have one leaf, which this list holds without an array.
    this.leaves = leaves.size() == 1 ? List.of(leaves.get(0)) : leaves;
    this.covers = covers;
    this.version = version;
    this.stemVersion = stemVersion;
  }

  public DocumentKey key() {
    return key;
  }

  /** Returns the UTF-8 id, which is empty exactly when there are no leaves. */
  public byte[] id() {
    return id;
  }

  /** Returns the winner first, and then the others by descending rank. None is covered. */
  public List<Leaf> leaves() {
    return leaves;
  }

  public Covers covers() {
    return covers;
  }

  public long version() {
    return version;
  }

  public long stemVersion() {
    return stemVersion;
  }

  public static Document createAbsent(DocumentKey key) {
    return new Document(key, NO_ID, List.of(), Covers.NONE, 0, 0);
  }

  /** Sorts and takes ownership of {@code leaves}. */
  static Document create(
      DocumentKey key,
      byte[] id,
      List<Leaf> leaves,
      Covers covers,
      long version,
      long stemVersion) {
    if (leaves.size() > 1) {
      leaves.sort(isLocalId(id) ? LOCAL_WINNER_FIRST : WINNER_FIRST);
    }
    return new Document(key, leaves.isEmpty() ? NO_ID : id, leaves, covers, version, stemVersion);
  }

  /** Sorts and takes ownership of {@code newLeaves}. */
  public Document withLeaves(List<Leaf> newLeaves) {
    return create(key, id, newLeaves, covers, version, stemVersion);
  }

  public @Nullable Leaf getWinner() {
    return leaves.isEmpty() ? null : leaves.getFirst();
  }

  /** A copy answers no read, query or edit for a document with a pending leaf. */
  public boolean hasPendingLeaf() {
    for (int index = 0; index < leaves.size(); index++) {
      Leaf leaf = leaves.get(index);
      if (leaf.isPending()) {
        return true;
      }
    }
    return false;
  }

  public @Nullable Leaf findLeaf(Revision revision) {
    for (int index = 0; index < leaves.size(); index++) {
      Leaf leaf = leaves.get(index);
      if (leaf.revision().equals(revision)) {
        return leaf;
      }
    }
    return null;
  }

  /** Returns the {@link Leaf#contentStamp} of the leaf {@code revision}, or 0 if it is no leaf. */
  public long getContentStamp(Revision revision) {
    Leaf leaf = findLeaf(revision);
    return leaf == null ? 0 : leaf.contentStamp();
  }

  public Document withContentStamp(Revision revision, long stamp) {
    List<Leaf> newLeaves = new ArrayList<>(leaves);
    newLeaves.replaceAll(
        leaf -> leaf.revision().equals(revision) ? leaf.withContent(leaf.content(), stamp) : leaf);
    return withLeaves(newLeaves);
  }

  /** Returns {@link #findLeaf} as a function that takes constant time. */
  Function<Revision, @Nullable Leaf> createLeafLookup() {
    return leaves.size() <= 1
        ? this::findLeaf
        : leaves.stream()
                .collect(Collectors.toMap(Leaf::revision, leaf -> leaf, (first, _) -> first))
            ::get;
  }

  /** Returns the best leaf that is {@code revision} or descends from it. Needs full history. */
  public @Nullable Leaf findDescendant(Revision revision) {
    for (Leaf leaf : leaves) {
      if (leaf.contains(revision)) {
        return leaf;
      }
    }
    return null;
  }

  /** Returns the first revision of {@code path} that the tree holds. Needs full history. */
  public @Nullable Revision findBranchPoint(List<Revision> path) {
    return path.stream()
        .filter(revision -> findDescendant(revision) != null)
        .findFirst()
        .orElse(null);
  }

  /**
   * Returns whether the tree holds {@code revision}, and no purge covers it. Needs full history.
   */
  public boolean hasUnpurgedRevision(Revision revision) {
    Leaf leaf = findDescendant(revision);
    return leaf != null
        && (leaf.revision().equals(revision) || !covers.covers(id, leaf.epoch(), revision));
  }

  /**
   * Returns a leaf that inherited the attachment {@code name} from {@code ancestor}, or null if
   * there is none or {@code ancestor} is purged. Needs full history.
   */
  public @Nullable Leaf findInheritingLeaf(Revision ancestor, String name) {
    for (Leaf leaf : leaves) {
      Attachment attachment =
          leaf.contains(ancestor) ? Attachment.findAttachment(leaf, name) : null;
      if (attachment != null
          && attachment.isVerifiedAt(leaf, ancestor.generation())
          && !covers.covers(id, leaf.epoch(), ancestor)) {
        return leaf;
      }
    }
    return null;
  }

  /**
   * Returns a lower bound of the fence number of the first edit that superseded {@code ancestor},
   * or that created the document if that is null. Needs full history.
   */
  public int computeSupersessionNumber(@Nullable Revision ancestor) {
    // A purge may have removed the first child. It covers the ancestors that were not stemmed.
    if ((ancestor == null || stemVersion > 0)
        ? covers.getExactCount() > 0
        : covers.coversExactly(id, ancestor)) {
      return 0;
    }
    int generation = ancestor == null ? 0 : ancestor.generation();
    return leaves.stream()
        .filter(leaf -> ancestor == null || leaf.mayDescendFrom(ancestor))
        .mapToInt(leaf -> leaf.fences().getNumber(generation + 1))
        .min()
        .orElse(0);
  }

  /** Returns whether the id starts with {@code _local/}, which hides it from feeds and indexes. */
  public boolean isLocal() {
    return isLocalId(id);
  }

  public static boolean isLocalId(byte[] id) {
    return hasPrefix(id, LOCAL_PREFIX);
  }

  public static boolean isDesignId(byte[] id) {
    return hasPrefix(id, DESIGN_PREFIX_BYTES);
  }

  static boolean hasPrefix(byte[] id, byte[] prefix) {
    return id.length >= prefix.length
        && Arrays.equals(id, 0, prefix.length, prefix, 0, prefix.length);
  }

  /** Returns whether every leaf's {@link Archive} is loaded. */
  public boolean hasFullHistory() {
    for (int index = 0; index < leaves.size(); index++) {
      Leaf leaf = leaves.get(index);
      if (leaf.archive().hashes() == null) {
        return false;
      }
    }
    return true;
  }

  public int getContentSizeBytes() {
    int sizeBytes = id.length;
    for (int index = 0; index < leaves.size(); index++) {
      Leaf leaf = leaves.get(index);
      sizeBytes += leaf.content().getSizeBytes();
    }
    return sizeBytes;
  }

  /** Returns a hash of the whole state, seeded by the key. It needs no loaded archive. */
  public long computeDigest() {
    long digest = cachedDigest;
    if (digest != ABSENT_DIGEST || (leaves.isEmpty() && covers.isEmpty())) {
      return digest;
    }
    long hash = Hashing.mix(Hashing.mix(key.high(), key.low()), version);
    hash = covers.mixInto(Hashing.mix(hash, stemVersion));
    for (int index = 0; index < leaves.size(); index++) {
      Leaf leaf = leaves.get(index);
      hash = leaf.mixInto(hash);
    }
    digest = hash == ABSENT_DIGEST ? 1 : hash;
    cachedDigest = digest;
    return digest;
  }

  /**
   * Returns a hash of the covers and of the winning tombstone, which is 0 if there are neither. A
   * forwarded request names it, so that it does nothing if it runs after a purge or deletion.
   */
  public long computeRemovalDigest() {
    Leaf winner = getWinner();
    return computeRemovalDigest(winner != null && winner.isDeleted() ? winner.revision() : null);
  }

  long computeRemovalDigest(@Nullable Revision tombstone) {
    long hash = covers.isEmpty() ? 0 : covers.toPhaseIndependentForm().mixInto(key.low());
    return tombstone != null ? Hashing.mix(hash, tombstone) : hash;
  }

  /**
   * Returns whether the content of {@code previous}, the state that this one replaces, may be
   * purged. That is so if the covers grew, or if a leaf left that an exact cover cannot name
   * because it was stemmed from the purged leaf's history. The removal of a chunk, or of the last
   * leaf of a document with covers, always counts.
   */
  public boolean requiresErasureOf(Document previous) {
    if (covers.getExactCount() > 0) {
      for (Leaf leaf : previous.leaves) {
        if (leaf.version() <= stemVersion && findLeaf(leaf.revision()) == null) {
          return true;
        }
      }
    }
    return !covers.equals(previous.covers)
        || (leaves.isEmpty() && !covers.isEmpty() && !previous.leaves.isEmpty())
        || Chunks.isChunkDocumentId(previous.id);
  }

  /**
   * As {@link #requiresErasureOf}, if this state is the result of a merge. An update that preceded
   * a purge can arrive after it, and drop an attachment that the purge would have erased.
   */
  public boolean requiresErasureAfterMerge(Document previous) {
    return requiresErasureOf(previous)
        || (covers.getExactCount() > 0
            && !(Chunks.collectIds(this).containsAll(Chunks.collectIds(previous))
                && collectInlineBytes().containsAll(previous.collectInlineBytes())));
  }

  private Set<ByteBuffer> collectInlineBytes() {
    Set<ByteBuffer> buffers = new HashSet<>();
    for (Leaf leaf : leaves) {
      for (Attachment attachment : Attachment.decodeAll(leaf.content())) {
        if (attachment.location() instanceof Attachment.Inline(byte[] bytes)) {
          buffers.add(ByteBuffer.wrap(bytes));
        }
      }
    }
    return buffers;
  }

  /**
   * Returns whether this state is {@code previous}, which has no leaves, with its epochs closed.
   */
  public boolean isSecondPhaseOf(Document previous) {
    return leaves.isEmpty()
        && previous.leaves.isEmpty()
        && version == previous.version
        && stemVersion == previous.stemVersion
        && previous.covers.pendingEpochCount() != 0
        && covers.equals(previous.covers.closePendingEpochs());
  }

  /** Adds {@code newCovers} and removes the leaves that they cover. Needs full history. */
  public Document applyCovers(Covers newCovers) {
    return DocumentMerger.removeCovered(
        key, id, new ArrayList<>(leaves), covers.merge(newCovers), version, stemVersion);
  }

  /**
   * Returns the covers as a state without leaves, id or content, which any copy may {@link #merge}.
   * The versions describe a set of leaves, so they are included only if that set is empty. A {@link
   * RuleRecords rule} is its own entry.
   */
  public Document toRegistryEntry() {
    return leaves.isEmpty() || RuleRecords.isRule(this)
        ? this
        : new Document(key, NO_ID, List.of(), covers, 0, 0);
  }

  /** Returns the least state that includes both. Commutative and idempotent. Needs full history. */
  public Document merge(Document other) {
    return DocumentMerger.merge(this, other);
  }

  /**
   * Returns whether a merge may drop a leaf of {@code other} only because of this state's {@code
   * stemVersion}. That is correct only if the leaf was saved. Needs full history.
   */
  public boolean stemsLeafOf(Document other) {
    for (Leaf leaf : other.leaves) {
      if (leaf.version() <= stemVersion
          && !other.isLocal()
          && findDescendant(leaf.revision()) == null
          && !covers.covers(other.id, leaf)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns whether merging {@code other} into this state counts as storing it. It does not if this
   * state would give one of its leaves a later version than the other holder has, because that
   * holder could then lose the leaf to a concurrent {@code stemVersion}. Nor does it if this state
   * keeps its own content of a leaf. Needs full history.
   */
  public boolean canAcknowledge(Document other) {
    Function<Revision, @Nullable Leaf> findStored = createLeafLookup();
    for (Leaf leaf : other.leaves) {
      Leaf stored = findStored.apply(leaf.revision());
      long storedVersion = stored != null ? stored.version() : version;
      boolean isSuperseded =
          stored == null
              && (covers.covers(other.id, leaf) || findDescendant(leaf.revision()) != null);
      if ((storedVersion > leaf.version() && !isSuperseded)
          || (stored != null && stored.contentStamp() > leaf.contentStamp())) {
        return false;
      }
    }
    return true;
  }

  @Override
  public boolean equals(@Nullable Object object) {
    return object instanceof Document other
        && key.equals(other.key)
        && Arrays.equals(id, other.id)
        && leaves.equals(other.leaves)
        && covers.equals(other.covers)
        && version == other.version
        && stemVersion == other.stemVersion;
  }

  @Override
  public int hashCode() {
    return Long.hashCode(computeDigest());
  }

  @Override
  public String toString() {
    return "Document" + List.of(key, leaves, covers, version, stemVersion);
  }

  /** An order without a receipt could never be released, so its covers must not refuse writes. */
  public Document retainOrderIds(Set<RuleId> orderIds) {
    return new Document(key, id, leaves, covers.retainOrderIds(orderIds), version, stemVersion);
  }
}
