package io.purgedb.pipeline;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.github.benmanes.caffeine.cache.AsyncCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.IndexDefinition;
import io.purgedb.coordinator.design.DesignScripts;
import io.purgedb.coordinator.document.DocumentService;
import io.purgedb.model.Content;
import io.purgedb.model.Leaf;
import io.purgedb.script.Script;
import java.util.concurrent.CompletableFuture;

/** Caches the functions of validations, some of which need their design document. Thread-safe. */
final class ValidationScripts {
  private record Key(long databaseId, IndexDefinition validation) {}

  private static final int MAX_CHARACTER_COUNT = 16 << 20;

  /** The weight of an entry without its text. */
  private static final int ENTRY_OVERHEAD = 512;

  private final DocumentService documents;
  private final AsyncCache<Key, Script> scriptsByKey =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(MAX_CHARACTER_COUNT)
          .<Key, Script>weigher(
              (_, script) -> ENTRY_OVERHEAD + script.source().length() + script.modules().length())
          .buildAsync();

  ValidationScripts(DocumentService documents) {
    this.documents = documents;
  }

  /** Fails with status 503 if the design document is unreadable or has other modules by now. */
  CompletableFuture<Script> loadScript(DatabaseInfo database, IndexDefinition validation) {
    return scriptsByKey.get(
        new Key(database.id(), validation),
        (_, _) ->
            readContent(database, validation)
                .thenApply(
                    content ->
                        DesignScripts.createValidation(database.id(), validation, content.body())));
  }

  private CompletableFuture<Content> readContent(
      DatabaseInfo database, IndexDefinition validation) {
    if (!DesignScripts.needsDesignDocument(validation)) {
      return completedFuture(Content.TOMBSTONE);
    }
    return documents
        .read(database, validation.designDocumentId().getBytes(UTF_8), false)
        .thenApply(
            design -> {
              Leaf winner = design.getWinner();
              return winner == null ? Content.TOMBSTONE : winner.content();
            });
  }
}
