package io.purgedb.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.purgedb.node.ConfigException;
import io.purgedb.users.PasswordHash;
import java.io.BufferedReader;
import java.io.Console;
import java.io.IOException;
import java.io.InputStreamReader;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;

/** Prints a value for {@code admin.password_hash}. */
@Command(
    name = "hash-password",
    description = "Read a password from the terminal or standard input, and print its hash.")
final class HashPasswordCommand implements Callable<Integer> {
  @Override
  public Integer call() throws IOException {
    String password = readPassword();
    if (password == null || password.isEmpty()) {
      throw new ConfigException("the password must not be empty");
    }
    System.out.println(PasswordHash.create(password).format());
    return 0;
  }

  // JDK 25 returns a null console again when input or output is redirected.
  @SuppressWarnings("SystemConsoleNull")
  private static @Nullable String readPassword() throws IOException {
    Console console = System.console();
    if (console == null) {
      return new BufferedReader(new InputStreamReader(System.in, UTF_8)).readLine();
    }
    char[] password = console.readPassword("Password: ");
    return password == null ? null : new String(password);
  }
}
