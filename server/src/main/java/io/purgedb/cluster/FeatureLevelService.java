package io.purgedb.cluster;

import static io.purgedb.cluster.ClusterMetadata.FEATURE_LEVEL_PROPERTY;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.model.DatabaseException;
import io.purgedb.model.FeatureLevels;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.Futures;
import io.purgedb.runtime.io.FileSystem;
import io.purgedb.transport.Codec;
import io.purgedb.transport.Method;
import io.purgedb.transport.MethodId;
import io.purgedb.transport.Rpc;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Raises the cluster's {@link FeatureLevels feature level}: it asks all members for their levels,
 * lets each store the new one as its minimum, and then commits it. So no node can return to an
 * earlier release once another uses the new level.
 */
public final class FeatureLevelService {
  /** {@code levels} is null if the node did not answer. */
  public record NodeLevels(int id, @Nullable FeatureLevels levels) {}

  /** The committed level, and the levels at which each member can run. */
  public record Report(int level, List<NodeLevels> nodes) {}

  private static final String FILE_PREFIX = "feature-level-";
  private static final long CALL_TIMEOUT_NANOS = Duration.ofSeconds(10).toNanos();

  /** Takes a level that the receiver must store as its minimum if it supports it, or 0. */
  private static final Method<Long, FeatureLevels> PREPARE =
      new Method<>(
          MethodId.PREPARE_FEATURE_LEVEL,
          Codec.LONG,
          new Codec<>(
              (buffer, levels) -> buffer.writeInt(levels.min()).writeInt(levels.max()),
              buffer -> new FeatureLevels(buffer.readInt(), buffer.readInt())));

  private final EventLoop loop;
  private final Rpc rpc;
  private final MetadataService metadata;
  private final FileSystem fileSystem;
  private final Path directory;

  private volatile int storedLevel = FeatureLevels.SUPPORTED.min();

  /**
   * Blocks, and throws if {@code directory} has the level of a later release. One that {@link
   * FeatureLevelMigration#isNeeded needs a migration} is first closed to the releases of its level.
   */
  FeatureLevelService(
      EventLoop loop, Rpc rpc, MetadataService metadata, FileSystem fileSystem, Path directory)
      throws IOException {
    this.loop = loop;
    this.rpc = rpc;
    this.metadata = metadata;
    this.fileSystem = fileSystem;
    this.directory = directory;
    for (Path file : fileSystem.list(directory)) {
      String name = String.valueOf(file.getFileName());
      if (name.matches(FILE_PREFIX + "[0-9]{1,4}")) {
        recordLevel(Integer.parseInt(name.substring(FILE_PREFIX.length())));
      }
    }
    if (!FeatureLevels.SUPPORTED.containsLevel(getLocalLevels().min())) {
      throw new IOException(
          "%s has feature level %d, but this release supports %s"
              .formatted(directory, getLocalLevels().min(), FeatureLevels.SUPPORTED));
    }
    if (FeatureLevelMigration.isNeeded(metadata.getCurrent())) {
      createLevelFile(FeatureLevels.SUPPORTED.min());
    }
    rpc.register(PREPARE, level -> storeLevel(level.intValue()).thenApply(_ -> getLocalLevels()));
  }

  /** Returns the levels at which this node can still run. Thread-safe. */
  public FeatureLevels getLocalLevels() {
    return new FeatureLevels(
        Math.max(storedLevel, metadata.getCurrent().getFeatureLevel()),
        FeatureLevels.SUPPORTED.max());
  }

  /** Thread-safe. */
  public CompletableFuture<Report> readReport() {
    return callMembers(0);
  }

  /**
   * Raises the level to this build's highest. Fails with status 409 if a member does not support
   * that, and with 503 if one does not answer or was added during the raise. Thread-safe.
   */
  public CompletableFuture<Report> raiseLevel() {
    int level = FeatureLevels.SUPPORTED.max();
    return callMembers(0)
        .thenAccept(report -> checkSupport(report, level))
        .thenCompose(_ -> callMembers(level))
        .thenCompose(
            report -> {
              checkStoredLevel(report, level);
              return commitLevel(level).thenApply(_ -> new Report(level, report.nodes()));
            });
  }

  private CompletableFuture<ClusterMetadata> commitLevel(int level) {
    ClusterMetadata state = metadata.getCurrent();
    return state.getFeatureLevel() >= level
        ? completedFuture(state)
        : metadata.submit(createLevelChange(state, level));
  }

  static MetadataCommand createLevelChange(ClusterMetadata state, int level) {
    return new MetadataCommand.SetClusterProperty(
        FEATURE_LEVEL_PROPERTY,
        state.properties().get(FEATURE_LEVEL_PROPERTY),
        Integer.toString(level));
  }

  /** Other members may have stored {@code level} by now, so a failure is no definite refusal. */
  static void checkStoredLevel(Report report, int level) {
    try {
      checkSupport(report, level);
    } catch (DatabaseException failure) {
      throw DatabaseException.createUnavailable(
          failure.getReason() + " Then repeat the raise, and roll no node back.");
    }
  }

  private static void checkSupport(Report report, int level) {
    for (NodeLevels node : report.nodes()) {
      FeatureLevels levels = node.levels();
      if (levels == null) {
        throw DatabaseException.createUnavailable(
            "Node " + node.id() + " did not answer. Start it, or remove it from the cluster.");
      }
      if (levels.max() != level) {
        throw DatabaseException.createConflict(
            "Node %d supports feature level %s, and this node %s. Upgrade all nodes first."
                .formatted(node.id(), levels, FeatureLevels.SUPPORTED));
      }
    }
  }

  private CompletableFuture<Report> callMembers(long level) {
    return metadata
        .readLatest()
        .thenComposeAsync(
            state ->
                Futures.collectAll(
                        state.listRemainingNodeIds().stream()
                            .map(
                                id ->
                                    rpc.call(id, PREPARE, level, CALL_TIMEOUT_NANOS)
                                        .handle((levels, _) -> new NodeLevels(id, levels)))
                            .toList())
                    .thenApply(nodes -> new Report(state.getFeatureLevel(), nodes)),
            loop);
  }

  private CompletableFuture<?> storeLevel(int level) {
    if (level <= storedLevel || !FeatureLevels.SUPPORTED.containsLevel(level)) {
      return completedFuture(null);
    }
    return loop.offload(
            () -> {
              createLevelFile(level);
              return level;
            })
        .thenAccept(this::recordLevel);
  }

  private void createLevelFile(int level) throws IOException {
    fileSystem.open(directory.resolve(FILE_PREFIX + level)).close();
    fileSystem.syncDirectory(directory);
  }

  private synchronized void recordLevel(int level) {
    storedLevel = Math.max(storedLevel, level);
  }
}
