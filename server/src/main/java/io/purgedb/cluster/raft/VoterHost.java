package io.purgedb.cluster.raft;

import io.microraft.model.message.RaftMessage;
import io.purgedb.model.DatabaseException;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.io.FileEraser;
import io.purgedb.runtime.io.FileSystem;
import io.purgedb.transport.Codec;
import io.purgedb.transport.Method;
import io.purgedb.transport.MethodId;
import io.purgedb.transport.Rpc;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Runs a node's {@link RaftVoter} of the current <em>epoch</em>. Each epoch is a separate Raft
 * group with fixed voters and its own file. Messages name their epoch, and others are refused.
 */
public final class VoterHost {
  record Envelope(long epoch, long incarnation, RaftMessage message) {}

  /** The receiver records the caller's {@code incarnation} durably before it responds. */
  record ImageRequest(long epoch, long incarnation) {}

  record ImageResponse(RaftImage image, Map<Integer, Long> knownIncarnations) {}

  /** Returns the sender's newest known incarnation. */
  static final Method<Envelope, Long> DELIVER =
      new Method<>(
          MethodId.DELIVER_RAFT_MESSAGE,
          new Codec<>(
              (buffer, envelope) ->
                  RaftMessageCodec.writeMessage(
                      buffer.writeLong(envelope.epoch()).writeLong(envelope.incarnation()),
                      envelope.message()),
              buffer ->
                  new Envelope(
                      buffer.readLong(), buffer.readLong(), RaftMessageCodec.readMessage(buffer))),
          Codec.LONG);

  static final Method<ImageRequest, ImageResponse> FETCH_IMAGE =
      new Method<>(
          MethodId.FETCH_RAFT_IMAGE,
          new Codec<>(
              (buffer, request) ->
                  buffer.writeLong(request.epoch()).writeLong(request.incarnation()),
              buffer -> new ImageRequest(buffer.readLong(), buffer.readLong())),
          new Codec<>(
              (buffer, response) -> {
                RaftImage.CODEC.writer().accept(buffer, response.image());
                Codecs.LONGS_BY_NODE_ID.writer().accept(buffer, response.knownIncarnations());
              },
              buffer ->
                  new ImageResponse(
                      RaftImage.CODEC.reader().apply(buffer),
                      Codecs.LONGS_BY_NODE_ID.reader().apply(buffer))));

  private final EventLoop loop;
  private final Rpc rpc;
  private final FileSystem fileSystem;
  private final Path directory;
  private final RaftMembership membership;
  private final MachineToken machineToken;
  private @Nullable RaftVoter voter;
  private @Nullable VoterStore currentStore;

  /** Completes once no stopped voter writes, which would create a deleted file again. */
  private CompletableFuture<Void> formerWrites = CompletableFuture.completedFuture(null);

  private long epoch;

  public VoterHost(
      EventLoop loop,
      Rpc rpc,
      FileSystem fileSystem,
      Path directory,
      MachineToken machineToken,
      RaftMembership membership) {
    this.machineToken = machineToken;
    this.membership = membership;
    this.loop = loop;
    this.rpc = rpc;
    this.fileSystem = fileSystem;
    this.directory = directory;
    rpc.register(
        DELIVER,
        (nodeId, sent, _) ->
            !membership.acceptsMessagesFrom(nodeId)
                ? CompletableFuture.completedFuture(0L)
                : getVoter(sent.epoch()).receiveMessage(nodeId, sent));
    rpc.register(
        FETCH_IMAGE,
        (nodeId, request, _) ->
            getVoter(request.epoch()).readDurableImage(nodeId, request.incarnation()));
  }

  /**
   * Stops the voter of the previous epoch, reads the file of {@code newEpoch}, and starts its voter
   * in a later task. Blocks.
   *
   * @param voterIds the voters, if the directory names none
   * @param areVotersCommitted whether to erase a file that contradicts {@code voterIds}
   * @param voterToken the {@link MachineToken} that the epoch records for this node, or 0
   */
  public RaftVoter startEpoch(
      long newEpoch,
      List<Integer> voterIds,
      boolean areVotersCommitted,
      long voterToken,
      ReplicatedState state)
      throws IOException {
    if (voter != null) {
      voter.stop();
    }
    if (currentStore != null) {
      formerWrites = CompletableFuture.allOf(formerWrites, currentStore.close());
    }
    epoch = newEpoch;
    VoterStore store = openStore(newEpoch, voterIds);
    if (areVotersCommitted
        && !(voterIds.contains(rpc.getLocalNodeId())
            && voterIds.equals(store.getImage().getVoterIds()))) {
      eraseFiles(getFileName()::equals);
      store = openStore(newEpoch, voterIds);
    }
    currentStore = store;
    voter =
        new RaftVoter(
            loop,
            rpc,
            store,
            newEpoch,
            machineToken.permitsFirstStart(newEpoch, voterToken),
            state,
            membership);
    loop.execute(voter::start);
    return voter;
  }

  /** Deletes the files of earlier epochs. The current group must have committed an operation. */
  public CompletableFuture<Boolean> deleteEarlierFiles() {
    long currentEpoch = epoch;
    return formerWrites.thenCompose(
        _ ->
            loop.offload(
                () -> {
                  eraseFiles(
                      name ->
                          (name.equals("raft") && currentEpoch > 0)
                              || (name.startsWith("raft-")
                                  && Long.parseLong(name.substring(5)) < currentEpoch));
                  return true;
                }));
  }

  private VoterStore openStore(long storeEpoch, List<Integer> voterIds) throws IOException {
    return new VoterStore(
        loop,
        fileSystem,
        directory,
        getFileName(),
        voterIds,
        image -> membership.inspectLog(image.getLog()),
        () -> machineToken.recordEpoch(storeEpoch));
  }

  private void eraseFiles(Predicate<String> baseNameFilter) throws IOException {
    for (Path path : fileSystem.list(directory)) {
      if (baseNameFilter.test(String.valueOf(path.getFileName()).replaceFirst("[.].*", ""))) {
        FileEraser.eraseFile(fileSystem, path);
      }
    }
  }

  private String getFileName() {
    return epoch == 0 ? "raft" : "raft-" + epoch;
  }

  private RaftVoter getVoter(long requestedEpoch) {
    if (voter == null || requestedEpoch != epoch) {
      throw DatabaseException.createUnavailable(
          "The voter epoch is " + epoch + ", not " + requestedEpoch + ".");
    }
    return voter;
  }
}
