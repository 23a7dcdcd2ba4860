package io.purgedb.coordinator.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.admin.AdminService;
import io.purgedb.admin.ClusterStatus;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ShortRecoveryTest {
  @Test
  void statusReportsARecoveryThatNoSampleObserves() {
    QueryCluster cluster = new QueryCluster(3, 1);
    cluster.getNode(2).process().crash();
    cluster.startNode(2, cluster.createFileSystem());
    cluster.scheduler.runFor(Duration.ofSeconds(5));
    AdminService admin = cluster.createAdminService(2);

    ClusterStatus status = cluster.await(admin.collectReport(ClusterStatus::create));

    assertThat(status.convergence().lastDurationSeconds()).isNotNull();
  }
}
