package io.purgedb.shard;

import io.purgedb.model.Document;
import io.purgedb.model.DocumentCodec;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Encoding;
import io.purgedb.shard.DocumentLoader.Target;
import io.purgedb.storage.ShardStore;
import io.purgedb.transport.Codec;
import io.purgedb.transport.MethodId;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Returns the documents of a prefix of the requested keys; an unknown key has no leaves. */
public final class FetchEvaluator
    implements ShardEvaluator<FetchEvaluator.Parameters, List<Document>> {
  /** {@code rowIndexes} has the position of each key among those of all messages of the batch. */
  public record Parameters(
      List<DocumentKey> keys, List<Integer> rowIndexes, boolean includesBodies) {}

  /**
   * A document that exceeds its worker's share is sent only if as many of its size as precede it
   * fit in this size. Otherwise every worker could add one document of any size to a batch.
   */
  private static final int MAX_PRECEDING_BYTES = 2 << 20;

  public static final ShardMethod<Parameters, List<Document>> METHOD =
      ShardMethod.create(
          MethodId.FETCH_DOCUMENTS,
          new Codec<>(
              (buffer, parameters) -> {
                Encoding.writeList(buffer, parameters.keys(), DocumentCodec::writeKey);
                Encoding.writeList(buffer, parameters.rowIndexes(), Encoding::writeVarLong);
                buffer.writeBoolean(parameters.includesBodies());
              },
              buffer ->
                  new Parameters(
                      Encoding.readList(buffer, DocumentCodec::readKey),
                      Encoding.readList(buffer, Encoding::readVarInt),
                      buffer.readBoolean())),
          Codec.createForList(DocumentCodec::writeKeyedDocument, DocumentCodec::readKeyedDocument));

  @Override
  public boolean requiresSavedState(Parameters parameters) {
    return true;
  }

  @Override
  public boolean readsKey(Parameters parameters, DocumentKey key) {
    return parameters.keys().contains(key);
  }

  @Override
  public CompletableFuture<List<Document>> evaluate(Evaluation evaluation, Parameters parameters) {
    List<ShardStore> copies = evaluation.getCopies();
    Int2ObjectMap<ShardStore> copiesByShard = new Int2ObjectOpenHashMap<>(copies.size());
    copies.forEach(copy -> copiesByShard.put(copy.getShard().index(), copy));
    List<Target> targets = new ArrayList<>(parameters.keys().size());
    for (int index = 0; index < parameters.keys().size(); index++) {
      DocumentKey key = parameters.keys().get(index);
      ShardStore copy =
          copiesByShard.get(key.getShardIndex(evaluation.getDatabase().getShardCount()));
      if (copy != null) {
        long sizeBytes = parameters.includesBodies() ? copy.getRecordSizeBytes(key) : 0;
        if (sizeBytes > evaluation.getLoader().getMaxResponseBytes()
            && sizeBytes * parameters.rowIndexes().get(index) > MAX_PRECEDING_BYTES) {
          break;
        }
        targets.add(new Target(copy, key));
      }
    }
    return evaluation
        .getLoader()
        .mapPrefix(
            targets,
            null,
            document -> DocumentLoader.project(document, parameters.includesBodies()));
  }
}
