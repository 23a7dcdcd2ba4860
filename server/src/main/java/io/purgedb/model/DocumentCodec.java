package io.purgedb.model;

import static io.purgedb.model.Encoding.readBytes;
import static io.purgedb.model.Encoding.readList;
import static io.purgedb.model.Encoding.readLongs;
import static io.purgedb.model.Encoding.readVarInt;
import static io.purgedb.model.Encoding.readVarLong;
import static io.purgedb.model.Encoding.writeBytes;
import static io.purgedb.model.Encoding.writeList;
import static io.purgedb.model.Encoding.writeLongs;
import static io.purgedb.model.Encoding.writeVarLong;

import io.netty.buffer.ByteBuf;
import java.util.List;

/**
 * The binary forms of documents and their parts: the record components in declaration order, in the
 * forms of {@link Encoding}. Data files hold them, so a change needs a new format version.
 */
public final class DocumentCodec {
  /** The optional fields of a leaf precede its content, whose first byte is below this tag. */
  private static final int MIN_FIELD_TAG = 2;

  /** Precedes a leaf's {@link Leaf#contentStamp} unless that is 0. */
  private static final int CONTENT_STAMP_TAG = 3;

  /** Precedes a leaf's {@link Leaf#exemptions} unless there are none. */
  private static final int EXEMPTIONS_TAG = 6;

  /** Marks a leaf that {@link Leaf#isPending}. */
  private static final int PENDING_TAG = 7;

  /**
   * Is set in the first byte of the content, in place of any field of {@link LineageCodec}, if the
   * leaf has {@link Lineage#OWN}, as most do.
   */
  private static final int OWN_LINEAGE_FLAG = 0x80;

  private DocumentCodec() {}

  public static void writeShard(ByteBuf buffer, ShardId shard) {
    writeVarLong(buffer, shard.databaseId());
    writeVarLong(buffer, shard.index());
  }

  public static ShardId readShard(ByteBuf buffer) {
    return new ShardId(readVarLong(buffer), readVarInt(buffer));
  }

  public static void writeKey(ByteBuf buffer, DocumentKey key) {
    buffer.writeLong(key.high()).writeLong(key.low());
  }

  public static DocumentKey readKey(ByteBuf buffer) {
    return new DocumentKey(buffer.readLong(), buffer.readLong());
  }

  public static void writeRevision(ByteBuf buffer, Revision revision) {
    writeVarLong(buffer, revision.generation());
    buffer.writeLong(revision.hashHigh()).writeLong(revision.hashLow());
  }

  public static Revision readRevision(ByteBuf buffer) {
    return new Revision(readVarInt(buffer), buffer.readLong(), buffer.readLong());
  }

  public static void writeRevisions(ByteBuf buffer, List<Revision> revisions) {
    writeVarLong(buffer, revisions.size());
    for (int index = 0; index < revisions.size(); index++) {
      writeRevision(buffer, revisions.get(index));
    }
  }

  public static List<Revision> readRevisions(ByteBuf buffer) {
    Revision[] revisions = new Revision[Encoding.readCount(buffer)];
    for (int index = 0; index < revisions.length; index++) {
      revisions[index] = readRevision(buffer);
    }
    return List.of(revisions);
  }

  /** Writes one of the forms of {@link CoversCodec}. */
  public static void writeCovers(ByteBuf buffer, Covers covers) {
    CoversCodec.writeCovers(buffer, covers);
  }

  public static Covers readCovers(ByteBuf buffer) {
    return CoversCodec.readCovers(buffer);
  }

  public static void skipCovers(ByteBuf buffer) {
    CoversCodec.skipCovers(buffer);
  }

  public static void writeContent(ByteBuf buffer, Content content) {
    writeContent(buffer, content, 0);
  }

  private static void writeContent(ByteBuf buffer, Content content, int flags) {
    buffer.writeByte(flags | (content.isDeleted() ? 1 : 0));
    writeBytes(buffer, content.body());
    writeBytes(buffer, content.attachments());
  }

  public static Content readContent(ByteBuf buffer) {
    return new Content((buffer.readByte() & 1) != 0, readBytes(buffer), readBytes(buffer));
  }

  /** Writes {@code document} without its key, with those archives that are loaded. */
  public static void writeDocument(ByteBuf buffer, Document document) {
    writeBytes(buffer, document.id());
    List<Leaf> leaves = document.leaves();
    writeVarLong(buffer, leaves.size());
    for (int index = 0; index < leaves.size(); index++) {
      writeLeaf(buffer, leaves.get(index));
    }
    writeCovers(buffer, document.covers());
    writeVarLong(buffer, document.version());
    writeVarLong(buffer, document.stemVersion());
  }

  public static Document readDocument(ByteBuf buffer, DocumentKey key) {
    return new Document(
        key,
        readBytes(buffer),
        readLeaves(buffer),
        readCovers(buffer),
        readVarLong(buffer),
        readVarLong(buffer));
  }

  public static void writeKeyedDocument(ByteBuf buffer, Document document) {
    if (document.leaves().size() > 1 && document.hasFullHistory()) {
      // A buffer grows in steps of 4 MiB, each of which copies it.
      buffer.ensureWritable(
          (int) Math.min(DocumentSizes.estimateEncodedBytes(document), buffer.maxWritableBytes()));
    }
    writeKey(buffer, document.key());
    writeDocument(buffer, document);
  }

  public static Document readKeyedDocument(ByteBuf buffer) {
    return readDocument(buffer, readKey(buffer));
  }

  private static void writeLeaf(ByteBuf buffer, Leaf leaf) {
    writeRevision(buffer, leaf.revision());
    writeVarLong(buffer, leaf.epoch());
    writeVarLong(buffer, leaf.version());
    writeLongs(buffer, leaf.recentHashes());
    writeArchive(buffer, leaf.archive());
    boolean hasOwnLineage = leaf.lineage().equals(Lineage.OWN);
    if (!hasOwnLineage) {
      LineageCodec.writeFields(buffer, leaf.lineage());
    }
    if (leaf.contentStamp() != 0) {
      buffer.writeByte(CONTENT_STAMP_TAG).writeLong(leaf.contentStamp());
    }
    if (!leaf.exemptions().isEmpty()) {
      writeList(buffer.writeByte(EXEMPTIONS_TAG), leaf.exemptions(), Exemption::writeExemption);
    }
    if (leaf.isPending()) {
      writeVarLong(buffer.writeByte(PENDING_TAG), leaf.fallbackStemVersion());
    }
    writeContent(buffer, leaf.content(), hasOwnLineage ? OWN_LINEAGE_FLAG : 0);
  }

  private static List<Leaf> readLeaves(ByteBuf buffer) {
    Leaf[] leaves = new Leaf[Encoding.readCount(buffer)];
    for (int index = 0; index < leaves.length; index++) {
      leaves[index] = readLeaf(buffer);
    }
    return List.of(leaves);
  }

  private static Leaf readLeaf(ByteBuf buffer) {
    Revision revision = readRevision(buffer);
    int epoch = readVarInt(buffer);
    long version = readVarLong(buffer);
    long[] recentHashes = readLongs(buffer);
    Archive archive = readArchive(buffer);
    Lineage lineage = Lineage.LEGACY;
    long contentStamp = 0;
    List<Exemption> exemptions = List.of();
    long fallbackStemVersion = Leaf.NOT_PENDING;
    while ((buffer.getUnsignedByte(buffer.readerIndex()) & ~OWN_LINEAGE_FLAG) >= MIN_FIELD_TAG) {
      int tag = buffer.readByte();
      switch (tag) {
        case CONTENT_STAMP_TAG -> contentStamp = buffer.readLong();
        case EXEMPTIONS_TAG -> exemptions = readList(buffer, Exemption::readExemption);
        case PENDING_TAG -> fallbackStemVersion = readVarLong(buffer);
        default -> lineage = LineageCodec.readField(buffer, tag, lineage);
      }
    }
    if ((buffer.getByte(buffer.readerIndex()) & OWN_LINEAGE_FLAG) != 0) {
      lineage = Lineage.OWN;
    }
    return new Leaf(
        revision,
        epoch,
        version,
        recentHashes,
        archive,
        readContent(buffer),
        contentStamp,
        lineage,
        exemptions,
        fallbackStemVersion);
  }

  /** Writes the revision count and, unless it is 0, the id, version and optional hashes. */
  private static void writeArchive(ByteBuf buffer, Archive archive) {
    writeVarLong(buffer, archive.revisionCount());
    if (archive.revisionCount() > 0) {
      buffer.writeLong(archive.id());
      writeVarLong(buffer, archive.version());
      long[] hashes = archive.hashes();
      buffer.writeBoolean(hashes != null);
      if (hashes != null) {
        writeLongs(buffer, hashes);
      }
    }
  }

  private static Archive readArchive(ByteBuf buffer) {
    int revisionCount = readVarInt(buffer);
    if (revisionCount == 0) {
      return Archive.EMPTY;
    }
    long id = buffer.readLong();
    long version = readVarLong(buffer);
    return new Archive(id, version, revisionCount, buffer.readBoolean() ? readLongs(buffer) : null);
  }
}
