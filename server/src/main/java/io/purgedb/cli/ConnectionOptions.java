package io.purgedb.cli;

import io.purgedb.node.ConfigException;
import io.purgedb.node.HttpClients;
import io.purgedb.node.SecretFiles;
import java.io.File;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/**
 * The options of every command that calls a running node; include them with {@code @Mixin}. The
 * password has no option, because other users of the machine can read a process's arguments.
 */
final class ConnectionOptions {
  static final String USER_VARIABLE = "PURGEDB_ADMIN_USER";
  static final String PASSWORD_VARIABLE = "PURGEDB_ADMIN_PASSWORD";

  @Option(
      names = "--url",
      paramLabel = "URL",
      defaultValue = "${env:PURGEDB_URL:-http://127.0.0.1:5984}",
      description = "A node's HTTP address. Default: PURGEDB_URL, or http://127.0.0.1:5984.")
  String url = "";

  @Option(
      names = "--user",
      paramLabel = "NAME",
      defaultValue = "${env:" + USER_VARIABLE + ":-admin}",
      description =
          "Default: " + USER_VARIABLE + ", or admin. The password is " + PASSWORD_VARIABLE + ".")
  String user = "";

  @Option(
      names = "--ca-file",
      paramLabel = "FILE",
      defaultValue = "${env:PURGEDB_CA_FILE}",
      description = "PEM certificates to trust for https. Default: PURGEDB_CA_FILE, or Java's.")
  @Nullable File caFile;

  @Option(
      names = "--password-file",
      paramLabel = "FILE",
      defaultValue = "${env:" + PASSWORD_VARIABLE + "_FILE}",
      description = "A file with the password. Default: " + PASSWORD_VARIABLE + "_FILE.")
  @Nullable Path passwordFile;

  @Nullable String password = findVariable(PASSWORD_VARIABLE);

  /** Further nodes of the cluster, for a command whose requests are all idempotent. */
  List<URI> fallbackUris = List.of();

  /** Returns a client for the node, or throws a {@link ConfigException} that names the option. */
  ApiClient createClient() {
    return createClient(listUris(), ApiClient.RESPONSE_TIMEOUT);
  }

  List<URI> listUris() {
    return Stream.concat(Stream.of(parseUrl("--url", url)), fallbackUris.stream()).toList();
  }

  ApiClient createClient(List<URI> baseUris, Duration responseTimeout) {
    if (passwordFile != null) {
      password = SecretFiles.readSecret("--password-file", passwordFile);
    }
    if (password == null) {
      throw new ConfigException("set " + PASSWORD_VARIABLE + " to the password of user " + user);
    }
    return new ApiClient(
        baseUris,
        responseTimeout,
        user,
        password,
        HttpClients.createTlsContext("--ca-file", caFile));
  }

  /** Returns the value of an environment variable, or null if it is unset or empty. */
  static @Nullable String findVariable(String name) {
    String value = System.getenv(name);
    return value == null || value.isEmpty() ? null : value;
  }

  static URI parseUrl(String optionName, String url) {
    // The message omits the value, which may hold a password.
    if (url.matches("https?://[^/?#@\\s]+(/[^?#@\\s]*)?")) {
      try {
        URI uri = URI.create(url.replaceFirst("/$", ""));
        if (uri.getHost() != null) {
          return uri;
        }
      } catch (IllegalArgumentException malformed) {
        throw new ConfigException(optionName + " has an invalid host, port or path");
      }
    }
    throw new ConfigException(
        optionName
            + " must be http://HOST:PORT or https://HOST:PORT, with at most a proxy's path prefix, and without credentials");
  }
}
