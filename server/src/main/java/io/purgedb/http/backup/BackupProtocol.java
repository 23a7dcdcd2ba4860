package io.purgedb.http.backup;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.purgedb.cluster.PropertyTransfer;
import io.purgedb.migration.suppression.LegacyRestoreFilter;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentCodec;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Encoding;
import io.purgedb.shard.StateScan;
import io.purgedb.transport.Codec;
import java.time.DateTimeException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * The binary bodies of {@link BackupRoutes}. Backup files hold them too, so they must not change.
 */
public final class BackupProtocol {
  /**
   * A database at the start of a scan.
   *
   * @param time by the clock of the node, in seconds
   * @param properties the settings that a restore applies, as JSON values by name
   */
  public record Header(
      long databaseId,
      String name,
      Instant time,
      byte[] hashKey,
      int shardCount,
      int revsLimit,
      Map<String, String> properties) {
    private static final String NUMBER_PROPERTY = "_backup_number";
    private static final String LEAF_MARKERS_PROPERTY = "_leaf_markers";
    private static final String HELD_LEAVES_PROPERTY = "_held_leaves";

    /** Returns whether every node can scan {@link StateScan.Scope#LEAF_MARKERS}. */
    public boolean supportsLeafMarkers() {
      return properties.containsKey(LEAF_MARKERS_PROPERTY);
    }

    /** Returns whether rules may have {@link io.purgedb.model.HeldLeaf held leaves}. */
    public boolean supportsHeldLeaves() {
      return properties.containsKey(HELD_LEAVES_PROPERTY);
    }

    Header withHeldLeafSupport(boolean isSupported) {
      return isSupported ? withProperty(HELD_LEAVES_PROPERTY, "true") : this;
    }

    Header withLeafMarkerSupport() {
      return withProperty(LEAF_MARKERS_PROPERTY, "true");
    }

    /** Returns the number that orders the backup among the erasure orders of 0.3.0 and 0.4.0. */
    public int getBackupNumber() {
      String number = properties.get(NUMBER_PROPERTY);
      return number == null
          ? LegacyRestoreFilter.computeMissingNumber(time)
          : Integer.parseInt(number);
    }

    public Header withBackupNumber(int number) {
      return withProperty(NUMBER_PROPERTY, Integer.toString(number));
    }

    /**
     * Returns this header after {@link PropertyTransfer#NEWER_FILE} from {@code other}, and with
     * the larger shard count.
     */
    public Header withRestrictionsOf(Header other) {
      return new Header(
          databaseId,
          name,
          time,
          hashKey,
          Math.max(shardCount, other.shardCount),
          revsLimit,
          PropertyTransfer.NEWER_FILE.mergeProperties(properties, other.properties));
    }

    public Header withProperty(String key, String value) {
      Map<String, String> merged = new TreeMap<>(properties);
      merged.put(key, value);
      return new Header(databaseId, name, time, hashKey, shardCount, revsLimit, merged);
    }
  }

  /** Documents of a backup, and those of their ids that {@code --keep} lists. */
  public record Upload(List<Document> documents, Set<String> keepIds) {}

  public record Chunk(DocumentKey owner, byte[] bytes) {}

  public record ChunkAddress(DocumentKey owner, long chunkId) {}

  public static final Codec<Header> HEADER =
      new Codec<>(
          (buffer, header) -> {
            Encoding.writeString(buffer.writeLong(header.databaseId()), header.name());
            Encoding.writeBytes(buffer.writeLong(header.time().getEpochSecond()), header.hashKey());
            buffer.writeInt(header.shardCount()).writeInt(header.revsLimit());
            Encoding.writeStringMap(buffer, header.properties());
          },
          buffer ->
              new Header(
                  buffer.readLong(),
                  Encoding.readString(buffer),
                  Instant.ofEpochSecond(buffer.readLong()),
                  Encoding.readBytes(buffer),
                  buffer.readInt(),
                  buffer.readInt(),
                  Encoding.readStringMap(buffer)));

  public static final Codec<Document> DOCUMENT =
      new Codec<>(DocumentCodec::writeKeyedDocument, DocumentCodec::readKeyedDocument);

  public static final Codec<Chunk> CHUNK =
      new Codec<>(
          (buffer, chunk) -> {
            DocumentCodec.writeKey(buffer, chunk.owner());
            Encoding.writeBytes(buffer, chunk.bytes());
          },
          buffer -> new Chunk(DocumentCodec.readKey(buffer), Encoding.readBytes(buffer)));

  public static final Codec<ChunkAddress> CHUNK_ADDRESS =
      new Codec<>(
          (buffer, address) -> {
            DocumentCodec.writeKey(buffer, address.owner());
            buffer.writeLong(address.chunkId());
          },
          buffer -> new ChunkAddress(DocumentCodec.readKey(buffer), buffer.readLong()));

  public static final Codec<Upload> UPLOAD =
      new Codec<>(
          (buffer, upload) -> {
            StateScan.DOCUMENTS.writer().accept(buffer, upload.documents());
            Encoding.writeList(buffer, upload.keepIds(), Encoding::writeString);
          },
          buffer ->
              new Upload(
                  StateScan.DOCUMENTS.reader().apply(buffer),
                  Set.copyOf(Encoding.readList(buffer, Encoding::readString))));

  public static final Codec<long[]> CHUNK_IDS =
      new Codec<>(Encoding::writeLongs, Encoding::readLongs);

  /** One document with its histories may be as large as a message between nodes. */
  public static final int MAX_BODY_BYTES = 1 << 30;

  private BackupProtocol() {}

  public static <T> byte[] encodeBody(Codec<T> codec, T value) {
    ByteBuf buffer = Unpooled.buffer();
    codec.writer().accept(buffer, value);
    return ByteBufUtil.getBytes(buffer);
  }

  /** Throws a {@link DatabaseException} with status 400 if {@code bytes} is malformed. */
  public static <T> T decodeBody(Codec<T> codec, byte[] bytes) {
    try {
      return codec.reader().apply(Unpooled.wrappedBuffer(bytes));
    } catch (IndexOutOfBoundsException | IllegalArgumentException | DateTimeException malformed) {
      throw DatabaseException.createBadRequest("The binary body is malformed.");
    }
  }
}
