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
  /** Precedes a leaf's {@link FenceHistory} unless that is empty. No content starts with it. */
  private static final int FENCE_HISTORY_TAG = 2;

  /** Precedes a leaf's {@link Leaf#contentStamp} unless that is 0. */
  private static final int CONTENT_STAMP_TAG = 3;

  /** Precedes a leaf's {@link AncestorSamples} unless there are none. */
  private static final int SAMPLES_TAG = 4;

  /** Precedes a leaf's {@link SparedAncestor} unless there is none. */
  private static final int SPARED_ANCESTOR_TAG = 5;

  /** Precedes a leaf's {@link Leaf#exemptions} unless there are none. */
  private static final int EXEMPTIONS_TAG = 6;

  /** Marks a leaf that {@link Leaf#isPending}. */
  private static final int PENDING_TAG = 7;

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
    writeList(buffer, revisions, DocumentCodec::writeRevision);
  }

  public static List<Revision> readRevisions(ByteBuf buffer) {
    return readList(buffer, DocumentCodec::readRevision);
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
    buffer.writeBoolean(content.isDeleted());
    writeBytes(buffer, content.body());
    writeBytes(buffer, content.attachments());
  }

  public static Content readContent(ByteBuf buffer) {
    return new Content(buffer.readBoolean(), readBytes(buffer), readBytes(buffer));
  }

  /** Writes {@code document} without its key, with those archives that are loaded. */
  public static void writeDocument(ByteBuf buffer, Document document) {
    writeBytes(buffer, document.id());
    writeList(buffer, document.leaves(), DocumentCodec::writeLeaf);
    writeCovers(buffer, document.covers());
    writeVarLong(buffer, document.version());
    writeVarLong(buffer, document.stemVersion());
  }

  public static Document readDocument(ByteBuf buffer, DocumentKey key) {
    return new Document(
        key,
        readBytes(buffer),
        readList(buffer, DocumentCodec::readLeaf),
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
    if (leaf.fences().runs().length > 0) {
      leaf.fences().write(buffer.writeByte(FENCE_HISTORY_TAG));
    }
    if (leaf.contentStamp() != 0) {
      buffer.writeByte(CONTENT_STAMP_TAG).writeLong(leaf.contentStamp());
    }
    if (!leaf.samples().isEmpty()) {
      writeLongs(buffer.writeByte(SAMPLES_TAG), leaf.samples().hashes());
      writeLongs(buffer, leaf.samples().sharedHashes());
    }
    if (leaf.samples().hasSparedAncestor()) {
      SparedAncestor spared = leaf.samples().sparedAncestor();
      writeVarLong(buffer.writeByte(SPARED_ANCESTOR_TAG), spared.generation());
      buffer.writeLong(spared.purgeDigest());
    }
    if (!leaf.exemptions().isEmpty()) {
      writeList(buffer.writeByte(EXEMPTIONS_TAG), leaf.exemptions(), Exemption::writeExemption);
    }
    if (leaf.isPending()) {
      buffer.writeByte(PENDING_TAG);
    }
    writeContent(buffer, leaf.content());
  }

  private static Leaf readLeaf(ByteBuf buffer) {
    Revision revision = readRevision(buffer);
    int epoch = readVarInt(buffer);
    long version = readVarLong(buffer);
    long[] recentHashes = readLongs(buffer);
    Archive archive = readArchive(buffer);
    FenceHistory fences =
        buffer.getByte(buffer.readerIndex()) == FENCE_HISTORY_TAG
            ? FenceHistory.read(buffer.skipBytes(1))
            : FenceHistory.EMPTY;
    long contentStamp =
        buffer.getByte(buffer.readerIndex()) == CONTENT_STAMP_TAG
            ? buffer.skipBytes(1).readLong()
            : 0;
    AncestorSamples samples =
        buffer.getByte(buffer.readerIndex()) == SAMPLES_TAG
            ? new AncestorSamples(
                readLongs(buffer.skipBytes(1)), readLongs(buffer), SparedAncestor.NONE)
            : AncestorSamples.EMPTY;
    if (buffer.getByte(buffer.readerIndex()) == SPARED_ANCESTOR_TAG) {
      samples =
          samples.withSparedAncestor(
              new SparedAncestor(readVarInt(buffer.skipBytes(1)), buffer.readLong()));
    }
    List<Exemption> exemptions =
        buffer.getByte(buffer.readerIndex()) == EXEMPTIONS_TAG
            ? readList(buffer.skipBytes(1), Exemption::readExemption)
            : List.of();
    boolean isPending = buffer.getByte(buffer.readerIndex()) == PENDING_TAG;
    if (isPending) {
      buffer.skipBytes(1);
    }
    return new Leaf(
        revision,
        epoch,
        version,
        recentHashes,
        archive,
        fences,
        readContent(buffer),
        contentStamp,
        samples,
        exemptions,
        isPending);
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
