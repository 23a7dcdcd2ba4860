package io.purgedb.standby;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.backup.ChangeStream;
import io.purgedb.erasure.SavedOrder;
import io.purgedb.model.Document;
import io.purgedb.model.RuleId;
import io.purgedb.rule.Rule;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.Futures;
import io.purgedb.runtime.scheduler.WorkClass;
import io.purgedb.shard.ShardPosition;
import io.purgedb.transfer.RuleBatch;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/** Sends a standby everything that its primary had saved when the pass started. */
final class StreamPass implements ChangeStream.Target {
  private static final long CHECKPOINT_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final LinkSession session;
  private final EventLoop loop;
  private final Set<RuleId> sentOrderIds = ConcurrentHashMap.newKeySet();
  private final Set<SavedOrder> savedOrders = Collections.synchronizedSet(new LinkedHashSet<>());
  private final boolean isFirstPass;
  private final AtomicLong sentHoldVersion;

  // Used on the loop.
  private Checkpoint checkpoint;
  private long lastCheckpointNanos;

  private StreamPass(LinkSession session, Checkpoint checkpoint, long holdVersion) {
    this.session = session;
    sentHoldVersion = new AtomicLong(holdVersion);
    this.checkpoint = checkpoint;
    loop = session.context().loop();
    isFirstPass = checkpoint.passCount() == 0;
    lastCheckpointNanos = loop.getNanos();
  }

  /**
   * The start time precedes the read of the settings, because the operator relies on it for both.
   */
  static CompletableFuture<Checkpoint> runPass(LinkSession session) {
    EventLoop loop = session.context().loop();
    return CompletableFuture.supplyAsync(loop::getEpochMillis, loop)
        .thenCompose(
            startMillis ->
                session
                    .context()
                    .metadata()
                    .readFromQuorum(session.database())
                    .thenCompose(_ -> beginPass(session, startMillis)));
  }

  private static CompletableFuture<Checkpoint> beginPass(LinkSession session, long startMillis) {
    long holdVersion = getHoldVersion(session);
    return session
        .callPeer(PeerProtocol.BEGIN_PASS, session.getSettings())
        .thenComposeAsync(
            checkpoint -> new StreamPass(session, checkpoint, holdVersion).sendChanges(startMillis),
            task -> session.context().loop().execute(WorkClass.BULK, task));
  }

  private CompletableFuture<Checkpoint> sendChanges(long startMillis) {
    List<SavedOrder> earlierOrders = checkpoint.sentOrders();
    return new ChangeStream(session.context(), session.database(), this)
        .runPass(checkpoint.positions())
        .thenCompose(
            _ ->
                earlierOrders.isEmpty()
                    ? completedFuture(true)
                    : session.callPeer(
                        PeerProtocol.MARK_RECEIVED, new PeerProtocol.SavedOrders(earlierOrders)))
        .thenComposeAsync(
            _ -> {
              Checkpoint next = checkpoint.finishPass(startMillis, savedOrders);
              return session.callPeer(PeerProtocol.STORE_CHECKPOINT, next).thenApply(_ -> next);
            },
            loop);
  }

  @Override
  public CompletableFuture<?> storeStates(List<Document> states) {
    savedOrders.addAll(SavedOrder.selectFrom(states));
    return sendNewHolds()
        .thenCompose(
            _ -> sendReceipts(states.stream().flatMap(state -> state.covers().orderIds().stream())))
        .thenCompose(
            _ ->
                session.sendWithChunks(
                    states,
                    owner -> session.callPeer(PeerProtocol.FIND_MISSING_CHUNKS, owner),
                    batch -> session.callPeer(PeerProtocol.STORE_STATES, batch)));
  }

  @Override
  public CompletableFuture<?> storeRules(RuleBatch batch) {
    return sendNewHolds()
        .thenCompose(_ -> sendReceipts(batch.rules().stream().map(Rule::id)))
        .thenCompose(_ -> session.callPeer(PeerProtocol.STORE_RULES, batch));
  }

  @Override
  public CompletableFuture<?> finishShard(int shardIndex, ShardPosition position) {
    return completedFuture(position)
        .thenComposeAsync(
            _ -> {
              checkpoint = checkpoint.withPosition(shardIndex, position);
              if (loop.getNanos() - lastCheckpointNanos < CHECKPOINT_PERIOD_NANOS) {
                return completedFuture(true);
              }
              lastCheckpointNanos = loop.getNanos();
              Set<SavedOrder> orders = new LinkedHashSet<>(checkpoint.sentOrders());
              orders.addAll(List.copyOf(savedOrders));
              return session.callPeer(PeerProtocol.STORE_CHECKPOINT, checkpoint.withOrders(orders));
            },
            loop);
  }

  /**
   * After a forced promotion, an order without the holds that preceded it would purge what they
   * retain.
   */
  private CompletableFuture<?> sendNewHolds() {
    long version = getHoldVersion(session);
    return version <= sentHoldVersion.get()
        ? completedFuture(null)
        : session
            .callPeer(PeerProtocol.BEGIN_PASS, session.getSettings())
            .thenRun(() -> sentHoldVersion.accumulateAndGet(version, Math::max));
  }

  private static long getHoldVersion(LinkSession session) {
    return session
        .context()
        .metadata()
        .getCurrent()
        .getDatabase(session.database().id())
        .getHolds()
        .getVersion();
  }

  /**
   * A forced promotion may end any pass but the first, and an order without its receipt could never
   * be released.
   */
  private CompletableFuture<?> sendReceipts(Stream<RuleId> orderIds) {
    List<RuleId> newIds =
        isFirstPass
            ? List.of()
            : orderIds.filter(id -> !sentOrderIds.contains(id)).distinct().toList();
    if (newIds.isEmpty()) {
      return completedFuture(null);
    }
    return Futures.collectAll(newIds.stream().map(session::readReceipt).toList())
        .thenCompose(receipts -> session.callPeer(PeerProtocol.STORE_STATES, receipts))
        .thenRun(() -> sentOrderIds.addAll(newIds));
  }
}
