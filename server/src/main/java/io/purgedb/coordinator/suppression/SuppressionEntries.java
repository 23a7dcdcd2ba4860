package io.purgedb.coordinator.suppression;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.coordinator.document.DocumentService;
import io.purgedb.model.Content;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Edit;
import io.purgedb.model.EditRules;
import io.purgedb.model.Leaf;
import io.purgedb.model.Revision;
import io.purgedb.rule.JsonHasher;
import io.purgedb.rule.Term;
import io.purgedb.runtime.EventLoop;
import io.purgedb.selector.Condition;
import io.purgedb.selector.Selector;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Writes the suppression entries of one database. Every method is idempotent. */
public final class SuppressionEntries {
  /** {@code candidateTerms} includes every result of {@link Term#selectTerms}. */
  private record HashedSelector(
      Revision entryId, JsonNode json, Condition condition, Set<Term> candidateTerms) {}

  /** The elements that the field set lacks, and the terms that do not yet index the entry. */
  private record IndexUpdate(List<Revision> fields, List<Term> terms) {}

  private static final int MAX_TERM_COUNT = 100_000;

  /** Leaves room for the conflicts of concurrent orders. 100,000 values take less than half. */
  private static final int MAX_ENTRY_BYTES = EditRules.MAX_TOTAL_CONTENT_BYTES / 2;

  /** The other half is for the orders that are accepted and have yet to save their entries. */
  private static final int MAX_SET_SIZE = EditRules.MAX_LEAF_COUNT / 2;

  /** The entry count of a term that already indexes the entry, which makes it the first choice. */
  private static final int INDEXED = -1;

  private final SuppressionRecords records;

  /** {@code documents} must not validate or rewrite documents. */
  public SuppressionEntries(EventLoop loop, DocumentService documents, DatabaseInfo database) {
    records = new SuppressionRecords(loop, documents, database);
  }

  /** Fails with status 400 unless an entry can express {@code selector}. Stores nothing. */
  public CompletableFuture<?> checkSelector(Selector selector) {
    return hashSelector(selector).thenCompose(hashed -> planIndexUpdate(hashed, MAX_SET_SIZE));
  }

  /** Returns a number at or above that of every backup that began before the call. */
  public CompletableFuture<Integer> readBackupNumber() {
    return BackupNumbers.readEntryNumber(records);
  }

  /**
   * Saves the entry of {@code selector}, or extends it, as pending: until {@link #confirmEntry} the
   * order affects no restore, and affects writes only while its receipt has no error.
   *
   * @param backupNumber a result of {@link #readBackupNumber} from after the order's scan and
   *     before the order was saved
   */
  public CompletableFuture<?> saveEntry(Selector selector, String orderId, int backupNumber) {
    return hashSelector(selector)
        .thenCompose(
            hashed ->
                planIndexUpdate(hashed, EditRules.MAX_LEAF_COUNT)
                    .thenCompose(update -> applyIndexUpdate(hashed.entryId(), update))
                    .thenCompose(
                        _ ->
                            writeEntry(
                                hashed.entryId(),
                                SuppressionEntry.createPending(
                                    hashed.json(), Map.of(orderId, backupNumber)))));
  }

  /**
   * Makes an entry permanent. Call it after {@link #saveEntry}, once the order's scan cannot fail.
   */
  public CompletableFuture<?> confirmEntry(Selector selector, int backupNumber) {
    return hashSelector(selector)
        .thenCompose(
            hashed ->
                writeEntry(
                    hashed.entryId(),
                    SuppressionEntry.createConfirmed(hashed.json(), backupNumber)));
  }

  /** Returns the id of the entry of {@code selector}. */
  public static String computeEntryId(DatabaseInfo database, Selector selector) {
    return hashEntry(
            database.hashKey(),
            new JsonHasher(database.hashKey()).hashCondition(selector.getCondition()))
        .formatHash();
  }

  private static Revision hashEntry(byte[] hashKey, JsonNode hashedSelector) {
    DocumentKey hash = DocumentKey.compute(hashKey, hashedSelector.toString().getBytes(UTF_8));
    return new Revision(1, hash.high(), hash.low());
  }

  private CompletableFuture<HashedSelector> hashSelector(Selector selector) {
    byte[] hashKey = records.database().hashKey();
    return records.offloadTask(
        () -> {
          JsonNode json = new JsonHasher(hashKey).hashCondition(selector.getCondition());
          Condition condition = Selector.parse(json).getCondition();
          Set<Term> terms = new LinkedHashSet<>();
          ToIntFunction<Term> recordTerm =
              term -> {
                terms.add(term);
                return 0;
              };
          terms.addAll(Term.selectTerms(0, condition, recordTerm));
          if (terms.size() > MAX_TERM_COUNT) {
            throw JsonHasher.createInexpressibleError("more than " + MAX_TERM_COUNT + " values");
          }

          if (json.toString().length() > MAX_ENTRY_BYTES) {
            throw JsonHasher.createInexpressibleError(
                "values whose hashes exceed " + MAX_ENTRY_BYTES + " bytes");
          }
          return new HashedSelector(hashEntry(hashKey, json), json, condition, terms);
        });
  }

  private CompletableFuture<IndexUpdate> planIndexUpdate(HashedSelector hashed, int maxSetSize) {
    CompletableFuture<List<Revision>> fieldRead = records.readSet(SuppressionRecords.FIELD_SET);
    return records
        .readEntryIds(hashed.candidateTerms())
        .thenCompose(
            entryIds ->
                fieldRead.thenCompose(
                    fields ->
                        records.offloadTask(
                            () -> computeIndexUpdate(hashed, entryIds, fields, maxSetSize))));
  }

  private static IndexUpdate computeIndexUpdate(
      HashedSelector hashed,
      Map<Term, List<Revision>> entryIdsByTerm,
      List<Revision> fields,
      int maxSetSize) {
    ToIntFunction<Term> entryCounts =
        term -> {
          List<Revision> entryIds = entryIdsByTerm.getOrDefault(term, List.of());
          return entryIds.contains(hashed.entryId()) ? INDEXED : entryIds.size();
        };
    List<Term> terms = Term.selectTerms(0, hashed.condition(), entryCounts);
    if (terms.stream().anyMatch(term -> entryCounts.applyAsInt(term) >= maxSetSize)) {
      throw JsonHasher.createInexpressibleError(
          "only values that " + maxSetSize + " earlier selectors share");
    }
    List<Revision> newFields =
        Stream.concat(
                terms.stream().map(SuppressionRecords::getPathElement),
                listMemberNames(hashed.condition()).map(SuppressionRecords::getMemberElement))
            .distinct()
            .filter(field -> !fields.contains(field))
            .toList();
    if (!newFields.isEmpty() && fields.size() + newFields.size() > maxSetSize) {
      throw JsonHasher.createInexpressibleError(
          "more than " + maxSetSize / 2 + " distinct fields of one database");
    }
    return new IndexUpdate(
        newFields, terms.stream().filter(term -> entryCounts.applyAsInt(term) != INDEXED).toList());
  }

  static Stream<String> listMemberNames(Condition condition) {
    return switch (condition) {
      case Condition.And and ->
          and.conditions().stream().flatMap(SuppressionEntries::listMemberNames);
      case Condition.Or or -> or.conditions().stream().flatMap(SuppressionEntries::listMemberNames);
      case Condition.Field field -> Stream.of(field.path().names().getFirst());
      default -> Stream.of();
    };
  }

  private CompletableFuture<?> applyIndexUpdate(Revision entryId, IndexUpdate update) {
    // Concurrent edits of one document would make each other retry.
    CompletableFuture<?> lastAddition = completedFuture(null);
    for (Revision field : update.fields()) {
      lastAddition =
          lastAddition.thenCompose(_ -> records.addElement(SuppressionRecords.FIELD_SET, field));
    }
    return lastAddition.thenCompose(
        _ ->
            records.mapConcurrently(
                update.terms(),
                term -> records.addElement(SuppressionRecords.getSetName(term), entryId)));
  }

  /** Repeats until the stored entry includes {@code addition}. */
  private CompletableFuture<Void> writeEntry(Revision entryId, SuppressionEntry addition) {
    return records
        .readEntryDocument(entryId)
        .thenCompose(
            stored -> records.offloadTask(() -> createEntryEdit(entryId, stored, addition)))
        .thenCompose(
            edit ->
                edit.isEmpty()
                    ? completedFuture(null)
                    : records
                        .documents()
                        .edit(records.database(), edit.get())
                        .exceptionally(
                            failure -> {
                              DatabaseException.requireStatus(failure, 409);
                              return null;
                            })
                        .thenCompose(_ -> writeEntry(entryId, addition)));
  }

  /** The first revision is the same for all orders, so concurrent ones create no conflict. */
  private static Optional<Edit> createEntryEdit(
      Revision entryId, Document stored, SuppressionEntry addition) {
    byte[] id = SuppressionRecords.getEntryDocumentId(entryId);
    Leaf parent = stored.getWinner();
    if (parent == null) {
      Content content = SuppressionEntry.createPending(addition.selector(), Map.of()).toContent();
      return Optional.of(new Edit.Replicate(id, List.of(entryId), content));
    }
    SuppressionEntry previous = SuppressionEntry.parseDocument(stored).orElseThrow();
    SuppressionEntry merged = previous.mergeEntry(addition);
    return merged.equals(previous)
        ? Optional.empty()
        : Optional.of(new Edit.Update(id, parent.revision(), merged.toContent()));
  }
}
