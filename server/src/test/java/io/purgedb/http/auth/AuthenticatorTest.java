package io.purgedb.http.auth;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.InMemoryMetadataService;
import io.purgedb.cluster.MetadataCommand;
import io.purgedb.coordinator.document.DocumentService;
import io.purgedb.http.document.InMemoryDocumentService;
import io.purgedb.model.Content;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.Edit;
import io.purgedb.model.EditResult;
import io.purgedb.model.Leaf;
import io.purgedb.model.PurgeRules;
import io.purgedb.model.Revision;
import io.purgedb.pipeline.TestPipelines;
import io.purgedb.testing.KnownBugs;
import io.purgedb.users.Account;
import io.purgedb.users.PasswordHash;
import io.purgedb.users.UserDeletions;
import io.purgedb.users.UserDocuments;
import io.purgedb.users.UserWriter;
import java.lang.reflect.Field;
import java.net.InetAddress;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class AuthenticatorTest {
  private static final InetAddress ADDRESS = InetAddress.ofLiteral("127.0.0.1");
  private static final InetAddress OTHER_ADDRESS = InetAddress.ofLiteral("127.0.0.2");

  private final Queue<Runnable> hashTasks = new ArrayDeque<>();
  private final InMemoryMetadataService metadata = new InMemoryMetadataService(1);
  private final DatabaseInfo database = metadata.createDatabase("_users", 1);
  private final InMemoryDocumentService store = new InMemoryDocumentService();
  private final DocumentService writer =
      TestPipelines.bindStage(store, new UserWriter(10, Runnable::run));
  private final Account admin =
      Account.createServerAdmin("admin", PasswordHash.create("pä:ss", 10));
  private Duration time = Duration.ZERO;
  private int readCount;
  private boolean hasQuorum = true;

  /** Completes reads on the calling thread, and counts them. */
  private final DocumentService reader =
      new DocumentService() {
        @Override
        public CompletableFuture<Document> read(
            DatabaseInfo database, byte[] id, boolean needsFullHistory) {
          readCount++;
          return hasQuorum
              ? CompletableFuture.completedFuture(store.read(database, id, needsFullHistory).join())
              : CompletableFuture.failedFuture(DatabaseException.createUnavailable("No quorum."));
        }

        @Override
        public CompletableFuture<EditResult> edit(DatabaseInfo database, Edit edit) {
          return store.edit(database, edit);
        }
      };

  private final Authenticator authenticator =
      new Authenticator(
          List.of(admin),
          null,
          new UserDirectory(metadata, reader, () -> time.toNanos()),
          createCookies("secret"),
          new HashQueue(hashTasks::add));

  @Test
  void hashesValidPasswordOncePerAddress() {
    CompletableFuture<Caller> first = startLogin(ADDRESS, "admin:pä:ss");
    CompletableFuture<Caller> second = startLogin(ADDRESS, "admin:pä:ss");
    assertThat(first).isNotDone();

    hashTasks.remove().run();

    assertThat(first.resultNow().isServerAdmin()).isTrue();
    assertThat(second).isCompleted();
    assertThat(startLogin(ADDRESS, "admin:pä:ss")).isCompleted();
    assertThat(hashTasks).isEmpty();
    assertThat(startLogin(OTHER_ADDRESS, "admin:pä:ss")).isNotDone();
  }

  @Test
  void cachesNeitherThePasswordNorItsHeader() throws IllegalAccessException {
    String pair = "admin:pä:ss";
    Client client = new Client(ADDRESS);
    startLogin(client, "", pair);
    runHashTasks();
    assertThat(startLogin(ADDRESS, pair)).isCompleted();

    String text =
        collectReachableText(
            List.of(authenticator, client), Collections.newSetFromMap(new IdentityHashMap<>()));

    assertThat(text)
        .contains("admin")
        .doesNotContain("pä:ss", Base64.getEncoder().encodeToString(pair.getBytes(UTF_8)));
  }

  @Test
  void refusesWrongAndMalformedCredentialsRepeatedly() {
    for (int attempt = 0; attempt < 2; attempt++) {
      for (String pair : List.of("admin:pä", "admin:", "other:pä:ss", ":", "admin")) {
        assertThat(getLoginStatus(pair)).as(pair).isEqualTo(401);
      }
      for (String header : List.of("Basic !", "Bearer abc", "")) {
        assertThat(getStatus(authenticator.authenticateBasic(new Client(ADDRESS), "", header)))
            .isEqualTo(401);
      }
    }
  }

  @Test
  void boundsPendingVerificationsWithoutAffectingVerifiedConnections() {
    Client verified = new Client(ADDRESS);
    startLogin(verified, "", "admin:pä:ss");
    runHashTasks();
    for (int index = 0; index < HashQueue.MAX_TASK_COUNT; index++) {
      startLogin(ADDRESS, "admin:" + index);
    }
    assertThat(getStatus(startLogin(ADDRESS, "admin:x"))).isEqualTo(503);
    assertThat(getStatus(startLogin(verified, "", "admin:pä:ss"))).isEqualTo(200);
  }

  @Test
  void rightPasswordAfterAWrongOneWaitsForAHashOnASharedAddressAndConnection() {
    Client pooled = new Client(ADDRESS);
    startLogin(pooled, "", "admin:pä:ss");
    runHashTasks();
    startLogin(pooled, "", "admin:wrong");

    CompletableFuture<Caller> login = startLogin(pooled, "", "admin:pä:ss");

    assertThat(login).isNotDone();
    runHashTasks();
    assertThat(getStatus(login)).isEqualTo(200);
  }

  @Test
  void fullQueueRefusesRightAndWrongPasswordsAlike() {
    assertThat(getLoginStatus("admin:pä:ss")).isEqualTo(200);
    startLogin(ADDRESS, "admin:wrong");
    CompletableFuture<Caller> pending = startLogin(ADDRESS, "admin:pä:ss");
    for (int index = 0; index < HashQueue.MAX_TASK_COUNT_PER_NAME; index++) {
      startLogin(ADDRESS, "admin:" + index);
    }

    assertThat(getStatus(startLogin(ADDRESS, "admin:x"))).isEqualTo(503);
    assertThat(getStatus(startLogin(ADDRESS, "admin:pä:ss"))).isEqualTo(503);
    runHashTasks();
    assertThat(getStatus(pending)).isEqualTo(200);
  }

  @Test
  void clientsOfAProxyNeitherShareNorEvictAVerification() {
    Client pooled = new Client(ADDRESS);
    startLogin(pooled, "192.0.2.1", "admin:pä:ss");
    runHashTasks();

    assertThat(startLogin(pooled, "192.0.2.1, 192.0.2.2", "admin:pä:ss")).isNotDone();
    startLogin(pooled, "192.0.2.2", "admin:wrong");
    assertThat(startLogin(pooled, "192.0.2.1", "admin:pä:ss")).isCompleted();
  }

  @Test
  void connectionsOfOneClientOfAProxyShareAVerification() {
    for (String host : List.of("192.0.2.1", "[2001:db8::1]")) {
      startLogin(new Client(ADDRESS), host + ":50123", "admin:pä:ss");
      runHashTasks();

      assertThat(startLogin(new Client(ADDRESS), "192.0.2.9, " + host + ":50124", "admin:pä:ss"))
          .isCompleted();
    }
  }

  @Test
  void wrongPasswordsFromOneAddressDelayAnotherAddressByOneHash() {
    List<CompletableFuture<Caller>> refused = new ArrayList<>();
    for (int index = 0; index < 2 * HashQueue.MAX_TASK_COUNT; index++) {
      saveUser("user" + index, null, "secret", "[]");
      refused.add(startLogin(ADDRESS, "user" + index + ":wrong"));
      refused.add(startLogin(ADDRESS, "admin:" + index));
    }
    assertThat(hashTasks).hasSize(HashQueue.MAX_TASK_COUNT);

    CompletableFuture<Caller> login = startLogin(OTHER_ADDRESS, "admin:pä:ss");
    hashTasks.remove().run();
    hashTasks.remove().run();

    assertThat(getStatus(login)).isEqualTo(200);
    runHashTasks();
    assertThat(refused.stream().map(AuthenticatorTest::getStatus).distinct())
        .containsOnly(401, 503);
  }

  @Test
  void wrongPasswordsForOtherNamesDelayTheSameAddressByOneHashPerExistingName() {
    saveUser("ann", null, "secret", "[]");
    for (int index = 0; index < 1000; index++) {
      startLogin(ADDRESS, "admin:" + index);
      startLogin(ADDRESS, "unknown" + index + ":wrong");
    }

    CompletableFuture<Caller> login = startLogin(ADDRESS, "ann:secret");
    for (int index = 0; index < 3; index++) {
      hashTasks.remove().run();
    }

    assertThat(getStatus(login)).isEqualTo(200);
  }

  @Test
  void readsAnActiveUserTwicePerLeaseWithoutHashing() {
    saveUser("ann", null, "secret", "[]");
    assertThat(getLoginStatus("ann:secret")).isEqualTo(200);
    readCount = 0;

    for (int index = 0; index < 1000; index++) {
      time = time.plus(UserDirectory.LEASE.dividedBy(1000));
      assertThat(startLogin(ADDRESS, "ann:secret")).isCompleted();
    }

    assertThat(readCount).isEqualTo(2);
    assertThat(hashTasks).isEmpty();
  }

  @Test
  void appliesNewRolesAndPasswordAfterOneLease() {
    Revision revision = saveUser("ann", null, "old", "[\"nurse\"]");
    assertThat(getLoginStatus("ann:old")).isEqualTo(200);
    String cookie = createCookie("ann:old");
    assertThat(getCookieCaller(cookie).account().roles()).containsExactly("nurse");

    saveUser("ann", revision, "new", "[]");
    time = time.plus(UserDirectory.LEASE);

    assertThat(getLoginStatus("ann:old")).isEqualTo(401);
    assertThat(getCookieCaller(cookie)).isEqualTo(Caller.ANONYMOUS);
    assertThat(getCookieCaller(createCookie("ann:new")).account().roles()).isEmpty();
  }

  @Test
  void refusesPasswordThatChangedWhileItsHashWasQueued() {
    Revision revision = saveUser("ann", null, "old", "[]");
    CompletableFuture<Caller> login = startLogin(ADDRESS, "ann:old");
    saveUser("ann", revision, "new", "[]");
    time = time.plus(UserDirectory.LEASE);

    runHashTasks();

    assertThat(getStatus(login)).isEqualTo(401);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void acceptsPasswordThatAnEditKeptWhileItsHashWasQueued(boolean hasNewSalt) {
    Revision revision = saveUser("ann", null, "secret", "[]");
    CompletableFuture<Caller> login = startLogin(ADDRESS, "ann:secret");
    if (hasNewSalt) {
      saveUser("ann", revision, "secret", "[]");
    } else {
      writer.edit(database, createSiblingEdit("ann")).join();
    }
    time = time.plus(UserDirectory.LEASE);

    runHashTasks();

    assertThat(getStatus(login)).isEqualTo(200);
  }

  @Test
  void editFromAnotherClusterEndsTheRunningRequestsOfACookieButNotOfAPassword() {
    saveUser("ann", null, "secret", "[]");
    Caller withCookie = getCookieCaller(createCookie("ann:secret"));
    Caller withPassword = startLogin(ADDRESS, "ann:secret").resultNow();

    writer.edit(database, createSiblingEdit("ann")).join();
    time = time.plus(UserDirectory.LEASE);

    assertThat(authenticator.refreshCaller(withCookie).join().account()).isNull();
    assertThat(authenticator.refreshCaller(withPassword).join().account()).isNotNull();
  }

  @Test
  void failsWith503WhenTheLeaseCannotBeRenewed() {
    saveUser("ann", null, "secret", "[]");
    assertThat(getLoginStatus("ann:secret")).isEqualTo(200);

    hasQuorum = false;
    time = time.plus(UserDirectory.LEASE);

    assertThat(getLoginStatus("ann:secret")).isEqualTo(503);
    assertThat(getLoginStatus("admin:pä:ss")).isEqualTo(200);
  }

  @Test
  void refusesUserWithConflictsAndUserOfDeletedDatabase() {
    saveUser("ann", null, "secret", "[]");
    saveUser("bob", null, "secret", "[]");
    byte[] id = UserDocuments.encodeId("ann");
    Content content = store.read(database, id, false).join().getWinner().content();
    List<Revision> path = List.of(Revision.parse("1-" + "0".repeat(31) + "1"));
    writer.edit(database, new Edit.Replicate(id, path, content)).join();
    assertThat(getLoginStatus("ann:secret")).isEqualTo(401);
    assertThat(getLoginStatus("bob:secret")).isEqualTo(200);

    metadata.submit(new MetadataCommand.DeleteDatabase("_users")).join();

    assertThat(getLoginStatus("bob:secret")).isEqualTo(401);
  }

  @Test
  void unsavedEditDoesNotReviveADeletedUser() {
    Revision revision = saveUser("ann", null, "old", "[]");
    Edit.Replicate unsavedEdit = createSiblingEdit("ann");
    writer.edit(database, new Edit.Update(unsavedEdit.id(), revision, Content.TOMBSTONE)).join();

    store.edit(database, unsavedEdit).join();

    assertThat(getLoginStatus("ann:old")).isEqualTo(401);
    assertThatThrownBy(() -> saveUser("ann", unsavedEdit.path().getFirst(), "old", "[]"))
        .hasMessageContaining("was deleted");
    saveUser("ann", null, "new", "[]");
    assertThat(getLoginStatus("ann:old")).isEqualTo(401);
    assertThat(getLoginStatus("ann:new")).isEqualTo(200);
  }

  @Test
  void userLogsInOnceItsConflictIsDeleted() {
    Revision revision = saveUser("ann", null, "old", "[]");
    Edit.Replicate conflict = createSiblingEdit("ann");
    saveUser("ann", revision, "new", "[]");
    store.edit(database, conflict).join();

    writer
        .edit(
            database, new Edit.Update(conflict.id(), conflict.path().getFirst(), Content.TOMBSTONE))
        .join();

    assertThat(getLoginStatus("ann:new")).isEqualTo(200);
  }

  @Test
  void userAtTheSizeLimitLogsIn() {
    String template =
        "{\"type\":\"user\",\"name\":\"ann\",\"password\":\"p\",\"roles\":[],\"note\":\"#\"}";
    saveBody("ann", null, template.replace("#", "x".repeat((64 << 10) - template.length())));

    assertThat(getLoginStatus("ann:p")).isEqualTo(200);
  }

  @Test
  void wrongPasswordsBehindAProxyDelayAnotherClientByOneHash() {
    for (int index = 0; index < 2 * HashQueue.MAX_TASK_COUNT; index++) {
      startLogin(new Client(ADDRESS), "192.0.2.1:" + index, "admin:" + index);
      startLogin(new Client(ADDRESS), "2001:db8::" + index, "admin:" + index);
    }

    CompletableFuture<Caller> login = startLogin(new Client(ADDRESS), "192.0.2.2", "admin:pä:ss");
    for (int index = 0; index < 3; index++) {
      hashTasks.remove().run();
    }

    assertThat(getStatus(login)).isEqualTo(200);
  }

  @Test
  void acceptsTheSha1HashOfCouchDb() {
    // The second PBKDF2-HMAC-SHA1 test vector of RFC 6070.
    String body =
        """
        {"type":"user","name":"ann","roles":[],"password_scheme":"pbkdf2","iterations":2,\
        "salt":"salt","derived_key":"ea6c014dc72d6f8ccd1ed92ace1d41f0d8de8957"}\
        """;
    saveBody("ann", null, body);

    assertThat(getLoginStatus("ann:password")).isEqualTo(200);
    assertThat(getLoginStatus("ann:Password")).isEqualTo(401);
  }

  @Test
  void cookieIsRenewedAndExpires() {
    String cookie = createCookie("admin:pä:ss");
    Caller caller = getCookieCaller("a=b; " + cookie);
    assertThat(caller.usesCookie()).isTrue();
    assertThat(caller).isEqualTo(new Caller(admin, caller.sessionId(), null));

    time = SessionCookies.RENEWAL_AGE;
    assertThat(getCookieCaller(cookie).account()).isEqualTo(admin);
    String renewedCookie = getCookieCaller(cookie).renewalHeader();
    time = SessionCookies.LIFETIME;
    assertThat(getCookieCaller(renewedCookie).sessionId()).isEqualTo(caller.sessionId());
    assertThat(getCookieCaller(cookie)).isEqualTo(Caller.ANONYMOUS);
  }

  @Test
  void ignoresAlteredCookieAndCookieOfAnotherCluster() {
    byte[] value = Base64.getUrlDecoder().decode(createCookie("admin:pä:ss").split("=", 2)[1]);
    for (int index = 0; index < value.length; index++) {
      byte[] altered = value.clone();
      altered[index] ^= 1;
      String cookie = "AuthSession=" + Base64.getUrlEncoder().encodeToString(altered);
      assertThat(getCookieCaller(cookie)).isEqualTo(Caller.ANONYMOUS);
    }
    String foreign = createCookies("other").formatLoginHeader(admin).split(";", 2)[0];
    for (String cookie :
        List.of(foreign, "AuthSession=", "AuthSession=!", "AuthSession=AAAA", ";")) {
      assertThat(getCookieCaller(cookie)).isEqualTo(Caller.ANONYMOUS);
    }
  }

  @Test
  void passwordHashIsSaltedAndSurvivesItsTextForm() {
    String text = PasswordHash.create("secret", 10).format();

    assertThat(PasswordHash.create("secret", 10).format()).isNotEqualTo(text);
    assertThat(PasswordHash.parse(text).matches("secret")).isTrue();
    assertThat(PasswordHash.parse(text).matches("Secret")).isFalse();
    assertThatIllegalArgumentException().isThrownBy(() -> PasswordHash.parse("secret"));
  }

  @Test
  void deletionOfTheWinningLeafDoesNotReactivateAnOldPassword() {
    Revision revision = saveUser("ann", null, "old", "[]");
    Edit.Replicate conflict = createSiblingEdit("ann");
    Revision winner = saveUser("ann", revision, "new", "[]");
    store.edit(database, conflict).join();

    writer.edit(database, new Edit.Update(conflict.id(), winner, Content.TOMBSTONE)).join();

    assertThat(getLoginStatus("ann:old")).isEqualTo(401);
    saveUser("ann", null, "third", "[]");
    assertThat(getLoginStatus("ann:third")).isEqualTo(200);
  }

  @Test
  void editOfTheDeletedRevisionDoesNotReviveAUserWithAnUnmarkedTombstone() {
    Revision revision = saveUser("ann", null, "old", "[]");
    Edit.Replicate unsavedEdit = createSiblingEdit("ann");
    replicateTombstone(new Revision(2, 0, 2), revision);

    store.edit(database, unsavedEdit).join();

    assertThat(getLoginStatus("ann:old")).isEqualTo(401);
    saveUser("ann", null, "new", "[]");
    assertThat(getLoginStatus("ann:new")).isEqualTo(200);
  }

  @Test
  void editOfAnEarlierRevisionDoesNotReviveAUserWithAnUnmarkedTombstone() {
    Revision revision = saveUser("ann", null, "old", "[]");
    Edit.Replicate unsavedEdit = createSiblingEdit("ann");
    replicateTombstone(new Revision(3, 0, 2), saveUser("ann", revision, "new", "[]"));
    assertThat(getLoginStatus("ann:old")).isEqualTo(401);

    store.edit(database, unsavedEdit).join();

    int status = getLoginStatus("ann:old");
    assertThat(status).isEqualTo(401);
  }

  @Test
  void recreatedUserOutlastsASecondTombstoneOfTheSameRevision() {
    Revision revision = saveUser("ann", null, "old", "[]");
    replicateTombstone(new Revision(2, 0, 2), revision);
    replicateTombstone(new Revision(2, 0, 3), revision);

    saveUser("ann", null, "new", "[]");

    assertThat(getLoginStatus("ann:new")).isEqualTo(200);
  }

  @Test
  void logoutDuringAConflictHoldsAfterItsResolution() {
    Revision revision = saveUser("ann", null, "old", "[]");
    Edit.Replicate conflict = createSiblingEdit("ann");
    saveUser("ann", revision, "new", "[]");
    String cookie = createCookie("ann:new");
    store.edit(database, conflict).join();
    time = time.plusMinutes(1);

    authenticator.endSession(cookie).join();

    writer
        .edit(
            database, new Edit.Update(conflict.id(), conflict.path().getFirst(), Content.TOMBSTONE))
        .join();
    time = time.plusMinutes(1);
    assertThat(getLoginStatus("ann:new")).isEqualTo(200);
    assertThat(getCookieCaller(cookie)).isEqualTo(Caller.ANONYMOUS);
  }

  @Test
  void cookieIsVoidInAnotherUsersDatabaseWithTheSameUser() {
    saveUser("ann", null, "old", "[]");
    String cookie = createCookie("ann:old");
    Edit.Replicate copy = createSiblingEdit("ann");

    metadata.submit(new MetadataCommand.DeleteDatabase("_users")).join();
    store.edit(metadata.createDatabase("_users", 1), copy).join();

    time = time.plusMinutes(1);
    assertThat(getLoginStatus("ann:old")).isEqualTo(200);
    assertThat(getCookieCaller(cookie)).isEqualTo(Caller.ANONYMOUS);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void purgeOfTheWinningBranchDoesNotReactivateAnOldPassword(boolean isDeletedFirst) {
    Revision revision = saveUser("ann", null, "old", "[]");
    Edit.Replicate conflict = createSiblingEdit("ann");
    List<Revision> leaves = List.of(saveUser("ann", revision, "new", "[]"));
    store.edit(database, conflict).join();
    if (isDeletedFirst) {
      leaves =
          writer
              .edit(database, new Edit.Update(conflict.id(), leaves.getFirst(), Content.TOMBSTONE))
              .join()
              .revisions();
    }

    writer.edit(database, new Edit.Purge(conflict.id(), leaves)).join();

    assertThat(getLoginStatus("ann:old")).isEqualTo(401);
    saveUser("ann", null, "third", "[]");
    assertThat(getLoginStatus("ann:third")).isEqualTo(200);
  }

  @Test
  void refusalAfterTheDeletionOfAConflictIsNoClientError() {
    Revision revision = saveUser("ann", null, "old", "[]");
    Edit.Replicate conflict = createSiblingEdit("ann");
    List<Revision> revisions = new ArrayList<>(List.of(saveUser("ann", revision, "new", "[]")));
    store.edit(database, conflict).join();
    for (int index = 0; index <= PurgeRules.MAX_UNKNOWN_REVISION_COUNT; index++) {
      revisions.add(new Revision(9, 0, index));
    }

    for (int expectedStatus : List.of(503, 413)) {
      assertThatThrownBy(writer.edit(database, new Edit.Purge(conflict.id(), revisions))::join)
          .matches(failure -> DatabaseException.hasStatus(failure, expectedStatus));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void cookieStaysVoidIfTheUserIsRecreatedWithItsHash(boolean isPurged) {
    Revision revision = saveUser("ann", null, "old", "[]");
    Edit.Replicate copy = createSiblingEdit("ann");
    String body = new String(copy.content().body(), UTF_8);
    List<String> voidCookies = new ArrayList<>();

    for (int recreationCount = 0; recreationCount < 2; recreationCount++) {
      voidCookies.add(createCookie("ann:old"));
      Caller admitted = getCookieCaller(voidCookies.getLast());
      Edit removal =
          isPurged
              ? new Edit.Purge(copy.id(), List.of(revision))
              : new Edit.Update(copy.id(), revision, Content.TOMBSTONE);
      writer.edit(database, removal).join();
      revision = saveBody("ann", null, body);
      time = time.plusMinutes(1);
      assertThat(voidCookies).map(this::getCookieCaller).containsOnly(Caller.ANONYMOUS);
      assertThat(authenticator.refreshCaller(admitted).join()).isEqualTo(Caller.ANONYMOUS);

      String newCookie = createCookie("ann:old");
      revision = saveBody("ann", revision, body);
      time = time.plusMinutes(1);
      assertThat(voidCookies).map(this::getCookieCaller).containsOnly(Caller.ANONYMOUS);
      assertThat(getCookieCaller(newCookie).usesCookie()).isTrue();
    }
  }

  @Test
  void cookieStaysVoidIfAReplicationRecreatesTheUser() {
    Revision root = saveUser("ann", null, "old", "[]");
    Edit.Replicate copy = createSiblingEdit("ann");
    List<String> oldCookies =
        IntStream.range(0, 100).mapToObj(_ -> createCookie("ann:old")).toList();
    List<Revision> path =
        List.of(new Revision(4, 0, 4), new Revision(3, 0, 3), new Revision(2, 0, 2), root);
    replicateTombstone(path.get(2), root);
    time = time.plusMinutes(1);

    writer.edit(database, new Edit.Replicate(copy.id(), path.subList(1, 4), copy.content())).join();

    time = time.plusSeconds(1);
    assertThat(oldCookies).map(this::getCookieCaller).containsOnly(Caller.ANONYMOUS);
    String newCookie = createCookie("ann:old");
    time = time.plusMinutes(1);
    saveBody("ann", path.get(1), new String(copy.content().body(), UTF_8));
    time = time.plusMinutes(1);
    assertThat(getCookieCaller(newCookie).usesCookie()).isTrue();
    assertThat(oldCookies).map(this::getCookieCaller).containsOnly(Caller.ANONYMOUS);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void onlyAReplicatedChildOfTheWinningTombstoneRecreatesAUser(boolean extendsWinner) {
    Revision root = saveUser("ann", null, "old", "[]");
    Edit.Replicate copy = createSiblingEdit("ann");
    writer.edit(database, new Edit.Update(copy.id(), root, Content.TOMBSTONE)).join();
    List<Revision> path =
        List.of(new Revision(4, 0, 4), new Revision(3, 0, 3), new Revision(2, 0, 2), root);
    replicateTombstone(path.get(1), path.get(2), root);
    if (!extendsWinner) {
      replicateTombstone(new Revision(4, 0, 5), new Revision(3, 0, 5), path.get(2), root);
    }

    writer.edit(database, new Edit.Replicate(copy.id(), path, copy.content())).join();

    time = time.plusMinutes(1);
    assertThat(getLoginStatus("ann:old")).isEqualTo(extendsWinner ? 200 : 401);
  }

  @Test
  void expectedFailureMigratedUserLogsInAfterTwoConcurrentDeletions() {
    Revision root = saveUser("ann", null, "old", "[]");
    Edit.Replicate copy = createSiblingEdit("ann");
    replicateTombstone(new Revision(2, 0, 1), root);
    List<Revision> path = List.of(new Revision(3, 0, 3), new Revision(2, 0, 2), root);

    writer.edit(database, new Edit.Replicate(copy.id(), path, copy.content())).join();

    time = time.plusMinutes(1);
    int status = getLoginStatus("ann:old");
    KnownBugs.expectFailure("N333", () -> assertThat(status).isEqualTo(200));
  }

  @Test
  void cookieStaysVoidIfTheHashReturnsAfterATemporaryPassword() {
    Revision revision = saveUser("ann", null, "old", "[]");
    String cookie = createCookie("ann:old");
    Edit.Replicate copy = createSiblingEdit("ann");
    writer.edit(database, new Edit.Update(copy.id(), revision, Content.TOMBSTONE)).join();

    saveBody("ann", saveUser("ann", null, "new", "[]"), new String(copy.content().body(), UTF_8));

    time = time.plusMinutes(1);
    assertThat(getLoginStatus("ann:old")).isEqualTo(200);
    assertThat(getCookieCaller(cookie)).isEqualTo(Caller.ANONYMOUS);
  }

  @Test
  void writeWithoutARevisionDoesNotReplaceAUser() {
    saveUser("ann", null, "old", "[]");

    assertThatThrownBy(() -> saveUser("ann", null, "new", "[]"))
        .matches(failure -> DatabaseException.hasStatus(failure, 409));
    assertThat(getLoginStatus("ann:old")).isEqualTo(200);
  }

  @Test
  void cookieIsVoidInARestoredUsersDatabaseWithTheSameId() {
    saveUser("ann", null, "old", "[]");
    String cookie = createCookie("ann:old");

    metadata.markRestored(database);

    assertThat(getCookieCaller(cookie)).isEqualTo(Caller.ANONYMOUS);
    assertThat(getCookieCaller(createCookie("ann:old")).usesCookie()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoredPurgeEndsTheAccountOnlyIfItNamesTheWinner(boolean namesWinner) {
    Revision revision = saveUser("ann", null, "old", "[]");
    Edit.Replicate conflict = createSiblingEdit("ann");
    Revision winner = saveUser("ann", revision, "new", "[]");
    store.edit(database, conflict).join();
    Document backupState = store.read(database, conflict.id(), true).join();

    // A restore also applies the cover without UserWriter, and may repeat a step.
    Revision purged = namesWinner ? winner : conflict.path().getFirst();
    store.edit(database, new Edit.Purge(conflict.id(), List.of(purged))).join();
    Document restored = store.read(database, conflict.id(), true).join();
    Document user = UserDeletions.applyRestoredPurges(backupState, restored, 1000);

    assertThat(UserDeletions.applyRestoredPurges(backupState, user, 1000)).isSameAs(user);
    assertThat(UserDocuments.findAccount("ann", user))
        .isEqualTo(
            namesWinner
                ? Optional.empty()
                : UserDocuments.parseAccount("ann", backupState.getWinner()));
  }

  @Test
  void lateEditDoesNotReviveAUserWhoseLeavesTwoResolutionsDeleted() {
    Revision root = saveUser("ann", null, "old", "[]");
    Edit.Replicate conflict = createSiblingEdit("ann");
    Revision loser = conflict.path().getFirst();
    Revision winner = saveUser("ann", root, "new", "[]");
    Edit.Replicate lateEdit = createSiblingEdit("ann");
    store.edit(database, conflict).join();
    deleteLeaf(loser);
    store.edit(database, new Edit.Update(conflict.id(), winner, createResolution(loser))).join();

    store.edit(database, lateEdit).join();

    assertThat(getLoginStatus("ann:new")).isEqualTo(401);
  }

  @Test
  void userLogsInAfterASecondResolutionDeletesTheSurvivorOfTheFirst() {
    Revision root = saveUser("ann", null, "old", "[]");
    Edit.Replicate conflict = createSiblingEdit("ann");
    Revision firstSurvivor = saveUser("ann", root, "new", "[]");
    store.edit(database, conflict).join();
    deleteLeaf(conflict.path().getFirst());
    List<Revision> path = List.of(new Revision(3, 0, 3), new Revision(2, 0, 3), root);
    writer.edit(database, new Edit.Replicate(conflict.id(), path, conflict.content())).join();

    deleteLeaf(firstSurvivor);

    assertThat(getLoginStatus("ann:old")).isEqualTo(200);
  }

  @Test
  void resolutionOutlastsTheStemmingOfItsSurvivor() {
    Revision root = saveUser("ann", null, "old", "[]");
    Edit.Replicate conflict = createSiblingEdit("ann");
    Revision survivor = saveUser("ann", root, "new", "[]");
    store.edit(database, conflict).join();
    deleteLeaf(conflict.path().getFirst());

    Revision revision = survivor;
    for (int editCount = 0; editCount < database.revsLimit() + 100; editCount++) {
      revision = saveUser("ann", revision, "new", "[]");
    }

    assertThat(store.read(database, conflict.id(), true).join().getWinner().contains(survivor))
        .isFalse();
    assertThat(getLoginStatus("ann:new")).isEqualTo(200);
  }

  @Test
  void tombstoneMayNameOnlyAnotherLiveLeaf() {
    Revision root = saveUser("ann", null, "old", "[]");
    Revision leaf = saveUser("ann", root, "new", "[]");

    for (Revision survivor : List.of(root, leaf)) {
      Edit deletion =
          new Edit.Update(UserDocuments.encodeId("ann"), leaf, createResolution(survivor));
      assertThatThrownBy(writer.edit(database, deletion)::join)
          .matches(failure -> DatabaseException.hasStatus(failure, 409));
    }
  }

  @Test
  void cookieStaysVoidIfOnlyTheRecreationIsReplicated() {
    Revision root = saveUser("ann", null, "old", "[]");
    String cookie = createCookie("ann:old");
    Revision leaf =
        saveBody("ann", root, new String(createSiblingEdit("ann").content().body(), UTF_8));
    time = time.plusMinutes(1);
    assertThat(getCookieCaller(cookie).usesCookie()).isTrue();
    Edit.Replicate copy = createSiblingEdit("ann");
    List<Revision> path = List.of(new Revision(4, 0, 4), new Revision(3, 0, 3), leaf);

    writer.edit(database, new Edit.Replicate(copy.id(), path, copy.content())).join();
    time = time.plusMinutes(1);

    assertThat(getCookieCaller(cookie)).isEqualTo(Caller.ANONYMOUS);
    assertThat(getLoginStatus("ann:old")).isEqualTo(200);
  }

  private void deleteLeaf(Revision leaf) {
    writer
        .edit(database, new Edit.Update(UserDocuments.encodeId("ann"), leaf, Content.TOMBSTONE))
        .join();
  }

  private static Content createResolution(Revision survivor) {
    return new Content(
        true, ("{\"surviving_rev\":\"" + survivor + "\"}").getBytes(UTF_8), new byte[0]);
  }

  private void replicateTombstone(Revision... path) {
    writer
        .edit(
            database,
            new Edit.Replicate(UserDocuments.encodeId("ann"), List.of(path), Content.TOMBSTONE))
        .join();
  }

  private SessionCookies createCookies(String secret) {
    return new SessionCookies(List.of(secret), false, false, () -> Instant.EPOCH.plus(time));
  }

  private Revision saveUser(String name, Revision parent, String password, String roles) {
    return saveBody(
        name,
        parent,
        "{\"type\":\"user\",\"name\":\"%s\",\"password\":\"%s\",\"roles\":%s}"
            .formatted(name, password, roles));
  }

  /** Returns an edit that adds a child with the same content to the current leaf of a user. */
  private Edit.Replicate createSiblingEdit(String name) {
    byte[] id = UserDocuments.encodeId(name);
    Leaf parent = store.read(database, id, false).join().getWinner();
    Revision child = new Revision(parent.revision().generation() + 1, 0, 1);
    return new Edit.Replicate(id, List.of(child, parent.revision()), parent.content());
  }

  private Revision saveBody(String name, Revision parent, String body) {
    Content content = new Content(false, body.getBytes(UTF_8), new byte[0]);
    Edit edit = new Edit.Update(UserDocuments.encodeId(name), parent, content);
    return writer.edit(database, edit).join().revisions().getFirst();
  }

  private CompletableFuture<Caller> startLogin(InetAddress address, String pair) {
    return startLogin(new Client(address), "", pair);
  }

  private CompletableFuture<Caller> startLogin(Client client, String forwardedFor, String pair) {
    return authenticator.authenticateBasic(
        client, forwardedFor, "basic " + Base64.getEncoder().encodeToString(pair.getBytes(UTF_8)));
  }

  /** Concatenates the strings and bytes that {@code value} references through this package. */
  private static String collectReachableText(Object value, Set<Object> visited)
      throws IllegalAccessException {
    if (value == null || !visited.add(value)) {
      return "";
    }
    StringBuilder text = new StringBuilder();
    List<Object> children = new ArrayList<>();
    switch (value) {
      case String string -> text.append(string);
      case char[] characters -> text.append(characters);
      case byte[] bytes -> text.append(new String(bytes, UTF_8));
      case Collection<?> elements -> children.addAll(elements);
      case Map<?, ?> map -> children.addAll(List.of(map.keySet(), map.values()));
      default -> {
        if (value.getClass().getPackageName().equals(Authenticator.class.getPackageName())) {
          for (Field field : value.getClass().getDeclaredFields()) {
            field.setAccessible(true);
            children.add(field.get(value));
          }
        }
      }
    }
    for (Object child : children) {
      text.append(collectReachableText(child, visited));
    }
    return text.toString();
  }

  private int getLoginStatus(String pair) {
    CompletableFuture<Caller> login = startLogin(ADDRESS, pair);
    runHashTasks();
    return getStatus(login);
  }

  private String createCookie(String pair) {
    CompletableFuture<Caller> login = startLogin(ADDRESS, pair);
    runHashTasks();
    return authenticator
        .getCookies()
        .formatLoginHeader(login.resultNow().account())
        .split(";", 2)[0];
  }

  private Caller getCookieCaller(String cookie) {
    return authenticator.authenticateCookie(cookie).resultNow();
  }

  private void runHashTasks() {
    while (!hashTasks.isEmpty()) {
      hashTasks.remove().run();
    }
  }

  private static int getStatus(CompletableFuture<Caller> result) {
    assertThat(result).isDone();
    return result.isCompletedExceptionally()
        ? ((DatabaseException) result.exceptionNow()).getStatus()
        : 200;
  }
}
