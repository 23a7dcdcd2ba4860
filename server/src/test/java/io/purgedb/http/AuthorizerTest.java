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
import io.purgedb.coordinator.document.DocumentService;
import io.purgedb.http.auth.Authenticator;
import io.purgedb.http.auth.Caller;
import io.purgedb.http.auth.Client;
import io.purgedb.http.auth.HashQueue;
import io.purgedb.http.auth.SessionCookies;
import io.purgedb.http.auth.UserDirectory;
import io.purgedb.http.document.InMemoryDocumentService;
import io.purgedb.model.Content;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Edit;
import io.purgedb.pipeline.TestPipelines;
import io.purgedb.runtime.scheduler.CpuBudget;
import io.purgedb.testing.KnownBugs;
import io.purgedb.users.Account;
import io.purgedb.users.PasswordHash;
import io.purgedb.users.UserDocuments;
import io.purgedb.users.UserWriter;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class AuthorizerTest {
  private final InMemoryMetadataService metadata = new InMemoryMetadataService(1);
  private final DatabaseInfo database = metadata.createDatabase("db", 1);
  private ClusterMetadata cachedState = metadata.getCurrent();
  private Instant time = Instant.EPOCH;
  private boolean isIsolated;

  /** A node whose cache advances only when it reads the metadata. */
  private final MetadataService staleMetadata =
      (MetadataService)
          Proxy.newProxyInstance(
              MetadataService.class.getClassLoader(),
              new Class<?>[] {MetadataService.class},
              (_, method, arguments) -> {
                if (method.getName().startsWith("read")) {
                  if (isIsolated) {
                    return CompletableFuture.failedFuture(
                        DatabaseException.createUnavailable("No quorum."));
                  }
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
          List.of(admin),
          null,
          new UserDirectory(staleMetadata, documents, System::nanoTime),
          new SessionCookies(List.of("secret"), false, false, () -> time),
          new HashQueue(CpuBudget.createForProcess()));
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
    TestPipelines.bindStage(documents, new UserWriter(1, Runnable::run))
        .edit(
            metadata.createDatabase("_users", 1),
            new Edit.Update(UserDocuments.encodeId("ann"), null, content))
        .join();

    Client client = new Client(InetAddress.getLoopbackAddress());
    assertThat(authenticator.authenticatePassword(client, "", "ann", "p").join().account().name())
        .isEqualTo("ann");
  }

  @Test
  void expectedFailureChangedUserIsRefusedAfterAPauseThatTheClockOmits() {
    DatabaseInfo users = metadata.createDatabase("_users", 1);
    DocumentService writer = TestPipelines.bindStage(documents, new UserWriter(1, Runnable::run));
    String body = "{\"type\":\"user\",\"name\":\"ann\",\"password\":\"p\",\"roles\":[]}";
    Content content = new Content(false, body.getBytes(UTF_8), new byte[0]);
    byte[] id = UserDocuments.encodeId("ann");
    writer.edit(users, new Edit.Update(id, null, content)).join();
    Authenticator pausedAuthenticator =
        new Authenticator(
            List.of(admin),
            null,
            new UserDirectory(metadata, documents, () -> 0),
            new SessionCookies(List.of("secret"), false, false, () -> time),
            new HashQueue(CpuBudget.createForProcess()));
    Client client = new Client(InetAddress.getLoopbackAddress());
    Caller caller = pausedAuthenticator.authenticatePassword(client, "", "ann", "p").join();

    writer.edit(users, new Edit.PurgeAll(id)).join();

    Caller refreshedCaller = pausedAuthenticator.refreshCaller(caller).join();
    KnownBugs.expectFailure("J18", () -> assertThat(refreshedCaller.account()).isNull());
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

  @Test
  void staleNodeRefusesTheEndedSessionOfTheAdministrator() {
    assertThatThrownBy(authorizer.admit(createRequest("/db", createEndedSession()))::join)
        .matches(failure -> DatabaseException.hasStatus(failure, 401));
  }

  @Test
  void isolatedNodeGivesAnEndedSessionNoDatabaseAndNoChange() {
    String cookie = createEndedSession();
    isIsolated = true;

    for (Request request :
        List.of(
            createRequest("/db", cookie),
            createRequest(HttpMethod.POST, "/_cluster/status", cookie))) {
      assertThatThrownBy(authorizer.admit(request)::join)
          .matches(failure -> DatabaseException.hasStatus(failure, 503));
    }
  }

  @Test
  void staleNodeResolvesTheCurrentSecurityObjectForTheAdministrator() {
    makePublic(database);
    Request request = createBasicRequest(HttpMethod.GET, "/db/_security");

    authorizer.admit(request).join();

    assertThat(request.getDatabase().properties()).containsKey(DatabaseInfo.SECURITY_PROPERTY);
  }

  @Test
  void isolatedNodeGivesTheAdministratorOnlyItsStatus() {
    isIsolated = true;

    assertThatThrownBy(authorizer.admit(createBasicRequest(HttpMethod.GET, "/db"))::join)
        .matches(failure -> DatabaseException.hasStatus(failure, 503));
    assertThat(
            authorizer
                .admit(createBasicRequest(HttpMethod.GET, "/_cluster/status"))
                .join()
                .pattern())
        .isEqualTo("/_cluster/status");
  }

  @Test
  void isolatedNodeHidesItsStatusFromEverySession() {
    String endedCookie = createEndedSession();
    isIsolated = true;

    for (String cookie :
        List.of(endedCookie, authenticator.getCookies().formatLoginHeader(admin))) {
      for (String path : List.of("/_cluster/status", "/_session")) {
        assertThatThrownBy(authorizer.admit(createRequest(path, cookie))::join)
            .matches(failure -> DatabaseException.hasStatus(failure, 503))
            .hasMessageContaining("Basic credentials");
      }
    }
  }

  /** Returns a cookie of the administrator that was logged out through another node. */
  private String createEndedSession() {
    String cookie = authenticator.getCookies().formatLoginHeader(admin);
    new Authenticator(
            List.of(admin),
            null,
            new UserDirectory(metadata, documents, System::nanoTime),
            authenticator.getCookies(),
            new HashQueue(CpuBudget.createForProcess()))
        .endSession(cookie)
        .join();
    time = time.plusSeconds(1);
    return cookie;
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
    for (String pattern : List.of("/{db}", "/{db}/_security")) {
      routes.add(
          HttpMethod.GET, pattern, Access.MEMBER, _ -> completedFuture(Response.createOk(200)));
    }
    for (HttpMethod method : List.of(HttpMethod.GET, HttpMethod.POST)) {
      routes.add(
          method,
          "/_cluster/status",
          Access.SERVER_ADMIN,
          _ -> completedFuture(Response.createOk(200)));
    }
    routes.add(
        HttpMethod.GET,
        "/_session",
        Access.OPTIONAL_CREDENTIALS,
        _ -> completedFuture(Response.createOk(200)));
    return routes;
  }

  private static Request createBasicRequest(HttpMethod method, String target) {
    HttpRequest head = new DefaultHttpRequest(HttpVersion.HTTP_1_1, method, target);
    String credentials = Base64.getEncoder().encodeToString("admin:a".getBytes(UTF_8));
    head.headers().add("Authorization", "Basic " + credentials);
    Request request = new Request(head, GlobalEventExecutor.INSTANCE);
    request.client = new Client(InetAddress.getLoopbackAddress());
    return request;
  }

  private static Request createRequest(String target, String cookie) {
    return createRequest(HttpMethod.GET, target, cookie);
  }

  private static Request createRequest(HttpMethod method, String target, String cookie) {
    HttpRequest head = new DefaultHttpRequest(HttpVersion.HTTP_1_1, method, target);
    head.headers().add("Cookie", cookie);
    return new Request(head, GlobalEventExecutor.INSTANCE);
  }
}
