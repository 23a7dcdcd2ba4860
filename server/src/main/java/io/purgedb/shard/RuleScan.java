package io.purgedb.shard;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.index.IndexManager;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.Leaf;
import io.purgedb.model.RuleId;
import io.purgedb.model.ShardId;
import io.purgedb.replication.copy.CopyRules;
import io.purgedb.rule.HoldSet;
import io.purgedb.rule.Rule;
import io.purgedb.rule.RuleSelector;
import io.purgedb.rule.RuleSet;
import io.purgedb.rule.RuleTarget;
import io.purgedb.rule.TermCondition;
import io.purgedb.runtime.TaskLimiter;
import io.purgedb.selector.ArrayPaths;
import io.purgedb.selector.Selector;
import io.purgedb.shard.RuleScanProtocol.Cursor;
import io.purgedb.shard.RuleScanProtocol.Hit;
import io.purgedb.shard.RuleScanProtocol.Page;
import io.purgedb.shard.RuleScanProtocol.Request;
import io.purgedb.storage.ShardStore;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Tests every leaf of one copy against the rules of a batch, one page at a time and off the event
 * loop. A pass is in ordinal order, so it visits each key once, however fast the copy changes. If
 * the field index covers the rules, a pass reads only its candidates.
 */
public final class RuleScan implements ShardEvaluator<Request, Page> {
  private record ParsedRules(RuleSet ruleSet, TermCondition terms) {}

  /** The error name of a failure from {@link ArrayPaths}. */
  public static final String ARRAY_PATH_ERROR = "array_path";

  // These bound the event loop time, the duration and the response of one page.
  private static final int MAX_ORDINAL_COUNT = 1 << 18;
  private static final int MAX_DOCUMENT_COUNT = 4096;
  private static final int MAX_TESTED_BYTES = 16 << 20;
  private static final int MAX_HIT_BYTES = 1 << 20;
  private static final int HIT_OVERHEAD_BYTES = 48;

  private static final long CACHE_DURATION_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final TaskLimiter pageLimiter = new TaskLimiter(2);

  /** The pages of all shards of a batch share its parsed selectors. */
  private final Map<List<Rule>, CompletableFuture<ParsedRules>> ruleSetCache = new HashMap<>();

  private final Function<ShardId, @Nullable CopyRules> findRules;

  private final IndexManager indexes;

  public RuleScan(Function<ShardId, @Nullable CopyRules> findRules, IndexManager indexes) {
    this.indexes = indexes;
    this.findRules = findRules;
  }

  @Override
  public boolean requiresSavedState(Request request) {
    return request.isDryRun();
  }

  @Override
  public CompletableFuture<Page> evaluate(Evaluation evaluation, Request request) {
    ShardStore copy = evaluation.getCopies().getFirst();
    int copyIndex = evaluation.getCopyIndex(copy);
    Cursor cursor = request.cursor();
    if (cursor.copyIndex() != ShardQuery.ANY_COPY
        && (cursor.copyIndex() != copyIndex || cursor.continuityId() != copy.getContinuityId())) {
      evaluation.declineCopy(copy);
      return completedFuture(new Page(cursor, new BitSet(), List.of(), Map.of()));
    }
    Cursor start =
        cursor.nextOrdinal() > 0
            ? cursor
            : new Cursor(
                copyIndex,
                copy.getContinuityId(),
                cursor.afterSequence(),
                copy.getUpdateSequence(),
                0,
                copy.getUpdateSequence() > cursor.afterSequence() ? copy.getOrdinalCount() : 0);

    Map<RuleId, DatabaseException> failures =
        cursor.equals(Cursor.START)
            ? findCapacityFailures(copy.getShard(), request.rules())
            : new TreeMap<>();
    if (start.isFinished()) {
      return completedFuture(new Page(start, new BitSet(), List.of(), failures));
    }
    long maxTestedBytes = computeMaxTestedBytes(request.rules());
    return getParsedRules(evaluation, request.rules())
        .thenCompose(
            rules ->
                indexes
                    .getQueries()
                    .findCandidates(copy, rules.terms)
                    .thenApply(
                        candidates ->
                            new PageReader(
                                copy,
                                start,
                                rules.ruleSet,
                                evaluation.getDatabase().getHolds(),
                                findRules.apply(copy.getShard()),
                                candidates,
                                maxTestedBytes,
                                failures)))
        .thenCompose(
            reader -> pageLimiter.submitTask(() -> reader.readPage(evaluation.getLoader())));
  }

  private Map<RuleId, DatabaseException> findCapacityFailures(ShardId shard, List<Rule> rules) {
    RuleSet stored = Objects.requireNonNull(findRules.apply(shard)).getRuleSet();
    Map<RuleId, DatabaseException> failures = new TreeMap<>();
    for (Rule rule : rules) {
      try {
        // One of the shards that will have a rule checks its limits.
        if (stored.findPhase(rule.id()) == null && (shard.index() == 0 || rule.hasPartition())) {
          stored.checkCapacity(rule);
        }
      } catch (DatabaseException failure) {
        failures.put(rule.id(), failure);
      }
    }
    return failures;
  }

  private CompletableFuture<ParsedRules> getParsedRules(Evaluation evaluation, List<Rule> rules) {
    return ruleSetCache.computeIfAbsent(
        rules,
        _ -> {
          evaluation.getLoop().schedule(CACHE_DURATION_NANOS, () -> ruleSetCache.remove(rules));
          byte[] hashKey = evaluation.getDatabase().hashKey();
          return evaluation.getLoop().offload(() -> parseRules(hashKey, rules));
        });
  }

  private static ParsedRules parseRules(byte[] hashKey, List<Rule> rules) {
    RuleSet ruleSet = new RuleSet(hashKey, rules);
    return new ParsedRules(
        ruleSet,
        new TermCondition.AnyOf(
            rules.stream().map(rule -> ruleSet.getTermCondition(rule.id())).toList()));
  }

  /** Plain selectors have no index, so each adds to the cost of every document. */
  private static long computeMaxTestedBytes(List<Rule> rules) {
    return MAX_TESTED_BYTES
        / (1
            + rules.stream().filter(rule -> rule.selector() instanceof RuleSelector.Plain).count());
  }

  private static final class PageReader {
    private final ShardStore copy;
    private final Cursor start;
    private final RuleSet rules;
    private final HoldSet holds;
    private final @Nullable CopyRules copyRules;

    /** The sorted ordinals that can match, or null for all. */
    private final @Nullable IntList candidates;

    private final IntArrayList ordinals = new IntArrayList();
    private final List<Hit> hits = new ArrayList<>();

    /** The key and the covers of each of {@link #hits}. */
    private final List<Document> hitEntries = new ArrayList<>();

    private final Map<RuleId, DatabaseException> failures;
    private long remainingBytes;
    private long hitBytes;
    private int testedCount;

    PageReader(
        ShardStore copy,
        Cursor start,
        RuleSet rules,
        HoldSet holds,
        @Nullable CopyRules copyRules,
        @Nullable IntList candidates,
        long maxTestedBytes,
        Map<RuleId, DatabaseException> failures) {
      this.failures = failures;
      this.copy = copy;
      this.start = start;
      this.rules = rules;
      this.holds = holds;
      this.copyRules = copyRules;
      this.candidates = candidates;
      remainingBytes = maxTestedBytes;
    }

    CompletableFuture<Page> readPage(DocumentLoader loader) {
      if (copy.getContinuityId() != start.continuityId()) {
        throw DatabaseException.createUnavailable("The copy lost records during a scan.");
      }
      BitSet changedOffsets = new BitSet();
      int firstOrdinal = start.nextOrdinal();
      int endOrdinal =
          candidates == null ? selectChanges(changedOffsets) : selectCandidates(candidates);
      List<DocumentLoader.Target> targets =
          ordinals
              .intStream()
              .mapToObj(ordinal -> new DocumentLoader.Target(copy, copy.getKey(ordinal)))
              .toList();
      // Element i is where the pass resumes after i targets.
      ordinals.add(endOrdinal);
      return loader
          .visitOffLoop(targets, this::testDocument)
          .thenApply(
              _ -> {
                int nextOrdinal = ordinals.getInt(testedCount);
                return new Page(
                    start.resumeAt(nextOrdinal),
                    candidates == null ? changedOffsets.get(0, nextOrdinal - firstOrdinal) : null,
                    IntStream.range(0, hits.size()).mapToObj(this::deferIfRetained).toList(),
                    failures);
              });
    }

    /**
     * A match that another order retains may lack its held revision, as after a restore. Only a
     * deferred purge lets the copies test that.
     */
    private Hit deferIfRetained(int hitIndex) {
      Hit hit = hits.get(hitIndex);
      return copyRules == null || copyRules.getRuleSet().awaitsPurge(hitEntries.get(hitIndex))
          ? new Hit(hit.ordinal(), hit.target(), hit.id(), Hit.HELD)
          : hit;
    }

    /**
     * Adds the changed documents of the page to {@link #ordinals}, and returns the ordinal after
     * it.
     */
    private int selectChanges(BitSet changedOffsets) {
      int ordinal = start.nextOrdinal();
      int endOrdinal = ordinal + Math.min(start.endOrdinal() - ordinal, MAX_ORDINAL_COUNT);
      for (; ordinal < endOrdinal && ordinals.size() < MAX_DOCUMENT_COUNT; ordinal++) {
        if (copy.getUpdateSequence(ordinal) > start.afterSequence()) {
          changedOffsets.set(ordinal - start.nextOrdinal());
          if (!ChangeScan.isHidden(copy, ordinal)) {
            ordinals.add(ordinal);
          }
        }
      }
      return ordinal;
    }

    /** As {@link #selectChanges}, for the candidates, whether they have changed or not. */
    private int selectCandidates(IntList sortedOrdinals) {
      sortedOrdinals
          .intStream()
          .filter(ordinal -> ordinal >= start.nextOrdinal() && ordinal < start.endOrdinal())
          .limit(MAX_DOCUMENT_COUNT + 1)
          .forEach(ordinals::add);
      return ordinals.size() > MAX_DOCUMENT_COUNT ? ordinals.popInt() : start.endOrdinal();
    }

    /** Returns whether the page continues. */
    private boolean testDocument(Document document) {
      int ordinal = ordinals.getInt(testedCount++);
      Map<RuleId, Integer> epochsByRule = new TreeMap<>();
      for (Leaf leaf : document.leaves()) {
        if (!hasStoredDescendant(document, leaf)) {
          rules
              .findViolatedRules(document, leaf, failures::putIfAbsent, this::checkArrayPaths)
              .forEach(ruleId -> epochsByRule.merge(ruleId, leaf.epoch(), Math::max));
        }
      }
      epochsByRule.forEach(
          (ruleId, epoch) -> {
            long unheldVersion = holds.coversDocument(document) ? Hit.HELD : holds.getVersion();
            hits.add(
                new Hit(
                    ordinal, createTarget(ruleId, document, epoch), document.id(), unheldVersion));
            hitEntries.add(document.toRegistryEntry());
            hitBytes += HIT_OVERHEAD_BYTES + document.id().length;
          });
      remainingBytes -= document.getContentSizeBytes();
      return remainingBytes > 0 && hitBytes < MAX_HIT_BYTES;
    }

    private void checkArrayPaths(RuleId ruleId, Selector selector, JsonNode tree) {
      try {
        String reason = ArrayPaths.findError(selector, tree);
        if (reason != null) {
          failures.putIfAbsent(ruleId, new DatabaseException(400, ARRAY_PATH_ERROR, reason));
        }
      } catch (DatabaseException failure) {
        failures.putIfAbsent(ruleId, failure);
      }
    }

    /** Only a pending leaf, or the ancestor of one, is stored beside a descendant. */
    private static boolean hasStoredDescendant(Document document, Leaf leaf) {
      return document.hasPendingLeaf()
          && document.leaves().stream()
              .anyMatch(
                  other ->
                      !other.revision().equals(leaf.revision()) && other.contains(leaf.revision()));
    }

    private static RuleTarget createTarget(RuleId ruleId, Document document, int epoch) {
      int generation =
          document.leaves().stream()
              .filter(leaf -> leaf.epoch() <= epoch)
              .mapToInt(leaf -> leaf.revision().generation())
              .max()
              .orElseThrow();
      return new RuleTarget(ruleId, document.key(), epoch, generation);
    }
  }
}
