package io.purgedb.http;

import io.purgedb.model.DatabaseException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Decodes request targets. Library decoders replace invalid UTF-8, which would map different
 * targets to one document id; this one refuses it. As in CouchDB, a plus sign is a space.
 */
final class Uris {
  private Uris() {}

  /** Returns the decoded, non-empty segments of the path of {@code target}. */
  static List<String> splitPath(String target) {
    int queryIndex = target.indexOf('?');
    int pathEnd = queryIndex < 0 ? target.length() : queryIndex;
    List<String> segments = new ArrayList<>(4);
    for (int start = findPathStart(target, pathEnd); start < pathEnd; ) {
      int end = findSeparator(target, '/', start, pathEnd);
      if (end > start) {
        segments.add(decodeComponent(target, start, end));
      }
      start = end + 1;
    }
    return segments;
  }

  /**
   * Returns the decoded path after {@code segmentCount} segments and one slash, with all its
   * slashes.
   */
  static String decodePathSuffix(String target, int segmentCount) {
    int pathEnd = findSeparator(target, '?', 0, target.length());
    int start = findPathStart(target, pathEnd);
    for (int skippedCount = 0; skippedCount < segmentCount; ) {
      int end = findSeparator(target, '/', start, pathEnd);
      skippedCount += end > start ? 1 : 0;
      start = end + 1;
    }
    return decodeComponent(target, start, pathEnd);
  }

  /**
   * Returns the decoded query parameters of {@code target}, in order. The last of a repeated name
   * wins.
   */
  static Map<String, String> splitQuery(String target) {
    int queryIndex = target.indexOf('?');
    if (queryIndex < 0) {
      return Map.of();
    }
    Map<String, String> parameters = new LinkedHashMap<>();
    for (int start = queryIndex + 1; start < target.length(); ) {
      int end = findSeparator(target, '&', start, target.length());
      int nameEnd = findSeparator(target, '=', start, end);
      parameters.put(
          decodeComponent(target, start, nameEnd),
          decodeComponent(target, Math.min(nameEnd + 1, end), end));
      start = end + 1;
    }
    return parameters;
  }

  /** Skips the scheme and authority of a target in absolute form, as proxies send it. */
  private static int findPathStart(String target, int pathEnd) {
    int schemeEnd = target.startsWith("/") ? -1 : target.indexOf("://", 0, pathEnd);
    return schemeEnd < 0 ? 0 : findSeparator(target, '/', schemeEnd + 3, pathEnd);
  }

  private static int findSeparator(String text, char separator, int start, int end) {
    int index = text.indexOf(separator, start, end);
    return index < 0 ? end : index;
  }

  /** Each character of {@code target} is one byte of the request line. */
  private static String decodeComponent(String target, int start, int end) {
    for (int index = start; index < end; index++) {
      char next = target.charAt(index);
      if (next == '%' || next == '+' || next > 0x7F) {
        return decodeEscapes(target, start, end);
      }
    }
    return target.substring(start, end);
  }

  private static String decodeEscapes(String target, int start, int end) {
    ByteBuffer bytes = ByteBuffer.allocate(end - start);
    for (int index = start; index < end; index++) {
      int next = target.charAt(index);
      if (next == '+') {
        next = ' ';
      } else if (next == '%') {
        if (index + 2 >= end
            || !HexFormat.isHexDigit(target.charAt(index + 1))
            || !HexFormat.isHexDigit(target.charAt(index + 2))) {
          throw DatabaseException.createBadRequest(
              "The URL has an invalid percent-encoding at offset " + index + ".");
        }
        next = HexFormat.fromHexDigits(target, index + 1, index + 3);
        index += 2;
      }
      bytes.put((byte) next);
    }
    try {
      return StandardCharsets.UTF_8.newDecoder().decode(bytes.flip()).toString();
    } catch (CharacterCodingException exception) {
      throw DatabaseException.createBadRequest("The URL is not valid UTF-8.");
    }
  }
}
