package io.purgedb.simulator.check;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.purgedb.cluster.InMemoryMetadataService;
import io.purgedb.model.Content;
import io.purgedb.model.Edit;
import io.purgedb.model.EditResult;
import io.purgedb.model.Revision;
import io.purgedb.simulator.history.EditRequest;
import io.purgedb.simulator.history.History;
import io.purgedb.simulator.history.KnownRevision;
import io.purgedb.simulator.history.Observation;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SupersededRevisionIsNotReturnedTest {
  private static final byte[] ID = "a".getBytes(UTF_8);

  private final History history =
      new History(new InMemoryMetadataService(3).createDatabase("db", 1));
  private final KnownRevision parent = startWrite(1).revision;
  private final KnownRevision child = startWrite(2).revision;

  @BeforeEach
  void addChecker() {
    history.addListener(new SupersededRevisionIsNotReturned(history));
  }

  @Test
  void parentMayReplaceAnUnsavedPurgedChildThatThenStaysAbsent() {
    startPurge(child);
    recordRead(child);
    recordRead(parent);

    assertThatThrownBy(() -> recordRead(child)).hasMessageContaining("I3");
  }

  @Test
  void parentIsNoConflictOfItsChild() {
    startPurge(child);
    recordRead(child);

    assertThatThrownBy(() -> recordRead(child, parent)).hasMessageContaining("I9");
  }

  @Test
  void namedRevisionDoesNotReplaceItsChild() {
    startPurge(child);
    recordRead(startWrite(3).revision);

    assertThatThrownBy(() -> recordRead(child)).hasMessageContaining("I3");
  }

  @Test
  void parentDoesNotReplaceAChildThatWasReadBeforeThePurge() {
    recordRead(child);
    startPurge(child);

    assertThatThrownBy(() -> recordRead(parent)).hasMessageContaining("I3");
  }

  @Test
  void parentDoesNotReplaceAChildWhoseRepeatedWriteWasAcknowledged() {
    startPurge(child);
    history.recordResult(startWrite(2), new EditResult(List.of(child.revision), List.of()));

    assertThatThrownBy(() -> recordRead(parent)).hasMessageContaining("I3");
  }

  private EditRequest startWrite(int generation) {
    List<Revision> path =
        IntStream.rangeClosed(1, generation).mapToObj(next -> new Revision(next, 0, next)).toList();
    return history.startEdit(new Edit.Replicate(ID, path.reversed(), Content.TOMBSTONE));
  }

  private void startPurge(KnownRevision target) {
    history.startEdit(new Edit.Purge(ID, List.of(target.revision)));
  }

  private void recordRead(KnownRevision... leaves) {
    history.recordRead(
        new Observation(
            "read",
            history.getDocument("a"),
            history.advanceTime(),
            Observation.Scope.ALL_LEAVES,
            List.of(leaves)));
  }
}
