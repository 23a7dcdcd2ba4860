package io.purgedb.replication.copy;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.model.Document;
import io.purgedb.model.DocumentCodec;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Leaf;
import io.purgedb.model.Revision;
import io.purgedb.model.ShardId;
import io.purgedb.runtime.Futures;
import io.purgedb.transport.Codec;
import io.purgedb.transport.Method;
import io.purgedb.transport.MethodId;
import io.purgedb.transport.Rpc;
import io.purgedb.transport.WorkerRouting;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Lets a copy merge a leaf whose stamp is below its {@link ContentStamps promise}. A peer may hold
 * other content with the promised stamp, so the copy must not complete a quorum for the lower one.
 *
 * <p>If both peers hold the leaf's stamp, its content is already chosen. Otherwise a peer that
 * holds it raises it above the promise, which is a Paxos round of these two copies.
 */
public final class StampNegotiation {
  /** Continues a merge. */
  @FunctionalInterface
  interface Merger {
    /** A quorum holds each of {@code chosenStamps}, so no promise applies to them. */
    CompletableFuture<Document> mergeDocument(Document incoming, List<Long> chosenStamps);
  }

  /** A compare-and-set of the stamp of the leaf {@code revision}. Equal stamps change nothing. */
  private record Request(
      ShardId shard,
      DocumentKey key,
      Revision revision,
      long expectedStamp,
      long newStamp,
      Vote vote) {}

  /** {@code isSynced} means that the leaf has the request's {@code newStamp} on disk. */
  private record Response(Vote vote, boolean isSynced, long promisedStamp) {}

  /** A comparison only avoids a write, so it does not wait for a slow peer. */
  private static final long COMPARISON_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private static final long RAISE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final Method<Request, Response> SET_STAMP =
      new Method<Request, Response>(
              MethodId.SET_STAMP,
              new Codec<>(
                  (buffer, request) -> {
                    DocumentCodec.writeShard(buffer, request.shard());
                    DocumentCodec.writeKey(buffer, request.key());
                    DocumentCodec.writeRevision(buffer, request.revision());
                    buffer.writeLong(request.expectedStamp()).writeLong(request.newStamp());
                    Vote.write(buffer, request.vote());
                  },
                  buffer ->
                      new Request(
                          DocumentCodec.readShard(buffer),
                          DocumentCodec.readKey(buffer),
                          DocumentCodec.readRevision(buffer),
                          buffer.readLong(),
                          buffer.readLong(),
                          Vote.read(buffer))),
              new Codec<>(
                  (buffer, response) -> {
                    Vote.write(buffer, response.vote());
                    buffer.writeBoolean(response.isSynced()).writeLong(response.promisedStamp());
                  },
                  buffer ->
                      new Response(Vote.read(buffer), buffer.readBoolean(), buffer.readLong())))
          .withRouting(WorkerRouting.toOwner(Request::shard));

  private final Rpc rpc;
  private final ContentStamps stamps;

  public StampNegotiation(Rpc rpc, ContentStamps stamps) {
    this.rpc = rpc;
    this.stamps = stamps;
  }

  public void registerMethods(LocalCopies copies, CopyWriter writer) {
    rpc.register(
        SET_STAMP,
        request -> {
          ShardCopy copy = copies.findCopy(request.shard());
          if (copy == null || !isAcceptor(copy)) {
            throw copies.createRefusal(request.shard());
          }
          return serveRequest(copy, writer, request);
        });
  }

  /** Any other copy merges the states of both peers before it votes, and needs no promise. */
  private static boolean isAcceptor(ShardCopy copy) {
    return copy.isActive() && copy.role.isMember() && !copy.isRecovering() && !copy.links.isEmpty();
  }

  /** Returns a leaf of {@code merged} that has a new stamp below the promise of {@code copy}. */
  @Nullable Leaf findRefusedLeaf(
      ShardCopy copy, Document previous, Document merged, List<Long> chosenStamps) {
    long promisedStamp = stamps.getPromisedStamp(merged.key());
    for (Leaf leaf : merged.leaves()) {
      long stamp = leaf.contentStamp();
      if (stamp != 0
          && stamp < promisedStamp
          && stamp != previous.getContentStamp(leaf.revision())
          && !chosenStamps.contains(stamp)
          && isAcceptor(copy)) {
        return leaf;
      }
    }
    return null;
  }

  /** Fails with a definite refusal if no peer raises the stamp of {@code leaf}. */
  CompletableFuture<Document> mergeAfterNegotiation(
      ShardCopy copy, Document incoming, Leaf leaf, List<Long> chosenStamps, Merger merger) {
    DocumentKey key = incoming.key();
    long stamp = leaf.contentStamp();
    CompletableFuture<Boolean> comparison =
        copy.links.stream().allMatch(link -> rpc.isResponsive(link.nodeId))
            ? callPeers(copy, key, leaf, stamp, copy.links.size(), COMPARISON_TIMEOUT_NANOS)
            : completedFuture(false);
    return comparison.thenCompose(
        isChosen ->
            isChosen
                ? merger.mergeDocument(
                    incoming, Stream.concat(chosenStamps.stream(), Stream.of(stamp)).toList())
                : copy.store
                    .load(key, false)
                    .thenCompose(
                        // A round must propose the content with the highest stamp of its two
                        // copies.
                        current ->
                            current.getContentStamp(leaf.revision()) >= stamp
                                ? merger.mergeDocument(incoming, chosenStamps)
                                : mergeAfterRaise(copy, incoming, leaf, chosenStamps, merger)));
  }

  private CompletableFuture<Document> mergeAfterRaise(
      ShardCopy copy, Document incoming, Leaf leaf, List<Long> chosenStamps, Merger merger) {
    DocumentKey key = incoming.key();
    stamps.recordPeerPromise(leaf.contentStamp());
    long stamp = stamps.createStamp(key);
    stamps.startProposal(key, stamp);
    return callPeers(copy, key, leaf, stamp, 1, RAISE_TIMEOUT_NANOS)
        .thenCompose(
            isRaised -> {
              if (!isRaised) {
                throw Refusals.createMismatch();
              }
              return merger.mergeDocument(
                  incoming.withContentStamp(leaf.revision(), stamp), chosenStamps);
            })
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                stamps.retainPromise(stamp);
              }
              stamps.finishProposal(key, stamp);
            });
  }

  private CompletableFuture<Boolean> callPeers(
      ShardCopy copy,
      DocumentKey key,
      Leaf leaf,
      long newStamp,
      int requiredCount,
      long timeoutNanos) {
    Request request =
        new Request(
            copy.getShard(), key, leaf.revision(), leaf.contentStamp(), newStamp, copy.getVote());
    return Futures.awaitMatches(
        copy.links.stream()
            .filter(link -> rpc.isReachable(link.nodeId))
            .map(link -> rpc.call(link.nodeId, SET_STAMP, request, timeoutNanos))
            .toList(),
        response -> {
          stamps.recordPeerPromise(response.promisedStamp());
          return response.isSynced() && copy.getVote().formsQuorumWith(response.vote());
        },
        requiredCount);
  }

  private CompletableFuture<Response> serveRequest(
      ShardCopy copy, CopyWriter writer, Request request) {
    DocumentKey key = request.key();
    return copy.store
        .load(key, false)
        .thenCompose(
            current -> {
              long stamp = current.getContentStamp(request.revision());
              if (stamp == request.expectedStamp()
                  && stamp != request.newStamp()
                  && isAcceptor(copy)
                  && stamps.acceptsStamp(copy, key, request.newStamp(), request.vote())) {
                stamp = request.newStamp();
                Document next = current.withContentStamp(request.revision(), stamp);
                CompletableFuture<Void> allocation = writer.allocateMissingSpace(current, next);
                if (allocation != null) {
                  return allocation.thenCompose(_ -> serveRequest(copy, writer, request));
                }
                stamps.reserveStamp(stamp);
                writer.putRaisedStamp(copy, current, next);
              }
              Response response =
                  new Response(
                      copy.getVote(),
                      stamp == request.newStamp() && isAcceptor(copy),
                      stamps.getPromisedStamp(key));
              return copy.store.awaitSync(key).thenApply(_ -> response);
            });
  }
}
