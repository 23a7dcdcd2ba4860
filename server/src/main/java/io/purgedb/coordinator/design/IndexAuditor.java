package io.purgedb.coordinator.design;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.MetadataService;
import io.purgedb.coordinator.fanout.FanOut;
import io.purgedb.coordinator.range.RangeReader;
import io.purgedb.model.DatabaseException;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.scheduler.WorkClass;
import java.nio.charset.StandardCharsets;
import java.util.Iterator;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Periodically compares the index definitions in the metadata with the design documents, and
 * repairs those that a failed coordinator left behind. It also advances the replacements of
 * indexes. The nodes that hold shard 0 of a database audit it, one database at a time.
 */
public final class IndexAuditor {
  private static final Logger LOGGER = LoggerFactory.getLogger(IndexAuditor.class);
  private static final long PERIOD_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** Separates the audits of two databases, so that their cost does not grow with their number. */
  private static final long SPACING_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final EventLoop loop;
  private final int localNodeId;
  private final FanOut fanOut;
  private final MetadataService metadata;
  private final IndexSynchronizer synchronizer;

  public IndexAuditor(
      EventLoop loop,
      int localNodeId,
      FanOut fanOut,
      MetadataService metadata,
      IndexSynchronizer synchronizer) {
    this.loop = loop;
    this.localNodeId = localNodeId;
    this.fanOut = fanOut;
    this.metadata = metadata;
    this.synchronizer = synchronizer;
  }

  /** Must run on the loop. */
  public void scheduleAudit() {
    loop.schedule(
        WorkClass.MAINTENANCE,
        PERIOD_NANOS,
        () ->
            auditNext(
                metadata.getCurrent().databases().values().stream()
                    .filter(database -> database.placement().getFirst().contains(localNodeId))
                    .iterator()));
  }

  private void auditNext(Iterator<DatabaseInfo> databases) {
    if (!databases.hasNext()) {
      scheduleAudit();
      return;
    }
    DatabaseInfo database = databases.next();
    SortedSet<String> suspectIds = new TreeSet<>();
    database.indexes().forEach(index -> suspectIds.add(index.designDocumentId()));
    RangeReader reader =
        new RangeReader(fanOut, database, DesignDocuments.RANGE, 0, Long.MAX_VALUE, true);
    synchronizer
        .replacer
        .advanceReplacements(database)
        .thenCompose(_ -> compareDocuments(database, reader, suspectIds))
        .thenCompose(_ -> repairIndexes(database, suspectIds))
        .whenCompleteAsync(
            (_, failure) -> {
              // The next audit retries after an expected failure, such as a lost quorum.
              if (failure != null
                  && !(DatabaseException.unwrap(failure) instanceof DatabaseException)) {
                LOGGER.error("The index audit of database {} failed", database.id(), failure);
              }
              loop.schedule(WorkClass.MAINTENANCE, SPACING_NANOS, () -> auditNext(databases));
            },
            loop);
  }

  /** Leaves in {@code suspectIds} the design documents that differ from the metadata. */
  private CompletableFuture<Void> compareDocuments(
      DatabaseInfo database, RangeReader reader, SortedSet<String> suspectIds) {
    return reader.forEachDocument(
        document -> {
          String id = new String(document.id(), StandardCharsets.UTF_8);
          if (DesignDocuments.hasIndexes(database, id, synchronizer.getDefinitions(document))) {
            suspectIds.remove(id);
          } else {
            suspectIds.add(id);
          }
        });
  }

  /** Repairs one design document at a time; one that the metadata refuses blocks no other. */
  private CompletableFuture<?> repairIndexes(DatabaseInfo database, SortedSet<String> designIds) {
    CompletableFuture<DatabaseInfo> repairs = CompletableFuture.completedFuture(database);
    for (String designId : designIds) {
      repairs =
          repairs
              .exceptionally(_ -> database)
              .thenCompose(_ -> synchronizer.synchronize(database, designId));
    }
    return repairs;
  }
}
