package io.purgedb.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.purgedb.cli.IdListFile.Entry;
import io.purgedb.coordinator.erasure.IdPadding;
import io.purgedb.http.Json;
import io.purgedb.http.document.DocumentIds;
import io.purgedb.model.DatabaseException;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Decides which id each entry of a list means. Quotes and spaces are valid in an id, so a padded
 * entry has two candidates, of which the database must know at most one.
 *
 * @param isVerbatim whether the text of an entry is its only candidate
 */
record IdResolver(IdListFile file, List<Entry> entries, boolean isVerbatim) {
  /** Returns the ids to look up. Throws if one of them is invalid. */
  Set<String> listCandidateIds() {
    Set<String> ids = new LinkedHashSet<>();
    for (Entry entry : entries) {
      for (String id : List.of(entry.text(), stripEntry(entry))) {
        try {
          DocumentIds.encode(id);
        } catch (DatabaseException error) {
          throw file.createError(entry.lineNumber(), error.getReason());
        }
        ids.add(id);
      }
      ids.addAll(listValidEmbeddedIds(entry));
    }
    listValidSkippedEntries().forEach(entry -> ids.add(entry.text()));
    return ids;
  }

  /** Returns one entry for each distinct id. {@code unknownIds} is a subset of the candidates. */
  List<Entry> resolveIds(Set<String> unknownIds) {
    for (Entry entry : listValidSkippedEntries()) {
      if (!unknownIds.contains(entry.text())) {
        throw file.createError(
            entry.lineNumber(),
            "the row looks blank, but %s is an id; delete the row, and erase that id through the API"
                .formatted(quoteId(entry.text())));
      }
    }
    Set<String> listedTexts = entries.stream().map(Entry::text).collect(Collectors.toSet());
    Map<String, Entry> entriesById = new LinkedHashMap<>();
    for (Entry entry : entries) {
      if (!unknownIds.containsAll(listValidEmbeddedIds(entry))) {
        throw file.createError(entry.lineNumber(), IdListFile.STRAY_QUOTE_PROBLEM);
      }
      String stripped = stripEntry(entry);
      boolean isTextKnown = !unknownIds.contains(entry.text());
      if (isTextKnown && !unknownIds.contains(stripped) && !listedTexts.contains(stripped)) {
        throw file.createError(
            entry.lineNumber(),
            "both %s and %s are ids; correct the line, or pass --verbatim for the first"
                .formatted(quoteId(entry.text()), quoteId(stripped)));
      }
      String id = isTextKnown ? entry.text() : stripped;
      if (unknownIds.contains(id)) {
        checkUnknownId(entry, id);
      }
      entriesById.putIfAbsent(id, new Entry(entry.lineNumber(), id));
    }
    return List.copyOf(entriesById.values());
  }

  static List<String> listValidEmbeddedIds(Entry entry) {
    return entry.embeddedIds().stream().filter(IdResolver::isValidId).toList();
  }

  private List<Entry> listValidSkippedEntries() {
    return file.getSkippedEntries().stream().filter(entry -> isValidId(entry.text())).toList();
  }

  private static boolean isValidId(String id) {
    try {
      DocumentIds.encode(id);
      return true;
    } catch (DatabaseException _) {
      return false;
    }
  }

  static String quoteId(String id) {
    return new String(Json.serialize(id), UTF_8);
  }

  /** Refuses the signs of a misread file, which {@code --allow-unknown} must not hide. */
  private void checkUnknownId(Entry entry, String id) {
    String prefix = quoteId(entry.text()) + " matches no document, and ";
    if (!isVerbatim && IdListFile.containsDelimiter(id)) {
      throw file.createError(
          entry.lineNumber(),
          prefix + "has a column delimiter; pass --column NAME for a table, or else --verbatim");
    }
    if (!IdPadding.stripPadding(id).equals(id) || id.indexOf('\0') >= 0) {
      throw file.createError(entry.lineNumber(), prefix + "has quotes or invisible characters");
    }
  }

  private String stripEntry(Entry entry) {
    return isVerbatim ? entry.text() : IdPadding.stripPadding(entry.text());
  }
}
