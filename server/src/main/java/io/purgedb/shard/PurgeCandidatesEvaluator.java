package io.purgedb.shard;

import io.purgedb.model.DocumentCodec;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.ShardId;
import io.purgedb.storage.ShardStore;
import io.purgedb.transport.Codec;
import io.purgedb.transport.MethodId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Returns the keys that may have purged revisions, without loading a document. */
public final class PurgeCandidatesEvaluator
    implements ShardEvaluator<List<DocumentKey>, List<DocumentKey>> {
  private static final Codec<List<DocumentKey>> KEYS_CODEC =
      Codec.createForList(DocumentCodec::writeKey, DocumentCodec::readKey);

  public static final ShardMethod<List<DocumentKey>, List<DocumentKey>> METHOD =
      ShardMethod.create(MethodId.FIND_PURGE_CANDIDATES, KEYS_CODEC, KEYS_CODEC);

  @Override
  public CompletableFuture<List<DocumentKey>> evaluate(
      Evaluation evaluation, List<DocumentKey> keys) {
    Map<ShardId, List<DocumentKey>> keysByShard =
        keys.stream().collect(Collectors.groupingBy(evaluation.getDatabase()::getShard));
    List<DocumentKey> candidates = new ArrayList<>();
    return evaluation
        .visitCopies(
            copy -> {
              for (DocumentKey key : keysByShard.getOrDefault(copy.getShard(), List.of())) {
                // A key without an ordinal may be in a registry file.
                int ordinal = copy.findOrdinal(key);
                if (ordinal < 0 || (copy.getFlags(ordinal) & ShardStore.HAS_COVERS) != 0) {
                  candidates.add(key);
                }
              }
            })
        .thenApply(_ -> candidates);
  }
}
