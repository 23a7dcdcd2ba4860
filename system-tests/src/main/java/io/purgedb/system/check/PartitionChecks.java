package io.purgedb.system.check;

import io.purgedb.system.history.RecordedExchange;
import io.purgedb.system.history.RecordedHistory;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Neither the endpoint nor a user of one partition gets anything of another. */
final class PartitionChecks {
  /** Matches whatever shows that a document exists or existed. */
  private static final Pattern DOCUMENT_STATE =
      Pattern.compile("rev\":\"\\d+-|deleted|conflict|purged|erasure");

  private PartitionChecks() {}

  static void checkIsolation(RecordedHistory history, Consumer<String> violations) {
    for (RecordedExchange exchange : history.getExchanges()) {
      if (exchange.status() < 500 && !isIsolated(exchange)) {
        violations.accept(
            "%s %s in %s has the response %s"
                .formatted(exchange.method(), exchange.path(), exchange, exchange.response()));
      }
    }
  }

  private static boolean isIsolated(RecordedExchange exchange) {
    return switch (exchange.kind()) {
      case FOREIGN_PATH -> exchange.status() == 403 && !showsDocumentState(exchange);
      case FOREIGN_ID -> !showsDocumentState(exchange);
      default ->
          !exchange.namesPartition()
              || Stream.of("id", "_id")
                  .flatMap(name -> exchange.response().findValuesAsString(name).stream())
                  .allMatch(exchange.ids()::contains);
    };
  }

  private static boolean showsDocumentState(RecordedExchange exchange) {
    return DOCUMENT_STATE.matcher(exchange.response().toString()).find();
  }
}
