package io.purgedb.cluster;

import io.purgedb.cluster.raft.Codecs;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.Futures;
import io.purgedb.runtime.io.FileSystem;
import io.purgedb.transport.Codec;
import io.purgedb.transport.Method;
import io.purgedb.transport.Rpc;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Asks nodes whether their metadata directories have the space for another version. */
final class FreeSpaceProbe {
  private static final Method<Boolean, Long> GET_FREE_BYTES =
      new Method<>(71, Codecs.EMPTY, Codec.LONG);
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** Holds replacements of the Raft file and the cache at the size limit of the metadata. */
  private static final long MIN_FREE_BYTES = 32 << 20;

  private final Rpc rpc;

  FreeSpaceProbe(EventLoop loop, Rpc rpc, FileSystem fileSystem, Path directory) {
    this.rpc = rpc;
    rpc.register(GET_FREE_BYTES, _ -> loop.offload(() -> fileSystem.getFreeBytes(directory)));
  }

  /** Ignores the nodes that do not answer. */
  CompletableFuture<Boolean> hasFullDisk(List<Integer> nodeIds) {
    return Futures.collectAll(
            nodeIds.stream()
                .filter(rpc::isReachable)
                .map(
                    nodeId ->
                        rpc.call(nodeId, GET_FREE_BYTES, true, TIMEOUT_NANOS)
                            .handle(
                                (freeBytes, failure) ->
                                    failure == null && freeBytes < MIN_FREE_BYTES))
                .toList())
        .thenApply(results -> results.contains(true));
  }
}
