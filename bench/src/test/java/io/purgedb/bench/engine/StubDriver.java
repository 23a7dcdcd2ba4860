package io.purgedb.bench.engine;

import io.netty.channel.EventLoop;
import io.purgedb.bench.driver.Connection;
import io.purgedb.bench.driver.Driver;
import io.purgedb.bench.driver.Request;
import java.util.ArrayList;
import java.util.List;

/** A driver with one endpoint, whose connections record requests and answer none. */
final class StubDriver implements Driver {
  record SentRequest(Request request, Connection.Listener listener) {}

  final List<Connection.Listener> listeners = new ArrayList<>();
  final List<SentRequest> sentRequests = new ArrayList<>();
  int closedCount;

  @Override
  public List<String> getEndpointNames() {
    return List.of("db1.example.com");
  }

  @Override
  public void prepareDatabase(int shardCount, boolean withTextIndex) {}

  @Override
  public Connection openConnection(
      int endpointIndex, EventLoop eventLoop, Connection.Listener listener) {
    listeners.add(listener);
    return new Connection() {
      @Override
      public void send(Request request) {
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
