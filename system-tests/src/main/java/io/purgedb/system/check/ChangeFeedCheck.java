package io.purgedb.system.check;

import static java.util.stream.Collectors.groupingBy;

import io.purgedb.system.history.RecordedDocument;
import io.purgedb.system.history.RecordedExchange;
import io.purgedb.system.history.RecordedHistory;
import io.purgedb.system.history.RecordedRevision;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import tools.jackson.databind.JsonNode;

/**
 * When a client that follows its tokens reaches the head of the feed, it has seen every revision
 * that was saved before that request, or a descendant, unless a purge covers the revision.
 */
final class ChangeFeedCheck {
  private record Row(RecordedExchange page, List<RecordedRevision> leaves) {}

  private final Map<String, List<Row>> consumedRowsById = new HashMap<>();
  private final List<RecordedExchange> headPages = new ArrayList<>();

  private ChangeFeedCheck(List<RecordedExchange> pages) {
    for (int index = 0; index < pages.size(); index++) {
      RecordedExchange page = pages.get(index);
      String lastToken = page.response().required("last_seq").stringValue();
      String nextToken =
          index + 1 < pages.size() ? pages.get(index + 1).getParameter("since") : lastToken;
      boolean isFullyConsumed = nextToken.equals(lastToken);
      for (JsonNode row : page.response().required("results")) {
        consumedRowsById
            .computeIfAbsent(row.required("id").stringValue(), _ -> new ArrayList<>())
            .add(new Row(page, RecordedHistory.parseChangedLeaves(row)));
        if (!isFullyConsumed && row.required("seq").asString().equals(nextToken)) {
          break;
        }
      }
      if (isFullyConsumed && page.response().required("pending").longValue() == 0) {
        headPages.add(page);
      }
    }
  }

  static void checkFeeds(RecordedHistory history, Consumer<String> violations) {
    history.getExchanges().stream()
        .filter(exchange -> exchange.kind().isChangeFeed() && exchange.status() == 200)
        .collect(groupingBy(page -> Map.entry(page.clientIndex(), page.ids())))
        .values()
        .forEach(
            pages -> {
              ChangeFeedCheck feed = new ChangeFeedCheck(pages);
              RecordedExchange page = pages.getFirst();
              (page.namesPartition()
                      ? page.ids().stream().map(history::getDocument)
                      : history.getDocuments().stream())
                  .forEach(document -> feed.checkDocument(document, violations));
            });
  }

  private void checkDocument(RecordedDocument document, Consumer<String> violations) {
    document
        .getFirstSaves()
        .forEach(
            (revision, save) ->
                headPages.stream()
                    .filter(save::precedes)
                    .findFirst()
                    .filter(
                        head ->
                            !isDelivered(document, revision, head)
                                && !document.mayBePurged(revision, head))
                    .ifPresent(
                        head ->
                            violations.accept(
                                "%s: the feed of client %d reached its head in %s without %s of %s"
                                    .formatted(
                                        document.getId(),
                                        head.clientIndex(),
                                        head,
                                        revision,
                                        save))));
  }

  private boolean isDelivered(
      RecordedDocument document, RecordedRevision revision, RecordedExchange head) {
    return consumedRowsById.getOrDefault(document.getId(), List.of()).stream()
        .filter(row -> row.page().startMicros() <= head.startMicros())
        .flatMap(row -> row.leaves().stream())
        .anyMatch(leaf -> document.mayDescendFrom(leaf, revision));
  }
}
