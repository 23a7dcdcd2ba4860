package io.purgedb.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.purgedb.runtime.encryption.WrappingKey;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * Reads the operator's wrapping keys: one on each line, the current one first. No message quotes a
 * key. All methods block.
 *
 * @param baseDirectory the directory that relative paths in {@code config} start at
 */
public record WrappingKeySource(NodeConfig config, Path baseDirectory) {
  private static final String FILE_SETTING = "encryption.key_file";
  private static final String COMMAND_SETTING = "encryption.key_command";
  private static final Duration COMMAND_TIMEOUT = Duration.ofSeconds(30);
  private static final int MAX_OUTPUT_BYTES = 64 << 10;

  /** Returns no key if encryption is off, or throws a {@link ConfigException}. */
  public List<WrappingKey> readKeys() throws IOException {
    EncryptionConfig encryption = config.encryption();
    if (!encryption.keyCommand().isEmpty()) {
      return parseKeys("the output of " + COMMAND_SETTING, runCommand(encryption.keyCommand()));
    }
    if (encryption.keyFile().isEmpty()) {
      return List.of();
    }
    Path file = baseDirectory.resolve(encryption.keyFile());
    String text = SecretFiles.readSecret(FILE_SETTING, file);
    checkLocation(file.toRealPath());
    return parseKeys(FILE_SETTING + " " + file, text);
  }

  /** The directory of a worker may be a link to another disk. */
  private void checkLocation(Path realFile) throws IOException {
    Path dataDirectory = baseDirectory.resolve(config.dataDirectory());
    List<Path> directories = new ArrayList<>(List.of(dataDirectory));
    for (int index = 0; index < config.cluster().workerCount(); index++) {
      directories.add(DataDirectory.resolveWorkerDirectory(dataDirectory, index));
    }
    for (Path directory : directories) {
      if (Files.exists(directory) && realFile.startsWith(directory.toRealPath())) {
        throw new ConfigException(
            "%s is %s, which is inside data_directory %s. Move it to another disk"
                .formatted(FILE_SETTING, realFile, dataDirectory));
      }
    }
  }

  private String runCommand(List<String> command) {
    // An argument may be a credential.
    String prefix = COMMAND_SETTING + " " + command.getFirst();
    Process process;
    try {
      process =
          new ProcessBuilder(command)
              .directory(baseDirectory.toAbsolutePath().toFile())
              .redirectInput(Path.of("/dev/null").toFile())
              .redirectError(Redirect.INHERIT)
              .start();
    } catch (IOException failure) {
      throw new ConfigException(prefix + " did not start: " + failure.getMessage());
    }
    try {
      String output =
          CompletableFuture.supplyAsync(
                  () -> readOutput(process), task -> Thread.ofPlatform().daemon().start(task))
              .thenCombine(process.onExit(), (text, _) -> text)
              .get(COMMAND_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
      if (process.exitValue() != 0) {
        throw new ConfigException(prefix + " exited with status " + process.exitValue());
      }
      return output;
    } catch (TimeoutException _) {
      throw new ConfigException(
          prefix + " did not finish within " + COMMAND_TIMEOUT.toSeconds() + " s");
    } catch (ExecutionException failure) {
      throw new ConfigException(prefix + " failed: " + failure.getCause());
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new ConfigException(prefix + " was interrupted");
    } finally {
      process.descendants().forEach(ProcessHandle::destroyForcibly);
      process.destroyForcibly();
    }
  }

  private static String readOutput(Process process) {
    try (InputStream output = process.getInputStream()) {
      return new String(output.readNBytes(MAX_OUTPUT_BYTES), UTF_8);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** Returns at least one key, or throws a {@link ConfigException} that names {@code source}. */
  public static List<WrappingKey> parseKeys(String source, String text) {
    List<WrappingKey> keys = new ArrayList<>();
    List<String> lines = text.replaceFirst("^\\uFEFF", "").lines().map(String::strip).toList();
    for (int index = 0; index < lines.size(); index++) {
      String line = lines.get(index);
      if (line.matches("[0-9a-fA-F]{64}")) {
        keys.add(new WrappingKey(HexFormat.of().parseHex(line)));
      } else if (line.matches("[0-9a-zA-Z+/]{43}=")) {
        keys.add(new WrappingKey(Base64.getDecoder().decode(line)));
      } else if (!line.isEmpty() && !line.startsWith("#")) {
        throw new ConfigException(
            "line %d of %s is not a key, expected 32 bytes in hexadecimal or Base64, as from 'openssl rand -hex 32'"
                .formatted(index + 1, source));
      }
    }
    if (keys.isEmpty()) {
      throw new ConfigException(source + " has no key");
    }
    return keys;
  }
}
