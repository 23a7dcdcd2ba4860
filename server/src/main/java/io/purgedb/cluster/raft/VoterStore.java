package io.purgedb.cluster.raft;

import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.persistence.RaftEndpointPersistentState;
import io.microraft.model.persistence.RaftTermPersistentState;
import io.microraft.persistence.RaftStore;
import io.netty.buffer.ByteBuf;
import io.purgedb.model.Encoding;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.io.FileSystem;
import io.purgedb.runtime.io.Marker;
import io.purgedb.transport.Codec;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A voter's persistent state, and the proof that it is current.
 *
 * <p>MicroRaft expects a flush to block. Here it does not; instead every effect that could reveal
 * the state (a message, an answer, a published version) waits in {@link #runWhenDurable}.
 *
 * <p>The value of the {@link StateFile} is an incarnation (8 bytes), a sequence (8), the {@link
 * RaftImage} and, from format 3, the newest known incarnation of each voter. The marker holds the
 * incarnation and the last durable sequence. The incarnation of an unproven file is 0.
 */
final class VoterStore implements RaftStore {
  private record Stored(
      long incarnation, long sequence, RaftImage image, Map<Integer, Long> knownIncarnations) {}

  private static final Logger LOGGER = LoggerFactory.getLogger(VoterStore.class);
  private static final int INCARNATION_FIELD = 0;
  private static final int SEQUENCE_FIELD = 1;
  private static final Codec<Stored> CODEC =
      new Codec<>(
          (buffer, stored) -> {
            buffer.writeLong(stored.incarnation()).writeLong(stored.sequence());
            RaftImage.CODEC.writer().accept(buffer, stored.image());
            Codecs.LONGS_BY_NODE_ID.writer().accept(buffer, stored.knownIncarnations());
          },
          buffer ->
              new Stored(
                  buffer.readLong(),
                  buffer.readLong(),
                  RaftImage.CODEC.reader().apply(buffer),
                  buffer.isReadable() ? Codecs.LONGS_BY_NODE_ID.reader().apply(buffer) : Map.of()));

  /** A change that only extends the log: the sequence (8 bytes) and the new entries. */
  private static final class AppendedEntries implements StateFile.ChangeCodec<Stored> {
    @Override
    public byte @Nullable [] encodeChange(Stored previous, Stored next) {
      List<LogEntry> entries =
          next.image().entries().stream().skip(previous.image().entries().size()).toList();
      return appendEntries(previous, next.sequence(), entries).equals(next)
          ? Codecs.encode(
              (buffer, _) ->
                  Encoding.writeList(
                      buffer.writeLong(next.sequence()), entries, RaftCodec::writeEntry),
              next)
          : null;
    }

    @Override
    public Stored applyChange(Stored previous, ByteBuf change) {
      return appendEntries(
          previous, change.readLong(), Encoding.readList(change, RaftCodec::readEntry));
    }

    private static Stored appendEntries(Stored previous, long sequence, List<LogEntry> entries) {
      RaftImage image = previous.image();
      return new Stored(
          previous.incarnation(),
          sequence,
          image.withLog(
              image.snapshot(), Stream.concat(image.entries().stream(), entries.stream()).toList()),
          previous.knownIncarnations());
    }
  }

  private final StateFile<Stored> file;
  private final Marker marker;
  private final Consumer<RaftImage> onNewState;
  private final Runnable onDurableState;
  private final boolean wasProvenAtOpen;
  private Stored stored;

  /**
   * Reads the state, or starts from an empty log with {@code voterIds} as the voters. Blocks.
   *
   * @param onNewState runs before the write of a state starts
   * @param onDurableState runs before a durable state can be revealed
   */
  VoterStore(
      EventLoop loop,
      FileSystem fileSystem,
      Path directory,
      String fileName,
      List<Integer> voterIds,
      Consumer<RaftImage> onNewState,
      Runnable onDurableState)
      throws IOException {
    this.onNewState = onNewState;
    this.onDurableState = onDurableState;

    file = new StateFile<>(loop, fileSystem, directory, fileName, CODEC, new AppendedEntries());
    marker = fileSystem.openMarker(directory);
    Stored found = null;
    try {
      found = file.read();
    } catch (StateFile.CorruptFileException exception) {
      if (voterIds.size() == 1) {
        throw exception;
      }
      LOGGER.error("Recovering from the other voters because {}", exception.getMessage());
    }
    RaftImage emptyImage = RaftImage.createEmpty(voterIds);
    stored = found != null ? found : new Stored(0, 0, emptyImage, Map.of());
    wasProvenAtOpen =
        stored.incarnation() != 0
            && stored.incarnation() == marker.get(INCARNATION_FIELD)
            && stored.sequence() >= marker.get(SEQUENCE_FIELD);
    if (wasProvenAtOpen) {
      updateMarker(stored);
    } else {
      // Until its first recovery ends, a voter follows corrections of the configured members.
      boolean isNew = stored.image().isNew();
      stored = new Stored(0, 0, isNew ? emptyImage : stored.image(), stored.knownIncarnations());
    }
  }

  /** Returns whether the file held everything that this voter had ever revealed. */
  boolean wasProvenAtOpen() {
    return wasProvenAtOpen;
  }

  RaftImage getImage() {
    return stored.image();
  }

  long getIncarnation() {
    return stored.incarnation();
  }

  Map<Integer, Long> getKnownIncarnations() {
    return stored.knownIncarnations();
  }

  /** Raises the known incarnation of {@code nodeId} to {@code incarnation}, and returns it. */
  long recordIncarnation(int nodeId, long incarnation) {
    long known = stored.knownIncarnations().getOrDefault(nodeId, 0L);
    if (incarnation > known) {
      Map<Integer, Long> incarnations = new TreeMap<>(stored.knownIncarnations());
      incarnations.put(nodeId, incarnation);
      writeImage(new Stored(stored.incarnation(), stored.sequence() + 1, getImage(), incarnations));
    }
    return Math.max(known, incarnation);
  }

  /** Replaces the state with the result of a recovery. */
  void adoptImage(RaftImage image, long incarnation) {
    writeImage(new Stored(incarnation, 0, image, stored.knownIncarnations()));
  }

  /** Makes the file unproven. */
  void invalidateProof() {
    adoptImage(getImage(), 0);
  }

  void runWhenDurable(Runnable task) {
    file.runWhenDurable(task);
  }

  /** See {@link StateFile#close}. */
  CompletableFuture<Void> close() {
    return file.close();
  }

  boolean isBacklogged() {
    return file.isBacklogged();
  }

  @Override
  public void persistAndFlushTerm(RaftTermPersistentState state) {
    updateImage(getImage().withTerm(state.getTerm(), state.getVotedFor()));
  }

  @Override
  public void persistLogEntries(List<LogEntry> entries) {
    updateEntries(Stream.concat(getImage().entries().stream(), entries.stream()));
  }

  @Override
  public void truncateLogEntriesFrom(long index) {
    updateEntries(getImage().entries().stream().filter(entry -> entry.getIndex() < index));
  }

  @Override
  public void persistSnapshotChunk(SnapshotChunk chunk) {
    List<LogEntry> entries =
        getImage().entries().stream().filter(entry -> entry.getIndex() > chunk.getIndex()).toList();
    updateImage(getImage().withLog(chunk, entries));
  }

  @Override
  public void persistAndFlushLocalEndpoint(RaftEndpointPersistentState state) {
    // The node id comes from the configuration, and every member of the group votes.
  }

  @Override
  public void persistAndFlushInitialGroupMembers(RaftGroupMembersView members) {
    // The image that MicroRaft was started from holds them.
  }

  @Override
  public void truncateLogEntriesUntil(long index) {
    // persistSnapshotChunk has removed these entries.
  }

  @Override
  public void deleteSnapshotChunks(long index, int chunkCount) {
    // A snapshot has one chunk, so none is ever incomplete.
  }

  @Override
  public void flush() {
    // Every change has started its write.
  }

  private void updateEntries(Stream<LogEntry> entries) {
    updateImage(getImage().withLog(getImage().snapshot(), entries.toList()));
  }

  private void updateImage(RaftImage image) {
    if (!image.equals(getImage())) {
      writeImage(
          new Stored(
              stored.incarnation(), stored.sequence() + 1, image, stored.knownIncarnations()));
    }
  }

  private void writeImage(Stored next) {
    stored = next;
    onNewState.accept(next.image());
    file.write(next);
    file.runWhenDurable(() -> updateMarker(next));
  }

  private void updateMarker(Stored durable) {
    // In this order, a crash between the two cannot prove a file of the previous incarnation.
    marker.set(INCARNATION_FIELD, durable.incarnation());
    marker.set(SEQUENCE_FIELD, durable.sequence());
    onDurableState.run();
  }
}
