package io.purgedb.node;

import static io.purgedb.node.LocalCluster.ADMIN;
import static io.purgedb.node.LocalCluster.ANONYMOUS;
import static io.purgedb.node.LocalCluster.createBasicHeader;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.factories.DefaultJWSSignerFactory;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.OctetSequenceKey;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.nimbusds.jose.jwk.gen.OctetSequenceKeyGenerator;
import com.nimbusds.jose.jwk.gen.RSAKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.PlainJWT;
import com.nimbusds.jwt.SignedJWT;
import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpHandlers;
import com.sun.net.httpserver.HttpServer;
import io.purgedb.http.Access;
import io.purgedb.http.Route;
import io.purgedb.users.PasswordHash;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.PublicKey;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** Bearer tokens, named administrators, the backup role and secret files. */
@Timeout(120)
final class IdentityTest {
  private LocalCluster cluster;
  private HttpServer keyServer;

  @BeforeEach
  void writeFiles(@TempDir Path directory) throws Exception {
    cluster = new LocalCluster(directory, 1);
    keyServer = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    keyServer.start();
  }

  @AfterEach
  void stopServers() throws IOException {
    keyServer.stop(0);
    cluster.close();
  }

  @Test
  void tokenFromAKeySetGrantsItsRoles() throws Exception {
    RSAKey key = new RSAKeyGenerator(2048).keyID("a").algorithm(JWSAlgorithm.RS256).generate();
    startWithKeySet(200, new JWKSet(key).toString());
    cluster.createDatabase("db");
    cluster
        .send(0, ADMIN, "PUT", "/db/_security", "{\"members\":{\"roles\":[\"clinic\"]}}")
        .expectStatus(200);
    Map<String, String> member =
        signToken(key, createClaims().claim("realm_access", Map.of("roles", List.of("clinic"))));

    cluster.send(0, member, "PUT", "/db/a", "{}").expectStatus(201);
    cluster.sendGet(0, member, "/db/_changes").expectStatus(200);
    cluster.sendGet(0, member, "/_all_dbs").expectStatus(401);
    cluster.sendGet(0, signToken(key, createClaims()), "/db/a").expectStatus(403);
    cluster.sendGet(0, signToken(key, createClaims().subject("admin")), "/db/a").expectStatus(403);
    JsonNode session = cluster.sendGet(0, member, "/_session").expectStatus(200);
    assertThat(session.path("userCtx")).hasToString("{\"name\":\"ann\",\"roles\":[\"clinic\"]}");
    assertThat(session.at("/info/authenticated").stringValue()).isEqualTo("jwt");
  }

  @Test
  void refusesInvalidTokens() throws Exception {
    ECKey key = generateEcKey();
    startWithKeySet(200, new JWKSet(key).toString());
    long nowSeconds = Instant.now().getEpochSecond();
    JWK publicKeyAsSecret =
        new OctetSequenceKey.Builder(key.toPublicKey().getEncoded())
            .keyID(key.getKeyID())
            .algorithm(JWSAlgorithm.HS256)
            .build();

    cluster.sendGet(0, signToken(key, createClaims()), "/_session").expectStatus(200);
    for (Map<String, String> headers :
        List.of(
            signToken(key, createClaims().claim("exp", nowSeconds - 1)),
            signToken(key, createClaims().claim("exp", null)),
            signToken(key, createClaims().claim("nbf", nowSeconds + 1800)),
            signToken(key, createClaims().issuer("other")),
            signToken(key, createClaims().audience("other")),
            signToken(key, createClaims().subject(null)),
            signToken(key, createClaims().claim("realm_access", Map.of("roles", "clinic"))),
            signToken(generateEcKey(), createClaims()),
            signToken(publicKeyAsSecret, createClaims()),
            createBearerHeader(new PlainJWT(createClaims().build()).serialize()),
            createBearerHeader("bnVsbA.bnVsbA.AA"),
            createBearerHeader("not.a.token"))) {
      cluster.sendGet(0, headers, "/_session").expectStatus(401);
    }
  }

  @Test
  void acceptsEachSpellingOfATokenType() throws Exception {
    ECKey key = generateEcKey();
    startWithKeySet(200, new JWKSet(key).toString());

    for (String type :
        List.of("JWT", "at+jwt", "application/jwt", "application/at+jwt", "dpop+jwt")) {
      cluster
          .sendGet(0, signToken(key, new JOSEObjectType(type), createClaims()), "/_session")
          .expectStatus(type.startsWith("dpop") ? 401 : 200);
    }
  }

  @Test
  void unreadableKeySetGives503() throws Exception {
    startWithKeySet(500, "");
    cluster.sendGet(0, signToken(generateEcKey(), createClaims()), "/_session").expectStatus(503);
  }

  @Test
  void acceptsKeysInCouchDbsNotation() throws Exception {
    OctetSequenceKey secret =
        new OctetSequenceKeyGenerator(256).algorithm(JWSAlgorithm.HS256).generate();
    ECKey key = generateEcKey();
    addSecuritySetting(
        "jwt: {keys: {'hmac:_default': '%s', 'ec:a': '%s'}}"
            .formatted(
                Base64.getEncoder().encodeToString(secret.toByteArray()),
                formatPem(key.toPublicKey())));
    cluster.startNodes().createDatabase("_users");
    cluster.createUser("ann");

    for (JWK signingKey : List.of(secret, key)) {
      Map<String, String> admin =
          signToken(signingKey, createClaims().claim("_couchdb.roles", List.of("_admin")));
      cluster.sendGet(0, admin, "/_all_dbs").expectStatus(200);
      // The subject of a token is not the stored user of the same name.
      cluster.sendGet(0, signToken(signingKey, createClaims()), "/_session/user").expectStatus(404);
    }
  }

  @Test
  void namedAdministratorLogsInWithAHashFromAFile() throws Exception {
    Files.writeString(
        cluster.getConfigFile(0).resolveSibling("ann.hash"),
        "\uFEFF" + PasswordHash.create("password", 1).format() + "\r\n");
    addSecuritySetting("admins: [{user: ann, password_hash_file: ann.hash}]");
    cluster.startNodes();

    String cookie =
        cluster
            .send(0, ANONYMOUS, "POST", "/_session", "{\"name\":\"ann\",\"password\":\"password\"}")
            .findHeader("Set-Cookie");
    Map<String, String> session = Map.of("Cookie", cookie.split(";", 2)[0]);
    assertThat(cluster.sendGet(0, session, "/_session").expectStatus(200).path("userCtx"))
        .hasToString("{\"name\":\"ann\",\"roles\":[\"_admin\"]}");
    cluster.sendGet(0, createBasicHeader("ann", "password"), "/_all_dbs").expectStatus(200);
    cluster.sendGet(0, createBasicHeader("ann", "secret"), "/_all_dbs").expectStatus(401);
    cluster.sendGet(0, ADMIN, "/_all_dbs").expectStatus(200);
  }

  @Test
  void backupRoleReachesOnlyTheBackupRoutes() throws Exception {
    cluster.startNodes().createDatabase("_users");
    cluster.createDatabase("db");
    Map<String, String> user = cluster.createUser("nightly", "_backup");

    assertThat(cluster.sendGet(0, user, "/db/_backup").getStatus()).isEqualTo(200);
    for (Route route : cluster.getNode(0).getRoutes()) {
      if (route.access().compareTo(Access.USER) > 0 && !route.pattern().contains("/_backup")) {
        String path = route.pattern().replace("{db}", "db").replaceAll("\\{[^}]*}", "x");
        assertThat(cluster.send(0, user, route.method().name(), path, "{}").getStatus())
            .as("%s %s", route.method(), path)
            .isIn(401, 403);
      }
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "jwt: {jwks_url: 'ftp://127.0.0.1/keys'}|must be an https",
        "jwt: {jwks_url: 'https://127.0.0.1/keys'}|needs issuer and audience",
        "jwt: {keys: {'hmac:_default': c2hvcnQ=}}|at least 32 bytes",
        "jwt: {keys: {'rsa:a': text}}|a PEM public key",
        "jwt: {keys: {a: text}}|starts with hmac:",
        "admins: [{user: ann, password_hash_file: absent}]|not a readable",
        "admins: [{user: ann, password_hash: a, password_hash_file: b}]|must not be set together"
      })
  void invalidSettingStopsTheNode(String setting, String expectedMessage) throws Exception {
    addSecuritySetting(setting);
    assertThatThrownBy(() -> cluster.startNode(0))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining(expectedMessage);
  }

  private void startWithKeySet(int status, String body) throws Exception {
    keyServer.createContext("/keys", HttpHandlers.of(status, new Headers(), body));
    addSecuritySetting(
        "jwt: {jwks_url: 'http://127.0.0.1:%d/keys', issuer: provider, audience: purgedb, roles_claim_path: realm_access.roles}"
            .formatted(keyServer.getAddress().getPort()));
    cluster.startNodes();
  }

  private void addSecuritySetting(String line) throws IOException {
    Path file = cluster.getConfigFile(0);
    Files.writeString(file, Files.readString(file).replace("security:", "security:\n  " + line));
  }

  private static ECKey generateEcKey() throws Exception {
    return new ECKeyGenerator(Curve.P_256).keyID("a").algorithm(JWSAlgorithm.ES256).generate();
  }

  private static String formatPem(PublicKey key) {
    return "-----BEGIN PUBLIC KEY-----\\n%s\\n-----END PUBLIC KEY-----\\n"
        .formatted(Base64.getEncoder().encodeToString(key.getEncoded()));
  }

  private static JWTClaimsSet.Builder createClaims() {
    return new JWTClaimsSet.Builder()
        .subject("ann")
        .issuer("provider")
        .audience("purgedb")
        .claim("exp", Instant.now().getEpochSecond() + 3600);
  }

  private static Map<String, String> signToken(JWK key, JWTClaimsSet.Builder claims)
      throws Exception {
    return signToken(key, null, claims);
  }

  private static Map<String, String> signToken(
      JWK key, JOSEObjectType type, JWTClaimsSet.Builder claims) throws Exception {
    JWSAlgorithm algorithm = JWSAlgorithm.parse(key.getAlgorithm().getName());
    SignedJWT token =
        new SignedJWT(
            new JWSHeader.Builder(algorithm).type(type).keyID(key.getKeyID()).build(),
            claims.build());
    token.sign(new DefaultJWSSignerFactory().createJWSSigner(key, algorithm));
    return createBearerHeader(token.serialize());
  }

  private static Map<String, String> createBearerHeader(String token) {
    return Map.of("Authorization", "Bearer " + token);
  }
}
