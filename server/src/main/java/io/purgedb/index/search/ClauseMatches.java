package io.purgedb.index.search;

import io.purgedb.index.analysis.PartReader;
import io.purgedb.index.analysis.TermQuery;
import io.purgedb.index.postings.DocumentSet;
import io.purgedb.index.postings.TermPostings;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * The documents of one part that may have a term or a phrase. It gives their frequencies, and
 * verifies the positions of a phrase, for ascending document numbers.
 */
final class ClauseMatches {
  /** Bounds the memory of a phrase that ends with a prefix. */
  private static final int MAX_PENDING_OCCURRENCE_COUNT = 1 << 19;

  static final ClauseMatches NONE =
      new ClauseMatches(0, DocumentSet.EMPTY, DocumentSet.EMPTY, List.of());

  /** The number of documents with all words in one field, from which the weight follows. */
  final int documentFrequency;

  /** A superset of the matches. They all match, unless the clause {@link #needsPositions}. */
  final DocumentSet documents;

  /** A subset of the matches. */
  final DocumentSet certainDocuments;

  /** Is empty if each document counts once. */
  private final List<FieldLists> fields;

  private final boolean needsPositions;

  /** The fields whose rarest word is in the last requested document, or the only field. */
  private final List<FieldCursor> currentFields = new ArrayList<>();

  private @Nullable PriorityQueue<FieldCursor> laterFields;
  private final IntArrayList positions = new IntArrayList();

  private ClauseMatches(
      int documentFrequency,
      DocumentSet documents,
      DocumentSet certainDocuments,
      List<FieldLists> fields) {
    this.documentFrequency = documentFrequency;
    this.documents = documents;
    this.certainDocuments = certainDocuments;
    this.fields = fields;
    boolean isExact = true;
    for (FieldLists field : fields) {
      isExact &= field.isExact();
    }
    needsPositions = !isExact;
  }

  /** Looks up the consecutive {@code words} among the documents of {@code searchScope}. */
  static ClauseMatches findMatches(
      List<TermQuery> words, PartReader reader, SearchScope searchScope) throws IOException {
    DocumentSet scope = searchScope.getBound();
    if (scope.isEmpty()) {
      return NONE;
    }
    TermQuery lastWord = words.getLast();
    if (lastWord.phraseEditCount > 0 || lastWord.slop > 0) {
      DocumentSet similar =
          searchScope.restrictSet(
              lastWord.slop > 0
                  ? NearWords.findDocuments(words, reader, scope)
                  : FuzzyPhrase.findDocuments(words, reader, scope));
      return new ClauseMatches(similar.getSize(), similar, similar, List.of());
    }
    Long2ObjectMap<List<TermPostings>> leadingPostings = new Long2ObjectOpenHashMap<>(0);
    for (int index = 0; index < words.size() - 1; index++) {
      Long2ObjectMap<List<TermPostings>> extended = new Long2ObjectOpenHashMap<>(2);
      visitFields(words.get(index), reader, leadingPostings, extended::put);
      if (extended.isEmpty()) {
        return NONE;
      }
      leadingPostings = extended;
    }
    DocumentSet.Builder union = scope.createBuilder();
    List<List<TermPostings>> fields = new ArrayList<>();
    if (lastWord.isExact()) {
      visitFields(lastWord, reader, leadingPostings, (_, postings) -> fields.add(postings));
      if (words.size() > 1) {
        PhrasePlan plan = PhrasePlan.createPlan(fields, searchScope);
        return new ClauseMatches(
            plan.documentFrequency(), plan.possible(), plan.certain(), plan.fields());
      }
    } else if (words.size() == 1) {
      reader.visitTerms(lastWord, (_, postings) -> postings.addDocumentsTo(union));
    } else {
      PrefixPhrase phrase = new PrefixPhrase(leadingPostings, scope, union);
      reader.visitTerms(lastWord, phrase);
      phrase.addPendingMatches();
    }
    List<FieldLists> wordFields = new ArrayList<>(fields.size());
    fields.forEach(postings -> wordFields.add(FieldLists.createForWords(postings)));
    DocumentSet documents =
        searchScope.restrictSet(
            fields.size() == 1
                ? FieldLists.intersectLists(fields.getFirst(), scope)
                : uniteFields(fields, scope, union));
    return documents.isEmpty()
        ? NONE
        : new ClauseMatches(documents.getSize(), documents, documents, wordFields);
  }

  private static DocumentSet uniteFields(
      List<List<TermPostings>> fields, DocumentSet scope, DocumentSet.Builder union)
      throws IOException {
    for (List<TermPostings> postings : fields) {
      postings.getFirst().addDocumentsTo(union);
    }
    return union.buildIntersection(scope);
  }

  /** Verifies a phrase at once, because its prefix may stand for too many words to keep cursors. */
  private static final class PrefixPhrase implements PartReader.TermVisitor {
    private final Long2ObjectMap<List<TermPostings>> leadingPostings;
    private DocumentSet candidates;
    private final DocumentSet.Builder matches;
    private final Long2ObjectMap<PrefixOccurrences> pendingByField = new Long2ObjectOpenHashMap<>();
    private int pendingCount;

    PrefixPhrase(
        Long2ObjectMap<List<TermPostings>> leadingPostings,
        DocumentSet scope,
        DocumentSet.Builder matches)
        throws IOException {
      this.leadingPostings = leadingPostings;
      this.matches = matches;
      DocumentSet.Builder union = scope.createBuilder();
      for (List<TermPostings> postings : leadingPostings.values()) {
        union.addSet(PhrasePlan.findCandidates(postings, scope));
      }
      this.candidates = union.build();
    }

    @Override
    public void visitTerm(long fieldHash, TermPostings postings) throws IOException {
      if (leadingPostings.containsKey(fieldHash) && !candidates.isEmpty()) {
        pendingCount +=
            pendingByField
                .computeIfAbsent(fieldHash, (long _) -> new PrefixOccurrences())
                .addTerm(postings, candidates);
      }
      if (pendingCount > MAX_PENDING_OCCURRENCE_COUNT) {
        addPendingMatches();
      }
    }

    void addPendingMatches() throws IOException {
      for (Long2ObjectMap.Entry<PrefixOccurrences> field : pendingByField.long2ObjectEntrySet()) {
        List<TermPostings> postings = new ArrayList<>(leadingPostings.get(field.getLongKey()));
        postings.add(field.getValue());
        FieldCursor cursor = new FieldCursor(FieldLists.createForWords(postings));
        IntArrayList positions = new IntArrayList();
        DocumentSet.Builder documents = candidates.createBuilder();
        field.getValue().addDocumentsTo(documents);
        DocumentSet found =
            documents.build().selectMembers(number -> cursor.hasPhrase(number, positions));
        matches.addSet(found);
        candidates = candidates.subtract(found);
      }
      pendingByField.clear();
      pendingCount = 0;
    }
  }

  private interface FieldVisitor {
    void visitField(long fieldHash, List<TermPostings> postings) throws IOException;
  }

  /** Visits the fields with {@code word} and, if there are any, the {@code leadingPostings}. */
  private static void visitFields(
      TermQuery word,
      PartReader reader,
      Long2ObjectMap<List<TermPostings>> leadingPostings,
      FieldVisitor visitor)
      throws IOException {
    reader.visitTerms(
        word,
        (fieldHash, postings) -> {
          if (leadingPostings.isEmpty()) {
            visitor.visitField(fieldHash, List.of(postings));
          } else if (leadingPostings.containsKey(fieldHash)) {
            List<TermPostings> extended = new ArrayList<>(leadingPostings.get(fieldHash));
            extended.add(postings);
            visitor.visitField(fieldHash, extended);
          }
        });
  }

  /** Returns whether a document with a frequency above 0 may lack the phrase. */
  boolean needsPositions() {
    return needsPositions;
  }

  /**
   * Returns for each field a list whose frequencies bound those of the clause there, or none if
   * each document counts once.
   */
  List<TermPostings> listRarestPostings() {
    List<TermPostings> rarest = new ArrayList<>(fields.size());
    fields.forEach(field -> rarest.add(field.getRarestList()));
    return rarest;
  }

  /** Permits a new pass over the documents. */
  void rewindCursors() {
    if (!fields.isEmpty()) {
      currentFields.clear();
      laterFields = null;
    }
  }

  /** A phrase counts, in each field, as often as the least frequent of its words. */
  int readFrequency(int number) throws IOException {
    return sumFrequencies(number, Integer.MAX_VALUE);
  }

  /** Returns at least {@link #readFrequency}, from the shortest lists only. */
  int readFrequencyBound(int number) throws IOException {
    return sumFrequencies(number, 1);
  }

  private int sumFrequencies(int number, int maxWordCount) throws IOException {
    if (fields.isEmpty()) {
      return documents.contains(number) ? 1 : 0;
    }
    selectFields(number);
    int frequency = 0;
    for (int index = 0; index < currentFields.size(); index++) {
      frequency += currentFields.get(index).readFrequency(number, maxWordCount);
    }
    return frequency;
  }

  boolean matchesDocument(int number) throws IOException {
    return documents.contains(number)
        && (!needsPositions || certainDocuments.contains(number) || hasPhrase(number));
  }

  private boolean hasPhrase(int number) throws IOException {
    selectFields(number);
    for (int index = 0; index < currentFields.size(); index++) {
      if (currentFields.get(index).hasPhrase(number, positions)) {
        return true;
      }
    }
    return false;
  }

  private void selectFields(int number) throws IOException {
    if (laterFields == null && currentFields.isEmpty()) {
      for (FieldLists field : fields) {
        currentFields.add(new FieldCursor(field));
      }
      laterFields = fields.size() > 1 ? new PriorityQueue<>(fields.size()) : null;
    }
    PriorityQueue<FieldCursor> queue = laterFields;
    // A field that alone has the next documents need not pass through the queue.
    if (queue == null
        || (currentFields.size() == 1 && (queue.isEmpty() || queue.element().number > number))) {
      return;
    }
    while (!queue.isEmpty() && queue.element().number <= number) {
      currentFields.add(queue.remove());
    }
    for (int index = currentFields.size() - 1; index >= 0; index--) {
      FieldCursor field = currentFields.get(index);
      field.advanceTo(number);
      if (field.number > number) {
        currentFields.set(index, currentFields.getLast());
        currentFields.removeLast();
        queue.add(field);
      }
    }
  }
}
