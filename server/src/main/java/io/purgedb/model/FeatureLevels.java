package io.purgedb.model;

/**
 * An inclusive range of feature levels. A level names the messages and file formats that a cluster
 * uses. A release that changes one of them adds a level, and uses the former ones until the
 * cluster's level is raised.
 */
public record FeatureLevels(int min, int max) {
  /** The level of the releases up to 0.5.0, at which their Raft logs are replayed. */
  public static final int FIRST_LEVEL = 5;

  /** The level of release 0.6.0. */
  public static final int LEVEL_6 = 6;

  /** The level of release 0.7.0. */
  public static final int LEVEL_7 = 7;

  /** The levels at which this build can run. A new cluster starts at the highest. */
  public static final FeatureLevels SUPPORTED = new FeatureLevels(LEVEL_6, LEVEL_7);

  public boolean containsLevel(int level) {
    return min <= level && level <= max;
  }

  public boolean overlapsRange(FeatureLevels other) {
    return min <= other.max && other.min <= max;
  }

  @Override
  public String toString() {
    return min == max ? Integer.toString(min) : min + " to " + max;
  }
}
