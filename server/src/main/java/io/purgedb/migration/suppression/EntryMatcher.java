package io.purgedb.migration.suppression;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.model.Revision;
import io.purgedb.rule.IncomingRevision;
import io.purgedb.rule.JsonHasher;
import io.purgedb.rule.Term;
import io.purgedb.selector.Collation;
import io.purgedb.selector.Condition;
import io.purgedb.selector.Selector;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * Finds the entries that revisions match. A revision costs one quorum read for each of its values
 * at an indexed path, at any entry count.
 */
record EntryMatcher(SuppressionRecords records) {
  /** A parsed {@link SuppressionEntry}. */
  record Match(
      Revision entryId, Condition condition, int firstBackupNumber, int lastBackupNumber) {}

  /** Omits the hashed tree, because those of a whole batch could exhaust the heap. */
  private record HashedRevision(IncomingRevision source, Set<Term> terms) {}

  /** Returns the matches of each element of {@code revisions}, in order. */
  CompletableFuture<List<List<Match>>> findMatches(List<IncomingRevision> revisions) {
    return records
        .readSet(SuppressionRecords.FIELD_SET)
        .thenApply(Set::copyOf)
        .thenCompose(
            fields ->
                fields.isEmpty()
                    ? completedFuture(Collections.nCopies(revisions.size(), List.of()))
                    : records
                        .offloadTask(
                            () ->
                                revisions.stream().map(each -> hashRevision(each, fields)).toList())
                        .thenCompose(hashed -> lookUpEntries(hashed, fields)));
  }

  private JsonNode hashTree(IncomingRevision revision, Set<Revision> fields) {
    return new JsonHasher(records.database().hashKey())
        .hashRevision(revision, name -> fields.contains(SuppressionRecords.getMemberElement(name)));
  }

  private HashedRevision hashRevision(IncomingRevision revision, Set<Revision> fields) {
    JsonNode tree = hashTree(revision, fields);
    Set<Term> terms = new LinkedHashSet<>();
    Consumer<Term> addIfIndexed =
        term -> {
          if (fields.contains(SuppressionRecords.getPathElement(term))) {
            terms.add(term);
          }
        };
    addIfIndexed.accept(Term.UNIVERSAL);
    Term.visitTerms(0, tree, addIfIndexed);
    return new HashedRevision(revision, terms);
  }

  private CompletableFuture<List<List<Match>>> lookUpEntries(
      List<HashedRevision> revisions, Set<Revision> fields) {
    return records
        .readEntryIds(revisions.stream().flatMap(each -> each.terms().stream()).toList())
        .thenCompose(
            entryIdsByTerm ->
                records
                    .mapConcurrently(
                        entryIdsByTerm.values().stream().flatMap(List::stream).toList(),
                        this::readEntry)
                    .thenCompose(
                        entries ->
                            records.offloadTask(
                                () ->
                                    testEntries(
                                        revisions,
                                        entryIdsByTerm,
                                        parseEntries(entries, fields),
                                        fields))));
  }

  /** Returns nothing if the entry is absent, or if no order applies. */
  private CompletableFuture<Optional<SuppressionEntry>> readEntry(Revision entryId) {
    return records
        .readEntryDocument(entryId)
        .thenCompose(
            document -> records.offloadTask(() -> SuppressionEntry.parseDocument(document)))
        .thenApply(entry -> entry.filter(found -> found.lastBackupNumber() >= 0));
  }

  /**
   * Omits an entry that reads a member outside {@code fields}. A restore stored it during the call,
   * and would take that member for absent.
   */
  private static Map<Revision, Match> parseEntries(
      Map<Revision, Optional<SuppressionEntry>> storedEntries, Set<Revision> fields) {
    Map<Revision, Match> entries = new HashMap<>();
    storedEntries.forEach(
        (entryId, stored) ->
            stored
                .map(
                    entry ->
                        new Match(
                            entryId,
                            Selector.parse(entry.selector()).getCondition(),
                            entry.firstBackupNumber(),
                            entry.lastBackupNumber()))
                .filter(
                    entry ->
                        listMemberNames(entry.condition())
                            .map(SuppressionRecords::getMemberElement)
                            .allMatch(fields::contains))
                .ifPresent(entry -> entries.put(entryId, entry)));
    return entries;
  }

  private List<List<Match>> testEntries(
      List<HashedRevision> revisions,
      Map<Term, List<Revision>> entryIdsByTerm,
      Map<Revision, Match> entries,
      Set<Revision> fields) {
    List<List<Match>> results = new ArrayList<>();
    for (HashedRevision revision : revisions) {
      List<Match> matches =
          revision.terms().stream()
              .flatMap(term -> entryIdsByTerm.getOrDefault(term, List.of()).stream())
              .distinct()
              .flatMap(entryId -> Stream.ofNullable(entries.get(entryId)))
              .toList();
      if (!matches.isEmpty()) {
        JsonNode tree = hashTree(revision.source(), fields);
        matches =
            matches.stream()
                .filter(entry -> entry.condition().matches(tree, Collation.CODE_POINT))
                .toList();
      }
      results.add(matches);
    }
    return results;
  }

  private static Stream<String> listMemberNames(Condition condition) {
    return switch (condition) {
      case Condition.And and -> and.conditions().stream().flatMap(EntryMatcher::listMemberNames);
      case Condition.Or or -> or.conditions().stream().flatMap(EntryMatcher::listMemberNames);
      case Condition.Field field -> Stream.of(field.path().names().getFirst());
      default -> Stream.of();
    };
  }
}
