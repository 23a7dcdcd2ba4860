package io.purgedb.bench.couchdb;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpResponseDecoder;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.purgedb.bench.data.DocumentGenerator;
import io.purgedb.bench.data.KeySpace;
import io.purgedb.bench.driver.Driver;
import io.purgedb.bench.driver.DriverConnection;
import io.purgedb.bench.driver.DriverRequest;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The driver for PurgeDB, CouchDB and any other server with the CouchDB HTTP API. */
public final class CouchDbDriver implements Driver {
  private static final int CONNECT_TIMEOUT_MILLIS = 5_000;
  private static final String INDEX_DEFINITION = "{\"nouveau\":{\"text\":{\"fields\":[\"*\"]}}}";
  private static final HttpDecoderConfig DECODER_CONFIG =
      new HttpDecoderConfig()
          .setMaxChunkSize(1 << 20)
          .setHeadersFactory(DefaultHttpHeadersFactory.headersFactory().withValidation(false));

  private final List<Endpoint> endpoints;
  private final List<RequestEncoder> encoders;
  private final ResponseDecoder decoder;
  private final SslContext tlsContext;
  private final KeySpace keySpace;
  private @Nullable RoutingTable routingTable;

  /** {@code credentials} is {@code user:password}, used for each URL that has none. */
  public CouchDbDriver(
      List<URI> serverUrls,
      String database,
      @Nullable String credentials,
      KeySpace keySpace,
      DocumentGenerator generator)
      throws IOException {
    endpoints =
        serverUrls.stream().map(url -> Endpoint.create(url, database, credentials)).toList();
    encoders =
        endpoints.stream()
            .map(endpoint -> new RequestEncoder(endpoint, keySpace, generator))
            .toList();
    decoder = new ResponseDecoder(keySpace);
    this.keySpace = keySpace;
    tlsContext = createTlsContext();
  }

  static SslContext createTlsContext() throws IOException {
    String caFile = System.getenv("PURGEDB_CA_FILE");
    return SslContextBuilder.forClient()
        .sslProvider(SslProvider.JDK)
        .trustManager(caFile == null ? null : new File(caFile))
        .build();
  }

  @Override
  public List<String> getEndpointNames() {
    return endpoints.stream().map(endpoint -> endpoint.databaseUrl().toString()).toList();
  }

  @Override
  public void prepareDatabase(int shardCount, boolean withTextIndex)
      throws IOException, InterruptedException {
    DatabaseSetup.prepareDatabase(
        endpoints,
        ((JdkSslContext) tlsContext).context(),
        shardCount,
        keySpace.isDatabasePartitioned(),
        withTextIndex ? INDEX_DEFINITION : null);
  }

  @Override
  public void enableRouting() throws IOException {
    routingTable =
        new RoutingTable(
            endpoints, DatabaseSetup.createClient(((JdkSslContext) tlsContext).context()));
  }

  @Override
  public int @Nullable [] findPreferredEndpoints(DriverRequest request) {
    if (routingTable == null) {
      return null;
    }
    String id =
        switch (request) {
          case DriverRequest.Read read -> keySpace.formatId(read.id());
          case DriverRequest.Write write when write.edits().size() == 1 ->
              keySpace.formatId(write.edits().getFirst().id());
          case DriverRequest.Purge purge when purge.targets().size() == 1 ->
              keySpace.formatId(purge.targets().getFirst().id());
          case DriverRequest.Query query when keySpace.isDatabasePartitioned() ->
              keySpace.formatDatabasePartition(query.slot());
          default -> null;
        };
    return id == null ? null : routingTable.findEndpoints(id);
  }

  @Override
  public DriverConnection openConnection(
      int endpointIndex, EventLoop eventLoop, DriverConnection.Listener listener) {
    Endpoint endpoint = endpoints.get(endpointIndex);
    String host = endpoint.databaseUrl().getHost();
    HttpClientConnection connection =
        new HttpClientConnection(encoders.get(endpointIndex), decoder, listener);
    connection.attachChannel(
        new Bootstrap()
            .group(eventLoop)
            .channel(EpollSocketChannel.class)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
            .handler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    if (endpoint.usesTls()) {
                      channel
                          .pipeline()
                          .addLast(
                              tlsContext.newHandler(channel.alloc(), host, endpoint.getPort()));
                    }
                    channel.pipeline().addLast(new HttpResponseDecoder(DECODER_CONFIG), connection);
                  }
                })
            .connect(host, endpoint.getPort()));
    return connection;
  }
}
