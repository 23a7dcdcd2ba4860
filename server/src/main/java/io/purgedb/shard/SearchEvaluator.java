package io.purgedb.shard;

import io.netty.buffer.ByteBuf;
import io.purgedb.cluster.IndexDefinition;
import io.purgedb.index.IndexManager;
import io.purgedb.index.analysis.PartitionTerms;
import io.purgedb.index.analysis.Query;
import io.purgedb.index.search.SearchRequest;
import io.purgedb.index.search.SearchResult;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentCodec;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Encoding;
import io.purgedb.model.Partition;
import io.purgedb.runtime.Futures;
import io.purgedb.shard.DocumentLoader.Target;
import io.purgedb.shard.SearchHits.Hit;
import io.purgedb.storage.ShardStore;
import io.purgedb.transport.Codec;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Counts the matches of a text query in each shard, and loads the hits that are asked for. */
public final class SearchEvaluator
    implements ShardEvaluator<SearchEvaluator.Parameters, List<SearchEvaluator.ShardHits>> {
  /**
   * A query for one index.
   *
   * @param parsedQuery saves the local node from parsing {@code text} again; it is not sent
   * @param afterKey only matches above it are hits, but all are counted
   * @param hitLimits by shard index, the number of hits to load; a missing element is 0
   * @param speculationLimit the lowest shards that are expected to hold this many of the database's
   *     matches load as many hits as the first shard that can have hits
   * @param searchId names a search with a phrase in {@link SearchCancellations}; otherwise 0
   */
  public record Parameters(
      long indexId,
      String text,
      @Nullable Partition partition,
      @Nullable Query parsedQuery,
      @Nullable DocumentKey afterKey,
      int[] hitLimits,
      int speculationLimit,
      long searchId) {
    /** {@code matchCount} is that of {@code searchedCount} of the {@code shardCount} shards. */
    int getHitLimit(int shard, long matchCount, int searchedCount, int shardCount) {
      int firstShard = getFirstShard(afterKey, shardCount);
      boolean isSpeculated =
          shard > firstShard
              && (shard - firstShard) * matchCount
                  < shardCount * Math.ceilDiv((long) speculationLimit * searchedCount, shardCount);
      int index = isSpeculated ? firstShard : shard;
      return index < hitLimits.length ? hitLimits[index] : 0;
    }

    static Parameters read(ByteBuf buffer) {
      long indexId = Encoding.readVarLong(buffer);
      String text = Encoding.readString(buffer);
      Partition partition =
          buffer.readBoolean() ? new Partition(Encoding.readString(buffer)) : null;
      DocumentKey afterKey = buffer.readBoolean() ? DocumentCodec.readKey(buffer) : null;
      int[] hitLimits = new int[Encoding.readVarInt(buffer)];
      for (int shard = 0; shard < hitLimits.length; shard++) {
        hitLimits[shard] = Encoding.readVarInt(buffer);
      }
      return new Parameters(
          indexId,
          text,
          partition,
          null,
          afterKey,
          hitLimits,
          Encoding.readVarInt(buffer),
          Encoding.readVarLong(buffer));
    }

    static void write(ByteBuf buffer, Parameters parameters) {
      Encoding.writeVarLong(buffer, parameters.indexId);
      Encoding.writeString(buffer, parameters.text);
      buffer.writeBoolean(parameters.partition != null);
      if (parameters.partition != null) {
        Encoding.writeString(buffer, parameters.partition.name());
      }
      buffer.writeBoolean(parameters.afterKey != null);
      if (parameters.afterKey != null) {
        DocumentCodec.writeKey(buffer, parameters.afterKey);
      }
      Encoding.writeVarLong(buffer, parameters.hitLimits.length);
      for (int hitLimit : parameters.hitLimits) {
        Encoding.writeVarLong(buffer, hitLimit);
      }
      Encoding.writeVarLong(buffer, parameters.speculationLimit);
      Encoding.writeVarLong(buffer, parameters.searchId);
    }
  }

  /**
   * The first {@code hits} of a shard with matches. A shard without matches is left out.
   *
   * @param eligibleCount the matches above the start key; in that key's shard, at most the hit
   *     limit
   */
  public record ShardHits(int shard, long totalCount, long eligibleCount, List<Hit> hits) {
    static ShardHits read(ByteBuf buffer) {
      return new ShardHits(
          Encoding.readVarInt(buffer),
          Encoding.readVarLong(buffer),
          Encoding.readVarLong(buffer),
          Encoding.readList(
              buffer,
              input -> new Hit(Encoding.readBytes(input), DocumentCodec.readRevision(input))));
    }

    static void write(ByteBuf buffer, ShardHits result) {
      Encoding.writeVarLong(buffer, result.shard);
      Encoding.writeVarLong(buffer, result.totalCount);
      Encoding.writeVarLong(buffer, result.eligibleCount);
      Encoding.writeList(
          buffer,
          result.hits,
          (output, hit) -> {
            Encoding.writeBytes(output, hit.id());
            DocumentCodec.writeRevision(output, hit.revision());
          });
    }
  }

  /** Another copy must first index what it has deferred, so a search is hedged late. */
  public static final ShardMethod<Parameters, List<ShardHits>> METHOD =
      ShardMethod.create(
              36,
              new Codec<>(Parameters::write, Parameters::read),
              Codec.createForList(ShardHits::write, ShardHits::read))
          .withHedgeDelayNanos(TimeUnit.SECONDS.toNanos(3));

  /**
   * A phrase of common words is slow on every copy, so an early hedge would only repeat its work.
   */
  public static final ShardMethod<Parameters, List<ShardHits>> PHRASE_METHOD =
      METHOD.withHedgeDelayNanos(TimeUnit.SECONDS.toNanos(20));

  private final IndexManager indexes;
  private final SearchCancellations cancellations;

  public SearchEvaluator(IndexManager indexes, SearchCancellations cancellations) {
    this.cancellations = cancellations;
    this.indexes = indexes;
  }

  public static int getFirstShard(@Nullable DocumentKey afterKey, int shardCount) {
    return afterKey == null ? 0 : afterKey.getShardIndex(shardCount);
  }

  @Override
  public CompletableFuture<List<ShardHits>> evaluate(Evaluation evaluation, Parameters parameters) {
    for (IndexDefinition index : evaluation.getDatabase().indexes()) {
      if (index.id() == parameters.indexId()) {
        Query parsedQuery = parameters.parsedQuery();
        int shardCount = evaluation.getDatabase().getShardCount();
        Search search =
            new Search(
                index,
                parsedQuery != null
                    ? parsedQuery
                    : PartitionTerms.restrictQuery(
                        Query.parse(parameters.text()), parameters.partition()),
                parameters,
                shardCount);
        SearchRequest request =
            new SearchRequest(
                index.id(),
                search.query,
                parameters.afterKey(),
                (shard, matchCount) ->
                    parameters.getHitLimit(
                        shard, matchCount, evaluation.getCopies().size(), shardCount),
                () -> cancellations.isCancelled(parameters.searchId()));
        return indexes
            .search(evaluation.getCopies(), request)
            .thenCompose(results -> search.loadHits(evaluation, results));
      }
    }
    throw DatabaseException.createUnavailable("This node does not know the index.");
  }

  @Override
  public boolean requiresSavedState(Parameters parameters) {
    return true;
  }

  /** An index holds synced changes only, so only the hits that a search loads need a sync. */
  @Override
  public boolean awaitsSync() {
    return true;
  }

  private static final class Search {
    private final IndexDefinition index;
    private final Query query;
    private final Parameters parameters;
    private final int shardCount;

    Search(IndexDefinition index, Query query, Parameters parameters, int shardCount) {
      this.parameters = parameters;
      this.shardCount = shardCount;
      this.index = index;
      this.query = query;
    }

    CompletableFuture<List<ShardHits>> loadHits(
        Evaluation evaluation, List<@Nullable SearchResult> results) {
      List<ShardHits> shardHits = new ArrayList<>();
      List<Target> targets = new ArrayList<>();
      List<HitLoad> loads = new ArrayList<>();
      ArrayDeque<HitLoad> loadsByTarget = new ArrayDeque<>();
      for (int position = 0; position < results.size(); position++) {
        ShardStore copy = evaluation.getCopies().get(position);
        SearchResult result = results.get(position);
        if (result == null) {
          evaluation.declineCopy(copy);
        } else if (!result.keys().isEmpty()) {
          loads.add(new HitLoad(copy, result));
          for (DocumentKey key : result.keys()) {
            targets.add(new Target(copy, key));
            loadsByTarget.add(loads.getLast());
          }
        } else if (result.totalHitCount() > 0) {
          shardHits.add(createShardHits(copy, result, List.of()));
        }
      }
      if (loads.isEmpty()) {
        return CompletableFuture.completedFuture(shardHits);
      }
      return evaluation
          .getLoader()
          .visitDocuments(targets, null, document -> loadsByTarget.remove().visitDocument(document))
          .thenCompose(
              _ -> {
                List<CompletableFuture<Void>> syncs = new ArrayList<>();
                for (HitLoad load : loads) {
                  shardHits.add(createShardHits(load.copy, load.result, load.hits));
                  if (load.hasChanged) {
                    syncs.add(load.copy.awaitSync());
                  }
                }
                return Futures.awaitAll(syncs);
              })
          .thenApply(_ -> shardHits);
    }

    /** The hits of one shard that have been loaded. */
    private final class HitLoad {
      final ShardStore copy;
      final SearchResult result;
      final List<Hit> hits = new ArrayList<>();
      boolean hasChanged;

      HitLoad(ShardStore copy, SearchResult result) {
        this.copy = copy;
        this.result = result;
      }

      /** Leaves out, and does not count, a document that has stopped matching since the search. */
      boolean visitDocument(Document document) {
        int ordinal = copy.findOrdinal(document.key());
        boolean isChanged =
            ordinal < 0 || copy.getUpdateSequence(ordinal) > result.updateSequence();
        hasChanged |= isChanged;
        if (DocumentLoader.isLive(document)
            && (!isChanged || IndexManager.matches(index, query, document))) {
          hits.add(new Hit(document.id(), document.leaves().getFirst().revision()));
        }
        return true;
      }
    }

    private ShardHits createShardHits(ShardStore copy, SearchResult result, List<Hit> hits) {
      int shard = copy.getShard().index();
      int keyCount = result.keys().size();
      long totalCount = result.totalHitCount() - (keyCount - hits.size());
      int firstShard = getFirstShard(parameters.afterKey(), shardCount);
      if (parameters.afterKey() == null || shard > firstShard) {
        return new ShardHits(shard, totalCount, totalCount, hits);
      }
      // If the limit ended the search, another round must replace a hit that was left out.
      boolean isExhausted = keyCount < parameters.getHitLimit(shard, totalCount, 1, shardCount);
      return new ShardHits(shard, totalCount, isExhausted ? hits.size() : keyCount, hits);
    }
  }
}
