package io.purgedb.migration;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.LegacyCollisions;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Applies {@link LegacyCollisions} to the states that a deletion or a restore transfers. */
public final class LegacyPurges {
  private LegacyPurges() {}

  /**
   * Returns the registry entries of a replaced or deleted database, as its successor stores them.
   */
  public static List<Document> recordCreations(List<Document> entries) {
    return entries.stream().map(LegacyCollisions::recordCreation).toList();
  }

  /**
   * Returns the state to upload in place of {@code backup}.
   *
   * @param reader reads the state of a key in the staging database
   * @param writer merges registry entries into the staging database
   */
  public static CompletableFuture<Document> separatePurge(
      Document backup,
      Function<DocumentKey, CompletableFuture<Document>> reader,
      Function<List<Document>, CompletableFuture<?>> writer) {
    if (!LegacyCollisions.isRecreated(backup)) {
      return completedFuture(backup);
    }
    return reader
        .apply(backup.key())
        .thenCompose(
            stored -> {
              Document entry = LegacyCollisions.separatePurge(stored, backup);
              return writer
                  .apply(entry.equals(stored) ? List.of() : List.of(entry))
                  .thenApply(_ -> LegacyCollisions.separateCreation(entry, backup));
            });
  }
}
