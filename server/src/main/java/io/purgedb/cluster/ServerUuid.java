package io.purgedb.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.purgedb.cluster.migration.LegacyLifecycles;
import java.util.UUID;

/**
 * The {@code uuid} of {@code GET /}, from which PouchDB derives the checkpoint id of each session.
 * It changes with every restore and accepted loss. A session that outlives the restore may store a
 * position whose documents the restore removed, but no later session reads that checkpoint.
 */
public final class ServerUuid {
  /** The cluster property that holds the metadata version before the last change of the uuid. */
  private static final String PROPERTY = "uuid_version";

  private ServerUuid() {}

  public static String computeUuid(ClusterMetadata state) {
    String version = state.properties().get(PROPERTY);
    // Releases up to 0.4.0 restored without a change of the uuid.
    if (version == null
        && state.databases().values().stream()
            .map(DatabaseInfo::lifecycle)
            .anyMatch(LegacyLifecycles::hasLegacyRestore)) {
      version = "0";
    }
    return version == null
        ? state.clusterId()
        : UUID.nameUUIDFromBytes((state.clusterId() + version).getBytes(UTF_8))
            .toString()
            .replace("-", "");
  }

  /**
   * Returns the command that sets a new uuid. Submit it once no node serves the replaced database,
   * so that no session with that uuid writes to it.
   */
  public static MetadataCommand createChangeCommand(ClusterMetadata state) {
    return new MetadataCommand.SetClusterProperty(
        PROPERTY, state.properties().get(PROPERTY), Long.toString(state.version()));
  }
}
