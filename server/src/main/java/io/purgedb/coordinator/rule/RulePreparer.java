package io.purgedb.coordinator.rule;

import io.purgedb.model.DatabaseException;
import io.purgedb.model.RuleId;
import io.purgedb.model.ShardId;
import io.purgedb.rule.Rule;
import io.purgedb.rule.RuleTarget;
import io.purgedb.shard.RuleScan;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Runs Scan and Prepare of a batch of selector orders on one shard. After status 503 the caller
 * starts again with {@link #scanShard}.
 */
public interface RulePreparer {
  /** The error name of a failure of a selector that does not test the elements of an array. */
  String ARRAY_PATH_ERROR = RuleScan.ARRAY_PATH_ERROR;

  /** A rule in the phase BLOCKED. Its result has at most {@code maxMatchCount + 1} matches. */
  record Candidate(Rule rule, int maxMatchCount) {}

  /**
   * A target and its document id, which is for digests and must not be stored.
   *
   * @param unheldVersion a version of the legal holds that do not cover the target; negative if one
   *     does
   */
  record Match(RuleTarget target, String id, long unheldVersion) {
    /**
     * Defers the target unless it was tested against legal holds of at least {@code holdVersion}.
     */
    public Match deferIfPossiblyHeld(long holdVersion) {
      return unheldVersion < holdVersion
          ? new Match(target.toDeferredTarget(), id, unheldVersion)
          : this;
    }
  }

  /**
   * The matches of all candidates, and the reason for each one that could not be evaluated.
   *
   * @param matchCounts has every candidate. Above {@code maxMatchCount} the candidate's matches are
   *     incomplete, and only {@link #countMatches} returns the exact number
   */
  record Result(
      List<Match> matches,
      Map<RuleId, Long> matchCounts,
      Map<RuleId, DatabaseException> failures) {}

  /** A finished scan of one copy. */
  interface Scan {
    /** Returns the matches at the time of the scan, which are not final. */
    Result getResult();

    /**
     * Blocks the candidates {@code ruleIds} on the scanned copy and on one peer, and returns every
     * document with a violating leaf that is saved or may yet be saved.
     */
    CompletableFuture<Result> prepareRules(List<RuleId> ruleIds);
  }

  /** Tests every leaf of one copy of {@code shard}, without any effect. */
  CompletableFuture<Scan> scanShard(ShardId shard, List<Candidate> candidates);

  /** Counts all matches among the saved leaves of {@code shard}, for a dry run. */
  CompletableFuture<Result> countMatches(ShardId shard, List<Candidate> candidates);
}
