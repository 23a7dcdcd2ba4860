package io.purgedb.coordinator.design;

import io.purgedb.cluster.MetadataCommand.SetIndexes;
import io.purgedb.cluster.MetadataLimits;
import io.purgedb.cluster.MetadataService;
import java.util.ArrayList;
import java.util.List;

/** The indexes of this node's unfinished edits, which count against the limits. Thread-safe. */
final class IndexReservations {
  private final MetadataService metadata;
  private final List<SetIndexes> commands = new ArrayList<>();

  IndexReservations(MetadataService metadata) {
    this.metadata = metadata;
  }

  /** Throws unless the current metadata can take {@code command} beside the reserved ones. */
  synchronized void reserveIndexes(SetIndexes command) {
    MetadataLimits.checkIndexes(metadata.getCurrent(), command, commands);
    commands.add(command);
  }

  synchronized void releaseIndexes(SetIndexes command) {
    commands.remove(command);
  }
}
