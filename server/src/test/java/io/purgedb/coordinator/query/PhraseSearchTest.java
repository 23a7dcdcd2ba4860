package io.purgedb.coordinator.query;

import static io.purgedb.coordinator.query.QueryCluster.createIds;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.shard.SearchHits;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class PhraseSearchTest {
  private final QueryCluster cluster = new QueryCluster(5, 16);

  @Test
  void phraseHasExactCountAndHitsAmongDocumentsWithTheSameWords() {
    cluster.write("_design/search", "{\"nouveau\":{\"text\":{\"fields\":[\"note\"]}}}");
    List<String> ids = new ArrayList<>(createIds("march", 300));
    cluster.write(ids, "{\"note\":\"born 2001-03-04\"}");
    cluster.write(createIds("april", 400), "{\"note\":\"born 2001-04-03\"}");
    cluster.write(createIds("split", 50), "{\"note\":[\"2001-03\",\"04\"]}");
    cluster.write("large", "{\"note\":\"" + "04 03 2001 ".repeat(30_000) + "04-03\"}");
    ids.sort(Comparator.comparing(id -> cluster.getDatabase().computeKey(id.getBytes(UTF_8))));
    for (int limit : List.of(0, 10, 1000)) {
      SearchHits result = cluster.await(startSearch(1, "note:2001-03-04", limit));
      assertThat(result.totalCount()).isEqualTo(300);
      assertThat(result.hits().stream().map(hit -> new String(hit.id(), UTF_8)).toList())
          .isEqualTo(ids.subList(0, Math.min(limit, 300)));
    }
    assertThat(cluster.await(startSearch(2, "\"2001 04 03\"", 5)).totalCount()).isEqualTo(401);
    assertThat(cluster.await(startSearch(3, "NOT 2001-03-04", 5)).totalCount()).isEqualTo(451);
    assertThat(cluster.await(startSearch(4, "born OR 2001-03", 5)).totalCount()).isEqualTo(750);
  }

  private CompletableFuture<SearchHits> startSearch(int nodeId, String text, int limit) {
    return cluster
        .getQueries(nodeId)
        .search(cluster.getDatabase(), "_design/search", "text", text, limit, null);
  }
}
