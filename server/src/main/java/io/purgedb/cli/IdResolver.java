package io.purgedb.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.purgedb.cli.IdListFile.Entry;
import io.purgedb.erasure.IdPadding;
import io.purgedb.http.Json;
import io.purgedb.http.document.DocumentIds;
import io.purgedb.model.DatabaseException;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Decides which id each entry of a list means. Quotes and spaces are valid in an id, so a padded
 * entry has up to three candidates, of which the database must know at most one.
 *
 * @param isVerbatim whether the text of an entry is its only candidate
 */
record IdResolver(IdListFile file, List<Entry> entries, boolean isVerbatim) {
  /** Returns the ids to look up. Throws if one of them is invalid. */
  Set<String> listCandidateIds() {
    Set<String> ids = new LinkedHashSet<>();
    for (Entry entry : entries) {
      for (String id : listCandidates(entry)) {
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
    Set<String> listedIds =
        entries.stream().map(entry -> selectId(entry, unknownIds)).collect(Collectors.toSet());
    Map<String, Entry> entriesById = new LinkedHashMap<>();
    for (Entry entry : entries) {
      if (!unknownIds.containsAll(listValidEmbeddedIds(entry))) {
        throw file.createError(entry.lineNumber(), IdListFile.STRAY_QUOTE_PROBLEM);
      }
      String id = selectId(entry, unknownIds);
      for (String otherId : listCandidates(entry)) {
        if (!unknownIds.contains(otherId) && !listedIds.contains(otherId)) {
          throw file.createError(
              entry.lineNumber(),
              "both %s and %s are ids; correct the line, or pass --verbatim for the first"
                  .formatted(quoteId(id), quoteId(otherId)));
        }
      }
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
    return file.getSkippedEntries().stream()
        .flatMap(
            entry ->
                Stream.of(
                    entry, new Entry(entry.lineNumber(), IdPadding.stripQuotes(entry.text()))))
        .filter(entry -> isValidId(entry.text()))
        .toList();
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

  /** Returns the first known candidate, or else the last. */
  private String selectId(Entry entry, Set<String> unknownIds) {
    List<String> candidates = listCandidates(entry);
    return candidates.stream()
        .filter(id -> !unknownIds.contains(id))
        .findFirst()
        .orElse(candidates.getLast());
  }

  /** The candidates are in descending order of their padding. */
  private List<String> listCandidates(Entry entry) {
    String text = entry.text();
    return isVerbatim
        ? List.of(text)
        : List.of(text, IdPadding.stripQuotes(text), IdPadding.stripPadding(text));
  }
}
