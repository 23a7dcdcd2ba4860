package io.purgedb.bench.mongodb;

import com.mongodb.ConnectionString;
import com.mongodb.MongoClientSettings;
import com.mongodb.ReadConcern;
import com.mongodb.WriteConcern;
import com.mongodb.client.MongoClients;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.IndexOptions;
import com.mongodb.client.model.Indexes;
import io.netty.channel.EventLoop;
import io.purgedb.bench.data.DocumentGenerator;
import io.purgedb.bench.data.KeySpace;
import io.purgedb.bench.driver.Driver;
import io.purgedb.bench.driver.DriverConnection;
import io.purgedb.bench.driver.DriverRequest;
import io.purgedb.bench.driver.DriverResponse;
import java.util.List;
import org.bson.BsonDocument;

/** One replica set, with journaled majority writes and majority reads from the primary. */
public final class MongoDbDriver implements Driver {
  public static final String URL_PREFIX = "mongodb://";

  private final String endpointName;
  private final MongoCollection<BsonDocument> collection;
  private final RequestExecutor executor;

  public MongoDbDriver(
      String url, String database, KeySpace keySpace, DocumentGenerator generator) {
    ConnectionString connectionString = new ConnectionString(url);
    MongoClientSettings settings =
        MongoClientSettings.builder()
            .applyConnectionString(connectionString)
            .applyToConnectionPoolSettings(pool -> pool.maxSize(0))
            .writeConcern(WriteConcern.MAJORITY.withJournal(true))
            .readConcern(ReadConcern.MAJORITY)
            // Retryable writes cost the server a session record for each write.
            .retryWrites(false)
            .build();
    endpointName = URL_PREFIX + String.join(",", connectionString.getHosts());
    collection =
        MongoClients.create(settings)
            .getDatabase(database)
            .getCollection("documents", BsonDocument.class);
    executor = new RequestExecutor(collection, keySpace, generator);
  }

  @Override
  public List<String> getEndpointNames() {
    return List.of(endpointName);
  }

  @Override
  public void prepareDatabase(int shardCount, boolean withTextIndex) {
    if (withTextIndex) {
      collection.createIndex(Indexes.text("$**"), new IndexOptions().defaultLanguage("none"));
    }
  }

  @Override
  public DriverConnection openConnection(
      int endpointIndex, EventLoop eventLoop, DriverConnection.Listener listener) {
    eventLoop.execute(listener::onReady);
    return new PooledConnection(executor, eventLoop, listener);
  }

  /** One request at a time on the client's connection pool. */
  private static final class PooledConnection implements DriverConnection {
    private final RequestExecutor executor;
    private final EventLoop eventLoop;
    private final Listener listener;
    private boolean isClosed;

    PooledConnection(RequestExecutor executor, EventLoop eventLoop, Listener listener) {
      this.executor = executor;
      this.eventLoop = eventLoop;
      this.listener = listener;
    }

    @Override
    public void send(DriverRequest request) {
      Thread.startVirtualThread(
          () -> {
            DriverResponse response = executor.execute(request);
            eventLoop.execute(() -> deliverResponse(response));
          });
    }

    @Override
    public void close(String reason) {
      if (!isClosed) {
        isClosed = true;
        eventLoop.execute(() -> listener.onClosed(reason));
      }
    }

    private void deliverResponse(DriverResponse response) {
      if (!isClosed) {
        listener.onResponse(response);
        listener.onReady();
      }
    }
  }
}
