package io.purgedb.migration.suppression;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.coordinator.document.DocumentService;
import io.purgedb.model.Content;
import io.purgedb.model.Document;
import io.purgedb.model.Edit;
import io.purgedb.model.EditRules;
import io.purgedb.model.HiddenIds;
import io.purgedb.model.Leaf;
import io.purgedb.model.RegistryRecords;
import io.purgedb.model.Revision;
import io.purgedb.model.Timelines;
import io.purgedb.model.Verdict;
import io.purgedb.rule.Term;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.Futures;
import io.purgedb.runtime.TaskLimiter;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Addresses the hidden documents that hold the suppression entries of one database.
 *
 * <ul>
 *   <li>{@code suppression/entry/<entry id>}: a {@link SuppressionEntry}. Its id is a hash of its
 *       selector.
 *   <li>{@code suppression/term/<path hash>/<value>}: the set of entry ids that a {@link Term}
 *       indexes.
 *   <li>{@code suppression/fields}: the set of the paths of these terms, and of the top-level
 *       members that any entry reads.
 *   <li>{@code suppression/history_gaps}: the set of each {@link HistoryGap}.
 *   <li>{@code suppression/former_document/<key>} and {@code suppression/former_databases}: see
 *       {@link FormerDocuments}.
 *   <li>{@code suppression/erased_id/<key>}: a counter with the number of an order by ids.
 *   <li>{@code suppression/backup_number}: a counter with the highest number in use.
 * </ul>
 *
 * <p>A set has one root revision for each element, so concurrent or repeated additions commute. A
 * counter is the root epoch of its id.
 */
record SuppressionRecords(EventLoop loop, DocumentService documents, DatabaseInfo database) {
  static final String FIELD_SET = "fields";

  private static final int MAX_IN_FLIGHT_COUNT = 128;
  private static final Content EMPTY = new Content(false, new byte[] {'{', '}'}, new byte[0]);

  static String getSetName(Term term) {
    return "term/" + Long.toHexString(term.pathHash()) + "/" + term.value();
  }

  static byte[] getEntryDocumentId(Revision entryId) {
    return createId("entry/" + entryId.formatHash());
  }

  /** Returns the element of {@link #FIELD_SET} for the path of {@code term}. */
  static Revision getPathElement(Term term) {
    return new Revision(1, term.pathHash(), 0);
  }

  /** Returns the element of {@link #FIELD_SET} for a top-level member. */
  static Revision getMemberElement(String hashedName) {
    return new Revision(1, Term.extendPath(0, hashedName), 1);
  }

  /** A restored database may have the id of its original in another cluster. */
  static Revision getDatabaseElement(DatabaseInfo database) {
    return new Revision(1, database.id(), database.lifecycle().instanceId().hashCode());
  }

  /** Returns the result of {@code edit} on an absent document, for a read-only {@code database}. */
  static Document createState(DatabaseInfo database, Edit edit) {
    Document absent = Document.createAbsent(database.computeKey(edit.id()));
    return Timelines.toLegacyState(
        ((Verdict.Admitted) EditRules.evaluate(absent, edit, 1)).mutation().applyTo(absent));
  }

  static byte[] createId(String name) {
    return HiddenIds.createId(RegistryRecords.SUPPRESSION_PREFIX + name);
  }

  CompletableFuture<Integer> readCounter(byte[] id) {
    return documents
        .read(database, id, false)
        .thenApply(counter -> counter.covers().getRootEpoch());
  }

  CompletableFuture<List<Revision>> readSet(String name) {
    return documents
        .read(database, createId(name), false)
        .thenApply(document -> document.leaves().stream().map(Leaf::revision).toList());
  }

  static Edit createAddition(String setName, Revision element) {
    return new Edit.Replicate(createId(setName), List.of(element), EMPTY);
  }

  CompletableFuture<Map<Term, List<Revision>>> readEntryIds(Collection<Term> terms) {
    return mapConcurrently(terms, term -> readSet(getSetName(term)));
  }

  CompletableFuture<Document> readEntryDocument(Revision entryId) {
    return documents.read(database, getEntryDocumentId(entryId), false);
  }

  /** Applies {@code action} to a bounded number of the distinct {@code keys} at a time. */
  <K, V> CompletableFuture<Map<K, V>> mapConcurrently(
      Collection<K> keys, Function<K, CompletableFuture<V>> action) {
    TaskLimiter limiter = new TaskLimiter(MAX_IN_FLIGHT_COUNT);
    Map<K, V> results = new LinkedHashMap<>();
    Function<K, CompletableFuture<Void>> submitKey =
        key ->
            limiter.submitTask(
                () ->
                    action
                        .apply(key)
                        .whenCompleteAsync((_, _) -> {}, loop)
                        .thenAccept(value -> results.put(key, value)));
    return completedFuture(keys)
        .thenComposeAsync(
            _ -> Futures.collectAll(keys.stream().distinct().map(submitKey).toList()), loop)
        .thenApply(_ -> results);
  }

  /** Runs {@code task}, whose time grows with a document or a selector, off the event loops. */
  <T> CompletableFuture<T> offloadTask(Callable<T> task) {
    return completedFuture(task).thenComposeAsync(loop::offload, loop);
  }
}
