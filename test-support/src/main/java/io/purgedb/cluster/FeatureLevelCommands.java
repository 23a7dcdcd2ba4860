package io.purgedb.cluster;

/** Puts a new test cluster into the state of an upgraded one, whose level is not raised yet. */
public final class FeatureLevelCommands {
  private FeatureLevelCommands() {}

  /** Returns the command that gives a cluster with {@code state} the feature {@code level}. */
  public static MetadataCommand createLevelChange(ClusterMetadata state, int level) {
    return FeatureLevelService.createLevelChange(state, level);
  }
}
