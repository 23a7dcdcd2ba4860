package io.purgedb.index.search;

import io.purgedb.index.analysis.PartReader;
import io.purgedb.index.analysis.TermQuery;
import io.purgedb.index.postings.DocumentSet;
import io.purgedb.index.postings.PostingCursor;
import io.purgedb.index.postings.TermPostings;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * The documents of one part that have the words of a term or a phrase in one field. It gives their
 * frequencies, and verifies the positions of a phrase, for ascending document numbers.
 */
final class ClauseMatches {
  /** Testing a document against a list costs as much as reading this many postings of it. */
  private static final int POSTINGS_PER_PROBE = 512;

  /** Bounds the memory of a phrase that ends with a prefix. */
  private static final int MAX_PENDING_OCCURRENCE_COUNT = 1 << 19;

  /** The cursors of the words in one field. */
  private static final class FieldCursor implements Comparable<FieldCursor> {
    /** Rarest first. */
    final PostingCursor[] words;

    /** For each word, its position in the phrase relative to the rarest word. */
    final int[] distances;

    /** The current document of the rarest word. */
    int number = -1;

    FieldCursor(List<TermPostings> postings) throws IOException {
      int[] order = sortByRarity(postings);
      words = new PostingCursor[order.length];
      distances = new int[order.length];
      for (int index = 0; index < order.length; index++) {
        words[index] = postings.get(order[index]).openCursor();
        distances[index] = order[index] - order[0];
      }
    }

    /**
     * Returns the lowest frequency of the rarest {@code maxWordCount} words in document {@code
     * target}.
     */
    int readFrequency(int target, int maxWordCount) throws IOException {
      int frequency = Integer.MAX_VALUE;
      for (int index = 0; index < Math.min(maxWordCount, words.length); index++) {
        PostingCursor word = words[index];
        if (word.advanceTo(target) != target) {
          return 0;
        }
        frequency = Math.min(frequency, word.getFrequency());
      }
      return frequency;
    }

    boolean hasPhrase(int target, IntArrayList positions) throws IOException {
      for (int index = 0; index < words.length; index++) {
        if (words[index].advanceTo(target) != target) {
          return false;
        }
        if (index == 0) {
          words[index].readPositions(positions);
        } else {
          words[index].retainPositions(positions, distances[index]);
        }
        if (positions.isEmpty()) {
          return false;
        }
      }
      return true;
    }

    @Override
    public int compareTo(FieldCursor other) {
      return Integer.compare(number, other.number);
    }
  }

  static final ClauseMatches NONE = new ClauseMatches(DocumentSet.EMPTY, List.of());

  /** These all match, unless the clause {@link #needsPositions}. */
  final DocumentSet documents;

  /** For each field, the postings of the words. Is empty if each document counts once. */
  private final List<List<TermPostings>> fields;

  /** The fields whose rarest word is in the last requested document, or the only field. */
  private final List<FieldCursor> currentFields = new ArrayList<>();

  private @Nullable PriorityQueue<FieldCursor> laterFields;
  private final IntArrayList positions = new IntArrayList();

  private ClauseMatches(DocumentSet documents, List<List<TermPostings>> fields) {
    this.documents = documents;
    this.fields = fields;
  }

  /** Looks up the consecutive {@code words} among the documents of {@code searchScope}. */
  static ClauseMatches findMatches(
      List<TermQuery> words, PartReader reader, SearchScope searchScope) throws IOException {
    DocumentSet scope = searchScope.getBound();
    if (scope.isEmpty()) {
      return NONE;
    }
    TermQuery lastWord = words.getLast();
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
    } else if (words.size() == 1) {
      reader.visitTerms(lastWord, (_, postings) -> postings.addDocumentsTo(union));
    } else {
      PrefixPhrase phrase = new PrefixPhrase(leadingPostings, scope, union);
      reader.visitTerms(lastWord, phrase);
      phrase.addPendingMatches();
    }
    DocumentSet documents =
        searchScope.restrictSet(
            fields.size() == 1
                ? intersectLists(fields.getFirst(), scope)
                : uniteFields(fields, scope, union));
    return documents.isEmpty() ? NONE : new ClauseMatches(documents, fields);
  }

  private static DocumentSet uniteFields(
      List<List<TermPostings>> fields, DocumentSet scope, DocumentSet.Builder union)
      throws IOException {
    for (List<TermPostings> postings : fields) {
      if (postings.size() == 1) {
        postings.getFirst().addDocumentsTo(union);
      } else {
        union.addSet(intersectLists(postings, scope));
      }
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
        union.addSet(intersectLists(postings, scope));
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
        FieldCursor cursor = new FieldCursor(postings);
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

  private static int[] sortByRarity(List<TermPostings> postings) {
    int[] order = new int[postings.size()];
    Arrays.setAll(order, index -> index);
    IntArrays.quickSort(
        order,
        (first, second) ->
            postings.get(first).estimateCount() - postings.get(second).estimateCount());
    return order;
  }

  private static DocumentSet intersectLists(List<TermPostings> postings, DocumentSet scope)
      throws IOException {
    DocumentSet common = scope;
    for (int index : sortByRarity(postings)) {
      TermPostings list = postings.get(index);
      if (common.isEmpty()) {
        break;
      } else if (common.getSize() < list.estimateCount() / POSTINGS_PER_PROBE) {
        PostingCursor cursor = list.openCursor();
        common = common.selectMembers(number -> cursor.advanceTo(number) == number);
      } else {
        DocumentSet.Builder documents = scope.createBuilder();
        list.addDocumentsTo(documents);
        common = documents.buildIntersection(common);
      }
    }
    return common;
  }

  boolean needsPositions() {
    return !fields.isEmpty() && fields.getFirst().size() > 1;
  }

  /** Returns the list of the rarest word in each field, or none if each document counts once. */
  List<TermPostings> listRarestPostings() {
    List<TermPostings> rarest = new ArrayList<>(fields.size());
    fields.forEach(postings -> rarest.add(postings.get(sortByRarity(postings)[0])));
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
    return documents.contains(number) && (!needsPositions() || hasPhrase(number));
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
      for (List<TermPostings> postings : fields) {
        currentFields.add(new FieldCursor(postings));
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
      field.number = field.words[0].advanceTo(number);
      if (field.number > number) {
        currentFields.set(index, currentFields.getLast());
        currentFields.removeLast();
        queue.add(field);
      }
    }
  }
}
