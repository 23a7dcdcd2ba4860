package io.purgedb.cluster.raft;

import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.persistence.RaftEndpointPersistentState;
import io.microraft.model.persistence.RaftTermPersistentState;
import io.microraft.persistence.RaftStore;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.io.FileSystem;
import io.purgedb.runtime.io.Marker;
import io.purgedb.transport.Codec;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A voter's persistent state, and the proof that it is current.
 *
 * <p>MicroRaft expects a flush to block. Here it does not; instead every effect that could reveal
 * the state (a message, an answer, a published version) waits in {@link #runWhenDurable}.
 *
 * <p>The value of the {@link StateFile} is an incarnation (8 bytes), a sequence (8) and the {@link
 * RaftImage}. The marker holds the incarnation and the last durable sequence.
 */
final class VoterStore implements RaftStore {
  private record Stored(long incarnation, long sequence, RaftImage image) {}

  private static final Logger LOGGER = LoggerFactory.getLogger(VoterStore.class);
  private static final int INCARNATION_FIELD = 0;
  private static final int SEQUENCE_FIELD = 1;
  private static final Codec<Stored> CODEC =
      new Codec<>(
          (buffer, stored) -> {
            buffer.writeLong(stored.incarnation()).writeLong(stored.sequence());
            RaftImage.CODEC.writer().accept(buffer, stored.image());
          },
          buffer ->
              new Stored(
                  buffer.readLong(), buffer.readLong(), RaftImage.CODEC.reader().apply(buffer)));

  private final EventLoop loop;
  private final StateFile<Stored> file;
  private final Marker marker;
  private final boolean wasProvenAtOpen;
  private Stored stored;

  /** Reads the state, or starts from an empty log with {@code voterIds} as the voters. Blocks. */
  VoterStore(
      EventLoop loop,
      FileSystem fileSystem,
      Path directory,
      String fileName,
      List<Integer> voterIds)
      throws IOException {
    this.loop = loop;
    file = new StateFile<>(loop, fileSystem, directory, fileName, CODEC);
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
    stored = found != null ? found : new Stored(0, 0, RaftImage.createEmpty(voterIds));
    wasProvenAtOpen =
        found != null
            && found.incarnation() == marker.get(INCARNATION_FIELD)
            && found.sequence() >= marker.get(SEQUENCE_FIELD);
    if (wasProvenAtOpen) {
      updateMarker(stored);
    }
  }

  /** Returns whether the file held everything that this voter had ever revealed. */
  boolean wasProvenAtOpen() {
    return wasProvenAtOpen;
  }

  RaftImage getImage() {
    return stored.image();
  }

  /** Replaces the state with the result of a recovery, under a new incarnation. */
  void adoptImage(RaftImage image) {
    // Never 0, which is the value of a new marker.
    writeImage(new Stored(loop.getRandom().nextLong() | 1, 0, image));
  }

  void runWhenDurable(Runnable task) {
    file.runWhenDurable(task);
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
      writeImage(new Stored(stored.incarnation(), stored.sequence() + 1, image));
    }
  }

  private void writeImage(Stored next) {
    stored = next;
    file.write(next);
    file.runWhenDurable(() -> updateMarker(next));
  }

  private void updateMarker(Stored durable) {
    // In this order, a crash between the two cannot prove a file of the previous incarnation.
    marker.set(INCARNATION_FIELD, durable.incarnation());
    marker.set(SEQUENCE_FIELD, durable.sequence());
  }
}
