package io.purgedb.cluster;

import io.netty.buffer.ByteBuf;
import io.purgedb.cluster.raft.Codecs;
import io.purgedb.cluster.raft.StateFile;
import io.purgedb.model.DatabaseException;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.io.FileSystem;
import io.purgedb.runtime.io.Marker;
import io.purgedb.transport.Codec;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The newest committed state that a node has seen, stored in the {@link StateFile} {@code cache}.
 * Only {@link #getCurrent} and {@link #addListener} may be called from other threads.
 *
 * <p>The marker holds the newest version that the node has published, and whether that includes the
 * time before the last reboot. The cache is <em>proven</em> if so, and if it has that version. The
 * marker of a former machine also proves that machine's outdated cache, so a cache is
 * <em>validated</em> only by a linearizable read of the running process, for {@link
 * MetadataService#MEMBERSHIP_TIMEOUT} from its start.
 *
 * <p>No erasure reaches a removed node. Once it has erased its copies, its file therefore holds
 * only the version, which keeps removed nodes from forming a new cluster.
 */
final class MetadataCache {
  /** The value of the file. {@code state} is null on a removed node. */
  private record StoredState(long version, @Nullable ClusterMetadata state) {}

  private static final Codec<StoredState> CODEC =
      new Codec<>(
          (buffer, stored) -> {
            ClusterMetadata state = stored.state();
            if (state == null) {
              buffer.writeLong(stored.version());
            } else {
              MetadataCodec.STATE.writer().accept(buffer, state);
            }
          },
          buffer -> {
            if (buffer.readableBytes() == Long.BYTES) {
              return new StoredState(buffer.readLong(), null);
            }
            ClusterMetadata state = MetadataCodec.STATE.reader().apply(buffer);
            return new StoredState(state.version(), state);
          });

  /** A change that drops no database, index or legal hold, which the file would have to erase. */
  private static final class AppendedDelta implements StateFile.ChangeCodec<StoredState> {
    @Override
    public byte @Nullable [] encodeChange(StoredState previous, StoredState next) {
      ClusterMetadata base = previous.state();
      ClusterMetadata state = next.state();
      if (base == null || state == null) {
        return null;
      }
      List<String> names = state.databases().listChangedNames(base.databases());
      return names.size() <= DatabaseChangeLog.MAX_CHANGE_COUNT
              && names.stream()
                  .noneMatch(
                      name -> dropsData(base.databases().get(name), state.databases().get(name)))
          ? Codecs.encode(MetadataDelta.CODEC.writer(), MetadataDelta.createForNames(state, names))
          : null;
    }

    @Override
    public StoredState applyChange(StoredState previous, ByteBuf change) {
      ClusterMetadata state =
          MetadataDelta.CODEC
              .reader()
              .apply(change)
              .applyTo(Objects.requireNonNull(previous.state()))
              .orElseThrow();
      return new StoredState(state.version(), state);
    }

    private static boolean dropsData(@Nullable DatabaseInfo previous, @Nullable DatabaseInfo next) {
      return previous != null
          && (next == null
              || next.id() != previous.id()
              || !next.indexes().containsAll(previous.indexes())
              || !next.properties()
                  .keySet()
                  .containsAll(LegalHoldRules.selectHolds(previous.properties()).keySet()));
    }
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(MetadataCache.class);

  /** A node with a full disk must still learn of a deleted database, which frees space. */
  private static final long WRITE_TIMEOUT_NANOS = Duration.ofSeconds(2).toNanos();

  // The voter uses the fields 0 and 1 of the same marker.
  private static final int VERSION_FIELD = 2;
  private static final int IS_COMPLETE_FIELD = 3;

  private final EventLoop loop;
  private final Marker marker;
  private final StateFile<StoredState> file;
  private final int localNodeId;

  /** The stored version if the node was removed before this process started, or else 0. */
  private final long removedVersion;

  private final List<Consumer<ClusterMetadata>> listeners = new CopyOnWriteArrayList<>();
  private final LostDisks lostDisks;
  private final DatabaseChangeLog changeLog;
  private boolean wasCorrupt;
  private boolean storesOnlyVersion;
  private volatile ClusterMetadata current;
  private volatile ClusterMetadata newest;
  private CompletableFuture<Void> newestPublication = CompletableFuture.completedFuture(null);
  private boolean hasReportedOtherCluster;
  private @Nullable Long validationNanos;

  /** Reads the cached state, or starts at version 0 with {@code nodes}. Blocks. */
  MetadataCache(
      EventLoop loop,
      FileSystem fileSystem,
      Path directory,
      int localNodeId,
      List<NodeInfo> nodes,
      LostDisks lostDisks)
      throws IOException {
    this.loop = loop;
    this.localNodeId = localNodeId;
    this.lostDisks = lostDisks;
    marker = fileSystem.openMarker(directory);
    file = new StateFile<>(loop, fileSystem, directory, "cache", CODEC, new AppendedDelta());
    StoredState stored = null;
    try {
      stored = file.read();
    } catch (StateFile.CorruptFileException exception) {
      wasCorrupt = true;
      LOGGER.error("Fetching the metadata again because {}", exception.getMessage());
    }
    ClusterMetadata state = stored != null ? stored.state() : null;
    removedVersion = stored != null && state == null ? stored.version() : 0;
    storesOnlyVersion = removedVersion > 0;
    newest = state != null ? state : MetadataRules.createEmpty(0, "", nodes);
    current = newest;
    changeLog = new DatabaseChangeLog(newest);
  }

  /** See {@link DatabaseChangeLog#createDelta}. */
  MetadataDelta createDelta(ClusterMetadata state, long knownVersion) {
    return changeLog.createDelta(state, knownVersion);
  }

  /** Includes a state that awaits its write. Thread-safe. */
  boolean hasReceivedLevel(int level) {
    return newest.hasFeatureLevel(level);
  }

  ClusterMetadata getCurrent() {
    return current;
  }

  /**
   * Identifies the current state, with version -1 while a corrupt file or a removal leaves none.
   */
  MetadataHistory.StateId getKnownStateId() {
    return (wasCorrupt || removedVersion > 0) && current.version() == 0
        ? new MetadataHistory.StateId(-1, 0)
        : current.getHistory().getStateId();
  }

  /** Returns the state that is current once its write ends. */
  ClusterMetadata getNewest() {
    return newest;
  }

  /** Returns the newest version that this node is known to have published, on any disk. */
  long getPublishedVersion() {
    return Math.max(marker.get(VERSION_FIELD), removedVersion);
  }

  /** Returns whether the current state includes every state that this machine ever confirmed. */
  boolean isProven() {
    return marker.get(IS_COMPLETE_FIELD) != 0 && current.version() >= getPublishedVersion();
  }

  boolean isDurable() {
    return file.isDurable();
  }

  boolean isValidated() {
    return isValidatedWithin(MetadataService.MEMBERSHIP_TIMEOUT);
  }

  boolean isValidatedWithin(Duration maxAge) {
    return validationNanos != null && loop.getNanos() - validationNanos < maxAge.toNanos();
  }

  /**
   * Call it once the current state includes the result of a linearizable read that began at {@code
   * readStartNanos}.
   */
  void markValidated(long readStartNanos) {
    validationNanos = readStartNanos;
    marker.set(VERSION_FIELD, current.version());
    marker.set(IS_COMPLETE_FIELD, 1);
  }

  void invalidateProof() {
    validationNanos = null;
    marker.set(IS_COMPLETE_FIELD, 0);
  }

  /** Reduces the file to the version. The current state must record this node's removal. */
  void eraseState() {
    if (!storesOnlyVersion) {
      storesOnlyVersion = true;
      file.write(new StoredState(newest.version(), null));
    }
  }

  synchronized void addListener(Consumer<ClusterMetadata> listener) {
    listeners.add(listener);
    listener.accept(current);
  }

  /**
   * Takes a committed state, and returns the current state once that is at least as new. Fails with
   * status 503 if {@code state} belongs to another cluster or a diverged history, lacks a stored
   * removal of this node, or declares this data directory lost.
   */
  CompletableFuture<ClusterMetadata> advanceTo(ClusterMetadata state) {
    if (state.version() > 0
        && newest.version() > 0
        && !state.clusterId().equals(newest.clusterId())) {
      return CompletableFuture.failedFuture(reportOtherCluster(state));
    }
    if (storesOnlyVersion
        && state.version() > newest.version()
        && !state.removedNodeIds().contains(localNodeId)) {
      return CompletableFuture.failedFuture(
          DatabaseException.createUnavailable(
              "Node " + localNodeId + " was removed from its cluster."));
    }
    if (!newest.getHistory().abandonsState(state.getHistory())
        && lostDisks.stopIfLost(state, newest, wasCorrupt)) {
      return CompletableFuture.failedFuture(
          DatabaseException.createUnavailable("This node's data directory was declared lost."));
    }
    if (state.getHistory().hasDivergedFrom(newest.getHistory())) {
      return CompletableFuture.failedFuture(
          DatabaseException.createUnavailable(
              "The metadata of node %d, %s, has diverged from %s."
                  .formatted(
                      localNodeId,
                      newest.getHistory().describeState(),
                      state.getHistory().describeState())));
    }
    if (state.version() > newest.version()) {
      newest = state;
      changeLog.recordState(state);
      storesOnlyVersion |= FormerDisks.isRemovedAndErased(state, localNodeId);
      file.write(new StoredState(state.version(), storesOnlyVersion ? null : state));
      CompletableFuture<Void> publication = new CompletableFuture<>();
      newestPublication = publication;
      Runnable task =
          () -> {
            publishState(state);
            publication.complete(null);
          };
      if (!file.isBacklogged()) {
        file.runWhenDurable(task);
      }
      CompletableFuture<Void> timeout = loop.delay(WRITE_TIMEOUT_NANOS);
      timeout.thenRun(task);
      publication.thenRun(() -> timeout.cancel(false));
    }
    return state.version() <= current.version()
        ? CompletableFuture.completedFuture(current)
        : newestPublication.thenApply(_ -> current);
  }

  private synchronized void publishState(ClusterMetadata state) {
    if (state.version() > current.version()) {
      marker.set(VERSION_FIELD, Math.max(getPublishedVersion(), state.version()));
      current = state;
      listeners.forEach(listener -> listener.accept(state));
    }
  }

  private DatabaseException reportOtherCluster(ClusterMetadata state) {
    String message =
        "This node's data belongs to cluster %s, but the metadata group is that of cluster %s."
            .formatted(newest.clusterId(), state.clusterId());
    if (!hasReportedOtherCluster) {
      hasReportedOtherCluster = true;
      LOGGER.error(message);
    }
    return DatabaseException.createUnavailable(message);
  }
}
