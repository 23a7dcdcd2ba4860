package io.purgedb.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.hankcs.algorithm.AhoCorasickDoubleArrayTrie;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tools.jackson.databind.json.JsonMapper;

/**
 * Finds any number of patterns in one pass, also where a stored body has them in JSON's escape
 * sequences. Patterns and texts have one character for each byte.
 */
final class TextMatcher {
  /** Adjacent sequences are decoded together, because two can form one code point. */
  private static final Pattern ESCAPE_RUN =
      Pattern.compile("\\\\%1$s(?:\\\\%1$s)*+".formatted("(?:u\\p{XDigit}{4}|[\"\\\\/bfnrt])"));

  private final AhoCorasickDoubleArrayTrie<IntList> trie = new AhoCorasickDoubleArrayTrie<>();

  /** An empty pattern matches nothing. */
  TextMatcher(List<String> patterns) {
    Map<String, IntList> indexesByPattern = new TreeMap<>();
    for (int index = 0; index < patterns.size(); index++) {
      indexesByPattern.computeIfAbsent(patterns.get(index), _ -> new IntArrayList()).add(index);
    }
    indexesByPattern.remove("");
    trie.build(indexesByPattern);
  }

  /** Sets the bit in {@code matches} of each pattern that {@code text} holds. */
  void findPatterns(String text, BitSet matches) {
    AhoCorasickDoubleArrayTrie.IHit<IntList> recorder =
        (_, _, indexes) -> indexes.forEach(index -> matches.set(index));
    trie.parseText(text, recorder);
    if (text.indexOf('\\') >= 0) {
      trie.parseText(
          ESCAPE_RUN.matcher(text).replaceAll(run -> decodeEscapes(run.group())), recorder);
    }
  }

  private static String decodeEscapes(String escapes) {
    String decoded = JsonMapper.shared().readValue('"' + escapes + '"', String.class);
    return Matcher.quoteReplacement(new String(decoded.getBytes(UTF_8), ISO_8859_1));
  }
}
