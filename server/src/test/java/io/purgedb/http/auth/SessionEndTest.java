package io.purgedb.http.auth;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.InMemoryMetadataService;
import io.purgedb.cluster.MetadataCommand;
import io.purgedb.cluster.lifecycle.DatabaseState;
import io.purgedb.cluster.lifecycle.LinkPhase;
import io.purgedb.cluster.lifecycle.RestorePhase;
import io.purgedb.http.document.InMemoryDocumentService;
import io.purgedb.model.Content;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Edit;
import io.purgedb.pipeline.TestPipelines;
import io.purgedb.users.Account;
import io.purgedb.users.PasswordHash;
import io.purgedb.users.UserDocuments;
import io.purgedb.users.UserWriter;
import java.net.InetAddress;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sessions and logins across repeated logouts, and restores and promotions of {@code _users}. */
final class SessionEndTest {
  private final InMemoryMetadataService metadata = new InMemoryMetadataService(1);
  private final DatabaseInfo users = metadata.createDatabase("_users", 1);
  private final InMemoryDocumentService documents = new InMemoryDocumentService();
  private Instant time = Instant.parse("2027-01-01T00:00:00Z");
  private final Authenticator authenticator = createAuthenticator("admin", "password");

  @BeforeEach
  void createUsers() {
    createUser("ann", "staff");
    createUser("prometheus", Account.METRICS_ROLE);
  }

  @Test
  void repeatedLogoutOfTheAdministratorNeedsItsOwnRevocation() {
    String cookie = logIn("admin");
    authenticator.endSession(cookie).join();
    metadata.setAvailability(true, false);

    assertUnavailable(authenticator.endSession(cookie));
  }

  @Test
  void logoutWithAnExpiredCookieEndsItsRenewedCopy() {
    String cookie = logIn("admin");
    time = time.plus(Duration.ofMinutes(40));
    String renewed = authenticator.authenticateCookie(cookie).join().renewalHeader();
    time = time.plus(Duration.ofMinutes(40));
    assertThat(authenticator.authenticateCookie(renewed).join().account()).isNotNull();

    authenticator.endSession(cookie).join();

    assertThat(authenticator.authenticateCookie(renewed).join().account()).isNull();
  }

  @ParameterizedTest
  @ValueSource(strings = {"admin", "other"})
  void logoutOnANodeWithOtherAdministratorsEndsTheSession(String otherName) {
    String cookie = logIn("admin");
    Authenticator otherNode = createAuthenticator(otherName, "new");
    assertThat(otherNode.authenticateCookie(cookie).join().account()).isNull();

    otherNode.endSession(cookie).join();

    assertThat(authenticator.authenticateCookie(cookie).join().account()).isNull();
  }

  @Test
  void cookieOfAnotherClusterEndsNoSession() {
    String cookie =
        new SessionCookies(List.of("other"), false, false, () -> time)
            .formatLoginHeader(
                Account.createServerAdmin("admin", PasswordHash.create("password", 1)));
    long version = metadata.getCurrent().version();

    authenticator.endSession(cookie).join();

    assertThat(metadata.getCurrent().version()).isEqualTo(version);
  }

  @Test
  void restoreOfUsersEndsTheRunningRequestsOfACookie() {
    Caller withCookie = authenticator.authenticateCookie(logIn("ann")).join();
    Caller withPassword = authenticateBasic("ann:password").join();

    metadata.markRestored(users);

    assertThat(authenticator.refreshCaller(withCookie).join().account()).isNull();
    assertThat(authenticator.refreshCaller(withPassword).join().account()).isNotNull();
  }

  @Test
  void failbackVoidsTheCookiesThatCouldNotBeLoggedOut() {
    changePhase(LinkPhase.PRIMARY);
    String cookie = logIn("ann");
    changePhase(LinkPhase.STANDBY);
    assertUnavailable(authenticator.endSession(cookie));

    changePhase(LinkPhase.PRIMARY);

    assertThat(authenticator.authenticateCookie(cookie).join().account()).isNull();
  }

  @Test
  void standbyRefusesNoPasswordAndAdmitsOnlyMonitoring() {
    changePhase(LinkPhase.STANDBY);

    for (String pair : List.of("ann:password", "unknown:password", "prometheus:new")) {
      assertUnavailable(authenticateBasic(pair));
    }
    assertThat(authenticateBasic("prometheus:password").join().account().isFromStandby()).isTrue();
    assertUnavailable(
        authenticator.authenticatePassword(createClient(), "", "prometheus", "password"));
  }

  @Test
  void loginWaitsWhileARestoreHasClosedUsers() {
    DatabaseInfo staging = metadata.beginRestore(users, RestorePhase.PUBLISHING);

    CompletableFuture<Caller> login = authenticateBasic("ann:password");

    assertUnavailable(login);
    CompletableFuture<Caller> repetition = authenticateBasic("ann:password");
    metadata.submit(new MetadataCommand.DeleteDatabase(staging.name())).join();
    assertThat(repetition.join().account().name()).isEqualTo("ann");
  }

  private Authenticator createAuthenticator(String adminName, String password) {
    return new Authenticator(
        List.of(Account.createServerAdmin(adminName, PasswordHash.create(password, 1))),
        null,
        new UserDirectory(
            metadata, documents, () -> Duration.between(Instant.EPOCH, time).toNanos()),
        new SessionCookies(List.of("secret"), false, false, () -> time),
        new HashQueue(Runnable::run));
  }

  private void changePhase(LinkPhase phase) {
    metadata
        .submit(
            new MetadataCommand.ChangeLink(
                metadata.getCurrent().getDatabase(users.id()),
                new DatabaseState.Linked("link", 0, phase, 0, 0),
                null))
        .join();
  }

  private void createUser(String name, String role) {
    String body =
        "{\"type\":\"user\",\"name\":\"%s\",\"password\":\"password\",\"roles\":[\"%s\"]}"
            .formatted(name, role);
    TestPipelines.bindStage(documents, new UserWriter(1, Runnable::run))
        .edit(
            users,
            new Edit.Update(
                UserDocuments.encodeId(name),
                null,
                new Content(false, body.getBytes(UTF_8), new byte[0])))
        .join();
  }

  private String logIn(String name) {
    return authenticator
        .getCookies()
        .formatLoginHeader(authenticateBasic(name + ":password").join().account());
  }

  private CompletableFuture<Caller> authenticateBasic(String pair) {
    return authenticator.authenticateBasic(
        createClient(), "", "Basic " + Base64.getEncoder().encodeToString(pair.getBytes(UTF_8)));
  }

  private static Client createClient() {
    return new Client(InetAddress.getLoopbackAddress());
  }

  private static void assertUnavailable(CompletableFuture<?> request) {
    assertThatThrownBy(request::join).matches(failure -> DatabaseException.hasStatus(failure, 503));
  }
}
