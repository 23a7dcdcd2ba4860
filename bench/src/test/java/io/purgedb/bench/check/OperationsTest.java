package io.purgedb.bench.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.purgedb.bench.data.DataSet;
import io.purgedb.bench.data.DocumentGenerator;
import io.purgedb.bench.data.DocumentId;
import io.purgedb.bench.data.KeySpace;
import io.purgedb.bench.data.RevisionId;
import io.purgedb.bench.driver.DocumentRevision;
import io.purgedb.bench.driver.DriverRequest;
import io.purgedb.bench.driver.DriverResponse;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each test starts with the first revision of one document saved. */
class OperationsTest implements Operation.Context {
  private static final DocumentId ID = new DocumentId(0, 0);
  private static final RevisionId FIRST = new RevisionId(1, 1, 1);
  private static final RevisionId SECOND = new RevisionId(2, 2, 2);
  private static final List<DocumentRevision> FIRST_ROW = List.of(new DocumentRevision(ID, FIRST));
  private static final DriverResponse FAILED = new DriverResponse.Failed("HTTP 503", "");
  private static final DriverResponse CONFLICT =
      new DriverResponse.Written(List.of(new DriverResponse.Conflict()));
  private static final DriverResponse PURGED = new DriverResponse.Purged(FIRST_ROW, List.of());

  private final KeySpace keySpace = new KeySpace(DataSet.CLINICAL, 0, 1500, false);
  private final DocumentGenerator generator = new DocumentGenerator(keySpace);
  private final ExpectedState state = new ExpectedState();
  private final ReadOperations reads = new ReadOperations(state, keySpace, generator);
  private final WriteOperations writes = new WriteOperations(state, reads);
  private final Queue<Operation> retries = new ArrayDeque<>();
  private final List<String> wrongAnswers = new ArrayList<>();

  @BeforeEach
  void saveFirstRevision() {
    complete(writes.createWrite(List.of(state.claimCreate())), createSaved(FIRST));
  }

  @Test
  void acceptsOldRevisionOnlyFromReadThatOverlapsUpdate() {
    Operation overlappingRead = reads.createRead(ID);
    complete(startUpdate(), createSaved(SECOND));
    complete(overlappingRead, createFound(FIRST));
    assertThat(wrongAnswers).isEmpty();

    complete(reads.createRead(ID), createFound(FIRST));
    assertOneWrongAnswer("stale revision");
  }

  @Test
  void rejectsReadThatGoesBackDuringUnresolvedUpdate() {
    complete(startUpdate(), FAILED);
    complete(reads.createRead(ID), createFound(FIRST));
    complete(reads.createRead(ID), createFound(SECOND));
    assertThat(wrongAnswers).isEmpty();

    complete(reads.createRead(ID), createFound(FIRST));
    assertOneWrongAnswer("stale revision");
  }

  @Test
  void rejectsRevisionThatWasNeverSent() {
    complete(reads.createRead(ID), createFound(SECOND));
    assertOneWrongAnswer("never written");
  }

  @Test
  void rejectsDifferentHash() {
    complete(reads.createRead(ID), createFound(new RevisionId(1, 9, 9)));
    assertOneWrongAnswer("differs from confirmed revision");
  }

  @Test
  void rejectsLostDocument() {
    complete(reads.createRead(ID), new DriverResponse.Missing());
    assertOneWrongAnswer("missing");
  }

  @Test
  void rejectsConflictOnFirstAttempt() {
    complete(startUpdate(), CONFLICT);
    assertOneWrongAnswer("Conflict");
  }

  @Test
  void resolvesUnknownUpdateByRetryAndRead() {
    complete(startUpdate(), FAILED);
    complete(retries.remove(), CONFLICT);
    assertThat(state.claimUpdate(0)).isNull();
    complete(retries.remove(), createFound(SECOND));

    assertThat(wrongAnswers).isEmpty();
    assertThat(retries).isEmpty();
    assertThat(state.claimPurge(0)).isNull();
    assertThat(state.claimUpdate(0)).isEqualTo(new DriverRequest.Edit(ID, SECOND));
  }

  @Test
  void acceptsEitherStateUntilPurgeIsSaved() {
    complete(startPurge(), FAILED);
    complete(reads.createRead(ID), createFound(FIRST));
    complete(reads.createRead(ID), new DriverResponse.Missing());
    complete(retries.remove(), PURGED);
    assertThat(wrongAnswers).isEmpty();

    complete(reads.createRead(ID), createFound(FIRST));
    assertOneWrongAnswer("purged revision");
  }

  @Test
  void rejectsPurgedHit() {
    complete(startPurge(), PURGED);
    complete(reads.createUniqueQuery(ID), new DriverResponse.Hits(FIRST_ROW, 1, 1));
    assertOneWrongAnswer("purged revision");
  }

  @Test
  void rejectsHitThatLacksTheWord() {
    complete(
        reads.createQuery(OperationKind.QUERY, List.of("absent")),
        new DriverResponse.Hits(FIRST_ROW, 1, 1));
    assertOneWrongAnswer("lacks the term");
  }

  @Test
  void rejectsHitWhoseWordsAreNotAdjacent() {
    String date = generator.getBirthDate(ID);
    complete(reads.createPhraseQuery(date, ID, 1), new DriverResponse.Hits(FIRST_ROW, 1, 1));
    assertThat(wrongAnswers).isEmpty();

    String twoValues = generator.getCode(ID, 0) + " " + generator.getCode(ID, 1);
    complete(reads.createPhraseQuery(twoValues, ID, 1), new DriverResponse.Hits(FIRST_ROW, 1, 1));
    assertOneWrongAnswer("lacks the term");
  }

  @Test
  void rejectsOmittedSourceOfPhrase() {
    complete(
        reads.createPhraseQuery(generator.getSurname(ID), ID, 1),
        new DriverResponse.Hits(List.of(), 0, 0));
    assertOneWrongAnswer("is not a hit of its term");
  }

  @Test
  void acceptsOmittedSourceOfPhraseDuringUpdate() {
    Operation query = reads.createPhraseQuery(generator.getSurname(ID), ID, 1);
    complete(startUpdate(), FAILED);
    complete(query, new DriverResponse.Hits(List.of(), 0, 0));
    assertThat(wrongAnswers).isEmpty();
  }

  @Test
  void acceptsPurgedChangeRowOnlyFromRequestThatOverlapsPurge() {
    Operation overlappingRead = reads.createChangesRead(null, _ -> {});
    complete(startPurge(), PURGED);
    complete(overlappingRead, new DriverResponse.Changes(FIRST_ROW, "1"));
    assertThat(wrongAnswers).isEmpty();

    int purgeMillis = state.getNowMillis();
    while (state.getNowMillis() == purgeMillis) {
      Thread.onSpinWait();
    }
    complete(reads.createChangesRead(null, _ -> {}), new DriverResponse.Changes(FIRST_ROW, "1"));
    assertOneWrongAnswer("purged revision");
  }

  private Operation startUpdate() {
    return writes.createWrite(List.of(state.claimUpdate(0)));
  }

  private Operation startPurge() {
    return writes.createPurge(List.of(state.claimPurge(0)));
  }

  private void complete(Operation operation, DriverResponse response) {
    operation.completion().complete(response, this);
  }

  private void assertOneWrongAnswer(String expectedText) {
    assertThat(wrongAnswers).singleElement().asString().contains(expectedText);
  }

  private static DriverResponse createSaved(RevisionId revision) {
    return new DriverResponse.Written(List.of(new DriverResponse.Saved(revision)));
  }

  private DriverResponse createFound(RevisionId revision) {
    ByteBuf body = Unpooled.buffer();
    generator.writeBody(body, ID, revision.generation());
    return new DriverResponse.Found(revision, body);
  }

  @Override
  public void scheduleRetry(Operation operation) {
    retries.add(operation);
  }

  @Override
  public void reportWrongAnswer(String description) {
    wrongAnswers.add(description);
  }
}
