package io.purgedb.bench.driver;

import io.netty.channel.EventLoop;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One database, reachable through one or more endpoints. */
public interface Driver {
  /** Returns a name without credentials for each endpoint, in index order. */
  List<String> getEndpointNames();

  /**
   * Creates the database and, if {@code withTextIndex}, its full-text index, unless they exist.
   * Blocks until every reachable endpoint serves them.
   */
  void prepareDatabase(int shardCount, boolean withTextIndex)
      throws IOException, InterruptedException;

  /** Makes {@link #findPreferredEndpoints} follow the database's routing table. */
  default void enableRouting() throws IOException {
    throw new IOException("--shard-aware needs PurgeDB");
  }

  /** Returns the endpoints that hold the data of {@code request}, or null if any is as good. */
  default int @Nullable [] findPreferredEndpoints(DriverRequest request) {
    return null;
  }

  /** Starts to connect. {@code eventLoop} is an epoll loop, and runs every listener call. */
  DriverConnection openConnection(
      int endpointIndex, EventLoop eventLoop, DriverConnection.Listener listener);
}
