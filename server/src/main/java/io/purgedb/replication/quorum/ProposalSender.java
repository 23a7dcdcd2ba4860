package io.purgedb.replication.quorum;

import io.purgedb.model.DatabaseException;
import io.purgedb.model.Mutation;
import io.purgedb.replication.copy.QuorumContext;
import io.purgedb.replication.quorum.ProposalProtocol.Entry;
import io.purgedb.replication.quorum.ProposalProtocol.Outcome;
import io.purgedb.replication.quorum.ProposalProtocol.ProposeRequest;
import io.purgedb.runtime.scheduler.WorkClass;
import io.purgedb.transport.Network;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends the proposals of one iteration of a worker's loop in one call for each peer and work class.
 * The transport writes after that iteration too, so a batch delays nothing. See
 * journal/write-tail.md.
 */
public final class ProposalSender {
  /** A peer applies a batch in one task, which should fit in a quantum. */
  private static final int MAX_PROPOSAL_COUNT = 24;

  private static final int MAX_BATCH_BYTES = 64 << 10;
  private static final int REVISION_BYTES = 20;

  private final QuorumContext context;
  private final Int2ObjectMap<Batch> openBatches = new Int2ObjectOpenHashMap<>();

  ProposalSender(QuorumContext context) {
    this.context = context;
  }

  /**
   * Passes any number of {@link ProposalProtocol.Applied} outcomes to {@code onOutcome}, and then
   * exactly one other.
   */
  void sendProposal(int nodeId, ProposeRequest request, Consumer<Outcome> onOutcome) {
    WorkClass workClass = context.loop().getWorkClass();
    int batchKey = nodeId << Byte.SIZE | workClass.getIndex();
    long sizeBytes = estimateSizeBytes(request.mutation());
    Batch batch = openBatches.get(batchKey);
    if (batch == null
        || batch.entries.size() == MAX_PROPOSAL_COUNT
        || batch.sizeBytes + sizeBytes > MAX_BATCH_BYTES) {
      Batch created = new Batch();
      batch = created;
      openBatches.put(batchKey, created);
      Runnable sendBatch =
          () -> {
            openBatches.remove(batchKey, created);
            created.sendTo(nodeId);
          };
      // Encoding a large proposal takes milliseconds, and no quantum bounds an iteration's end.
      if (sizeBytes >= Network.LARGE_MESSAGE_BYTES) {
        context.loop().execute(workClass, sendBatch);
      } else {
        context.loop().executeAfterIteration(workClass, sendBatch);
      }
    }
    batch.entries.add(new Entry(batch.entries.size(), request));
    batch.listeners.add(onOutcome);
    batch.sizeBytes += sizeBytes;
  }

  private static long estimateSizeBytes(Mutation mutation) {
    return mutation.id().length
        + switch (mutation) {
          case Mutation.AddLeaf write ->
              write.content().getSizeBytes() + (long) write.path().size() * REVISION_BYTES;
          case Mutation.AddCovers purge -> (long) purge.covers().getExactCount() * REVISION_BYTES;
        };
  }

  private final class Batch {
    final List<Entry> entries = new ArrayList<>();

    /** Null for a proposal that has its last outcome. */
    final List<@Nullable Consumer<Outcome>> listeners = new ArrayList<>();

    long sizeBytes;

    void sendTo(int nodeId) {
      context.handleOutcome(
          context
              .rpc()
              .call(
                  nodeId,
                  ProposalProtocol.PROPOSE,
                  entries,
                  QuorumProtocol.TIMEOUT_NANOS,
                  this::receiveOutcomes),
          this::receiveOutcomes,
          this::failProposals);
    }

    private void receiveOutcomes(List<Outcome> outcomes) {
      outcomes.forEach(this::receiveOutcome);
    }

    private void receiveOutcome(Outcome outcome) {
      Consumer<Outcome> listener =
          outcome instanceof ProposalProtocol.Applied
              ? listeners.get(outcome.index())
              : listeners.set(outcome.index(), null);
      if (listener != null) {
        listener.accept(outcome);
      }
    }

    private void failProposals(DatabaseException error) {
      for (int index = 0; index < listeners.size(); index++) {
        receiveOutcome(new ProposalProtocol.Failed(index, error));
      }
    }
  }
}
