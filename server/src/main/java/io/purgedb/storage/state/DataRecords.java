package io.purgedb.storage.state;

import static io.purgedb.model.Encoding.readBytes;
import static io.purgedb.model.Encoding.readLongs;
import static io.purgedb.model.Encoding.readVarInt;
import static io.purgedb.model.Encoding.readVarLong;
import static io.purgedb.model.Encoding.writeBytes;
import static io.purgedb.model.Encoding.writeLongs;
import static io.purgedb.model.Encoding.writeVarLong;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.purgedb.model.Archive;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentCodec;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Leaf;
import io.purgedb.model.RuleRecords;
import io.purgedb.storage.CompressedPayload;
import io.purgedb.storage.PurgeRecord;
import io.purgedb.storage.RecordBatch;
import io.purgedb.storage.Sequences;
import io.purgedb.storage.ShardStore;
import io.purgedb.storage.log.Log;
import io.purgedb.storage.log.LogRecord;
import io.purgedb.storage.log.RecordType;
import io.purgedb.storage.table.ArchiveTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Writes, reads and replays the records of documents, archives and purges, and keeps the tables of
 * their {@link ShardState} in step. The metadata starts with the shard's handle, and never holds an
 * id or content. A sequence is stored as its incarnation and its counter.
 *
 * <pre>
 * type      further metadata                                     payload
 * DOCUMENT  ordinal, key, sequence, flags, digest, archive ids   document without archive hashes
 *           and the ids of its {@link LeafPages}, if it has any  and without those pages' leaves
 * PAGE      ordinal, page id                                     leaves
 * REGISTRY  ordinal, key, sequence, covers, versions             none
 * ARCHIVE   ordinal, archive id                                  revision hashes
 * PURGE     sequence, position of the key's superseded record    key, id, registry entry
 * </pre>
 *
 * <p>The flags are those of {@link ShardStore} and of {@link PayloadCompression}.
 *
 * <p>The records of a key form a chain through their previous positions. A purge hands the chain to
 * its purge record, for the eraser, and starts a new one.
 */
public final class DataRecords {
  private static final long[] NO_RECORD_IDS = {};
  private static final byte[] NO_ID = {};

  private DataRecords() {}

  /**
   * Appends {@code document} and those of its archives that are new.
   *
   * @param previous the state that it replaces, or null if that is unreadable
   * @param suggestion saves the compression if it has the bytes of {@code document}
   */
  public static void appendDocument(
      Log log,
      ShardState shard,
      int ordinal,
      @Nullable Document previous,
      Document document,
      long previousPosition,
      @Nullable CompressedPayload suggestion) {
    long[] archiveIds = collectArchiveIds(document);
    // Most updates keep their archives, and then need no access to the archive table.
    // A new key may find the archives of a lost record at its ordinal.
    if (previous == null
        || previous.leaves().isEmpty()
        || !Arrays.equals(archiveIds, collectArchiveIds(previous))) {
      document.leaves().forEach(leaf -> appendArchive(log, shard, ordinal, leaf.archive()));
      shard.archives.retainEntries(ordinal, archiveIds);
    }
    if (previousPosition == LogRecord.NO_POSITION) {
      // The eraser zeroes the pages of the former chain, so the new one cannot reuse them.
      shard.pages.retainEntries(ordinal, NO_RECORD_IDS);
    }
    Document stored = unloadArchives(document);
    LeafPages.Appended pages = new LeafPages.Appended(NO_RECORD_IDS, previousPosition);
    if (LeafPages.needsPages(stored)) {
      pages = LeafPages.appendPages(log, shard, ordinal, stored, previousPosition);
      stored =
          new Document(
              stored.key(),
              stored.id(),
              List.of(),
              stored.covers(),
              stored.version(),
              stored.stemVersion());
    }
    shard.pages.retainEntries(ordinal, pages.ids());
    long digest = document.computeDigest();
    int flags = computeFlags(document);
    ByteBuf metadata = beginStateMetadata(log, shard, ordinal, document.key());
    long position;
    if (document.leaves().isEmpty()) {
      DocumentCodec.writeCovers(metadata, document.covers());
      writeVarLong(metadata, document.version());
      writeVarLong(metadata, document.stemVersion());
      position = log.append(RecordType.REGISTRY, previousPosition, metadata, Unpooled.EMPTY_BUFFER);
    } else {
      ByteBuf payload = log.beginPayload();
      DocumentCodec.writeDocument(payload, stored);
      flags |= log.isCompressionDue() ? PayloadCompression.compressPayload(payload, suggestion) : 0;
      writeLongs(metadata.writeByte(flags).writeLong(digest), archiveIds);
      if (pages.ids().length > 0) {
        writeLongs(metadata, pages.ids());
      }
      position = log.append(RecordType.DOCUMENT, pages.chainHead(), metadata, payload);
    }
    shard.keys.setEntry(
        ordinal,
        document.key(),
        digest,
        shard.updateSequence,
        flags,
        position,
        log.getSizeBytesFrom(position));
  }

  /** Returns null unless the record of {@code document}, which has no pages, is compressed. */
  public static @Nullable CompressedPayload compressDocument(Log log, Document document) {
    if (!PayloadCompression.isCompressible(document.getContentSizeBytes(), 0)) {
      return null;
    }
    ByteBuf payload = log.beginPayload();
    DocumentCodec.writeDocument(payload, unloadArchives(document));
    byte[] plainBytes = ByteBufUtil.getBytes(payload);
    int flags = PayloadCompression.compressPayload(payload);
    return flags == 0
        ? null
        : new CompressedPayload(plainBytes, ByteBufUtil.getBytes(payload), flags);
  }

  /** Appends the record of another log for a key without records, at the free {@code ordinal}. */
  public static void appendStoredDocument(
      Log log, ShardState shard, int ordinal, RecordBatch.Entry entry) {
    // The ordinal may still have the archives and pages of a lost record.
    shard.archives.retainEntries(ordinal, NO_RECORD_IDS);
    shard.pages.retainEntries(ordinal, NO_RECORD_IDS);
    ByteBuf metadata = beginStateMetadata(log, shard, ordinal, entry.key());
    writeLongs(metadata.writeByte(entry.flags()).writeLong(entry.digest()), NO_RECORD_IDS);
    ByteBuf payload = Unpooled.wrappedBuffer(entry.payload());
    long position = log.append(RecordType.DOCUMENT, LogRecord.NO_POSITION, metadata, payload);
    shard.keys.setEntry(
        ordinal,
        entry.key(),
        entry.digest(),
        shard.updateSequence,
        entry.flags(),
        position,
        log.getSizeBytesFrom(position));
  }

  private static ByteBuf beginStateMetadata(
      Log log, ShardState shard, int ordinal, DocumentKey key) {
    ByteBuf metadata = beginMetadata(log, shard);
    writeVarLong(metadata, ordinal);
    DocumentCodec.writeKey(metadata, key);
    writeSequence(metadata, shard.updateSequence);
    return metadata;
  }

  /** Appends a compressed copy of the current, uncompressed DOCUMENT record of {@code ordinal}. */
  public static void appendCompressedCopy(
      Log log, ShardState shard, int ordinal, LogRecord record) {
    ByteBuf payload = log.beginPayload().writeBytes(record.getPayload());
    int flags = shard.keys.getFlags(ordinal) | PayloadCompression.compressPayload(payload);
    int flagsOffset = skipToState(record).readerIndex() - record.getMetadata().readerIndex();
    ByteBuf metadata =
        log.beginMetadata().writeBytes(record.getMetadata()).setByte(flagsOffset, flags);
    long position = log.append(RecordType.DOCUMENT, shard.getChainHead(ordinal), metadata, payload);
    shard.keys.setRecord(ordinal, flags, position, log.getSizeBytesFrom(position));
  }

  /** Appends the purge record of the shard's current purge sequence. */
  public static void appendPurge(
      Log log, ShardState shard, byte[] id, Document registryEntry, long supersededPosition) {
    ByteBuf metadata = beginMetadata(log, shard);
    writeSequence(metadata, shard.purgeSequence);
    writeVarLong(metadata, supersededPosition);
    ByteBuf payload = log.beginPayload();
    DocumentCodec.writeKey(payload, registryEntry.key());
    writeBytes(payload, id);
    DocumentCodec.writeDocument(payload, registryEntry);
    long position = log.append(RecordType.PURGE, LogRecord.NO_POSITION, metadata, payload);
    shard.purges.setEntry(shard.purgeSequence, position, log.getSizeBytesFrom(position));
  }

  /** Decodes an intact DOCUMENT or REGISTRY record. Its archives and pages are not loaded. */
  public static Document readDocument(LogRecord record, DocumentKey key) {
    if (record.type() == RecordType.DOCUMENT) {
      int flags = skipToState(record).readUnsignedByte();
      return DocumentCodec.readDocument(
          PayloadCompression.decompressPayload(record.getPayload(), flags), key);
    }
    return readRegistryEntry(skipToState(record), key);
  }

  public static Document decodePayload(RecordBatch.Entry entry) {
    return DocumentCodec.readDocument(
        PayloadCompression.decompressPayload(
            Unpooled.wrappedBuffer(entry.payload()), entry.flags()),
        entry.key());
  }

  /** Returns whether a DOCUMENT record names an archive or a page. */
  public static boolean hasParts(LogRecord record) {
    ByteBuf metadata = skipToState(record).skipBytes(Byte.BYTES + Long.BYTES);
    boolean hasArchives = readLongs(metadata).length > 0;
    return hasArchives || metadata.isReadable();
  }

  /** Returns the page ids of a DOCUMENT record that holds no leaf. */
  public static long[] readPageIds(LogRecord record) {
    ByteBuf metadata = skipToState(record).skipBytes(Byte.BYTES + Long.BYTES);
    readLongs(metadata);
    return readLongs(metadata);
  }

  /** Returns whether {@code shard} has each archive and page that a DOCUMENT record names. */
  public static boolean hasAllParts(LogRecord record, ShardState shard, int ordinal) {
    ByteBuf metadata = skipToState(record).skipBytes(Byte.BYTES + Long.BYTES);
    long[] archiveIds = readLongs(metadata);
    long[] pageIds = metadata.isReadable() ? readLongs(metadata) : NO_RECORD_IDS;
    return Arrays.stream(archiveIds).allMatch(id -> shard.archives.findEntry(ordinal, id) != null)
        && Arrays.stream(pageIds).allMatch(id -> shard.pages.findEntry(ordinal, id) != null);
  }

  /** Returns the metadata of a DOCUMENT or REGISTRY record, positioned after its sequence. */
  private static ByteBuf skipToState(LogRecord record) {
    ByteBuf metadata = skipHandle(record);
    readVarInt(metadata);
    DocumentCodec.readKey(metadata);
    readSequence(metadata);
    return metadata;
  }

  /**
   * Loads the archives of {@code document} from {@code records}, one for each of {@code entries}.
   */
  public static Document addArchives(
      Document document, List<ArchiveTable.Entry> entries, List<LogRecord> records) {
    Map<Long, long[]> hashesById = new HashMap<>();
    for (int index = 0; index < entries.size(); index++) {
      if (records.get(index).type() == RecordType.ARCHIVE) {
        hashesById.put(entries.get(index).archiveId(), readLongs(records.get(index).getPayload()));
      }
    }
    return mapArchives(
        document,
        each ->
            new Archive(
                each.id(), each.version(), each.revisionCount(), hashesById.get(each.id())));
  }

  public static PurgeRecord readPurge(LogRecord record) {
    ByteBuf payload = record.getPayload();
    DocumentKey key = DocumentCodec.readKey(payload);
    return new PurgeRecord(
        readSequence(skipHandle(record)),
        readBytes(payload),
        DocumentCodec.readDocument(payload, key));
  }

  /** Returns the head of the chain that a PURGE record makes erasable. Needs only the header. */
  public static long readSupersededPosition(LogRecord record) {
    ByteBuf metadata = skipHandle(record);
    readSequence(metadata);
    return readVarLong(metadata);
  }

  /** Applies a record to {@code shard}; {@code metadata} is positioned after the handle. */
  public static void replay(LogRecord record, ByteBuf metadata, ShardState shard) {
    if (record.type() == RecordType.PURGE) {
      long sequence = readSequence(metadata);
      shard.purgeSequence = Math.max(shard.purgeSequence, sequence);
      shard.purges.setEntry(sequence, record.position(), record.getSizeBytes());
      return;
    }
    int ordinal = readVarInt(metadata);
    if (record.type() == RecordType.ARCHIVE || record.type() == RecordType.PAGE) {
      shard
          .getTable(record.type())
          .setEntry(ordinal, metadata.readLong(), record.position(), record.getSizeBytes());
      return;
    }
    DocumentKey key = DocumentCodec.readKey(metadata);
    long sequence = readSequence(metadata);
    int flags;
    long digest;
    if (record.type() == RecordType.DOCUMENT) {
      flags = metadata.readUnsignedByte();
      digest = metadata.readLong();
      shard.archives.retainEntries(ordinal, readLongs(metadata));
      shard.pages.retainEntries(
          ordinal, metadata.isReadable() ? readLongs(metadata) : NO_RECORD_IDS);
    } else {
      Document document = readRegistryEntry(metadata, key);
      flags = computeFlags(document);
      digest = document.computeDigest();
      shard.archives.retainEntries(ordinal, NO_RECORD_IDS);
      shard.pages.retainEntries(ordinal, NO_RECORD_IDS);
    }
    shard.updateSequence = Math.max(shard.updateSequence, sequence);
    shard.keys.setEntry(
        ordinal, key, digest, sequence, flags, record.position(), record.getSizeBytes());
  }

  /** Returns {@code document} with {@code mapper} applied to each nonempty archive. */
  static Document mapArchives(Document document, UnaryOperator<Archive> mapper) {
    List<Leaf> leaves = new ArrayList<>(document.leaves().size());
    for (Leaf leaf : document.leaves()) {
      Archive archive = leaf.archive();
      leaves.add(archive.revisionCount() == 0 ? leaf : leaf.withArchive(mapper.apply(archive)));
    }
    return new Document(
        document.key(),
        document.id(),
        leaves,
        document.covers(),
        document.version(),
        document.stemVersion());
  }

  /** Returns {@code document} as its record holds it: without the hashes of its archives. */
  public static Document unloadArchives(Document document) {
    for (Leaf leaf : document.leaves()) {
      if (leaf.archive().revisionCount() > 0 && leaf.archive().hashes() != null) {
        return mapArchives(
            document, each -> new Archive(each.id(), each.version(), each.revisionCount(), null));
      }
    }
    return document;
  }

  /** Returns the sorted ids of the nonempty archives. */
  public static long[] collectArchiveIds(Document document) {
    long[] ids = NO_RECORD_IDS;
    for (Leaf leaf : document.leaves()) {
      if (leaf.archive().revisionCount() > 0) {
        ids = Arrays.copyOf(ids, ids.length + 1);
        ids[ids.length - 1] = leaf.archive().id();
      }
    }
    Arrays.sort(ids);
    return ids;
  }

  private static Document readRegistryEntry(ByteBuf metadata, DocumentKey key) {
    return new Document(
        key,
        NO_ID,
        List.of(),
        DocumentCodec.readCovers(metadata),
        readVarLong(metadata),
        readVarLong(metadata));
  }

  private static void appendArchive(Log log, ShardState shard, int ordinal, Archive archive) {
    long[] hashes = archive.hashes();
    if (archive.revisionCount() == 0
        || hashes == null
        || shard.archives.findEntry(ordinal, archive.id()) != null) {
      return;
    }
    ByteBuf metadata = beginMetadata(log, shard);
    writeVarLong(metadata, ordinal);
    metadata.writeLong(archive.id());
    ByteBuf payload = log.beginPayload();
    writeLongs(payload, hashes);
    long position = log.append(RecordType.ARCHIVE, LogRecord.NO_POSITION, metadata, payload);
    shard.archives.setEntry(ordinal, archive.id(), position, log.getSizeBytesFrom(position));
  }

  private static int computeFlags(Document document) {
    Leaf winner = document.getWinner();
    return (winner == null ? 0 : ShardStore.HAS_LEAVES)
        | (winner != null && winner.isDeleted() ? ShardStore.IS_DELETED : 0)
        | (document.isLocal() ? ShardStore.IS_LOCAL : 0)
        | (RuleRecords.isRule(document) ? ShardStore.IS_RULE : 0)
        | (document.hasPendingLeaf() ? ShardStore.HAS_PENDING : 0)
        | (document.covers().isEmpty() ? 0 : ShardStore.HAS_COVERS);
  }

  static ByteBuf beginMetadata(Log log, ShardState shard) {
    ByteBuf metadata = log.beginMetadata();
    writeVarLong(metadata, shard.handle);
    return metadata;
  }

  private static ByteBuf skipHandle(LogRecord record) {
    ByteBuf metadata = record.getMetadata();
    readVarInt(metadata);
    return metadata;
  }

  private static void writeSequence(ByteBuf buffer, long sequence) {
    int incarnation = Sequences.getIncarnation(sequence);
    writeVarLong(buffer, incarnation);
    writeVarLong(buffer, sequence - Sequences.getBase(incarnation));
  }

  public static long readSequence(ByteBuf buffer) {
    return Sequences.getBase(readVarInt(buffer)) + readVarLong(buffer);
  }
}
