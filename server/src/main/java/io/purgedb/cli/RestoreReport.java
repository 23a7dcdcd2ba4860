package io.purgedb.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.purgedb.backup.RestoreService;
import io.purgedb.http.Json;
import io.purgedb.model.DatabaseException;
import io.purgedb.replication.quorum.UnresolvedDocument;
import java.io.IOException;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** Collects and prints what the node reports about the uploaded documents. Thread-safe. */
final class RestoreReport {
  private final Map<UnresolvedDocument.Cause, Set<String>> idsByCause =
      new EnumMap<>(UnresolvedDocument.Cause.class);
  private final Set<String> keptIds = new HashSet<>();

  /** Reads ids in the form in which {@link #printDocuments} prints them. */
  static Set<String> readIds(Path path) throws IOException {
    IdListFile file = new IdListFile(path);
    Set<String> ids = new HashSet<>();
    for (IdListFile.Entry entry : file.readLines()) {
      String text = entry.text().strip();
      try {
        ids.add(text.startsWith("\"") ? Json.parse(text.getBytes(UTF_8)).asString() : text);
      } catch (DatabaseException _) {
        throw file.createError(
            entry.lineNumber(), "a line that starts with a quote must be a JSON string");
      }
    }
    return ids;
  }

  static String formatId(String id) {
    boolean isPlain = id.equals(TextTable.removeControls(id).strip()) && !id.startsWith("\"");
    return isPlain ? id : Json.serializeToAscii(id);
  }

  synchronized void addResult(RestoreService.UploadResult result) {
    result
        .unresolved()
        .forEach(
            document ->
                idsByCause
                    .computeIfAbsent(document.cause(), _ -> new TreeSet<>())
                    .add(document.id()));
    keptIds.addAll(result.keptIds());
    result
        .indexErrors()
        .forEach(
            (designId, reason) ->
                System.err.println(
                    TextTable.removeControls(
                        "purgedb: " + designId + " is restored without its indexes: " + reason)));
  }

  synchronized boolean hasUnresolvedDocuments() {
    return !idsByCause.isEmpty();
  }

  /** Prints only the unresolved ids to standard output, so that it can become a keep file. */
  synchronized void printDocuments(Set<String> keepIds) {
    idsByCause.forEach(
        (cause, ids) -> {
          System.err.println(describeCause(cause));
          ids.forEach(id -> System.out.println(formatId(id)));
        });
    if (!keepIds.isEmpty()) {
      System.err.printf("--keep applies to %d of its %d ids.%n", keptIds.size(), keepIds.size());
    }
  }

  private static String describeCause(UnresolvedDocument.Cause cause) {
    return switch (cause) {
      case AMBIGUOUS -> "Ambiguous: a purged revision may descend from the backup's revision of";
      case CONFLICT ->
          "Conflicts: a purge in another cluster or restore may precede or follow the creation of";
      case STANDING_ORDER -> "Not kept: release the standing erasure order of";
    };
  }
}
