package io.purgedb.erasure;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.purgedb.admin.AdminJson;
import io.purgedb.admin.WorkerParts;
import io.purgedb.model.ShardId;
import io.purgedb.replication.copy.TransferredRecords;
import io.purgedb.runtime.Futures;
import io.purgedb.storage.PurgeCheckpoint;
import io.purgedb.storage.PurgeLog;
import io.purgedb.storage.ReplacedDirectory;
import io.purgedb.storage.ShardStore;
import io.purgedb.transport.Method;
import io.purgedb.transport.MethodId;
import io.purgedb.transport.WorkerRouting;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Tells what one worker owes to groups of saved orders, and starts the work that would otherwise
 * wait.
 *
 * <p>It needs no ids. After a barrier a copy holds every saved purge, so a group's records are at
 * or below its purge sequence of that moment. An audit lives in memory and starts again after a
 * restart, which also covers a restored disk.
 */
final class ErasureAuditor {

  /** One coordinator's audit of one database. {@code id} is random. */
  record Session(long id, long databaseId) {}

  /**
   * A shard to audit. A new {@code generation} of its placement starts its audit again.
   *
   * @param isHeld whether the placement assigns it to the node, which otherwise may have held it
   */
  record AuditedShard(int index, int generation, boolean isHeld) {}

  record Request(Session session, List<OrderGroup> groups, List<AuditedShard> shards) {}

  /**
   * {@code obligationsByGroup} has the order of {@link Request#groups}.
   *
   * @param expiredConsumers the external consumers that an audited copy has expired
   */
  record Report(
      List<List<Obligation>> obligationsByGroup,
      boolean retainsOverwrittenData,
      boolean hasReplacedDirectory,
      @JsonSetter(nulls = Nulls.AS_EMPTY) List<String> expiredConsumers) {}

  /** A copy that has applied a group's purges, through at most {@code purgeSequence}. */
  private record AppliedCopy(ShardStore store, long integrityId, long purgeSequence) {}

  private enum Stage {
    UNCONFIRMED,
    PURGES_APPLIED,
    INDEXES_ERASED,
    LOG_REWRITTEN
  }

  /** The progress of one group on one shard. */
  private static final class Progress {
    final ShardId shard;
    final boolean isHeld;
    final long startNanos;

    /** Earlier orders may join the group later. */
    final OrderGroup initialGroup;

    Stage stage = Stage.UNCONFIRMED;
    @Nullable AppliedCopy copy;
    ErasurePlanner.Plan plan = ErasurePlanner.Plan.FORMER_COPY;
    long witnessCounter;
    boolean isAdvancing;

    Progress(ShardId shard, boolean isHeld, long startNanos, OrderGroup initialGroup) {
      this.initialGroup = initialGroup;
      this.startNanos = startNanos;
      this.shard = shard;
      this.isHeld = isHeld;
    }
  }

  private record ProgressKey(long groupNumber, AuditedShard shard) {}

  private record SessionState(Map<ProgressKey, Progress> progress, long lastRequestNanos) {}

  static final Method<Request, Report> AUDIT =
      AdminJson.createMethod(MethodId.AUDIT_ERASURE, Request.class, Report.class)
          .withRouting(ErasureAuditor::routeRequest);

  private static final long IDLE_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(1);

  private final WorkerParts parts;
  private final Map<Session, SessionState> sessions = new HashMap<>();
  private final Map<Long, IndexRewrite> indexRewritesByDatabase = new HashMap<>();
  private final PacedRewrite logRewrite;

  ErasureAuditor(WorkerParts parts) {
    this.parts = parts;
    logRewrite =
        new PacedRewrite(
            parts.loop(), () -> parts.store().getDiskUsage().logBytes(), parts.store()::compact);
  }

  Report auditGroups(Request request) {
    long nowNanos = parts.loop().getNanos();
    sessions.values().removeIf(each -> nowNanos - each.lastRequestNanos > IDLE_TIMEOUT_NANOS);

    SessionState state = new SessionState(new HashMap<>(), nowNanos);
    SessionState previous =
        Objects.requireNonNullElse(sessions.put(request.session(), state), state);
    long databaseId = request.session().databaseId();
    if (!parts.store().hasSpaceForWrites()) {
      parts.indexes().cancelFieldIndexBuilds();
    }
    List<List<Obligation>> obligationsByGroup = new ArrayList<>();
    for (OrderGroup group : request.groups()) {
      List<Progress> entries = new ArrayList<>();
      IdentityHashMap<OrderGroup, Boolean> isUnchangedByGroup = new IdentityHashMap<>();
      for (AuditedShard shard : request.shards()) {
        ProgressKey key = new ProgressKey(group.number(), shard);
        Progress entry = previous.progress.get(key);
        if (entry == null
            || !isValid(entry)
            || (entry.plan.logRewriteListener() == null
                && !isUnchangedByGroup.computeIfAbsent(entry.initialGroup, group::equals))) {
          entry =
              new Progress(new ShardId(databaseId, shard.index()), shard.isHeld(), nowNanos, group);
        }
        state.progress.put(key, entry);
        entries.add(entry);
      }
      advanceGroup(databaseId, group, entries);
      obligationsByGroup.add(
          Obligation.mergeShards(
              entries.stream().flatMap(entry -> listObligations(group, entry).stream()).toList()));
    }
    return new Report(
        obligationsByGroup,
        parts.store().retainsOverwrittenData(),
        ReplacedDirectory.isRecorded(parts.store()),
        listExpiredConsumers(request));
  }

  private List<String> listExpiredConsumers(Request request) {
    return request.shards().stream()
        .map(
            shard ->
                parts.store().findShard(new ShardId(request.session().databaseId(), shard.index())))
        .filter(Objects::nonNull)
        .flatMap(copy -> copy.getPurgeLog().getCheckpoints().stream())
        .filter(PurgeCheckpoint::isExpired)
        .map(PurgeCheckpoint::consumer)
        .filter(name -> name.startsWith(PurgeCheckpoint.EXTERNAL_PREFIX))
        .map(name -> name.substring(PurgeCheckpoint.EXTERNAL_PREFIX.length()))
        .distinct()
        .toList();
  }

  private boolean isValid(Progress entry) {
    ShardStore store = parts.store().findShard(entry.shard);
    if (!entry.isHeld) {
      return store == null;
    }
    AppliedCopy copy = entry.copy;
    return copy == null
        || (copy.store.equals(store) && copy.store.getIntegrityId() == copy.integrityId);
  }

  /**
   * Starts the next step of each shard that has none running, so a stalled shard delays no other.
   * The next request repeats a step that has failed or thrown.
   */
  private void advanceGroup(long databaseId, OrderGroup group, List<Progress> entries) {
    for (Stage stage : Stage.values()) {
      List<Progress> batch =
          entries.stream().filter(entry -> entry.stage == stage && !entry.isAdvancing).toList();
      if (batch.isEmpty() || stage.compareTo(getFinalStage(group)) >= 0) {
        continue;
      }
      batch.forEach(entry -> entry.isAdvancing = true);
      completedFuture(stage)
          .thenCompose(_ -> startStep(databaseId, group, stage, batch))
          .whenComplete(
              (_, _) -> {
                batch.forEach(entry -> entry.isAdvancing = false);
                advanceGroup(
                    databaseId,
                    group,
                    batch.stream()
                        .filter(entry -> entry.stage != stage && isValid(entry))
                        .toList());
              });
    }
  }

  private CompletableFuture<Void> startStep(
      long databaseId, OrderGroup group, Stage stage, List<Progress> batch) {
    return switch (stage) {
      case UNCONFIRMED -> applyPurges(batch);
      case PURGES_APPLIED ->
          planErasure(group, batch).thenCompose(_ -> eraseIndexes(databaseId, batch));
      default -> eraseSuperseded(batch);
    };
  }

  private static Stage getFinalStage(OrderGroup group) {
    return group.includesSuperseded() ? Stage.LOG_REWRITTEN : Stage.INDEXES_ERASED;
  }

  private CompletableFuture<Void> applyPurges(List<Progress> batch) {
    return parts
        .replication()
        .getBarrier()
        .await(batch.stream().filter(entry -> entry.isHeld).map(entry -> entry.shard).toList())
        .thenAccept(
            passedShards ->
                batch.forEach(
                    entry ->
                        confirmPurges(
                            entry, passedShards.contains(entry.shard) || needsNoBarrier(entry))));
  }

  /** Such a copy may have missed updates, but the {@link RuleEnforcer} has dropped its matches. */
  private boolean needsNoBarrier(Progress entry) {
    return entry.isHeld
        && parts.replication().hasAppliedPurgesOnFullDisk(entry.shard, entry.startNanos);
  }

  private void confirmPurges(Progress entry, boolean hasPurges) {
    ShardStore copy = parts.store().findShard(entry.shard);
    if (copy == null && !entry.isHeld) {
      entry.stage = Stage.PURGES_APPLIED;
    } else if (copy != null
        && hasPurges
        && !parts.replication().hasDeferredChunkErasure(entry.shard)) {
      entry.copy = new AppliedCopy(copy, copy.getIntegrityId(), copy.getPurgeLog().getSequence());
      entry.witnessCounter = parts.replication().getWitnesses().requestCounter();
      entry.stage = Stage.PURGES_APPLIED;
    }
  }

  private CompletableFuture<Void> planErasure(OrderGroup group, List<Progress> batch) {
    CompletableFuture<Void> last = completedFuture(null);
    for (Progress entry : batch) {
      AppliedCopy copy = entry.copy;
      if (copy != null) {
        last =
            last.thenComposeAsync(
                    _ -> new ErasurePlanner(parts).planErasure(copy.store, group), parts.loop())
                .thenAccept(plan -> entry.plan = plan);
      }
    }
    return last;
  }

  private CompletableFuture<Void> eraseIndexes(long databaseId, List<Progress> batch) {
    indexRewritesByDatabase.values().removeIf(IndexRewrite::isIdle);
    IndexRewrite rewrite =
        indexRewritesByDatabase.computeIfAbsent(
            databaseId, _ -> new IndexRewrite(parts, databaseId));
    return Futures.awaitAll(
            batch.stream().map(entry -> rewrite.requestRun(entry.shard, entry.plan)).toList())
        .thenRun(() -> batch.forEach(entry -> entry.stage = Stage.INDEXES_ERASED));
  }

  private CompletableFuture<Void> eraseSuperseded(List<Progress> batch) {
    return Futures.collectAll(
            batch.stream()
                .filter(entry -> entry.plan.hasSelector())
                .map(entry -> parts.replication().eraseUnusedChunks(entry.shard))
                .toList())
        .thenCompose(_ -> Futures.awaitAll(batch.stream().map(this::finishLogErasure).toList()))
        .thenRun(() -> batch.forEach(entry -> entry.stage = Stage.LOG_REWRITTEN));
  }

  /**
   * Without a rewrite, the eraser must also pass the purge records of superseded revisions and
   * unused chunks.
   */
  private CompletableFuture<Void> finishLogErasure(Progress entry) {
    Runnable listener = entry.plan.logRewriteListener();
    if (listener != null) {
      return logRewrite.requestRun().thenRun(listener);
    }
    AppliedCopy copy = entry.copy;
    if (copy != null) {
      entry.copy =
          new AppliedCopy(copy.store, copy.integrityId, copy.store.getPurgeLog().getSequence());
    }
    return completedFuture(null);
  }

  private List<Obligation> listObligations(OrderGroup group, Progress entry) {
    boolean awaitsRewrite =
        entry.stage != getFinalStage(group) || parts.store().hasUnreachableRecords();
    if (entry.copy != null) {
      List<Obligation> owed =
          listObligations(entry.copy, entry.stage != Stage.PURGES_APPLIED, awaitsRewrite);
      return owed.isEmpty() ? listWitnessObligations(entry) : owed;
    }
    Obligation.Task task =
        entry.isHeld ? Obligation.Task.APPLY_PURGES : Obligation.Task.ERASE_FORMER_COPY;
    return awaitsRewrite ? List.of(createObligation(task, null, entry.shard.index())) : List.of();
  }

  private List<Obligation> listObligations(
      AppliedCopy copy, boolean areIndexesErased, boolean awaitsRewrite) {
    int shard = copy.store.getShard().index();
    PurgeLog log = copy.store.getPurgeLog();
    long purgeSequence =
        Math.max(copy.purgeSequence, TransferredRecords.getEndSequence(copy.store));
    long laterRecordCount = log.getRecordCount(purgeSequence);
    List<Obligation> owed = new ArrayList<>();
    for (PurgeCheckpoint checkpoint : log.getCheckpoints()) {
      String consumer = checkpoint.consumer();
      if (!areIndexesErased && consumer.startsWith(PurgeCheckpoint.INDEX_PREFIX)) {
        owed.add(createObligation(Obligation.Task.ERASE_INDEX, consumer, shard));
      } else if (!checkpoint.isExpired()
          && log.getRecordCount(checkpoint.sequence()) > laterRecordCount) {
        owed.add(
            consumer.equals(PurgeCheckpoint.ERASER)
                ? createObligation(Obligation.Task.ERASE_BODIES, null, shard)
                : createObligation(Obligation.Task.AWAIT_CONSUMER, consumer, shard));
      }
    }
    if (owed.isEmpty() && !areIndexesErased) {
      owed.add(createObligation(Obligation.Task.ERASE_INDEX, null, shard));
    }
    if (owed.isEmpty() && log.holdsIdsThrough(purgeSequence)) {
      owed.add(createObligation(Obligation.Task.ERASE_PURGE_RECORDS, null, shard));
    }
    // A rewrite removes what the eraser cannot reach: an earlier copy of the shard, damaged
    // records, or superseded revisions.
    if (owed.isEmpty() && awaitsRewrite) {
      owed.add(createObligation(Obligation.Task.ERASE_BODIES, null, shard));
    }
    return owed;
  }

  private List<Obligation> listWitnessObligations(Progress entry) {
    return parts
        .replication()
        .getWitnesses()
        .listAwaitedNodeIds(entry.shard, entry.witnessCounter)
        .stream()
        .map(
            nodeId ->
                new Obligation(
                    nodeId, Obligation.Task.WITNESS_PURGES, null, List.of(entry.shard.index())))
        .toList();
  }

  private Obligation createObligation(Obligation.Task task, @Nullable String consumer, int shard) {
    return new Obligation(parts.rpc().getLocalNodeId(), task, consumer, List.of(shard));
  }

  /** Each calling worker gets its own session, because a request replaces the session's state. */
  private static CompletableFuture<Report> routeRequest(
      Request request, WorkerRouting.Workers<Request, Report> workers) {
    Session session =
        new Session(request.session().id() + workers.callerIndex(), request.session().databaseId());
    return workers
        .callOwners(
            request.shards(),
            shard -> new ShardId(session.databaseId(), shard.index()),
            shards -> new Request(session, request.groups(), shards))
        .thenApply(reports -> combineReports(reports.values(), request.groups().size()));
  }

  private static Report combineReports(Collection<Report> reports, int groupCount) {
    return new Report(
        IntStream.range(0, groupCount)
            .mapToObj(
                index ->
                    reports.stream()
                        .flatMap(report -> report.obligationsByGroup().get(index).stream())
                        .toList())
            .toList(),
        reports.stream().anyMatch(Report::retainsOverwrittenData),
        reports.stream().anyMatch(Report::hasReplacedDirectory),
        reports.stream().flatMap(report -> report.expiredConsumers().stream()).toList());
  }
}
