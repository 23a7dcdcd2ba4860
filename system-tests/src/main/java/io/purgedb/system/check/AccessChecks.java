package io.purgedb.system.check;

import static java.util.stream.Collectors.groupingBy;

import io.purgedb.system.history.RecordedExchange;
import io.purgedb.system.history.RecordedExchange.Kind;
import io.purgedb.system.history.RecordedExchange.Outcome;
import io.purgedb.system.history.RecordedHistory;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** A user that lost its right gets no data, and a node that lost its membership gives none. */
final class AccessChecks {
  private AccessChecks() {}

  /** Each user has one saved grant, which precedes its revocations. */
  static void checkRevocations(RecordedHistory history, Consumer<String> violations) {
    Map<List<String>, List<RecordedExchange>> revocationsByUser =
        history.listExchanges(Kind.REVOKE).stream()
            .filter(revocation -> revocation.getOutcome() == Outcome.SAVED)
            .collect(groupingBy(RecordedExchange::ids));
    for (RecordedExchange read : history.listExchanges(Kind.USER_READ)) {
      for (RecordedExchange revocation : revocationsByUser.getOrDefault(read.ids(), List.of())) {
        if (read.status() == 200 && revocation.precedes(read)) {
          violations.accept(
              "%s admits %s after %s %s in %s"
                  .formatted(read, read.ids(), revocation.method(), revocation.path(), revocation));
        }
      }
    }
  }

  /** A fenced node has no quorum, so it gives no verdict on a document while it keeps its disk. */
  static void checkFencedNodes(RecordedHistory history, Consumer<String> violations) {
    List<RecordedExchange> wipes = history.listExchanges(Kind.DISK_WIPE);
    for (RecordedExchange fence : history.listExchanges(Kind.NODE_FENCE)) {
      List<RecordedExchange> laterWipes =
          wipes.stream()
              .filter(wipe -> wipe.url().equals(fence.url()) && fence.precedes(wipe))
              .toList();
      history.getExchanges().stream()
          .filter(
              exchange ->
                  exchange.url().equals(fence.url())
                      && exchange.kind().needsQuorum()
                      && exchange.status() < 500
                      && fence.precedes(exchange)
                      && laterWipes.stream().allMatch(exchange::precedes))
          .forEach(exchange -> violations.accept(exchange + " follows " + fence));
    }
  }
}
