package io.purgedb.system.harness;

import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * One three-node cluster for a test class. Each test starts with all nodes serving and a new
 * database. After a failure, the cluster's directory remains, with the logs of its nodes.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
public abstract class ThreeNodeTestBase {
  protected TestCluster cluster;
  protected TestDatabase database;

  @BeforeAll
  void startCluster(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) {
    cluster = TestCluster.startCluster(directory, 3);
  }

  @BeforeEach
  void createDatabase() {
    cluster.restoreNodes();
    database = TestDatabase.createDatabase(cluster);
  }

  @AfterAll
  void stopCluster() {
    if (cluster != null) {
      cluster.close();
    }
  }
}
