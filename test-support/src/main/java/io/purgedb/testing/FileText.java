package io.purgedb.testing;

import static java.util.Objects.requireNonNull;

import io.purgedb.node.NodeConfigFile;
import io.purgedb.node.WrappingKeySource;
import io.purgedb.runtime.encryption.DirectoryEncryption;
import io.purgedb.runtime.encryption.WrappingKey;
import io.purgedb.runtime.io.FileHandle;
import io.purgedb.storage.inspection.FileSearch;
import io.purgedb.storage.log.LogFiles;
import io.purgedb.storage.log.SegmentDecryptor;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;

/**
 * Decodes files for searches, with one character for each byte. It decrypts them with the key files
 * among them, and throws if it cannot unwrap one, so that no search passes for lack of a key.
 */
public final class FileText {
  private static final List<String> KEY_FILE_NAMES = List.of("key.0", "key.1");

  private FileText() {}

  /**
   * Returns the text of each regular file among {@code paths}, under the keys of the node with
   * {@code configFile}.
   *
   * @throws NoSuchFileException if the node has renamed or deleted one meanwhile
   */
  public static SortedMap<Path, String> readNodeFiles(Path configFile, List<Path> paths)
      throws IOException {
    return decodeFiles(readFiles(paths), readKeys(configFile), 0);
  }

  /** Returns the file at {@code path}, one of {@code paths}, decrypted with its stored offsets. */
  public static String readPlaintext(Path configFile, List<Path> paths, Path path)
      throws IOException {
    return decryptInPlace(readFiles(paths), path, readKeys(configFile));
  }

  private static Map<Path, byte[]> readFiles(List<Path> paths) throws IOException {
    Map<Path, byte[]> files = new HashMap<>();
    for (Path path : paths) {
      if (Files.readAttributes(path, BasicFileAttributes.class).isRegularFile()) {
        files.put(path, Files.readAllBytes(path));
      }
    }
    return files;
  }

  private static List<WrappingKey> readKeys(Path configFile) throws IOException {
    return Files.exists(configFile)
        ? new WrappingKeySource(NodeConfigFile.read(configFile), configFile.resolveSibling(""))
            .readKeys()
        : List.of();
  }

  /** Returns the text of each of {@code files}; see {@link FileSearch#FileSearch}. */
  public static SortedMap<Path, String> decodeFiles(
      Map<Path, byte[]> files, List<WrappingKey> wrappingKeys, int overlapBytes) {
    SortedMap<Path, String> texts = new TreeMap<>();
    Map<Path, DirectoryEncryption> encryptions = new HashMap<>();
    Map<Path, FileSearch> searches = new HashMap<>();
    try {
      for (Path path : files.keySet().stream().sorted().toList()) {
        Path keyDirectory = findKeyDirectory(files, path);
        if (!encryptions.containsKey(keyDirectory)) {
          encryptions.put(keyDirectory, readEncryption(files, keyDirectory, wrappingKeys));
        }
        StringBuilder text = new StringBuilder();
        if (!searches.containsKey(path.getParent())) {
          searches.put(
              path.getParent(),
              new FileSearch(
                  requireNonNull(encryptions.get(keyDirectory)),
                  LogFiles.listKeyFiles(files, path),
                  overlapBytes));
        }
        requireNonNull(searches.get(path.getParent()))
            .decodeFile(
                path,
                new ByteArrayInputStream(files.get(path)),
                part -> text.append(part).append('\0'));
        texts.put(path, text.toString());
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return texts;
  }

  /** Returns the file at {@code path} decrypted, but not decompressed, with its stored offsets. */
  static String decryptInPlace(Map<Path, byte[]> files, Path path, List<WrappingKey> wrappingKeys) {
    try {
      DirectoryEncryption encryption =
          readEncryption(files, findKeyDirectory(files, path), wrappingKeys);
      byte[] content = requireNonNull(files.get(path)).clone();
      if (SegmentDecryptor.isSegmentFile(path)) {
        LogFiles.decryptSegment(files, path, encryption, content);
      } else {
        byte[] plaintext = encryption.decryptFile(new ByteArrayInputStream(content)).readAllBytes();
        System.arraycopy(
            plaintext, 0, content, content.length - plaintext.length, plaintext.length);
      }
      return new String(content, StandardCharsets.ISO_8859_1);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Returns the nearest ancestor of {@code path} with a key file, or else the root. */
  private static Path findKeyDirectory(Map<Path, byte[]> files, Path path) {
    Path directory = path.resolveSibling("");
    while (directory.getParent() != null
        && KEY_FILE_NAMES.stream().map(directory::resolve).noneMatch(files::containsKey)) {
      directory = directory.resolveSibling("");
    }
    return directory;
  }

  private static DirectoryEncryption readEncryption(
      Map<Path, byte[]> files, Path directory, List<WrappingKey> wrappingKeys) throws IOException {
    SimulatedFileSystem keyFiles = new SimulatedFileSystem(new SplittableRandom(0));
    keyFiles.createDirectories(directory);
    for (Path path : KEY_FILE_NAMES.stream().map(directory::resolve).toList()) {
      if (files.containsKey(path)) {
        try (FileHandle file = keyFiles.open(path)) {
          file.write(ByteBuffer.wrap(files.get(path)), 0);
        }
      }
    }
    return new DirectoryEncryption(keyFiles, directory, wrappingKeys, keyFiles.random);
  }
}
