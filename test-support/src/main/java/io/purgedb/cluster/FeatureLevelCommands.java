package io.purgedb.cluster;

import static io.purgedb.cluster.ClusterMetadata.FEATURE_LEVEL_PROPERTY;

/** Puts a new test cluster into the state of an upgraded one, whose level is not raised yet. */
public final class FeatureLevelCommands {
  private FeatureLevelCommands() {}

  /** Returns the command that gives a cluster with {@code state} the feature {@code level}. */
  public static MetadataCommand createLevelChange(ClusterMetadata state, int level) {
    return new MetadataCommand.SetClusterProperty(
        FEATURE_LEVEL_PROPERTY,
        state.properties().get(FEATURE_LEVEL_PROPERTY),
        Integer.toString(level));
  }
}
