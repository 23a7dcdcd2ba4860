package io.purgedb.coordinator.query;

import io.netty.buffer.ByteBuf;
import io.purgedb.coordinator.query.DocumentLoader.Target;
import io.purgedb.model.Document;
import io.purgedb.model.Encoding;
import io.purgedb.replication.ChangeCursors;
import io.purgedb.storage.ShardStore;
import io.purgedb.transport.Codec;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Returns the next changes of each shard after a reader's position. */
final class ChangesEvaluator
    implements ShardEvaluator<ChangesEvaluator.Parameters, List<ChangesEvaluator.ShardChanges>> {
  record Parameters(List<ShardRange> ranges, boolean includesBodies) {}

  record ShardRange(int shard, ShardPosition start, int maxRowCount) {
    static ShardRange read(ByteBuf buffer) {
      return new ShardRange(
          Encoding.readVarInt(buffer), ShardPosition.read(buffer), Encoding.readVarInt(buffer));
    }

    static void write(ByteBuf buffer, ShardRange range) {
      Encoding.writeVarLong(buffer, range.shard);
      range.start.write(buffer);
      Encoding.writeVarLong(buffer, range.maxRowCount);
    }
  }

  /** {@code document} is at least as new as its change at {@code sequence}. */
  record Change(long sequence, Document document) {
    static Change read(ByteBuf buffer) {
      return new Change(buffer.readLong(), DocumentLoader.readDocument(buffer));
    }

    static void write(ByteBuf buffer, Change change) {
      DocumentLoader.writeDocument(buffer.writeLong(change.sequence), change.document);
    }
  }

  /**
   * The rows of one shard.
   *
   * @param changes in the sequence order of the issuer of {@code end}
   * @param pendingCount an upper bound of the rows after {@code end}; 0 exactly at the head
   */
  record ShardChanges(int shard, List<Change> changes, ShardPosition end, long pendingCount) {
    static ShardChanges read(ByteBuf buffer) {
      return new ShardChanges(
          Encoding.readVarInt(buffer),
          Encoding.readList(buffer, Change::read),
          ShardPosition.read(buffer),
          Encoding.readVarLong(buffer));
    }

    static void write(ByteBuf buffer, ShardChanges result) {
      Encoding.writeVarLong(buffer, result.shard);
      Encoding.writeList(buffer, result.changes, Change::write);
      result.end.write(buffer);
      Encoding.writeVarLong(buffer, result.pendingCount);
    }
  }

  static final ShardMethod<Parameters, List<ShardChanges>> METHOD =
      ShardMethod.create(
          33,
          new Codec<>(
              (buffer, parameters) -> {
                Encoding.writeList(buffer, parameters.ranges(), ShardRange::write);
                buffer.writeBoolean(parameters.includesBodies());
              },
              buffer ->
                  new Parameters(
                      Encoding.readList(buffer, ShardRange::read), buffer.readBoolean())),
          new Codec<>(
              (buffer, results) -> Encoding.writeList(buffer, results, ShardChanges::write),
              buffer -> Encoding.readList(buffer, ShardChanges::read)));

  /** Bounds the purged and local keys that one request passes over, and so its event loop time. */
  private static final int MAX_HIDDEN_KEY_COUNT = 1 << 17;

  private final ChangeCursors cursors;

  ChangesEvaluator(ChangeCursors cursors) {
    this.cursors = cursors;
  }

  @Override
  public CompletableFuture<List<ShardChanges>> evaluate(
      Evaluation evaluation, Parameters parameters) {
    List<ShardStore> copies = evaluation.getCopies();
    Int2ObjectMap<ShardRange> ranges = new Int2ObjectOpenHashMap<>(parameters.ranges().size());
    parameters.ranges().forEach(range -> ranges.put(range.shard(), range));
    List<Target> targets = new ArrayList<>();
    List<Scan> scans = new ArrayList<>(copies.size());
    for (ShardStore copy : copies) {
      int shard = copy.getShard().index();
      int copyIndex = evaluation.getCopyIndex(copy);
      Scan scan = new Scan(copy, copyIndex, ranges.get(shard), targets);
      scan.run(MAX_HIDDEN_KEY_COUNT / copies.size() + 1);
      scans.add(scan);
    }
    return DocumentLoader.loadPrefix(targets, parameters.includesBodies())
        .thenApply(documents -> scans.stream().map(scan -> scan.finish(documents)).toList());
  }

  /** The scan of one copy, which appends its rows to the targets of the whole response. */
  private final class Scan implements ShardStore.ChangeVisitor {
    private final ShardStore copy;
    private final int copyIndex;
    private final ShardRange range;
    private final List<Target> targets;
    private final int firstTargetIndex;
    private final LongArrayList rowSequences = new LongArrayList(0);
    private long startSequence;
    private long lastSequence;
    private int remainingHiddenCount;
    private ShardPosition end;
    private long pendingCount;

    Scan(ShardStore copy, int copyIndex, ShardRange range, List<Target> targets) {
      this.copy = copy;
      this.copyIndex = copyIndex;
      this.range = range;
      this.targets = targets;
      this.firstTargetIndex = targets.size();
      this.end = range.start();
    }

    void run(int maxHiddenCount) {
      remainingHiddenCount = maxHiddenCount;
      startSequence = cursors.clampSequence(copy.getShard(), range.start().getSequence(copyIndex));
      if (startSequence > copy.getUpdateSequence()) {
        // This copy has no such change, so only a restart is certain to skip nothing.
        startSequence = 0;
      }
      lastSequence = startSequence;
      if (copy.scanChanges(startSequence, this)) {
        end = range.start().advanceToHead(copyIndex, cursors.getPeerCursors(copy.getShard()));
      } else {
        stopAfter(lastSequence);
      }
    }

    @Override
    public boolean visit(long updateSequence, int ordinal) {
      int flags = copy.getFlags(ordinal) & (ShardStore.HAS_LEAVES | ShardStore.IS_LOCAL);
      if (flags != ShardStore.HAS_LEAVES) {
        lastSequence = updateSequence;
        return --remainingHiddenCount > 0;
      }
      if (rowSequences.size() == range.maxRowCount()) {
        return false;
      }
      lastSequence = updateSequence;
      rowSequences.add(updateSequence);
      targets.add(new Target(copy, copy.getKey(ordinal)));
      return true;
    }

    /** {@code documents} is the loaded prefix of all targets. */
    ShardChanges finish(List<Document> documents) {
      int loadedCount =
          Math.clamp((long) documents.size() - firstTargetIndex, 0, rowSequences.size());
      List<Change> changes = new ArrayList<>(loadedCount);
      for (int index = 0; index < loadedCount; index++) {
        Document document = documents.get(firstTargetIndex + index);
        if (!document.leaves().isEmpty()) {
          changes.add(new Change(rowSequences.getLong(index), document));
        }
      }
      if (loadedCount < rowSequences.size()) {
        stopAfter(loadedCount == 0 ? startSequence : rowSequences.getLong(loadedCount - 1));
      }
      return new ShardChanges(range.shard(), changes, end, pendingCount);
    }

    private void stopAfter(long sequence) {
      end = range.start().advanceTo(copyIndex, sequence);
      pendingCount = Math.max(1, copy.estimateChangeCount(sequence));
    }
  }
}
