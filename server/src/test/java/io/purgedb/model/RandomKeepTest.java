package io.purgedb.model;

import static io.purgedb.model.Documents.ABSENT;
import static io.purgedb.model.Documents.ID;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Checks random histories of one document, in which every restore keeps the unresolved leaves. */
final class RandomKeepTest {
  private static final int SEED_COUNT = Integer.getInteger("purgedb.modelSeeds", 5000);
  private static final int STEP_COUNT = 60;

  @Test
  void restoreReturnsNoPurgedContentAndOmitsNoOther() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      History history = new History(seed);
      for (int step = 0; step < STEP_COUNT; step++) {
        history.runStep();
      }
    }
  }

  /** Each write has a distinct value, which identifies its content under any revision. */
  private static final class History {
    private final Random random;
    private final List<String> log = new ArrayList<>();
    private final List<Document> backups = new ArrayList<>(List.of(ABSENT));

    /** For each value: itself, and then the values of its ancestors. */
    private final List<List<Integer>> paths = new ArrayList<>();

    /** For each value: the timeline on which its tree was created. */
    private final List<Long> rootTimelines = new ArrayList<>();

    private final Set<Integer> purgedValues = new HashSet<>();

    /** The values that a restore may omit, as it would if no leaf had been kept. */
    private final Set<Integer> optionalValues = new HashSet<>();

    private Document state = ABSENT;
    private long timeline = 2;

    History(int seed) {
      random = new Random(seed);
      log.add("seed " + seed);
    }

    void runStep() {
      int choice = random.nextInt(20);
      if (choice < 3) {
        log.add("backup " + backups.size());
        backups.add(Documents.recodeDocument(Timelines.exportState(state, timeline)));
      } else if (choice < 8) {
        restoreBackup(random.nextInt(backups.size()));
      } else if (state.leaves().isEmpty()) {
        if (choice < 15) {
          writeValue(List.of(), List.of());
        } else {
          purgeId();
        }
      } else {
        changeLeaf(state.leaves().get(random.nextInt(state.leaves().size())), choice);
      }
    }

    private void changeLeaf(Leaf leaf, int choice) {
      List<Revision> revisions = leaf.getPath(Integer.MAX_VALUE);
      List<Integer> values = paths.get(getValue(leaf));
      int distance = random.nextInt(revisions.size());
      if (choice < 16) {
        // A distance of revisions.size() adds a conflicting root.
        int baseDistance = choice < 11 ? 0 : distance + 1;
        writeValue(
            revisions.subList(baseDistance, revisions.size()),
            baseDistance == revisions.size()
                ? List.of()
                : values.subList(baseDistance, values.size()));
      } else if (choice < 19) {
        int namedDistance = choice < 18 ? 0 : distance;
        purgeRevision(revisions.get(namedDistance), values.subList(namedDistance, values.size()));
      } else {
        purgeId();
      }
    }

    private void writeValue(List<Revision> ancestors, List<Integer> ancestorValues) {
      int value = paths.size();
      List<Integer> values = new ArrayList<>(ancestorValues);
      values.addFirst(value);
      paths.add(values);
      rootTimelines.add(ancestors.isEmpty() ? timeline : rootTimelines.get(values.getLast()));
      Revision parent = ancestors.isEmpty() ? null : ancestors.getFirst();
      Edit edit = Documents.createUpdate(parent, value);
      if (parent == null ? !state.leaves().isEmpty() : state.findLeaf(parent) == null) {
        List<Revision> path = new ArrayList<>(ancestors);
        int generation =
            parent == null ? state.covers().getRootGeneration() : parent.generation() + 1;
        path.addFirst(Documents.createRevision(generation, random.nextLong()));
        edit = new Edit.Replicate(ID, path, Documents.createContent(value));
      }
      if (EditRules.evaluate(state, edit, Documents.REVS_LIMIT) instanceof Verdict.Admitted admitted
          && admitted.mutation() instanceof Mutation.AddLeaf write) {
        log.add((edit instanceof Edit.Replicate ? "replicate " : "write ") + values);
        state = write.withContentStamp(edit instanceof Edit.Replicate ? 1 : 0).applyTo(state);
      }
    }

    private void purgeRevision(Revision revision, List<Integer> values) {
      if (!(EditRules.evaluate(state, Documents.createPurge(revision), Documents.REVS_LIMIT)
          instanceof Verdict.Admitted)) {
        return;
      }
      log.add("purge " + values);
      boolean isLeaf = state.findLeaf(revision) != null;
      state = Documents.applyEdits(state, Documents.createPurge(revision));
      Set<Integer> remaining = collectPathValues();
      purgedValues.add(values.getFirst());
      values.stream().filter(value -> !remaining.contains(value)).forEach(purgedValues::add);
      optionalValues.addAll(values);
      // The end of a tree may end its life, which has all trees of one timeline and epoch.
      boolean endsTree = !remaining.contains(values.getLast());
      for (int value = 0; value < paths.size(); value++) {
        boolean isSameLife = rootTimelines.get(value).equals(rootTimelines.get(values.getLast()));
        if (state.leaves().isEmpty()
            || (isLeaf && paths.get(value).contains(values.getFirst()))
            || (endsTree && isSameLife && !remaining.contains(paths.get(value).getLast()))) {
          optionalValues.add(value);
        }
      }
    }

    /** The purge applies to every value of a tree that it finds, also to those of other backups. */
    private void purgeId() {
      log.add("purge id");
      Set<Integer> found = collectPathValues();
      for (int value = 0; value < paths.size(); value++) {
        optionalValues.add(value);
        if (found.contains(paths.get(value).getLast())) {
          purgedValues.add(value);
        }
      }
      state = Documents.applyEdits(state, new Edit.PurgeAll(ID));
    }

    private void restoreBackup(int index) {
      Document backup = backups.get(index);
      Document entry = RestoreMerge.createRegistryEntry(Timelines.exportState(state, timeline++));
      RestoreMerge merge = RestoreMerge.mergeStates(entry, backup);
      state = Documents.recodeDocument(entry.merge(merge.keepDroppedLeaves()));
      List<Integer> values = listLeafValues(state);
      log.add("restore %d: %s, %d kept".formatted(index, values, merge.droppedLeaves().size()));
      List<Integer> expected = new ArrayList<>(listLeafValues(backup));
      expected.removeAll(optionalValues);
      assertThat(values).as(log::toString).noneMatch(purgedValues::contains).containsAll(expected);
    }

    private Set<Integer> collectPathValues() {
      Set<Integer> values = new HashSet<>();
      listLeafValues(state).forEach(value -> values.addAll(paths.get(value)));
      return values;
    }

    private List<Integer> listLeafValues(Document document) {
      return document.leaves().stream().map(this::getValue).toList();
    }

    private int getValue(Leaf leaf) {
      int value = 0;
      while (!Arrays.equals(Documents.createContent(value).body(), leaf.content().body())) {
        value++;
      }
      return value;
    }
  }
}
