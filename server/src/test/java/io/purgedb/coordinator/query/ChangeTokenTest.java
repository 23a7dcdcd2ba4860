package io.purgedb.coordinator.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.InMemoryMetadataService;
import io.purgedb.model.DatabaseException;
import io.purgedb.shard.ChangeToken;
import io.purgedb.shard.ShardPosition;
import io.purgedb.storage.Sequences;
import java.nio.charset.StandardCharsets;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ChangeTokenTest {
  private final InMemoryMetadataService metadata = new InMemoryMetadataService(3);
  private final DatabaseInfo database = metadata.createDatabase("patients", 128);
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void roundTripsAfterEachIncrementalUpdate() {
    ChangeToken token = ChangeToken.createInitial(database);
    for (int step = 0; step < 1000; step++) {
      token.setPosition(random.nextInt(128), createRandomPosition());
      ChangeToken parsed = ChangeToken.parse(database, formatToken(token));
      for (int shard = 0; shard < 128; shard++) {
        assertThat(parsed.getPosition(shard).issuer()).isEqualTo(token.getPosition(shard).issuer());
        assertThat(parsed.getPosition(shard).sequences())
            .isEqualTo(token.getPosition(shard).sequences());
      }
    }
    assertThat(formatToken(token)).matches("[0-9]+-[A-Za-z0-9_-]+");
  }

  @Test
  void takesAtMostTenCharactersPerShardAtThreeMillionChangesEach() {
    ChangeToken token = ChangeToken.createInitial(database);
    for (int shard = 0; shard < 128; shard++) {
      long head = Sequences.getBase(1) + 3_000_000 + random.nextInt(10_000);
      token.setPosition(shard, new ShardPosition(1, new long[] {head - 3, head, head - 5}));
    }
    assertThat(formatToken(token)).hasSizeLessThan(128 * 10 + 20);
  }

  @Test
  void tokenOfAnotherDatabaseRestartsTheFeed() {
    ChangeToken token = ChangeToken.createInitial(database);
    token.setPosition(0, new ShardPosition(0, new long[] {7}));
    ChangeToken parsed =
        ChangeToken.parse(metadata.createDatabase("other", 128), formatToken(token));
    assertThat(parsed.copyPositions()).containsOnly(ShardPosition.INITIAL);
  }

  @Test
  void rejectsTruncatedExtendedAndForeignText() {
    ChangeToken token = ChangeToken.createInitial(database);
    token.setPosition(5, createRandomPosition());
    String text = formatToken(token);
    for (int length = 0; length < text.length(); length++) {
      assertRejected(text.substring(0, length));
    }
    assertRejected(text + "A");
    assertRejected("1" + text);
    assertRejected("12-g1AAAAB5eJzLYWBg");
    assertRejected("é-é");
  }

  @Test
  void changedCharacterYieldsAValidTokenOrStatus400() {
    ChangeToken token = ChangeToken.createInitial(database);
    for (int shard = 0; shard < 128; shard++) {
      token.setPosition(shard, createRandomPosition());
    }
    for (int step = 0; step < 3000; step++) {
      char[] characters = formatToken(token).toCharArray();
      characters[random.nextInt(characters.length)] = (char) random.nextInt(45, 123);
      try {
        for (ShardPosition position :
            ChangeToken.parse(database, new String(characters)).copyPositions()) {
          assertThat(position.getIssuerSequence()).isNotNegative();
        }
      } catch (DatabaseException exception) {
        assertThat(exception.getStatus()).isEqualTo(400);
      }
    }
  }

  @Test
  void peerPositionsAdvanceOnlyAtTheHead() {
    ShardPosition position = new ShardPosition(0, new long[] {10, 20, 30});
    assertThat(position.advanceTo(0, 15).sequences()).containsExactly(15, 20, 30);
    assertThat(position.advanceToHead(0, new long[] {8, 25, 28}).sequences())
        .containsExactly(8, 25, 30);
  }

  @Test
  void tokenOfTheOriginalRestartsTheFeedOfARestoredDatabaseWithTheSameId() {
    ChangeToken token = ChangeToken.createInitial(database);
    token.setPosition(0, new ShardPosition(0, new long[] {7}));
    DatabaseInfo restored = metadata.markRestored(database);
    assertThat(ChangeToken.parse(restored, formatToken(token)).copyPositions())
        .containsOnly(ShardPosition.INITIAL);
  }

  private void assertRejected(String text) {
    assertThatThrownBy(() -> ChangeToken.parse(database, text))
        .isInstanceOfSatisfying(
            DatabaseException.class, exception -> assertThat(exception.getStatus()).isEqualTo(400));
  }

  private ShardPosition createRandomPosition() {
    long[] sequences = new long[random.nextInt(1, 4)];
    for (int index = 0; index < sequences.length; index++) {
      int incarnation = random.nextInt(1 << random.nextInt(21));
      sequences[index] = Sequences.getBase(incarnation) + random.nextLong(1L << random.nextInt(44));
    }
    return new ShardPosition(random.nextInt(sequences.length), sequences);
  }

  private static String formatToken(ChangeToken token) {
    return new String(token.format(), StandardCharsets.US_ASCII);
  }
}
