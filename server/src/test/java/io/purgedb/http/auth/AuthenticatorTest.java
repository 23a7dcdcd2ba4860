package io.purgedb.http.auth;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.purgedb.model.DatabaseException;
import java.util.ArrayDeque;
import java.util.Base64;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class AuthenticatorTest {
  private final Queue<Runnable> hashTasks = new ArrayDeque<>();
  private final Authenticator authenticator =
      new Authenticator("admin", PasswordHash.create("pä:ss", 10), hashTasks::add);
  private final String validHeader = encodeHeader("admin:pä:ss");

  @Test
  void hashesValidPasswordOnce() {
    CompletableFuture<Void> first = authenticator.authenticate(validHeader);
    CompletableFuture<Void> second = authenticator.authenticate(validHeader);
    assertThat(first).isNotDone();

    hashTasks.remove().run();

    assertThat(first).isCompleted();
    assertThat(second).isCompleted();
    assertThat(authenticator.authenticate(validHeader)).isCompleted();
    assertThat(hashTasks).isEmpty();
  }

  @Test
  void refusesWrongAndMalformedCredentialsRepeatedly() {
    List<String> headers =
        List.of(
            encodeHeader("admin:pä"),
            encodeHeader("admin:"),
            encodeHeader("other:pä:ss"),
            encodeHeader("admin"),
            "Basic !",
            "Bearer abc",
            "");
    for (int attempt = 0; attempt < 2; attempt++) {
      for (String header : headers) {
        CompletableFuture<Void> result = authenticator.authenticate(header);
        hashTasks.remove().run();
        assertThat(getStatus(result)).as(header).isEqualTo(401);
      }
    }
  }

  @Test
  void boundsPendingVerificationsWithoutAffectingVerifiedClients() {
    authenticator.authenticate(validHeader);
    hashTasks.remove().run();
    for (int index = 0; index < Authenticator.MAX_PENDING_VERIFICATION_COUNT; index++) {
      authenticator.authenticate(encodeHeader("admin:" + index));
    }

    assertThat(getStatus(authenticator.authenticate(encodeHeader("admin:x")))).isEqualTo(503);
    assertThat(authenticator.authenticate(validHeader)).isCompleted();
  }

  @Test
  void passwordHashIsSaltedAndSurvivesItsTextForm() {
    String text = PasswordHash.create("secret", 10).format();

    assertThat(PasswordHash.create("secret", 10).format()).isNotEqualTo(text);
    assertThat(PasswordHash.parse(text).matches("secret")).isTrue();
    assertThat(PasswordHash.parse(text).matches("Secret")).isFalse();
    assertThatIllegalArgumentException().isThrownBy(() -> PasswordHash.parse("secret"));
  }

  private static int getStatus(CompletableFuture<Void> result) {
    return ((DatabaseException) result.exceptionNow()).getStatus();
  }

  private static String encodeHeader(String credentials) {
    return "basic " + Base64.getEncoder().encodeToString(credentials.getBytes(UTF_8));
  }
}
