package io.purgedb.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.index.analysis.Query;
import io.purgedb.index.search.SearchRequest;
import io.purgedb.runtime.scheduler.QueryTicket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The searches miss the page cache, so they queue for the permits of the worker. */
class QueryQueueTest {
  private static final int SEARCH_COUNT = 200;

  private final IndexFixture fixture = new IndexFixture(1, IndexFixture.createConfig(4, 0, 64));
  private final List<Integer> answeredIndexes = new ArrayList<>();

  @BeforeEach
  void createSegments() {
    IntStream.range(0, 20).forEach(index -> fixture.write("id" + index, "fever"));
    fixture.waitUntilIdle();
    fixture.await(fixture.startSearch("fever"));
    fixture.indexDisk.setCacheMissRate(1);
  }

  @Test
  void continuationPrecedesTheWaitingSearches() {
    IntStream.range(0, SEARCH_COUNT).forEach(index -> startSearch(index, QueryTicket.DEFAULT));

    fixture.await(startSearch(SEARCH_COUNT, new QueryTicket(true, () -> false, 0)));

    assertThat(answeredIndexes).hasSizeLessThan(SEARCH_COUNT / 4);
  }

  @Test
  void searchOfAnotherTenantPrecedesTheWaitingSearches() {
    IntStream.range(0, SEARCH_COUNT)
        .forEach(index -> startSearch(index, new QueryTicket(false, () -> false, 2)));

    fixture.await(startSearch(SEARCH_COUNT, new QueryTicket(false, () -> false, 3)));

    assertThat(answeredIndexes).hasSizeLessThan(SEARCH_COUNT / 4);
  }

  @Test
  void cancelledSearchesLeaveTheQueueUnread() {
    AtomicBoolean isCancelled = new AtomicBoolean();
    QueryTicket ticket = new QueryTicket(false, isCancelled::get, 0);
    IntStream.range(0, SEARCH_COUNT).forEach(index -> startSearch(index, ticket));
    CompletableFuture<?> last = startSearch(SEARCH_COUNT, QueryTicket.DEFAULT);
    fixture.scheduler.runUntil(() -> !answeredIndexes.isEmpty());

    isCancelled.set(true);
    fixture.await(last);

    assertThat(answeredIndexes).hasSizeLessThan(SEARCH_COUNT / 4).contains(SEARCH_COUNT);
  }

  private CompletableFuture<?> startSearch(int index, QueryTicket ticket) {
    SearchRequest request =
        SearchRequest.createInKeyOrder(IndexFixture.TEXT_INDEX, Query.parse("fever"), null, 10);
    return fixture
        .manager
        .getQueries()
        .search(List.of(fixture.copy), request, ticket)
        .thenRun(() -> answeredIndexes.add(index));
  }
}
