package io.purgedb.bench.check;

import io.purgedb.bench.check.Operation.Context;
import io.purgedb.bench.driver.DocumentRevision;
import io.purgedb.bench.driver.DriverRequest;
import io.purgedb.bench.driver.DriverRequest.Edit;
import io.purgedb.bench.driver.DriverResponse;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;

/**
 * Creates checked writes and purges of claimed slots. A request with an unknown outcome is repeated
 * with the same content until its outcome is known, so it cannot create a conflict branch. After a
 * wrong answer the slot stays claimed.
 */
public final class WriteOperations {
  private final ExpectedState state;
  private final ReadOperations reads;

  public WriteOperations(ExpectedState state, ReadOperations reads) {
    this.state = state;
    this.reads = reads;
  }

  public Operation createWrite(List<Edit> edits) {
    if (edits.size() > 1) {
      return createWrite(OperationKind.BULK_WRITE, edits);
    }
    boolean isCreate = edits.getFirst().parent() == null;
    return createWrite(isCreate ? OperationKind.CREATE : OperationKind.UPDATE, edits);
  }

  public Operation createPurge(List<DocumentRevision> targets) {
    return new Operation(
            targets.size() == 1 ? OperationKind.PURGE : OperationKind.PURGE_BATCH,
            new DriverRequest.Purge(targets),
            (response, context) -> {
              if (response instanceof DriverResponse.Purged purged) {
                completePurge(targets, purged, context);
              }
            })
        .withRetries();
  }

  /** A target may be absent from {@code removed}, if an earlier attempt has removed it. */
  private void completePurge(
      List<DocumentRevision> targets, DriverResponse.Purged purged, Context context) {
    Set<DocumentRevision> targetSet = Set.copyOf(targets);
    for (DocumentRevision removed : purged.removed()) {
      if (!targetSet.contains(removed)) {
        reads.report(context, removed.id(), "purge removed unnamed revision " + removed.revision());
      }
    }
    for (DocumentRevision remaining : purged.remaining()) {
      reads.report(context, remaining.id(), "purge left revision " + remaining.revision());
    }
    targets.forEach(target -> state.confirmPurge(target.id()));
  }

  private Operation createWrite(OperationKind kind, List<Edit> edits) {
    return new Operation(
        kind,
        new DriverRequest.Write(edits),
        (response, context) -> {
          if (response instanceof DriverResponse.Written written) {
            completeWrite(kind, edits, written.results(), context);
          } else if (response instanceof DriverResponse.Failed) {
            completeWrite(kind, edits, Collections.nCopies(edits.size(), response), context);
          }
        });
  }

  private void completeWrite(
      OperationKind kind, List<Edit> edits, List<DriverResponse> results, Context context) {
    List<Edit> unresolvedEdits = new ArrayList<>();
    for (int index = 0; index < edits.size(); index++) {
      Edit edit = edits.get(index);
      switch (results.get(index)) {
        case DriverResponse.Saved saved -> {
          reads.report(
              context,
              edit.id(),
              state.checkPresent(edit.id(), saved.revision(), edit.getGeneration(), true));
          state.releaseIfConfirmed(edit);
        }
        case DriverResponse.Failed _ -> {
          state.excludeFromPurges(edit.id().slot());
          unresolvedEdits.add(edit);
        }
        case DriverResponse.Conflict _ when kind == OperationKind.RETRY ->
            context.scheduleRetry(createResolvingRead(edit));
        case DriverResponse refusal ->
            reads.report(context, edit.id(), "edit of " + edit.parent() + " got " + refusal);
      }
    }
    if (!unresolvedEdits.isEmpty()) {
      context.scheduleRetry(createWrite(OperationKind.RETRY, unresolvedEdits));
    }
  }

  /** Learns the revision that an earlier attempt stored, or else repeats the edit. */
  private Operation createResolvingRead(Edit edit) {
    Operation read = reads.createRead(edit.id());
    return new Operation(
        OperationKind.RETRY,
        read.request(),
        (response, context) -> {
          read.completion().complete(response, context);
          if (!state.releaseIfConfirmed(edit)) {
            context.scheduleRetry(createWrite(OperationKind.RETRY, List.of(edit)));
          }
        });
  }
}
