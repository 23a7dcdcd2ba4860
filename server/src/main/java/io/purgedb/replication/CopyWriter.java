package io.purgedb.replication;

import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Leaf;
import io.purgedb.model.Mutation;
import io.purgedb.storage.Store;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;

/** The only path by which documents enter the local copies. */
final class CopyWriter {
  private static final int FORMER_DIGEST_COUNT = 1 << 15;

  private final Store store;
  private final int localNodeId;

  /** A direct-mapped cache of recently replaced states, which anti-entropy need not fetch. */
  private final long[] formerDigests = new long[FORMER_DIGEST_COUNT];

  CopyWriter(Store store, int localNodeId) {
    this.store = store;
    this.localNodeId = localNodeId;
  }

  /** Returns whether {@code copy} is known to include the state that has {@code digest}. */
  boolean includesState(ShardCopy copy, DocumentKey key, long digest) {
    return copy.store.getDigest(key) == digest || formerDigests[getSlot(digest)] == digest;
  }

  /** Forgets the replaced states, because a copy lost or dropped their successors. */
  void forgetFormerStates() {
    Arrays.fill(formerDigests, Document.ABSENT_DIGEST);
  }

  /** Throws a definite refusal unless the store can take {@code mutation} now. */
  void checkCapacity(Mutation mutation) {
    if (mutation instanceof Mutation.AddLeaf) {
      checkSpace();
    }
    if (store.isOverloaded()) {
      throw Refusals.createCopyUnavailable("The disk of node " + localNodeId + " is overloaded.");
    }
  }

  /**
   * Loads the current state of {@code key} once it is synced. An edit builds only on such a state:
   * otherwise two copies could run many versions ahead, one could lose them in a crash, and the
   * other's stem version would then drop a write that is saved at a lower version.
   */
  CompletableFuture<Document> loadSynced(
      ShardCopy copy, DocumentKey key, boolean needsFullHistory) {
    return copy.store
        .load(key, needsFullHistory)
        .thenCompose(
            document ->
                copy.store
                    .awaitSync(key)
                    .thenCompose(
                        _ ->
                            copy.store.getDigest(key) == document.computeDigest()
                                ? CompletableFuture.completedFuture(document)
                                : loadSynced(copy, key, needsFullHistory)));
  }

  /** Replaces {@code previous}, the current state, by {@code next}. */
  void put(ShardCopy copy, Document previous, Document next, byte[] id) {
    long previousDigest = previous.computeDigest();
    formerDigests[getSlot(previousDigest)] = previousDigest;
    copy.store.put(previous, next, id.length > 0 ? id : previous.id());
  }

  /**
   * Merges {@code incoming}, which has its full history, into {@code copy}. The registry check is
   * part of the merge, so a purged revision is never stored.
   *
   * @param id the document id, or no bytes if it is unknown
   * @return the state before the merge
   */
  CompletableFuture<Document> merge(ShardCopy copy, Document incoming, byte[] id) {
    return copy.store
        .load(incoming.key(), true)
        .thenApply(
            previous -> {
              if (!copy.isActive()) {
                throw Refusals.createCopyUnavailable("The copy left service during a merge.");
              }
              Document merged = previous.merge(incoming);
              if (merged.computeDigest() != previous.computeDigest()) {
                for (Leaf leaf : merged.leaves()) {
                  if (previous.findLeaf(leaf.revision()) == null) {
                    checkSpace();
                  }
                }
                put(copy, previous, merged, id.length > 0 ? id : incoming.id());
              }
              return previous;
            });
  }

  private void checkSpace() {
    if (!store.hasSpaceForWrites()) {
      throw Refusals.createDiskFull(localNodeId);
    }
  }

  private static int getSlot(long digest) {
    return (int) digest & (FORMER_DIGEST_COUNT - 1);
  }
}
