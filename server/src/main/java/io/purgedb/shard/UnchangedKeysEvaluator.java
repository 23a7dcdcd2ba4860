package io.purgedb.shard;

import io.netty.buffer.ByteBuf;
import io.purgedb.model.DocumentCodec;
import io.purgedb.model.DocumentKey;
import io.purgedb.storage.ShardStore;
import io.purgedb.transport.Codec;
import io.purgedb.transport.MethodId;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Returns the requested keys whose documents still have the given digests, and loads none. */
public final class UnchangedKeysEvaluator
    implements ShardEvaluator<List<UnchangedKeysEvaluator.KeyDigest>, List<DocumentKey>> {
  /** {@code digest} is an earlier result of {@link ShardStore#getDigest(DocumentKey)}. */
  public record KeyDigest(DocumentKey key, long digest) {
    static KeyDigest read(ByteBuf buffer) {
      return new KeyDigest(DocumentCodec.readKey(buffer), buffer.readLong());
    }

    static void write(ByteBuf buffer, KeyDigest state) {
      DocumentCodec.writeKey(buffer, state.key);
      buffer.writeLong(state.digest);
    }
  }

  public static final ShardMethod<List<KeyDigest>, List<DocumentKey>> METHOD =
      ShardMethod.create(
          MethodId.FIND_UNCHANGED_KEYS,
          Codec.createForList(KeyDigest::write, KeyDigest::read),
          Codec.createForList(DocumentCodec::writeKey, DocumentCodec::readKey));

  @Override
  public CompletableFuture<List<DocumentKey>> evaluate(
      Evaluation evaluation, List<KeyDigest> states) {
    @Nullable ShardStore[] copies = new ShardStore[evaluation.getDatabase().getShardCount()];
    evaluation.getCopies().forEach(copy -> copies[copy.getShard().index()] = copy);
    List<DocumentKey> keys = new ArrayList<>();
    for (KeyDigest state : states) {
      ShardStore copy = copies[state.key.getShardIndex(copies.length)];
      if (copy != null
          && state.digest != ShardStore.UNKNOWN_DIGEST
          && state.digest == copy.getDigest(state.key)) {
        keys.add(state.key);
      }
    }
    return CompletableFuture.completedFuture(keys);
  }
}
