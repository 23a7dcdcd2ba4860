package io.purgedb.simulator.scenario;

/** Runs the model on one cluster, with backup files. */
final class RandomRestoreTest extends RestoreModelTestBase {
  @SeededTest
  void everyLeafEndsAsTheModelPermits(long seed) {
    startCluster(seed, 2);
    runRandomSteps();
  }
}
