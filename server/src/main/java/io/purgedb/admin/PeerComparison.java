package io.purgedb.admin;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.model.DatabaseException;
import io.purgedb.model.DocumentCodec;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Encoding;
import io.purgedb.model.ShardId;
import io.purgedb.storage.ShardStore;
import io.purgedb.transport.Codec;
import io.purgedb.transport.Method;
import io.purgedb.transport.MethodId;
import io.purgedb.transport.WorkerRouting;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * Compares the records of a local copy with those of one peer. A mismatch may be a change in
 * flight, so it is read again until both copies agree. It counts as a difference if they never do,
 * and the record of one copy stayed the same throughout.
 */
final class PeerComparison {
  record KeyList(ShardId shard, List<DocumentKey> keys) {}

  /** A key with its first fingerprints, and whether each has changed since. */
  private record Mismatch(
      DocumentKey key,
      long local,
      long remote,
      boolean hasLocalChanged,
      boolean hasRemoteChanged) {}

  static final Method<KeyList, long[]> READ_FINGERPRINTS = createMethod(MethodId.READ_FINGERPRINTS);

  /** Returns each key's {@link ShardStore#getDigest(DocumentKey)}. Requires feature level 7. */
  static final Method<KeyList, long[]> READ_DIGESTS = createMethod(MethodId.READ_DIGESTS);

  private static final long CALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(60);

  /**
   * The delays grow by this, to 21 seconds in total, which outlasts a lost anti-entropy request.
   */
  private static final long DELAY_INCREMENT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final int RECHECK_COUNT = 20;

  private final WorkerParts parts;
  private final ShardId shard;
  private final RecordReader reader;
  private final int peerNodeId;
  private List<Mismatch> mismatches = new ArrayList<>();

  PeerComparison(WorkerParts parts, ShardId shard, RecordReader reader, int peerNodeId) {
    this.parts = parts;
    this.shard = shard;
    this.reader = reader;
    this.peerNodeId = peerNodeId;
  }

  private static Method<KeyList, long[]> createMethod(MethodId id) {
    return new Method<KeyList, long[]>(
            id,
            new Codec<>(
                (buffer, request) -> {
                  DocumentCodec.writeShard(buffer, request.shard());
                  Encoding.writeList(buffer, request.keys(), DocumentCodec::writeKey);
                },
                buffer ->
                    new KeyList(
                        DocumentCodec.readShard(buffer),
                        Encoding.readList(buffer, DocumentCodec::readKey))),
            new Codec<>(Encoding::writeLongs, Encoding::readLongs))
        .withRouting(WorkerRouting.toOwner(KeyList::shard));
  }

  /** As {@link #compareKeys}, but reads only the records whose digests differ on the peer. */
  CompletableFuture<Void> compareDigests(List<DocumentKey> keys, long[] localDigests) {
    return callPeer(READ_DIGESTS, keys)
        .thenCompose(
            remoteDigests -> {
              List<DocumentKey> unequalKeys =
                  IntStream.range(0, keys.size())
                      .filter(index -> localDigests[index] != remoteDigests[index])
                      .mapToObj(keys::get)
                      .toList();
              return unequalKeys.isEmpty()
                  ? completedFuture(null)
                  : compareKeys(unequalKeys, reader.readFingerprints(unequalKeys));
            });
  }

  /** Records the keys for which the peer's fingerprint is not that in {@code localFingerprints}. */
  CompletableFuture<Void> compareKeys(
      List<DocumentKey> keys, CompletableFuture<long[]> localFingerprints) {
    return localFingerprints.thenAcceptBoth(
        callPeer(READ_FINGERPRINTS, keys),
        (local, remote) -> {
          for (int index = 0; index < keys.size(); index++) {
            if (local[index] != remote[index]) {
              mismatches.add(
                  new Mismatch(keys.get(index), local[index], remote[index], false, false));
            }
          }
        });
  }

  int getMismatchCount() {
    return mismatches.size();
  }

  CompletableFuture<Void> recheckMismatches() {
    return recheckMismatches(RECHECK_COUNT);
  }

  /**
   * Starts the repair of the bodies that differ, until a copy does not answer. They still count as
   * differences.
   */
  CompletableFuture<Void> repairBodies() {
    CompletableFuture<Void> last = completedFuture(null);
    for (Mismatch mismatch : mismatches) {
      if (!isChanging(mismatch) && RecordReader.haveEqualCovers(mismatch.local, mismatch.remote)) {
        last =
            last.thenComposeAsync(
                _ -> parts.replication().repairContent(shard, mismatch.key), parts.loop());
      }
    }
    return last.exceptionally(
        failure -> {
          DatabaseException.requireStatus(failure, 503);
          return null;
        });
  }

  long countChanging() {
    return mismatches.stream().filter(PeerComparison::isChanging).count();
  }

  VerifyResult.Difference countDifferences(VerifyResult.Kind kind) {
    boolean expectsEqualCovers = kind == VerifyResult.Kind.DOCUMENTS;
    long count =
        mismatches.stream()
            .filter(each -> !isChanging(each))
            .filter(
                each ->
                    RecordReader.haveEqualCovers(each.local(), each.remote()) == expectsEqualCovers)
            .count();
    return new VerifyResult.Difference(kind, "node " + peerNodeId, count);
  }

  private static boolean isChanging(Mismatch mismatch) {
    return mismatch.hasLocalChanged() && mismatch.hasRemoteChanged();
  }

  private CompletableFuture<Void> recheckMismatches(int remainingCount) {
    if (mismatches.isEmpty() || remainingCount == 0) {
      return completedFuture(null);
    }
    List<DocumentKey> keys = mismatches.stream().map(Mismatch::key).toList();
    return parts
        .loop()
        .delay((RECHECK_COUNT + 1 - remainingCount) * DELAY_INCREMENT_NANOS)
        .thenCompose(
            _ ->
                callPeer(READ_FINGERPRINTS, keys)
                    .thenAcceptBoth(reader.readFingerprints(keys), this::retainUnequal))
        .thenCompose(_ -> recheckMismatches(remainingCount - 1));
  }

  private void retainUnequal(long[] remote, long[] local) {
    List<Mismatch> remaining = new ArrayList<>();
    for (int index = 0; index < local.length; index++) {
      Mismatch first = mismatches.get(index);
      if (local[index] != remote[index]) {
        remaining.add(
            new Mismatch(
                first.key(),
                first.local(),
                first.remote(),
                first.hasLocalChanged() || local[index] != first.local(),
                first.hasRemoteChanged() || remote[index] != first.remote()));
      }
    }
    mismatches = remaining;
  }

  private CompletableFuture<long[]> callPeer(
      Method<KeyList, long[]> method, List<DocumentKey> keys) {
    return CopyVerification.callUnlessDown(
        parts.rpc(), peerNodeId, method, new KeyList(shard, keys), CALL_TIMEOUT_NANOS);
  }
}
