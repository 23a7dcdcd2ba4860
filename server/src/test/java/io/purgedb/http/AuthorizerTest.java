package io.purgedb.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.util.concurrent.GlobalEventExecutor;
import io.purgedb.cluster.ClusterMetadata;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.InMemoryMetadataService;
import io.purgedb.cluster.MetadataCommand;
import io.purgedb.cluster.MetadataService;
import io.purgedb.http.auth.Account;
import io.purgedb.http.auth.Authenticator;
import io.purgedb.http.auth.Client;
import io.purgedb.http.auth.HashQueue;
import io.purgedb.http.auth.PasswordHash;
import io.purgedb.http.auth.SessionCookies;
import io.purgedb.http.auth.UserDirectory;
import io.purgedb.http.auth.UserDocuments;
import io.purgedb.http.auth.UserWriter;
import io.purgedb.http.document.InMemoryDocumentService;
import io.purgedb.model.Content;
import io.purgedb.model.Edit;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.time.Duration;
import java.time.Instant;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class AuthorizerTest {
  private final InMemoryMetadataService metadata = new InMemoryMetadataService(1);
  private final DatabaseInfo database = metadata.createDatabase("db", 1);
  private ClusterMetadata cachedState = metadata.getCurrent();
  private Instant time = Instant.EPOCH;

  /** A node whose cache advances only when it reads the metadata. */
  private final MetadataService staleMetadata =
      (MetadataService)
          Proxy.newProxyInstance(
              MetadataService.class.getClassLoader(),
              new Class<?>[] {MetadataService.class},
              (_, method, arguments) -> {
                if (method.getName().startsWith("read")) {
                  cachedState = metadata.getCurrent();
                }
                return method.getName().equals("getCurrent")
                    ? cachedState
                    : method.invoke(metadata, arguments);
              });

  private final InMemoryDocumentService documents = new InMemoryDocumentService();
  private final Account admin = Account.createServerAdmin("admin", PasswordHash.create("a", 1));
  private final Authenticator authenticator =
      new Authenticator(
          admin,
          new UserDirectory(staleMetadata, documents, System::nanoTime),
          new SessionCookies("secret", false, false, () -> time),
          new HashQueue());
  private final Authorizer authorizer =
      new Authorizer(createRoutes(), authenticator, staleMetadata, Set.of());

  @Test
  void staleNodeHonorsAGrant() {
    makePublic(database);

    assertThat(authorizer.admit(createRequest("/db", ""))).isCompleted();
  }

  @Test
  void staleNodeFindsANewPublicDatabase() {
    makePublic(metadata.createDatabase("other", 1));

    assertThat(authorizer.admit(createRequest("/other", ""))).isCompleted();
  }

  @Test
  void staleNodeFindsTheUserOfANewUsersDatabase() {
    String body = "{\"type\":\"user\",\"name\":\"ann\",\"password\":\"p\",\"roles\":[]}";
    Content content = new Content(false, body.getBytes(UTF_8), new byte[0]);
    new UserWriter(documents, 1, Duration.ZERO)
        .edit(
            metadata.createDatabase("_users", 1),
            new Edit.Update(UserDocuments.encodeId("ann"), null, content))
        .join();

    Client client = new Client(InetAddress.getLoopbackAddress());
    assertThat(authenticator.authenticatePassword(client, "", "ann", "p").join().account().name())
        .isEqualTo("ann");
  }

  @Test
  void feedFailsOnceItsSessionHasExpired() {
    Request request = createRequest("/db", authenticator.getCookies().formatLoginHeader(admin));
    BodySource feed =
        new BodySource() {
          @Override
          public CompletableFuture<byte[]> readChunk() {
            return completedFuture(new byte[1]);
          }

          @Override
          public boolean isFeed() {
            return true;
          }
        };
    BodySource guarded = authorizer.guardStream(authorizer.admit(request).join(), request, feed);
    time = time.plus(Duration.ofMinutes(59));
    assertThat(guarded.readChunk().join()).hasSize(1);

    time = time.plus(Duration.ofMinutes(1));

    assertThatThrownBy(guarded.readChunk()::join).hasMessageContaining("expired");
  }

  private void makePublic(DatabaseInfo target) {
    String security = "{\"members\":{\"roles\":[\"_public\"]}}";
    metadata
        .submit(
            new MetadataCommand.SetDatabaseProperty(
                target.id(), DatabaseInfo.SECURITY_PROPERTY, security))
        .join();
  }

  private static RouteTable createRoutes() {
    RouteTable routes = new RouteTable();
    routes.add(
        HttpMethod.GET, "/{db}", Access.MEMBER, _ -> completedFuture(Response.createOk(200)));
    return routes;
  }

  private static Request createRequest(String target, String cookie) {
    HttpRequest head = new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, target);
    head.headers().add("Cookie", cookie);
    return new Request(head, GlobalEventExecutor.INSTANCE);
  }
}
