package io.purgedb.coordinator.standby;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.LinkRules;
import io.purgedb.cluster.lifecycle.DatabaseState;
import io.purgedb.coordinator.backup.BackupContext;
import io.purgedb.model.DatabaseException;
import io.purgedb.runtime.Futures;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Reads the checkpoints of the linked databases on request. Its state is used on the loop. */
final class LagMonitor {
  /** {@code millis} is the time of a complete pass, or else that of the first request. */
  private record Observation(long term, boolean isComplete, long millis) {}

  /** A scrape of the metrics must not wait for an unreachable peer. */
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final BackupContext context;
  private final LinkJobs jobs;
  private final Map<Long, Observation> observationsByDatabase = new HashMap<>();

  LagMonitor(BackupContext context, LinkJobs jobs) {
    this.context = context;
    this.jobs = jobs;
  }

  CompletableFuture<List<LinkStatus>> listStatuses() {
    return completedFuture(LinkRules.listLinkedDatabases(context.metadata().getCurrent()))
        .thenComposeAsync(
            databases -> {
              observationsByDatabase
                  .keySet()
                  .retainAll(databases.stream().map(DatabaseInfo::id).collect(Collectors.toSet()));
              return Futures.collectAll(
                  databases.stream().map(jobs::openSession).map(this::readStatus).toList());
            },
            context.loop());
  }

  private CompletableFuture<LinkStatus> readStatus(LinkSession session) {
    CompletableFuture<Checkpoint> read = readCheckpoint(session).copy();
    context
        .loop()
        .schedule(
            TIMEOUT_NANOS,
            () ->
                read.completeExceptionally(
                    DatabaseException.createUnavailable("The standby did not answer within 1 s.")));
    return read.handleAsync(
        (checkpoint, failure) -> createStatus(session, checkpoint, failure), context.loop());
  }

  private static CompletableFuture<Checkpoint> readCheckpoint(LinkSession session) {
    DatabaseState.Linked link = session.getLink();
    if (link.phase().hasStandby()) {
      return session.callPeer(PeerProtocol.READ_CHECKPOINT, true);
    }
    return link.phase().acceptsStream()
        ? session.openRecords(link.term()).readCheckpoint()
        : completedFuture(Checkpoint.createInitial(session.database()));
  }

  private LinkStatus createStatus(
      LinkSession session, @Nullable Checkpoint checkpoint, @Nullable Throwable failure) {
    DatabaseState.Linked link = session.getLink();
    long nowMillis = context.loop().getEpochMillis();
    Observation observation = observationsByDatabase.get(session.database().id());
    if (checkpoint != null && checkpoint.hasFirstCopy()) {
      observation = new Observation(link.term(), true, checkpoint.completeThroughMillis());
    } else if (observation == null || observation.term() != link.term()) {
      observation = new Observation(link.term(), false, nowMillis);
    }
    observationsByDatabase.put(session.database().id(), observation);
    LinkStatus.Role role =
        link.isServing()
            ? LinkStatus.Role.PRIMARY
            : link.phase().isFormerPrimary()
                ? LinkStatus.Role.FORMER_PRIMARY
                : LinkStatus.Role.STANDBY;
    return new LinkStatus(
        session.database().getPublicName(),
        role,
        link.phase(),
        Math.max(0, nowMillis - observation.millis()) / 1000.0,
        observation.isComplete() ? Instant.ofEpochMilli(observation.millis()).toString() : null,
        failure == null ? null : DatabaseException.unwrap(failure).getMessage());
  }
}
