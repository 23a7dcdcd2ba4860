package io.purgedb.http;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.model.Edit;
import io.purgedb.model.EditResult;
import java.util.concurrent.CompletableFuture;

/**
 * Takes the place of {@link io.purgedb.coordinator.DocumentService#edit} for every write and purge
 * of an id that starts with {@code _design/}, so that index definitions follow their documents.
 */
@FunctionalInterface
public interface DesignDocumentEditor {
  /**
   * May throw or fail with a 4xx {@link io.purgedb.model.DatabaseException} if nothing is stored.
   */
  CompletableFuture<EditResult> edit(DatabaseInfo database, Edit edit);
}
