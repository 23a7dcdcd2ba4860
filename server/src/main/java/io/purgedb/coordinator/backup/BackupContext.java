package io.purgedb.coordinator.backup;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.MetadataService;
import io.purgedb.coordinator.design.IndexSynchronizer;
import io.purgedb.coordinator.document.DocumentCoordinator;
import io.purgedb.coordinator.erasure.ErasureService;
import io.purgedb.migration.suppression.LegacySuppression;
import io.purgedb.runtime.EventLoop;

/** The collaborators that the jobs and services of this package share on one node. */
record BackupContext(
    EventLoop loop,
    MetadataService metadata,
    DocumentCoordinator documents,
    IndexSynchronizer indexes,
    ErasureService erasures,
    FreezeCoordinator freezes,
    StateReader reader,
    StateWriter writer,
    RegistryTransfer transfer) {

  LegacySuppression openLegacySuppression(DatabaseInfo database) {
    return new LegacySuppression(loop, documents, database);
  }
}
