package io.purgedb.model;

import static io.purgedb.model.Documents.ABSENT;
import static io.purgedb.model.Documents.applyEdits;
import static io.purgedb.model.Documents.getLeafRevisions;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One id in a primary, a standby and an independent cluster, which create, purge, back up and
 * restore it. Serial numbers record the true order of the events, against which it checks merges.
 */
final class ClusterModel {
  /** A deviation from the protocol, which the checks must detect. */
  enum Defect {
    NONE,
    INTEGER_EPOCHS,
    RESTORE_KEEPS_TIMELINE,
    TIMELINE_FROM_BACKUP,
    RESTORE_REPLACES_COVERS,
    DOCUMENT_WITHOUT_COVERS,
    REJOIN_WITHOUT_HANDOVER,
    NO_REMOVED_LIVES,
    NO_CONFLICT_REPORT
  }

  /** {@code purges} has the serial numbers of the purges that must apply to {@code document}. */
  private record State(Document document, Set<Integer> purges, long timeline) {
    State withDocument(Document replacement) {
      return new State(replacement, purges, timeline);
    }
  }

  private record Life(int serialNumber, Set<Integer> knownPurges) {}

  private static final int INDEPENDENT_INDEX = 2;

  private final SplittableRandom random;
  private final Defect defect;
  private final State[] states = new State[3];
  private final List<State> backups = new ArrayList<>();
  private final Map<Revision, Life> lives = new HashMap<>();
  private final Map<Integer, List<Life>> removedLives = new HashMap<>();
  private int primaryIndex;
  private boolean hasRejoined = true;
  private int serialNumber = 1;

  ClusterModel(long seed, Defect defect) {
    random = new SplittableRandom(seed);
    this.defect = defect;
    for (int index = 0; index < states.length; index++) {
      states[index] = new State(ABSENT, Set.of(), createTimeline());
    }
    backups.add(states[0]);
  }

  void runSchedule() {
    for (int step = 0; step < 60; step++) {
      runStep();
    }
    List<Document> documents = new ArrayList<>();
    for (int index = 0; index < states.length; index++) {
      documents.add((random.nextBoolean() ? exportState(index) : pickBackup()).document);
    }
    Document expected = documents.stream().reduce(ABSENT, Document::merge);
    Collections.shuffle(documents, random);
    Document merged = documents.stream().reduce(ABSENT, Document::merge);
    assertThat(merged.covers()).as("merges commute").isEqualTo(expected.covers());
    assertThat(getLeafRevisions(merged)).as("merges commute").isEqualTo(getLeafRevisions(expected));
  }

  private void runStep() {
    int index =
        List.of(primaryIndex, INDEPENDENT_INDEX, 1 - primaryIndex)
            .get(random.nextInt(hasRejoined ? 2 : 3));
    serialNumber++;
    switch (random.nextInt(8)) {
      case 0, 1 -> writeDocument(index);
      case 2 -> purgeDocument(index);
      case 3 -> backups.add(exportState(index));
      case 4 -> replaceDatabase(index, pickBackup());
      case 5 -> restoreWithoutRegistry(index, pickBackup());
      case 6 -> runStream();
      default -> {
        primaryIndex = hasRejoined ? 1 - primaryIndex : primaryIndex;
        hasRejoined = false;
      }
    }
  }

  private void writeDocument(int index) {
    State state = states[index];
    Revision parent = Documents.getWinningRevision(state.document);
    Document next = applyEdits(state.document, Documents.createUpdate(parent, serialNumber));
    lives.put(
        Documents.getWinningRevision(next),
        parent == null ? new Life(serialNumber, state.purges) : lives.get(parent));
    states[index] = state.withDocument(next);
  }

  private void purgeDocument(int index) {
    State state = states[index];
    Edit purge =
        state.document.leaves().isEmpty() || random.nextBoolean()
            ? new Edit.PurgeAll(Documents.ID)
            : new Edit.Purge(Documents.ID, getLeafRevisions(state.document));
    removedLives.put(serialNumber, listLives(state.document));
    Document previous =
        defect == Defect.NO_REMOVED_LIVES
            ? Documents.toLegacyLeaves(state.document)
            : state.document;
    states[index] =
        new State(
            applyEdits(previous, purge),
            mergeSets(state.purges, Set.of(serialNumber)),
            state.timeline);
  }

  private void replaceDatabase(int index, State backup) {
    State replaced = exportState(index);
    states[index] =
        new State(
            defect == Defect.RESTORE_REPLACES_COVERS
                ? ABSENT
                : RestoreMerge.createRegistryEntry(replaced.document),
            replaced.purges,
            defect == Defect.RESTORE_KEEPS_TIMELINE ? replaced.timeline : createTimeline());
    sendStream(index, backup, true);
  }

  private void restoreWithoutRegistry(int index, State backup) {
    long timeline = defect == Defect.TIMELINE_FROM_BACKUP ? backup.timeline : createTimeline();
    states[index] = new State(backup.document, backup.purges, timeline);
  }

  private void runStream() {
    int standbyIndex = 1 - primaryIndex;
    boolean isComplete = random.nextInt(10) < 7;
    // The stream may name the receiver's timeline, so the receiver takes a new one.
    int receiverIndex = hasRejoined ? standbyIndex : primaryIndex;
    State receiver = exportState(receiverIndex);
    states[receiverIndex] = new State(receiver.document, receiver.purges, createTimeline());
    if (hasRejoined) {
      sendStream(standbyIndex, exportState(primaryIndex), isComplete);
    } else {
      hasRejoined = isComplete;
      State former = exportState(standbyIndex);
      sendStream(
          primaryIndex,
          defect == Defect.REJOIN_WITHOUT_HANDOVER ? former.withDocument(ABSENT) : former,
          isComplete);
    }
  }

  /** A complete stream may have read its covers before the last purge, and then sends none. */
  private void sendStream(int index, State source, boolean isComplete) {
    Document document = source.document;
    if (!isComplete || random.nextBoolean()) {
      receiveState(index, source.withDocument(RestoreMerge.createRegistryEntry(document)));
    }
    if (isComplete) {
      receiveState(
          index,
          defect == Defect.DOCUMENT_WITHOUT_COVERS && !document.leaves().isEmpty()
              ? source.withDocument(
                  new Document(
                      document.key(),
                      document.id(),
                      document.leaves(),
                      Covers.NONE,
                      document.version(),
                      0))
              : source);
    }
  }

  private void receiveState(int index, State incoming) {
    State own = states[index];
    RestoreMerge merge = Documents.restoreBackup(own.document, incoming.document);
    Document stored = own.document.merge(merge.state());
    Set<Integer> purges = mergeSets(own.purges, incoming.purges);
    states[index] = new State(stored, purges, own.timeline);
    int lastPurge = purges.stream().max(Integer::compare).orElse(0);
    for (Life life : listLives(own.document, incoming.document)) {
      if (listLives(stored).contains(life)) {
        assertThat(life.serialNumber).as("a purged life returned").isGreaterThan(lastPurge);
        continue;
      }
      assertThat(life.knownPurges).as("a dropped life knew every purge").isNotEqualTo(purges);
      if (defect != Defect.NO_CONFLICT_REPORT
          && merge.droppedLeaves().stream()
              .anyMatch(leaf -> life.equals(lives.get(leaf.revision())))) {
        assertThat(merge.outcome()).isEqualTo(RestoreMerge.Outcome.CONFLICT);
        assertThat(purges)
            .as("an ordinary purge was reported")
            .noneMatch(purge -> removedLives.get(purge).contains(life));
      } else {
        assertThat(life.serialNumber).as("a later life was not reported").isLessThan(lastPurge);
      }
    }
  }

  private State exportState(int index) {
    State state = states[index];
    return state.withDocument(
        Documents.recodeDocument(Timelines.exportState(state.document, state.timeline)));
  }

  private long createTimeline() {
    return defect == Defect.INTEGER_EPOCHS ? 2 : random.nextLong() | 2;
  }

  private State pickBackup() {
    return backups.get(random.nextInt(backups.size()));
  }

  private List<Life> listLives(Document... documents) {
    return Stream.of(documents)
        .flatMap(document -> getLeafRevisions(document).stream())
        .map(lives::get)
        .toList();
  }

  private static Set<Integer> mergeSets(Set<Integer> first, Set<Integer> second) {
    return Stream.concat(first.stream(), second.stream()).collect(Collectors.toSet());
  }
}
