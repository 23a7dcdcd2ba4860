package io.purgedb.cluster;

import io.purgedb.cluster.MetadataCommand.SetIndexes;
import java.util.ArrayList;
import java.util.List;

/** The indexes of unfinished edits, which count against the limits. Thread-safe. */
public final class IndexReservations {
  private final MetadataService metadata;
  private final List<SetIndexes> commands = new ArrayList<>();

  public IndexReservations(MetadataService metadata) {
    this.metadata = metadata;
  }

  /** Throws unless the current metadata can take {@code command} beside the reserved ones. */
  public synchronized void reserveIndexes(SetIndexes command) {
    MetadataLimits.checkIndexes(metadata.getCurrent(), command, commands);
    commands.add(command);
  }

  public synchronized void releaseIndexes(SetIndexes command) {
    commands.remove(command);
  }
}
