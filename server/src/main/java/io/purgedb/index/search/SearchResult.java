package io.purgedb.index.search;

import io.purgedb.model.DocumentKey;
import java.util.List;

/**
 * The matches of a {@link SearchRequest} in the copies that share one index.
 *
 * @param updateSequences by shard index, the sequence through which the result reflects every
 *     change, or -1 for a shard that it does not cover
 * @param totalHitCount the number of matches, whatever the limit and the start position
 * @param isCountExact false if {@code totalHitCount} is a lower bound
 * @param weights those that ranked {@code hits}
 */
public record SearchResult(
    long[] updateSequences,
    long totalHitCount,
    boolean isCountExact,
    ScoreWeights.Statistics statistics,
    ScoreWeights weights,
    List<Hit> hits,
    FacetCounts facets) {

  /** A match, with the arguments of {@link ScoreWeights#computeScore}. */
  public record Hit(int shard, SortOrder.Position position, byte lengthCode, int[] frequencies) {
    public SortOrder.Position computePosition(ScoreWeights weights) {
      return new SortOrder.Position(
          weights.computeScore(lengthCode, frequencies), position.values(), position.documentKey());
    }
  }

  public boolean coversShard(int shard) {
    return shard < updateSequences.length && updateSequences[shard] >= 0;
  }

  public List<DocumentKey> listKeys() {
    return hits.stream().map(hit -> hit.position.documentKey()).toList();
  }
}
