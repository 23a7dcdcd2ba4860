package io.purgedb.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.runtime.scheduler.WorkClass;
import org.junit.jupiter.api.Test;

class PeerStateTest {
  private static final long CALL_ID = 1L << 50;

  private final PeerState peer = new PeerState(1);

  @Test
  void refusesADuplicateAfterAMillionLaterCalls() {
    for (int index = 0; index < 1_000_000; index++) {
      assertThat(peer.admitRequest(WorkClass.READ, CALL_ID + index, false)).isTrue();
    }
    assertThat(peer.admitRequest(WorkClass.READ, CALL_ID, false)).isFalse();
  }

  @Test
  void admitsAProcessWhoseCallIdsStartABillionLower() {
    peer.admitRequest(WorkClass.READ, CALL_ID, false);
    assertThat(peer.admitRequest(WorkClass.READ, CALL_ID - (1L << 30), false)).isTrue();
  }

  @Test
  void admitsARequestThatOtherWorkClassesOvertook() {
    PeerState state = new PeerState(1);
    for (long callId = 2; callId < 1000; callId++) {
      state.admitRequest(WorkClass.READ, callId, false);
    }
    assertThat(state.admitRequest(WorkClass.CATCH_UP, 1, false)).isTrue();
    assertThat(state.admitRequest(WorkClass.CATCH_UP, 1, false)).isFalse();
  }
}
