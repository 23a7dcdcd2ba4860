package io.purgedb.replication.sync;

import io.purgedb.cluster.MetadataCommand.AdvanceMoves;
import io.purgedb.cluster.MetadataService;
import io.purgedb.cluster.Move;
import io.purgedb.replication.copy.LocalCopies;
import io.purgedb.replication.copy.PeerLink;
import io.purgedb.replication.copy.QuorumContext;
import io.purgedb.replication.copy.ShardCopy;
import io.purgedb.storage.Store;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * Advances the moves whose target is this worker. It cuts over once the pre-copy is current and the
 * shard's copies serve, and finishes once the new copy serves. All of its progress is in the
 * metadata, so it resumes after any failure.
 */
public final class MoveDriver {
  /**
   * A pre-copy is current with a source if its latest round was complete, or one within this many
   * checks. Slow rounds with different sources need not end together.
   */
  private static final int ROUND_WINDOW_CHECK_COUNT = 5;

  /**
   * Finishing a move makes the source rewrite its log, so moves finish in batches. A move waits at
   * most this many checks for the others.
   */
  private static final int MAX_FINISH_DELAY_CHECK_COUNT = 25;

  private final QuorumContext context;
  private final Store store;
  private final MetadataService metadata;
  private final LocalCopies copies;
  private final SyncTarget target;
  private final ArrayDeque<Long> checkLogicalTimes = new ArrayDeque<>();
  private int finishDelayCheckCount;
  private boolean isSubmitting;

  public MoveDriver(
      QuorumContext context,
      Store store,
      MetadataService metadata,
      LocalCopies copies,
      SyncTarget target) {
    this.context = context;
    this.store = store;
    this.metadata = metadata;
    this.copies = copies;
    this.target = target;
  }

  /** Call it once per anti-entropy period. */
  public void checkMoves() {
    checkLogicalTimes.add(target.incrementLogicalClock());
    if (checkLogicalTimes.size() > ROUND_WINDOW_CHECK_COUNT) {
      checkLogicalTimes.remove();
    }
    List<AdvanceMoves.Step> steps = new ArrayList<>();
    List<AdvanceMoves.Step> finishSteps = new ArrayList<>();
    int moveCount = 0;
    for (ShardCopy copy : copies.activity.listBusyCopies()) {
      Move move = copy.role.findIncomingMove();
      if (move != null) {
        moveCount++;
        if (move.isCutOver() ? copy.isServing() : isReadyForCutOver(copy)) {
          (move.isCutOver() ? finishSteps : steps)
              .add(new AdvanceMoves.Step(copy.getShard().databaseId(), move));
        }
      }
    }
    finishDelayCheckCount = finishSteps.isEmpty() ? 0 : finishDelayCheckCount + 1;
    if (finishSteps.size() == moveCount || finishDelayCheckCount > MAX_FINISH_DELAY_CHECK_COUNT) {
      steps.addAll(finishSteps);
    }
    if (!steps.isEmpty() && !isSubmitting) {
      isSubmitting = true;
      // The source erases its copy on a finish, so what the target pulled must be durable first.
      store
          .awaitSync()
          .thenCompose(_ -> metadata.submit(new AdvanceMoves(steps)))
          .whenCompleteAsync((_, _) -> isSubmitting = false, context.loop());
    }
  }

  private boolean isReadyForCutOver(ShardCopy copy) {
    for (PeerLink link : copy.role.getPulledLinks()) {
      boolean isCurrent =
          (link.isCurrentWithServingPeer()
                  || link.completionLogicalTime >= checkLogicalTimes.element())
              && link.isPeerServing()
              && context.rpc().isResponsive(link.nodeId);
      if (!isCurrent && !copies.getLostNodeIds().contains(link.nodeId)) {
        return false;
      }
    }
    return copy.isActive();
  }
}
