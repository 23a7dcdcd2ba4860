package io.purgedb.simulator.scenario;

import java.util.stream.LongStream;

/** The seeds of the scripted tests. They vary the limits, delays and task order. */
public final class Seeds {
  private Seeds() {}

  public static LongStream getSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("purgedb.seedCount", 8));
  }
}
