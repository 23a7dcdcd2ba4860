package io.purgedb.index.search;

import io.purgedb.index.analysis.PartReader;
import io.purgedb.index.analysis.TermQuery;
import io.purgedb.index.analysis.WordProximity;
import io.purgedb.index.postings.DocumentSet;
import io.purgedb.index.postings.PostingCursor;
import io.purgedb.index.postings.TermPostings;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Matches a proximity query. */
final class NearWords {
  private NearWords() {}

  /** Returns the members of {@code scope} that have {@code words} near each other in one field. */
  static DocumentSet findDocuments(List<TermQuery> words, PartReader reader, DocumentSet scope)
      throws IOException {
    Long2ObjectMap<List<TermPostings>> listsByField = new Long2ObjectOpenHashMap<>();
    for (TermQuery word : words) {
      reader.visitTerms(
          word,
          (fieldHash, postings) ->
              listsByField.computeIfAbsent(fieldHash, (long _) -> new ArrayList<>()).add(postings));
    }
    WordProximity proximity = new WordProximity(words);
    DocumentSet.Builder matches = scope.createBuilder();
    for (List<TermPostings> lists : listsByField.values()) {
      if (lists.size() == words.size()) {
        matches.addSet(selectMatches(FieldLists.intersectLists(lists, scope), lists, proximity));
      }
    }
    return matches.build();
  }

  private static DocumentSet selectMatches(
      DocumentSet candidates, List<TermPostings> lists, WordProximity proximity)
      throws IOException {
    if (candidates.isEmpty()) {
      return candidates;
    }
    PostingCursor[] cursors = new PostingCursor[lists.size()];
    for (int word = 0; word < cursors.length; word++) {
      cursors[word] = lists.get(word).openCursor();
    }
    return candidates.selectMembers(
        number -> {
          for (int word = 0; word < cursors.length; word++) {
            cursors[word].advanceTo(number);
            cursors[word].readPositions(proximity.positions[word]);
          }
          return proximity.findMatch(_ -> true);
        });
  }
}
