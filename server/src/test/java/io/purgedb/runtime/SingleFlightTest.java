package io.purgedb.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SingleFlightTest {
  private final SingleFlight<String, Integer> operations = new SingleFlight<>();
  private final List<CompletableFuture<Integer>> started = new ArrayList<>();

  @Test
  void requestSharesOnlyAnOperationThatStartedAfterIt() {
    long earlySequence = operations.getSequence();
    CompletableFuture<Integer> first = joinNow("a");
    CompletableFuture<Integer> early = operations.joinOperation("a", earlySequence, started::add);
    List<CompletableFuture<Integer>> late = List.of(joinNow("a"), joinNow("a"));
    assertThat(started).hasSize(1);

    started.getFirst().complete(1);
    assertThat(started).hasSize(2);
    started.getLast().complete(2);

    assertThat(List.of(first, early)).extracting(CompletableFuture::resultNow).containsOnly(1);
    assertThat(late).extracting(CompletableFuture::resultNow).containsOnly(2);
  }

  @Test
  void failureReachesNeitherOtherKeysNorTheNextOperation() {
    CompletableFuture<Integer> first = joinNow("a");
    CompletableFuture<Integer> next = joinNow("a");
    CompletableFuture<Integer> other = joinNow("b");

    started.getFirst().completeExceptionally(new IllegalStateException());

    assertThat(first).isCompletedExceptionally();
    assertThat(started).containsExactly(first, other, next);
    assertThat(List.of(other, next)).noneMatch(CompletableFuture::isDone);
  }

  private CompletableFuture<Integer> joinNow(String key) {
    return operations.joinOperation(key, operations.getSequence(), started::add);
  }
}
