package io.purgedb.standby;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.backup.BackupContext;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.LinkRules;
import io.purgedb.cluster.lifecycle.DatabaseState;
import io.purgedb.model.DatabaseException;
import io.purgedb.runtime.Futures;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the checkpoints of the linked databases on request. Its state is used on the loop. */
final class LagMonitor {
  private record Observation(String linkId, long term, LagOrigin origin) {}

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
    CompletableFuture<Checkpoint> read = addTimeout(readCheckpoint(session));
    CompletableFuture<Optional<LagOrigin>> stored =
        session.getLink().isServing()
            ? addTimeout(LagOrigin.openDocument(session).readValue())
                .exceptionally(_ -> Optional.empty())
            : completedFuture(Optional.empty());
    return stored.thenCompose(
        origin ->
            read.handleAsync(
                (checkpoint, failure) -> createStatus(session, origin, checkpoint, failure),
                context.loop()));
  }

  private <T> CompletableFuture<T> addTimeout(CompletableFuture<T> future) {
    CompletableFuture<T> copy = future.copy();
    context
        .loop()
        .schedule(
            TIMEOUT_NANOS,
            () ->
                copy.completeExceptionally(
                    DatabaseException.createUnavailable("The standby did not answer within 1 s.")));
    return copy;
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
      LinkSession session,
      Optional<LagOrigin> stored,
      @Nullable Checkpoint checkpoint,
      @Nullable Throwable failure) {
    DatabaseState.Linked link = session.getLink();
    long nowMillis = context.loop().getEpochMillis();
    LagOrigin origin;
    if (checkpoint != null && checkpoint.hasFirstCopy()) {
      origin = new LagOrigin(true, checkpoint.completeThroughMillis());
    } else {
      Stream<LagOrigin> observed =
          Stream.ofNullable(observationsByDatabase.get(session.database().id()))
              .filter(each -> each.linkId().equals(link.linkId()) && each.term() == link.term())
              .map(Observation::origin);
      origin =
          Stream.concat(observed, stored.stream())
              .reduce(new LagOrigin(false, nowMillis), LagOrigin::mergeOrigin);
    }
    observationsByDatabase.put(
        session.database().id(), new Observation(link.linkId(), link.term(), origin));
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
        Math.max(0, nowMillis - origin.millis()) / 1000.0,
        origin.isComplete() ? Instant.ofEpochMilli(origin.millis()).toString() : null,
        failure == null ? null : DatabaseException.unwrap(failure).getMessage());
  }
}
