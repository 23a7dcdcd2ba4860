package io.purgedb.model;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One attachment of a revision.
 *
 * @param contentType empty in a stub that omits it
 * @param revisionPosition CouchDB's {@code revpos}: the generation that added the attachment, or 0
 *     for that of the leaf that holds it
 * @param digest CouchDB's {@code digest}; empty while it is unknown
 * @param hasForeignDigest whether {@code digest} came from a replicator and is not the MD5 of the
 *     bytes. CouchDB reports that of their compressed form
 * @param length the number of bytes, or -1 while it is unknown
 * @param verifiedPosition the generation from which the ancestors are known to have had these
 *     bytes, or 0 for that of the leaf that holds it. Releases before 0.4.0 stored only 0
 * @param earlierRanges older ancestors that are known to have had these bytes, newest first. The
 *     revisions between them were never stored
 */
public record Attachment(
    String name,
    String contentType,
    int revisionPosition,
    String digest,
    boolean hasForeignDigest,
    long length,
    Location location,
    int verifiedPosition,
    List<GenerationRange> earlierRanges) {
  /** Both bounds are inclusive. */
  public record GenerationRange(int firstGeneration, int lastGeneration) {}

  public static final int MAX_LENGTH = 128 << 20;
  public static final int MAX_COUNT = 1000;

  private static final int FOREIGN_DIGEST_FLAG = 1;
  private static final int VERIFIED_POSITION_FLAG = 2;
  private static final int EARLIER_RANGES_FLAG = 4;
  private static final int MAX_RANGE_COUNT = 8;

  public Attachment(
      String name,
      String contentType,
      int revisionPosition,
      String digest,
      boolean hasForeignDigest,
      long length,
      Location location) {
    this(
        name,
        contentType,
        revisionPosition,
        digest,
        hasForeignDigest,
        length,
        location,
        0,
        List.of());
  }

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
    return new Attachment(
        name,
        contentType,
        position,
        digest,
        hasForeignDigest,
        length,
        location,
        verifiedPosition,
        earlierRanges);
  }

  public Attachment withContentType(String type) {
    return new Attachment(
        name,
        type,
        revisionPosition,
        digest,
        hasForeignDigest,
        length,
        location,
        verifiedPosition,
        earlierRanges);
  }

  /** Returns the generation from which the ancestors of {@code leaf} had these bytes. */
  public int getVerifiedPosition(Leaf leaf) {
    return Math.max(
        verifiedPosition != 0 ? verifiedPosition : leaf.revision().generation(),
        getRevisionPosition(leaf));
  }

  /** Returns whether the ancestor of {@code leaf} with {@code generation} had these bytes. */
  public boolean isVerifiedAt(Leaf leaf, int generation) {
    return getVerifiedPosition(leaf) <= generation
        || earlierRanges.stream()
            .anyMatch(
                range ->
                    range.firstGeneration() <= generation && generation <= range.lastGeneration());
  }

  /**
   * Returns this attachment as {@code revision} holds it, given the attachment {@code inherited}
   * with equal bytes in its ancestor {@code leaf}.
   */
  public Attachment withAncestorsOf(Attachment inherited, Leaf leaf, Revision revision) {
    GenerationRange range =
        new GenerationRange(inherited.getVerifiedPosition(leaf), leaf.revision().generation());
    return revision.generation() == range.lastGeneration() + 1
        ? withAncestors(range.firstGeneration(), inherited.earlierRanges)
        : withAncestors(
            0,
            Stream.concat(Stream.of(range), inherited.earlierRanges.stream())
                .limit(MAX_RANGE_COUNT)
                .toList());
  }

  public Attachment withoutAncestors() {
    return withAncestors(0, List.of());
  }

  private Attachment withAncestors(int position, List<GenerationRange> ranges) {
    return new Attachment(
        name,
        contentType,
        revisionPosition,
        digest,
        hasForeignDigest,
        length,
        location,
        position,
        ranges);
  }

  /** Compares two stored attachments by their data, because a replicated digest is only a claim. */
  public boolean hasEqualBytes(Attachment other) {
    return location instanceof Chunked chunked
        ? other.location instanceof Chunked otherChunked
            && Arrays.equals(chunked.chunkIds(), otherChunked.chunkIds())
            && Arrays.equals(chunked.checksums(), otherChunked.checksums())
        : location instanceof Inline(byte[] bytes)
            && other.location instanceof Inline(byte[] otherBytes)
            && Arrays.equals(bytes, otherBytes);
  }

  /** Returns the attachment {@code name} of {@code leaf}, or null. */
  public static @Nullable Attachment findAttachment(Leaf leaf, String name) {
    return decodeAll(leaf.content()).stream()
        .filter(next -> next.name.equals(name))
        .findFirst()
        .orElse(null);
  }

  /** Returns the attachments of {@code leaf} as a descendant of it holds them. */
  public static List<Attachment> inheritAll(Leaf leaf) {
    return decodeAll(leaf.content()).stream()
        .map(
            next ->
                next.withRevisionPosition(next.getRevisionPosition(leaf))
                    .withAncestors(next.getVerifiedPosition(leaf), next.earlierRanges))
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
    boolean hasVerifiedPosition = attachment.verifiedPosition != 0;
    buffer.writeByte(
        (attachment.hasForeignDigest ? FOREIGN_DIGEST_FLAG : 0)
            | (hasVerifiedPosition ? VERIFIED_POSITION_FLAG : 0)
            | (attachment.earlierRanges.isEmpty() ? 0 : EARLIER_RANGES_FLAG));
    Encoding.writeVarLong(buffer, attachment.length);
    switch (attachment.location) {
      case Inline(byte[] bytes) -> Encoding.writeBytes(buffer.writeByte(0), bytes);
      case Chunked(int sizeBytes, long[] ids, long[] checksums) -> {
        Encoding.writeLongs(buffer.writeByte(4).writeInt(sizeBytes), ids);
        Encoding.writeLongs(buffer, checksums);
      }
      case Stub _ -> buffer.writeByte(2);
      case Following(boolean isCompressed) -> buffer.writeByte(3).writeBoolean(isCompressed);
    }
    if (hasVerifiedPosition) {
      Encoding.writeVarLong(buffer, attachment.verifiedPosition);
    }
    if (!attachment.earlierRanges.isEmpty()) {
      Encoding.writeList(buffer, attachment.earlierRanges, Attachment::writeRange);
    }
  }

  private static void writeRange(ByteBuf buffer, GenerationRange range) {
    Encoding.writeVarLong(buffer, range.firstGeneration());
    Encoding.writeVarLong(buffer, range.lastGeneration());
  }

  private static GenerationRange readRange(ByteBuf buffer) {
    return new GenerationRange(Encoding.readVarInt(buffer), Encoding.readVarInt(buffer));
  }

  private static Attachment read(ByteBuf buffer) {
    String name = Encoding.readString(buffer);
    String contentType = Encoding.readString(buffer);
    int position = Encoding.readVarInt(buffer);
    String digest = Encoding.readString(buffer);
    int flags = buffer.readByte();
    return new Attachment(
        name,
        contentType,
        position,
        digest,
        (flags & FOREIGN_DIGEST_FLAG) != 0,
        Encoding.readVarLong(buffer),
        readLocation(buffer),
        (flags & VERIFIED_POSITION_FLAG) != 0 ? Encoding.readVarInt(buffer) : 0,
        (flags & EARLIER_RANGES_FLAG) != 0
            ? Encoding.readList(buffer, Attachment::readRange)
            : List.of());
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
