package io.purgedb.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.purgedb.erasure.IdPadding;
import io.purgedb.node.ConfigException;
import io.purgedb.node.NodeConfigFile;
import io.purgedb.node.NodeEncryption;
import io.purgedb.runtime.encryption.LogKeyFile;
import io.purgedb.storage.inspection.FileSearch;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Does for encrypted and compressed files what {@code grep} does for others. Changes no file. */
@Command(
    name = "search-files",
    description = {
      "Search a node's files, decrypted and decompressed, for the lines of standard input.",
      "Exit status: 0 if no file holds one, 3 if a file does, 1 if the search failed."
    },
    sortOptions = false)
final class SearchFilesCommand implements Callable<Integer> {
  private static final int MATCH_EXIT_CODE = 3;

  /** Exceeds a compressed record, and bounds the size of a text. */
  private static final int OVERLAP_BYTES = 64 << 10;

  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description = "The node's node.yaml.")
  Path configFile = Path.of("node.yaml");

  @Option(
      names = "--control",
      required = true,
      paramLabel = "TEXT",
      description = "The id or some text of a live document on this node. The search must find it.")
  String controlText = "";

  @Override
  public Integer call() throws IOException {
    List<String> patterns = readPatterns();
    TextMatcher matcher = new TextMatcher(patterns);
    BitSet matches = new BitSet();
    Set<Path> searchedPaths = new HashSet<>();
    try (NodeEncryption node =
        new NodeEncryption(
            NodeConfigFile.read(configFile), configFile.toAbsolutePath().resolveSibling(""))) {
      // A running node renames files. The second pass takes those that have a new name.
      for (int pass = 0; pass < 2; pass++) {
        Map<Path, FileSearch> searches = new HashMap<>();
        for (Path path : node.listFiles().stream().filter(searchedPaths::add).toList()) {
          Path directory = path.resolveSibling("");
          FileSearch search = searches.get(directory);
          if (search == null) {
            search =
                new FileSearch(
                    node.getEncryption(directory), readLogKeys(directory), OVERLAP_BYTES);
            searches.put(directory, search);
          }
          matches.or(searchFile(search, path, matcher));
        }
      }
    }
    if (!matches.get(0)) {
      throw new ConfigException(
          "no file holds the text of --control, so the search proves nothing");
    }
    System.out.printf(
        "Searched %d files. They hold the control, and %d of %d texts.%n",
        searchedPaths.size(),
        matches.cardinality() - 1,
        patterns.stream().skip(1).filter(each -> !each.isEmpty()).count());
    return matches.cardinality() > 1 ? MATCH_EXIT_CODE : 0;
  }

  private static List<byte[]> readLogKeys(Path directory) throws IOException {
    List<byte[]> contents = new ArrayList<>();
    for (Path path : LogKeyFile.listPaths(directory)) {
      if (Files.exists(path)) {
        contents.add(Files.readAllBytes(path));
      }
    }
    return contents;
  }

  /** Returns the control and then each line, with one character for each byte. */
  private List<String> readPatterns() throws IOException {
    List<String> texts = new ArrayList<>(List.of(controlText));
    // A text without its padding also matches wherever the padded one does.
    readInput().lines().map(IdPadding::stripPadding).forEach(texts::add);
    if (controlText.isEmpty() || texts.stream().skip(1).allMatch(String::isEmpty)) {
      throw new ConfigException("--control and standard input must each have a text");
    }
    List<String> patterns =
        texts.stream().map(text -> new String(text.getBytes(UTF_8), ISO_8859_1)).toList();
    if (patterns.stream().anyMatch(pattern -> pattern.length() > OVERLAP_BYTES)) {
      throw new ConfigException("a text exceeds " + OVERLAP_BYTES + " bytes");
    }
    return patterns;
  }

  private static String readInput() throws IOException {
    try {
      String input =
          UTF_8.newDecoder().decode(ByteBuffer.wrap(System.in.readAllBytes())).toString();
      // UTF-16 without a byte order mark can be valid UTF-8.
      if (input.indexOf('\0') < 0) {
        return input;
      }
    } catch (CharacterCodingException _) {
      // Reported below.
    }
    throw new ConfigException("standard input is not UTF-8 text; save it as UTF-8");
  }

  /** Prints the line numbers of the matches, not their texts, which must not reach a log. */
  private static BitSet searchFile(FileSearch search, Path path, TextMatcher matcher)
      throws IOException {
    BitSet matches = new BitSet();
    try (InputStream content = Files.newInputStream(path)) {
      search.decodeFile(path, content, text -> matcher.findPatterns(text, matches));
    } catch (NoSuchFileException _) {
      // A running node has renamed or deleted it.
    }
    matches.stream()
        .filter(lineNumber -> lineNumber > 0)
        .forEach(lineNumber -> System.out.printf("line %d: %s%n", lineNumber, path));
    return matches;
  }
}
