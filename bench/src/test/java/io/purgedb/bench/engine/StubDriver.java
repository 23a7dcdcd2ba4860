package io.purgedb.bench.engine;

import io.netty.channel.EventLoop;
import io.purgedb.bench.driver.Driver;
import io.purgedb.bench.driver.DriverConnection;
import io.purgedb.bench.driver.DriverRequest;
import java.util.ArrayList;
import java.util.List;

/** A driver whose connections record requests and answer none. */
final class StubDriver implements Driver {
  record SentRequest(DriverRequest request, DriverConnection.Listener listener) {}

  final List<DriverConnection.Listener> listeners = new ArrayList<>();
  final List<SentRequest> sentRequests = new ArrayList<>();
  final List<Integer> endpointIndexes = new ArrayList<>();
  List<String> endpointNames = List.of("db1.example.com");
  int closedCount;

  @Override
  public List<String> getEndpointNames() {
    return endpointNames;
  }

  @Override
  public void prepareDatabase(int shardCount, boolean withTextIndex) {}

  @Override
  public DriverConnection openConnection(
      int endpointIndex, EventLoop eventLoop, DriverConnection.Listener listener) {
    listeners.add(listener);
    endpointIndexes.add(endpointIndex);
    return new DriverConnection() {
      @Override
      public void send(DriverRequest request) {
        sentRequests.add(new SentRequest(request, listener));
      }

      @Override
      public void close(String reason) {
        closedCount++;
        listener.onClosed(reason);
      }
    };
  }
}
