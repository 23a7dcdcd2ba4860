package io.purgedb.transport;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PeerStateTest {
  private static final long CALL_ID = 1L << 50;

  private final PeerState peer = new PeerState(1, 0);

  @Test
  void refusesADuplicateAfterAMillionLaterCalls() {
    for (int index = 0; index < 1_000_000; index++) {
      assertThat(peer.admitRequest(CALL_ID + index)).isTrue();
    }
    assertThat(peer.admitRequest(CALL_ID)).isFalse();
  }

  @Test
  void admitsAProcessWhoseCallIdsStartABillionLower() {
    peer.admitRequest(CALL_ID);
    assertThat(peer.admitRequest(CALL_ID - (1L << 30))).isTrue();
  }
}
