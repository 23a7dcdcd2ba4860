package io.purgedb.standby;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.backup.BackupContext;
import io.purgedb.backup.ReplicationCheckpoints;
import io.purgedb.backup.StateReader;
import io.purgedb.cluster.MetadataCommand;
import io.purgedb.erasure.ErasureService;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.RegistryRecords;
import io.purgedb.model.RuleId;
import io.purgedb.model.RulePhase;
import io.purgedb.rule.Rule;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.Futures;
import io.purgedb.shard.ShardPosition;
import io.purgedb.shard.StateScan;
import io.purgedb.transfer.RuleBatch;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/**
 * Sends a promoted database what its former primary had not streamed. It may be repeated.
 *
 * <p>The legal holds go first, and then the phases of the rules, because the merge of a document
 * depends on both. The selectors follow the documents, so that they test no outdated revision. The
 * erasure records go last, because the peer continues their orders.
 */
final class Handover {
  private static final int MAX_CONCURRENT_SCAN_COUNT = 8;
  private static final int MAX_CONCURRENT_REPETITION_COUNT = 32;
  private static final int MAX_MATCH_BATCH_SIZE = 64;
  private static final long POLL_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** A selector rule that the peer lacks in the shard {@code shardIndex}. */
  private record UnsentRule(int shardIndex, Rule rule) {}

  private final LinkSession session;
  private final Resolution resolution;
  private final List<StateReader.Source> sources;
  private final HandoverProtocol.Start start;
  private final NavigableMap<String, String> causesById = new ConcurrentSkipListMap<>();
  private final Map<RuleId, UnsentRule> unsentRulesById = new ConcurrentSkipListMap<>();
  private final Map<RuleId, Rule> deferringRulesById = new ConcurrentSkipListMap<>();
  private final Set<DocumentKey> sparedKeys = new ConcurrentSkipListSet<>();

  private Handover(
      LinkSession session,
      Resolution resolution,
      List<StateReader.Source> sources,
      HandoverProtocol.Start start) {
    this.session = session;
    this.resolution = resolution;
    this.sources = sources;
    this.start = start;
    causesById.putAll(start.causesById());
  }

  /** Returns the cause of each unresolved id. Without any, the database may be emptied. */
  static CompletableFuture<NavigableMap<String, String>> runHandover(
      LinkSession session, Resolution resolution) {
    BackupContext context = session.context();
    return context
        .freezes()
        .freezeCopies(
            context.metadata().getCurrent().getCurrentState(session.database()),
            session.database().lifecycle().stateVersion())
        .thenCompose(
            sources ->
                session
                    .callPeer(
                        HandoverProtocol.BEGIN,
                        new HandoverProtocol.Opening(session.getSettings(), resolution))
                    .thenCompose(
                        start -> new Handover(session, resolution, sources, start).sendChanges()));
  }

  private CompletableFuture<NavigableMap<String, String>> sendChanges() {
    return scanChanges(StateScan.Scope.RULES, start.positions(), this::sendPhases)
        .thenCompose(
            _ ->
                scanStates(
                    start.positions(),
                    state ->
                        !RegistryRecords.isErasureRecord(state)
                            && !ReplicationCheckpoints.isCheckpoint(state)))
        .thenCompose(_ -> sendHeldStates())
        .thenCompose(_ -> mergeStandingMatches())
        .thenCompose(_ -> repeatRules(List.copyOf(unsentRulesById.values())))
        .thenCompose(_ -> mergeMatches(sparedKeys))
        .thenCompose(_ -> reopenOrders())
        .thenCompose(_ -> causesById.isEmpty() ? sendErasureRecords() : sendMissingReceipts())
        .thenApply(_ -> new TreeMap<>(causesById));
  }

  private CompletableFuture<?> sendPhases(int shardIndex, List<Document> records) {
    List<Rule> rules =
        RuleBatch.selectRules(shardIndex, records, Set.of()).rules().stream()
            .map(RuleBatch::erasePlainSelector)
            .toList();
    if (rules.isEmpty()) {
      return completedFuture(null);
    }
    rules.stream()
        .filter(rule -> !rule.deferredTargets().isEmpty())
        .forEach(rule -> deferringRulesById.merge(rule.id(), rule, Rule::mergeRule));
    return session
        .callPeer(HandoverProtocol.STORE_PHASES, new RuleBatch(shardIndex, rules))
        .thenAccept(
            ids ->
                rules.stream()
                    .filter(rule -> ids.contains(rule.id()))
                    .forEach(
                        rule ->
                            unsentRulesById.merge(
                                rule.id(),
                                new UnsentRule(shardIndex, rule),
                                (first, _) ->
                                    new UnsentRule(
                                        first.shardIndex(), first.rule().mergeRule(rule)))));
  }

  /** The peer may have changed or purged a document of a hold that it lacked. */
  private CompletableFuture<Void> sendHeldStates() {
    return start.unsentHoldNames().isEmpty()
        ? completedFuture(null)
        : scanStates(
            Collections.nCopies(start.positions().size(), ShardPosition.INITIAL),
            state ->
                !Collections.disjoint(
                    session.database().getHolds().findHoldNames(state), start.unsentHoldNames()));
  }

  private CompletableFuture<Void> scanStates(
      List<ShardPosition> positions, Predicate<Document> isIncluded) {
    return scanChanges(
        StateScan.Scope.ALL_UNCONFIRMED,
        positions,
        (shardIndex, page) -> sendStates(shardIndex, page.stream().filter(isIncluded).toList()));
  }

  private CompletableFuture<Void> sendStates(int shardIndex, List<Document> states) {
    return session.sendWithChunks(
        states,
        owner ->
            session.callPeer(
                HandoverProtocol.FIND_MISSING_CHUNKS, createBatch(shardIndex, List.of(owner))),
        batch ->
            session
                .callPeer(HandoverProtocol.MERGE_STATES, createBatch(shardIndex, batch))
                .thenAccept(causesById::putAll));
  }

  private HandoverProtocol.StateBatch createBatch(int shardIndex, List<Document> states) {
    List<Rule> rules = unsentRulesById.values().stream().map(UnsentRule::rule).toList();
    return new HandoverProtocol.StateBatch(
        states, new RuleBatch(shardIndex, rules), start.holdNames(), resolution);
  }

  /** A repetition purges whole documents, so their refused conflicts must leave before it. */
  private CompletableFuture<?> mergeStandingMatches() {
    List<Rule> rules =
        unsentRulesById.values().stream()
            .map(UnsentRule::rule)
            .filter(rule -> rule.phase() == RulePhase.ENFORCED)
            .toList();
    return session
        .context()
        .reader()
        .mapSources(
            rules.isEmpty() ? List.of() : StateReader.listShards(session.database()),
            MAX_CONCURRENT_SCAN_COUNT,
            shard ->
                session
                    .callPeer(
                        HandoverProtocol.FIND_MATCHES, new RuleBatch(shard.shardIndex(), rules))
                    .thenCompose(this::mergeMatches));
  }

  /** Starts all repetitions before it waits for one, so that they share their scans. */
  private CompletableFuture<Void> repeatRules(List<UnsentRule> rules) {
    Map<RuleId, UnsentRule> running = new ConcurrentSkipListMap<>();
    EventLoop loop = session.context().loop();
    return Futures.runInSequence(
            rules.stream().gather(Gatherers.windowFixed(MAX_CONCURRENT_REPETITION_COUNT)).toList(),
            group ->
                Futures.awaitAll(
                    group.stream().map(unsent -> repeatRule(unsent, running)).toList()))
        .thenComposeAsync(
            _ ->
                running.isEmpty()
                    ? completedFuture(null)
                    : loop.delay(POLL_PERIOD_NANOS)
                        .thenCompose(_ -> repeatRules(List.copyOf(running.values()))),
            loop);
  }

  private CompletableFuture<Void> repeatRule(UnsentRule unsent, Map<RuleId, UnsentRule> running) {
    RuleId ruleId = unsent.rule().id();
    return session
        .readReceipt(ruleId)
        .thenCompose(
            receipt ->
                session.callPeer(
                    HandoverProtocol.REPEAT_RULE,
                    new HandoverProtocol.RepetitionRequest(
                        unsent.shardIndex(), unsent.rule(), receipt)))
        .thenAccept(
            repetition -> {
              sparedKeys.addAll(repetition.sparedKeys());
              if (repetition.isRunning()) {
                running.put(ruleId, unsent);
              } else if (repetition.hasFailed() && !resolution.dropsOthers()) {
                causesById.put("_erasures/" + ruleId, "failed_order");
              }
            });
  }

  /**
   * Applies the unsent rules to documents of the peer, by a merge with an absent state. An
   * unresolved document keeps its cause.
   */
  private CompletableFuture<Void> mergeMatches(Collection<DocumentKey> keys) {
    int shardCount = session.database().getShardCount();
    Set<DocumentKey> unresolvedKeys = computeUnresolvedKeys();
    Map<Integer, List<Document>> statesByShard =
        keys.stream()
            .filter(key -> !unresolvedKeys.contains(key))
            .map(Document::createAbsent)
            .collect(
                Collectors.groupingBy(
                    state -> state.key().getShardIndex(shardCount),
                    TreeMap::new,
                    Collectors.toList()));
    return Futures.runInSequence(
        List.copyOf(statesByShard.entrySet()),
        shard ->
            Futures.runInSequence(
                shard.getValue().stream()
                    .gather(Gatherers.windowFixed(MAX_MATCH_BATCH_SIZE))
                    .toList(),
                states -> sendStates(shard.getKey(), states)));
  }

  private Set<DocumentKey> computeUnresolvedKeys() {
    return causesById.keySet().stream()
        .map(id -> session.database().computeKey(id.getBytes(UTF_8)))
        .collect(Collectors.toSet());
  }

  /** The peer may have finished an order of which it had only a part. */
  private CompletableFuture<Void> reopenOrders() {
    Set<DocumentKey> unresolvedKeys = computeUnresolvedKeys();
    return Futures.runInSequence(
        deferringRulesById.values().stream()
            .filter(rule -> Collections.disjoint(unresolvedKeys, rule.deferredTargets().keys()))
            .map(Rule::id)
            .gather(Gatherers.windowFixed(MAX_CONCURRENT_REPETITION_COUNT))
            .toList(),
        orderIds -> Futures.awaitAll(orderIds.stream().map(this::reopenOrder).toList()));
  }

  /** The deferred targets of an order that retains none are purged, or are spared for good. */
  private CompletableFuture<Boolean> reopenOrder(RuleId orderId) {
    return session
        .readReceipt(orderId)
        .thenApply(
            state ->
                Optional.of(state)
                    .filter(RegistryRecords::isReceipt)
                    .map(ErasureService::parseReceipt)
                    .filter(receipt -> receipt.savedAt() == null || receipt.retainedCount() > 0))
        .thenCompose(
            receipt ->
                receipt.isPresent()
                    ? session.callPeer(HandoverProtocol.REOPEN_ORDER, orderId)
                    : completedFuture(true));
  }

  /** The operator may have to release an unsent order to keep an unresolved document. */
  private CompletableFuture<Void> sendMissingReceipts() {
    return scanChanges(
        StateScan.Scope.ALL_UNCONFIRMED,
        start.positions(),
        (_, page) -> {
          List<Document> receipts = page.stream().filter(RegistryRecords::isReceipt).toList();
          return receipts.isEmpty()
              ? completedFuture(true)
              : session.callPeer(HandoverProtocol.ADD_RECEIPTS, receipts);
        });
  }

  private CompletableFuture<Void> sendErasureRecords() {
    return scanChanges(StateScan.Scope.ALL_UNCONFIRMED, start.positions(), this::sendErasureRecords)
        .thenCompose(
            _ ->
                session
                    .context()
                    .metadata()
                    .submit(new MetadataCommand.TrackDatabase(session.database().id())))
        .thenRun(() -> {});
  }

  private CompletableFuture<?> sendErasureRecords(int shardIndex, List<Document> page) {
    List<Document> receipts = page.stream().filter(RegistryRecords::isReceipt).toList();
    List<Document> others =
        page.stream()
            .filter(
                state ->
                    RegistryRecords.isErasureRecord(state) && !RegistryRecords.isReceipt(state))
            .toList();
    return (receipts.isEmpty()
            ? completedFuture(true)
            : session.callPeer(HandoverProtocol.MERGE_RECEIPTS, receipts))
        .thenCompose(_ -> sendStates(shardIndex, others));
  }

  /** The copies of one shard take turns, because a merge depends on the earlier ones. */
  private CompletableFuture<Void> scanChanges(
      StateScan.Scope scope,
      List<ShardPosition> positions,
      BiFunction<Integer, List<Document>, CompletableFuture<?>> visitor) {
    StateReader reader = session.context().reader();
    Map<Integer, List<StateReader.Source>> sourcesByShard =
        sources.stream().collect(Collectors.groupingBy(StateReader.Source::shardIndex));
    return reader
        .mapSources(
            StateReader.listShards(session.database()),
            MAX_CONCURRENT_SCAN_COUNT,
            shard ->
                Futures.runInSequence(
                    sourcesByShard.getOrDefault(shard.shardIndex(), List.of()),
                    source ->
                        reader.scanChanges(
                            source,
                            scope,
                            positions.get(source.shardIndex()),
                            page -> visitor.apply(source.shardIndex(), page))))
        .thenRun(() -> {});
  }
}
