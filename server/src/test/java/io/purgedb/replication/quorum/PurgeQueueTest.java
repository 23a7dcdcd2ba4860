package io.purgedb.replication.quorum;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.model.DatabaseException;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Edit;
import io.purgedb.model.EditResult;
import io.purgedb.model.Revision;
import io.purgedb.model.ShardId;
import io.purgedb.testing.Scheduler;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class PurgeQueueTest {
  private static final Revision FIRST = new Revision(1, 1, 1);
  private static final Revision SECOND = new Revision(1, 2, 2);
  private static final Revision THIRD = new Revision(1, 3, 3);

  private final Scheduler scheduler = new Scheduler(1);
  private final Map<List<Revision>, CompletableFuture<EditProtocol.Response>> admissions =
      new HashMap<>();
  private final PurgeQueue queue =
      new PurgeQueue(
          scheduler.createLoop(),
          request ->
              admissions.computeIfAbsent(
                  ((Edit.Purge) request.edit()).revisions(), _ -> new CompletableFuture<>()));
  private CompletableFuture<EditProtocol.Response> secondResponse;
  private CompletableFuture<EditProtocol.Response> thirdResponse;

  @BeforeEach
  void startBatch() {
    submitPurge(FIRST);
    secondResponse = submitPurge(SECOND);
    thirdResponse = submitPurge(THIRD);
    admissions.get(List.of(FIRST)).complete(createResponse(FIRST));
    scheduler.runFor(Duration.ofSeconds(1));
  }

  @Test
  void eachCombinedPurgeReportsOnlyItsOwnLeaves() {
    admissions.get(List.of(SECOND, THIRD)).complete(createResponse(THIRD, SECOND));

    assertThat(secondResponse).isCompletedWithValue(createResponse(SECOND));
    assertThat(thirdResponse).isCompletedWithValue(createResponse(THIRD));
  }

  @Test
  void refusalOfOneCombinedPurgeDoesNotFailAnother() {
    DatabaseException refusal = new DatabaseException(413, "document_too_large", "Too many.");
    admissions.get(List.of(SECOND, THIRD)).completeExceptionally(refusal);
    scheduler.runFor(Duration.ofSeconds(1));
    admissions.get(List.of(SECOND)).completeExceptionally(refusal);
    admissions.get(List.of(THIRD)).complete(createResponse(THIRD));

    assertThat(secondResponse).isCompletedExceptionally();
    assertThat(thirdResponse).isCompletedWithValue(createResponse(THIRD));
  }

  private CompletableFuture<EditProtocol.Response> submitPurge(Revision revision) {
    Edit.Purge purge = new Edit.Purge(new byte[] {'a'}, List.of(revision));
    return queue.submitPurge(
        new EditProtocol.Request(new ShardId(1, 0), new DocumentKey(1, 1), purge, 1, 0, false),
        purge);
  }

  private static EditProtocol.Response createResponse(Revision... purged) {
    return new EditProtocol.Saved(new EditResult(List.of(purged), List.of()));
  }
}
