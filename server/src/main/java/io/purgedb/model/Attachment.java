package io.purgedb.model;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.List;

/**
 * One attachment of a revision.
 *
 * @param revisionPosition CouchDB's {@code revpos}: the generation that added the attachment, or 0
 *     for that of the leaf that holds it
 * @param digest CouchDB's {@code digest}; empty while it is unknown
 * @param hasForeignDigest whether {@code digest} came from a replicator and is not the MD5 of the
 *     bytes. CouchDB reports that of their compressed form
 * @param length the number of bytes, or -1 while it is unknown
 */
public record Attachment(
    String name,
    String contentType,
    int revisionPosition,
    String digest,
    boolean hasForeignDigest,
    long length,
    Location location) {
  public static final int MAX_LENGTH = 128 << 20;
  public static final int MAX_COUNT = 1000;

  /** Where the bytes are. A stored revision has only {@link Inline} and {@link Chunked}. */
  public sealed interface Location {}

  /** The bytes are part of the revision. */
  public record Inline(byte[] bytes) implements Location {}

  /**
   * The bytes are in {@link Chunks}, each but the last of {@code chunkSizeBytes}.
   *
   * @param checksums two numbers of each {@link Chunks.Hash}; none in the format of release 0.1.0
   */
  public record Chunked(int chunkSizeBytes, long[] chunkIds, long[] checksums) implements Location {
    public Chunked {
      if (checksums.length != 0 && checksums.length != 2 * chunkIds.length) {
        throw new IllegalArgumentException(
            "%d checksums for %d chunkIds".formatted(checksums.length, chunkIds.length));
      }
    }

    /** Returns whether {@code hash} is that of the chunk at {@code index}. */
    public boolean hasHash(int index, Chunks.Hash hash) {
      return hash.id() == chunkIds[index]
          && (checksums.length == 0
              || (hash.checksumHigh() == checksums[2 * index]
                  && hash.checksumLow() == checksums[2 * index + 1]));
    }
  }

  /** In a request: the bytes are those of a stored revision. */
  public record Stub() implements Location {}

  /** In a multipart request: the bytes are in a later part. */
  public record Following(boolean isCompressed) implements Location {}

  /** Returns {@code revpos}, given the {@code leaf} that holds this attachment. */
  public int getRevisionPosition(Leaf leaf) {
    return getRevisionPosition(leaf.revision());
  }

  /** Returns {@code revpos}, given the {@code revision} that holds this attachment. */
  public int getRevisionPosition(Revision revision) {
    return revisionPosition != 0 ? revisionPosition : revision.generation();
  }

  public Attachment withRevisionPosition(int position) {
    return new Attachment(name, contentType, position, digest, hasForeignDigest, length, location);
  }

  /** Returns the attachments of {@code leaf} as a descendant of it holds them. */
  public static List<Attachment> inheritAll(Leaf leaf) {
    return decodeAll(leaf.content()).stream()
        .map(next -> next.withRevisionPosition(next.getRevisionPosition(leaf)))
        .toList();
  }

  /** Returns the attachments of {@code content} in their stored order. */
  public static List<Attachment> decodeAll(Content content) {
    return content.hasAttachments()
        ? Encoding.readList(Unpooled.wrappedBuffer(content.attachments()), Attachment::read)
        : List.of();
  }

  /**
   * Returns the value of {@link Content#attachments}: no bytes, or a list of the components in
   * their order, where the location starts with a type byte. The revision hash covers it.
   */
  public static byte[] encodeAll(List<Attachment> attachments) {
    if (attachments.isEmpty()) {
      return new byte[0];
    }
    if (attachments.size() > MAX_COUNT) {
      throw createCountError();
    }
    ByteBuf buffer = Unpooled.buffer();
    Encoding.writeList(buffer, attachments, Attachment::write);
    return ByteBufUtil.getBytes(buffer);
  }

  public static DatabaseException createCountError() {
    return new DatabaseException(
        413,
        "document_too_large",
        "The document exceeds the limit of " + MAX_COUNT + " attachments.");
  }

  private static void write(ByteBuf buffer, Attachment attachment) {
    Encoding.writeString(buffer, attachment.name);
    Encoding.writeString(buffer, attachment.contentType);
    Encoding.writeVarLong(buffer, attachment.revisionPosition);
    Encoding.writeString(buffer, attachment.digest);
    Encoding.writeVarLong(buffer.writeBoolean(attachment.hasForeignDigest), attachment.length);
    switch (attachment.location) {
      case Inline(byte[] bytes) -> Encoding.writeBytes(buffer.writeByte(0), bytes);
      case Chunked(int sizeBytes, long[] ids, long[] checksums) -> {
        Encoding.writeLongs(buffer.writeByte(4).writeInt(sizeBytes), ids);
        Encoding.writeLongs(buffer, checksums);
      }
      case Stub _ -> buffer.writeByte(2);
      case Following(boolean isCompressed) -> buffer.writeByte(3).writeBoolean(isCompressed);
    }
  }

  private static Attachment read(ByteBuf buffer) {
    return new Attachment(
        Encoding.readString(buffer),
        Encoding.readString(buffer),
        Encoding.readVarInt(buffer),
        Encoding.readString(buffer),
        buffer.readBoolean(),
        Encoding.readVarLong(buffer),
        readLocation(buffer));
  }

  private static Location readLocation(ByteBuf buffer) {
    byte type = buffer.readByte();
    return switch (type) {
      case 0 -> new Inline(Encoding.readBytes(buffer));
      case 1 -> new Chunked(buffer.readInt(), Encoding.readLongs(buffer), new long[0]);
      case 2 -> new Stub();
      case 3 -> new Following(buffer.readBoolean());
      case 4 ->
          new Chunked(buffer.readInt(), Encoding.readLongs(buffer), Encoding.readLongs(buffer));
      default -> throw new IllegalArgumentException("unknown attachment location type " + type);
    };
  }
}
