package io.purgedb.model;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** One document with its unstemmed revision tree, and a backup of each of its states. */
abstract class RevisionTreeFixture {
  static final byte[] ID = "chart".getBytes(UTF_8);
  static final Content CONTENT = new Content(false, "{}".getBytes(UTF_8), new byte[0]);
  static final int REVS_LIMIT = 10;

  final Map<Revision, Revision> parents = new HashMap<>();
  final List<Revision> revisions = new ArrayList<>();
  final List<Document> backups = new ArrayList<>();
  SplittableRandom random;
  Document state;

  /** Returns the root of a new document. */
  Revision resetDocument(int seed) {
    random = new SplittableRandom(seed);
    parents.clear();
    revisions.clear();
    backups.clear();
    state = Document.createAbsent(DocumentKey.compute(new byte[16], ID));
    return appendRevisions(null, 1);
  }

  /** Returns the leaf of the stemmed branch. */
  Revision createStemmedTree(int seed) {
    resetDocument(seed);
    growTree(random.nextInt(10));
    return appendRevisions(pickElement(listLeaves(state)), 30 + random.nextInt(30));
  }

  void growTree(int editCount) {
    for (int editIndex = 0; editIndex < editCount; editIndex++) {
      Leaf leaf = random.nextInt(4) == 0 ? pickElement(state.leaves()) : state.getWinner();
      appendRevisions(random.nextInt(6) == 0 ? pickElement(leaf.getPath(4)) : leaf.revision(), 1);
    }
  }

  Revision appendRevisions(Revision parent, int count) {
    Revision leaf = parent;
    for (int index = 0; index < count; index++) {
      leaf = createChild(leaf);
      pushRevision(leaf);
    }
    return leaf;
  }

  void pushRevision(Revision revision) {
    Verdict verdict = evaluatePush(revision);
    assertThat(verdict).isInstanceOf(Verdict.Admitted.class);
    state = ((Verdict.Admitted) verdict).mutation().applyTo(state);
    revisions.add(revision);
    backups.add(state);
  }

  Revision createChild(Revision parent) {
    int generation = parent == null ? 1 : parent.generation() + 1;
    Revision child = new Revision(generation, random.nextLong(), random.nextLong());
    parents.put(child, parent);
    return child;
  }

  Verdict evaluatePush(Revision revision) {
    return EditRules.evaluate(
        state, new Edit.Replicate(ID, listPath(revision), CONTENT), REVS_LIMIT);
  }

  void purgeRevisions(List<Revision> purged) {
    Edit.Purge purge = new Edit.Purge(ID, purged);
    if (EditRules.evaluate(state, purge, REVS_LIMIT) instanceof Verdict.Admitted admitted) {
      state = admitted.mutation().applyTo(state);
      state = state.applyCovers(PurgeRules.computeSecondPhase(state, purge));
    }
    backups.add(state);
  }

  RestoreMerge restoreBackup(Document backup) {
    return restoreBackup(backup, null);
  }

  RestoreMerge restoreBackup(Document backup, Document live) {
    Document entry = RestoreMerge.createRegistryEntry(state);
    return RestoreMerge.mergeStates(entry, backup, live);
  }

  List<Revision> listPath(Revision revision) {
    return Stream.iterate(revision, Objects::nonNull, parents::get).toList();
  }

  static List<Revision> listLeaves(Document document) {
    return document.leaves().stream().map(Leaf::revision).toList();
  }

  <T> T pickElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
