package io.purgedb.coordinator.job;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.admin.AdminJson;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.coordinator.document.DocumentService;
import io.purgedb.model.Content;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.Edit;
import io.purgedb.model.EditResult;
import io.purgedb.model.HiddenIds;
import io.purgedb.model.Leaf;
import io.purgedb.model.Revision;
import io.purgedb.runtime.Futures;
import java.util.Comparator;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JavaType;

/**
 * A hidden document whose value only grows. A write with an unknown outcome may remain as a
 * conflict, so the value is the merge of all leaves. Thread-safe.
 *
 * @param documents must not validate or rewrite documents
 */
public record MonotonicDocument<T>(
    DocumentService documents, DatabaseInfo database, String name, Format<T> format) {

  /**
   * The type of a value.
   *
   * @param parser reads the JSON that {@link AdminJson} wrote for {@code type}
   * @param merger returns the least upper bound of two values
   */
  public record Format<T>(JavaType type, Function<byte[], T> parser, BinaryOperator<T> merger) {
    /** {@code document} must have the bodies of all its leaves. */
    public Optional<T> parseValue(Document document) {
      return parseLeaves(document).values().stream().reduce(merger);
    }

    /** Returns the values in descending order of their revisions. */
    private SortedMap<Revision, T> parseLeaves(Document document) {
      SortedMap<Revision, T> values = new TreeMap<>(Comparator.reverseOrder());
      for (Leaf leaf : document.leaves()) {
        if (!leaf.isDeleted()) {
          values.put(leaf.revision(), parser.apply(leaf.content().body()));
        }
      }
      return values;
    }
  }

  /** Returns a value that includes every update that was saved before the call. */
  public CompletableFuture<Optional<T>> readValue() {
    return readDocument().thenApply(format::parseValue);
  }

  /**
   * Stores the result of {@code change}, which must include its argument, and returns it. {@code
   * change} runs again after a concurrent update.
   */
  public CompletableFuture<T> updateValue(Function<Optional<T>, T> change) {
    return readDocument()
        .thenCompose(
            document -> {
              SortedMap<Revision, T> values = format.parseLeaves(document);
              Optional<T> current = values.values().stream().reduce(format.merger);
              T next = change.apply(current);
              if (current.equals(Optional.of(next))) {
                return completedFuture(next);
              }
              return selectParent(values, current)
                  .thenCompose(parent -> writeChild(parent.orElse(null), createContent(next)))
                  .thenApply(_ -> next)
                  .exceptionallyCompose(
                      failure -> {
                        DatabaseException.requireStatus(failure, 409);
                        return updateValue(change);
                      });
            });
  }

  private Content createContent(T value) {
    return new Content(
        false, AdminJson.MAPPER.writerFor(format.type).writeValueAsBytes(value), new byte[0]);
  }

  /** If one leaf has the whole value, deletes the others, which count toward the size limit. */
  private CompletableFuture<Optional<Revision>> selectParent(
      SortedMap<Revision, T> values, Optional<T> current) {
    Optional<Revision> complete =
        values.keySet().stream()
            .filter(revision -> current.equals(Optional.ofNullable(values.get(revision))))
            .findFirst();
    if (complete.isEmpty()) {
      return completedFuture(values.keySet().stream().findFirst());
    }
    return Futures.awaitAll(
            values.keySet().stream()
                .filter(revision -> !revision.equals(complete.get()))
                .map(revision -> writeChild(revision, Content.TOMBSTONE))
                .toList())
        .thenApply(_ -> complete);
  }

  private CompletableFuture<EditResult> writeChild(@Nullable Revision parent, Content content) {
    return documents.edit(database, new Edit.Update(HiddenIds.createId(name), parent, content));
  }

  private CompletableFuture<Document> readDocument() {
    return documents.read(database, HiddenIds.createId(name), false);
  }
}
