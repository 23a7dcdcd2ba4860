package io.purgedb.shard;

import io.purgedb.index.IndexManager;
import io.purgedb.index.analysis.ElementAnalyzer;
import io.purgedb.index.analysis.JsonAnalyzer;
import io.purgedb.index.search.IdRange;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Encoding;
import io.purgedb.model.Leaf;
import io.purgedb.runtime.Futures;
import io.purgedb.runtime.TaskLimiter;
import io.purgedb.selector.Aggregation;
import io.purgedb.selector.JsonTrees;
import io.purgedb.selector.Selector;
import io.purgedb.shard.DocumentLoader.Target;
import io.purgedb.storage.ShardStore;
import io.purgedb.transport.Codec;
import io.purgedb.transport.MethodId;
import io.purgedb.transport.Rpc;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import tools.jackson.databind.JsonNode;

/**
 * Computes an {@link Aggregation} of the documents that match a selector, and returns its encoded
 * rows. It lists a copy's candidates first and then reads each once, so a document that changes
 * meanwhile counts in exactly one of its states.
 */
public final class AggregateEvaluator
    implements ShardEvaluator<AggregateEvaluator.Parameters, byte[]> {
  /** {@code scan} has no limits, and {@code definition} is {@link Aggregation#encodeDefinition}. */
  public record Parameters(FindEvaluator.Parameters scan, byte[] definition) {}

  /** A long aggregation is slow on every copy, so an early hedge would only repeat its work. */
  public static final ShardMethod<Parameters, byte[]> METHOD =
      ShardMethod.create(
              MethodId.AGGREGATE_DOCUMENTS,
              new Codec<Parameters>(
                  (buffer, parameters) -> {
                    FindEvaluator.Parameters.write(buffer, parameters.scan);
                    Encoding.writeBytes(buffer, parameters.definition);
                  },
                  buffer ->
                      new Parameters(
                          FindEvaluator.Parameters.read(buffer), Encoding.readBytes(buffer))),
              new Codec<>(Encoding::writeBytes, Encoding::readBytes))
          .withResultSize(rows -> rows.length)
          .withHedgeDelayNanos(TimeUnit.SECONDS.toNanos(55));

  /** It ends the work before the call's own timeout. */
  private static final int TIMEOUT_SECONDS = 50;

  /** After a longer wait, a run would take a permit only to exceed its timeout. */
  private static final long MAX_PERMIT_WAIT_NANOS = TimeUnit.SECONDS.toNanos(TIMEOUT_SECONDS / 2);

  private static final int BATCH_SIZE = 2048;

  private static final int MAX_SMALL_RESULT_BYTES = 32 << 10;

  /** Limits the runs with a larger result. The others wait after the batch that exceeded it. */
  private final TaskLimiter largeRuns = new TaskLimiter(2);

  private final IndexManager indexes;

  public AggregateEvaluator(IndexManager indexes) {
    this.indexes = indexes;
  }

  @Override
  public boolean requiresSavedState(Parameters parameters) {
    return true;
  }

  @Override
  public CompletableFuture<byte[]> evaluate(Evaluation evaluation, Parameters parameters) {
    Run run = new Run(evaluation, parameters);
    return run.start().whenComplete((_, _) -> run.completion.complete(null));
  }

  private final class Run {
    private final Evaluation evaluation;
    private final FindEvaluator.Parameters scan;
    private final Aggregation aggregation;
    private final Set<String> memberNames;
    private final long deadlineNanos;

    /** The aggregation takes the documents of one batch at a time. */
    private final TaskLimiter batches = new TaskLimiter(1);

    private final BitSet readShards = new BitSet();
    private final CompletableFuture<Void> completion = new CompletableFuture<>();
    private boolean isLarge;
    private boolean isShed;

    Run(Evaluation evaluation, Parameters parameters) {
      this.evaluation = evaluation;
      scan = parameters.scan;
      aggregation = new Aggregation(JsonTrees.parse(parameters.definition));
      memberNames = new HashSet<>(aggregation.getMemberNames());
      memberNames.addAll(scan.selector().getMemberNames());
      deadlineNanos = evaluation.getLoop().getNanos() + TimeUnit.SECONDS.toNanos(TIMEOUT_SECONDS);
    }

    CompletableFuture<byte[]> start() {
      CompletableFuture<?> added =
          ElementAnalyzer.hasElementPath(scan.fields())
              ? addElementPages(
                  new ElementScan(indexes, evaluation, scan), evaluation.getCopies(), null)
              : evaluation.<Void>mapCopies(
                  copy -> listOrdinals(copy).thenCompose(this::addOrdinals));
      return added.thenApply(
          _ -> {
            checkNotShed();
            readShards.andNot(evaluation.getAnsweredShards());
            // The rows include documents of a copy that has declined since.
            if (!readShards.isEmpty()) {
              evaluation.getCopies().forEach(evaluation::declineCopy);
            }
            return aggregation.encodeRows();
          });
    }

    private CompletableFuture<Void> addElementPages(
        ElementScan elements, List<ShardStore> copies, @Nullable DocumentKey afterKey) {
      return elements
          .readPages(copies, afterKey, BATCH_SIZE)
          .thenCompose(
              pages -> {
                List<CompletableFuture<Void>> tasks = new ArrayList<>();
                for (ElementScan.Page page : pages) {
                  CompletableFuture<Void> added = addBatch(page::targets);
                  tasks.add(
                      page.hasMore()
                          ? added.thenCompose(
                              _ ->
                                  addElementPages(
                                      elements, page.copies(), page.targets().getLast().key()))
                          : added);
                }
                return Futures.awaitAll(tasks);
              });
    }

    private CompletableFuture<OrdinalSnapshot> listOrdinals(ShardStore copy) {
      long startSequence = copy.getUpdateSequence();
      RoaringBitmap ordinals = new RoaringBitmap();
      CompletableFuture<Void> listed = CompletableFuture.completedFuture(null);
      for (IdRange range : scan.ranges()) {
        listed =
            listed
                .thenCompose(_ -> new EntryScan(indexes, copy, scan).scanOrdinals(range))
                .thenCompose(found -> addAll(ordinals, found));
      }
      return listed.thenCompose(
          _ -> {
            // An update may have moved an entry into a range that was already listed.
            copy.scanChanges(
                startSequence,
                (_, ordinal) -> {
                  ordinals.add(ordinal);
                  return true;
                });
            return OrdinalSnapshot.recordKeys(copy, ordinals, evaluation.getLoop());
          });
    }

    private CompletableFuture<Void> addAll(RoaringBitmap ordinals, int[] found) {
      return found.length > BATCH_SIZE
          ? evaluation
              .getLoop()
              .offload(() -> RoaringBitmap.bitmapOfUnordered(found))
              .thenAccept(more -> ordinals.or(more))
          : CompletableFuture.completedFuture(found).thenAccept(ordinals::add);
    }

    private CompletableFuture<Void> addOrdinals(OrdinalSnapshot ordinals) {
      return ordinals.isExhausted()
          ? CompletableFuture.completedFuture(null)
          : addBatch(() -> ordinals.takeTargets(BATCH_SIZE))
              .thenCompose(_ -> addOrdinals(ordinals));
    }

    private CompletableFuture<Void> addBatch(Supplier<List<Target>> listTargets) {
      return batches.submitTask(
          () ->
              awaitPermitIfLarge()
                  .thenApplyAsync(_ -> listTargets.get(), evaluation.getLoop())
                  .thenCompose(this::addDocuments));
    }

    private CompletableFuture<Void> awaitPermitIfLarge() {
      checkNotShed();
      if (isLarge || aggregation.getSizeBytes() <= MAX_SMALL_RESULT_BYTES) {
        return CompletableFuture.completedFuture(null);
      }
      isLarge = true;
      CompletableFuture<Void> permit = new CompletableFuture<>();
      long waitStartNanos = evaluation.getLoop().getNanos();
      largeRuns.submitTask(
          () -> {
            isShed = evaluation.getLoop().getNanos() - waitStartNanos > MAX_PERMIT_WAIT_NANOS;
            permit.complete(null);
            return completion;
          });
      return permit.thenRun(this::checkNotShed);
    }

    private void checkNotShed() {
      if (isShed) {
        throw Rpc.createShedError("Too many large aggregations are waiting.");
      }
    }

    private CompletableFuture<Void> addDocuments(List<Target> targets) {
      // Status 503 would make the other copies repeat the work.
      if (evaluation.getLoop().getNanos() - deadlineNanos > 0) {
        throw new DatabaseException(
            400,
            "timeout",
            "The aggregation exceeded "
                + TIMEOUT_SECONDS
                + " s. Narrow `selector`, or create an index for it.");
      }
      targets.forEach(target -> readShards.set(target.copy().getShard().index()));
      int[] visitedCount = {0};
      return evaluation
          .getLoader()
          .visitDocuments(
              targets,
              scan.selector(),
              document -> {
                visitedCount[0]++;
                addDocument(document);
                return true;
              })
          // An expensive selector ends the visit when its time slice expires.
          .thenCompose(
              _ ->
                  visitedCount[0] < targets.size()
                      ? addDocuments(targets.subList(visitedCount[0], targets.size()))
                      : CompletableFuture.completedFuture(null));
    }

    private void addDocument(Document document) {
      Leaf winner = JsonAnalyzer.findQueriedWinner(document);
      JsonNode tree = winner == null ? null : Selector.createTree(document, winner, memberNames);
      if (tree != null && scan.selector().matches(tree)) {
        aggregation.addDocument(tree);
      }
    }
  }
}
