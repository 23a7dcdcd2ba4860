package io.purgedb.repository;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentCodec;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Encoding;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The content of one shard in all backups. The binary form is the components in order, as {@link
 * Encoding} defines them.
 *
 * @param versions in the order of their packs
 * @param registry the latest covers of each key, and the hidden documents
 */
public record KeyTable(List<Version> versions, List<Document> registry) {
  /** A block in a pack. */
  record Extent(long packId, int offset, int length) {}

  /**
   * The state of a document in the backups from {@code firstBackup} to before {@code endBackup}.
   *
   * @param extents the state, and then the chunks of its attachments
   */
  record Version(
      DocumentKey documentKey, int firstBackup, int endBackup, byte[] key, List<Extent> extents) {
    static final int NO_END = Integer.MAX_VALUE;

    boolean isCurrent() {
      return endBackup == NO_END;
    }

    boolean isInBackup(int number) {
      return firstBackup <= number && number < endBackup;
    }

    Version withEnd(int number) {
      return new Version(documentKey, firstBackup, number, key, extents);
    }
  }

  public Set<String> collectPackNames() {
    return versions.stream()
        .flatMap(version -> version.extents().stream())
        .map(Extent::packId)
        .distinct()
        .map(Packs::formatName)
        .collect(Collectors.toSet());
  }

  static KeyTable decodeTable(byte[] bytes) {
    ByteBuf buffer = Unpooled.wrappedBuffer(bytes);
    return new KeyTable(
        Encoding.readList(buffer, KeyTable::readVersion),
        Encoding.readList(buffer, DocumentCodec::readKeyedDocument));
  }

  byte[] encodeTable() {
    ByteBuf buffer = Unpooled.buffer();
    Encoding.writeList(buffer, versions, KeyTable::writeVersion);
    Encoding.writeList(buffer, registry, DocumentCodec::writeKeyedDocument);
    return ByteBufUtil.getBytes(buffer);
  }

  private static void writeVersion(ByteBuf buffer, Version version) {
    DocumentCodec.writeKey(buffer, version.documentKey());
    buffer.writeInt(version.firstBackup()).writeInt(version.endBackup());
    Encoding.writeBytes(buffer, version.key());
    Encoding.writeList(
        buffer,
        version.extents(),
        (_, extent) ->
            buffer.writeLong(extent.packId()).writeInt(extent.offset()).writeInt(extent.length()));
  }

  private static Version readVersion(ByteBuf buffer) {
    return new Version(
        DocumentCodec.readKey(buffer),
        buffer.readInt(),
        buffer.readInt(),
        Encoding.readBytes(buffer),
        List.copyOf(
            Encoding.readList(
                buffer, _ -> new Extent(buffer.readLong(), buffer.readInt(), buffer.readInt()))));
  }
}
