package io.purgedb.replication.copy;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.model.DocumentKey;
import io.purgedb.model.ShardId;
import io.purgedb.testing.KnownBugs;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

final class PurgeTimesTest {
  private static final long SECOND_NANOS = 1_000_000_000;
  private static final ShardId SHARD = new ShardId(1, 0);

  private final AtomicLong clock = new AtomicLong();
  private final PurgeTimes times = new PurgeTimes(clock::get);
  private final Random random = new Random(1);

  @Test
  void otherPurgesDoNotChangeTheAgeOfAPurge() {
    DocumentKey key = new DocumentKey(0, random.nextLong());
    clock.addAndGet(SECOND_NANOS);
    times.recordPurge(SHARD, key);
    clock.addAndGet(SECOND_NANOS);

    recordOtherPurges(300_000);
    assertThat(times.computeMinAgeNanos(SHARD, key)).isEqualTo(SECOND_NANOS);

    recordOtherPurges(700_000);
    long ageNanos = times.computeMinAgeNanos(SHARD, key);
    assertThat(ageNanos).isBetween(0L, SECOND_NANOS);
    KnownBugs.expectFailure("N314", () -> assertThat(ageNanos).isEqualTo(SECOND_NANOS));
  }

  private void recordOtherPurges(int count) {
    random.longs(count).forEach(low -> times.recordPurge(SHARD, new DocumentKey(0, low)));
  }
}
