package io.purgedb.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.purgedb.http.backup.BackupProtocol;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.runtime.encryption.PortableFile;
import io.purgedb.runtime.encryption.WrappingKey;
import io.purgedb.shard.StateScan;
import io.purgedb.transfer.FrameSink;
import io.purgedb.transfer.FrameSource;
import io.purgedb.transfer.RuleBatch;
import io.purgedb.transfer.TransferFrame;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The format of backups and registry exports: the 8 bytes {@code PurgeDB\n}, a 4-byte version, and
 * frames. A frame is a type byte, a 4-byte length, the payload, and the CRC-32C of the types,
 * lengths and payloads of all frames so far, so it also detects a missing or moved frame. Numbers
 * are big-endian. The first frame is a header and the last is {@link FrameType#END}. Payloads are
 * bodies of {@link BackupProtocol}. A key may have several states, which merge. With a key, all
 * that is the content of a {@link PortableFile}.
 */
final class BackupFile {
  enum FrameType {
    BACKUP_HEADER('B'),
    REGISTRY_HEADER('R'),
    /** A {@code RuleBatch}. A restore applies every one before the first document. */
    RULES('U'),
    /** States without chunks. */
    STATES('S'),
    /** A state whose chunks follow. It is void without an {@link #OWNER_END}. */
    OWNER_START('O'),
    CHUNK('C'),
    /** The same state again, after its last chunk. */
    OWNER_END('P'),
    /**
     * States of {@link StateScan.Scope#LEAF_MARKERS}, in a registry export whose rules need them.
     */
    LEAF_MARKERS('L'),
    /** Only version 4 has it, and readers ignore it. */
    END_NUMBER('N'),
    END('E');

    private final char code;

    FrameType(char code) {
      this.code = code;
    }
  }

  record Frame(FrameType type, byte[] payload) {
    /** Returns null for a frame that readers ignore. */
    @Nullable TransferFrame decodeFrame() throws IOException {
      return switch (type) {
        case RULES -> new TransferFrame.Rules(BackupProtocol.decodeBody(RuleBatch.CODEC, payload));
        case STATES ->
            new TransferFrame.States(BackupProtocol.decodeBody(StateScan.DOCUMENTS, payload));
        case OWNER_START ->
            new TransferFrame.OwnerStart(
                BackupProtocol.decodeBody(BackupProtocol.DOCUMENT, payload));
        case CHUNK -> {
          BackupProtocol.Chunk chunk = BackupProtocol.decodeBody(BackupProtocol.CHUNK, payload);
          yield new TransferFrame.Chunk(chunk.owner(), chunk.bytes());
        }
        case OWNER_END ->
            new TransferFrame.OwnerEnd(BackupProtocol.decodeBody(BackupProtocol.DOCUMENT, payload));
        case LEAF_MARKERS ->
            new TransferFrame.LeafMarkers(BackupProtocol.decodeBody(StateScan.DOCUMENTS, payload));
        case END_NUMBER, END -> null;
        case BACKUP_HEADER, REGISTRY_HEADER ->
            throw new IOException("the backup has a second header");
      };
    }

    static Frame encodeFrame(TransferFrame frame) {
      return switch (frame) {
        case TransferFrame.Rules(RuleBatch batch) ->
            new Frame(FrameType.RULES, BackupProtocol.encodeBody(RuleBatch.CODEC, batch));
        case TransferFrame.States(List<Document> states) ->
            new Frame(FrameType.STATES, BackupProtocol.encodeBody(StateScan.DOCUMENTS, states));
        case TransferFrame.OwnerStart(Document owner) ->
            new Frame(
                FrameType.OWNER_START, BackupProtocol.encodeBody(BackupProtocol.DOCUMENT, owner));
        case TransferFrame.Chunk(DocumentKey owner, byte[] bytes) ->
            new Frame(
                FrameType.CHUNK,
                BackupProtocol.encodeBody(
                    BackupProtocol.CHUNK, new BackupProtocol.Chunk(owner, bytes)));
        case TransferFrame.OwnerEnd(Document owner) ->
            new Frame(
                FrameType.OWNER_END, BackupProtocol.encodeBody(BackupProtocol.DOCUMENT, owner));
        case TransferFrame.LeafMarkers(List<Document> entries) ->
            new Frame(
                FrameType.LEAF_MARKERS, BackupProtocol.encodeBody(StateScan.DOCUMENTS, entries));
      };
    }
  }

  private static final byte[] MAGIC = "PurgeDB\n".getBytes(UTF_8);

  /**
   * Version 2 adds the checksums of chunks, and version 3 adds suppression entries and further
   * kinds of covers. Version 4 adds optional fields of leaves and attachments, and version 5 rules
   * and timelines. Each reads its predecessors unchanged.
   */
  private static final int VERSION = 5;

  /** Adds {@link FrameType#LEAF_MARKERS}. Only registry exports of feature level 6 have it. */
  private static final int LEAF_MARKERS_VERSION = 6;

  /** Adds the held leaves of rules. Every file of feature level 7 has it. */
  private static final int HELD_LEAVES_VERSION = 7;

  private static final int MIN_VERSION = 1;

  /** From this version on, the writer reads the receipts before the documents. */
  private static final int ORDERED_RECEIPTS_VERSION = 4;

  private static final int FRAME_OVERHEAD_BYTES = 9;

  private BackupFile() {}

  private static int updateChecksum(CRC32C checksum, int code, byte[] payload) {
    checksum.update(ByteBuffer.allocate(5).put((byte) code).putInt(payload.length).array());
    checksum.update(payload);
    return (int) checksum.getValue();
  }

  /** Thread-safe. */
  static final class Writer implements FrameSink {
    private final DataOutputStream stream;
    private final CRC32C checksum = new CRC32C();

    Writer(OutputStream output) throws IOException {
      this(output, false, false);
    }

    Writer(OutputStream output, boolean hasLeafMarkers, boolean hasHeldLeaves) throws IOException {
      stream = new DataOutputStream(output);
      stream.write(MAGIC);
      int level6Version = hasLeafMarkers ? LEAF_MARKERS_VERSION : VERSION;
      stream.writeInt(hasHeldLeaves ? HELD_LEAVES_VERSION : level6Version);
    }

    @Override
    public void acceptFrame(TransferFrame frame) throws IOException {
      Frame encoded = Frame.encodeFrame(frame);
      writeFrame(encoded.type, encoded.payload);
    }

    synchronized void writeFrame(FrameType type, byte[] payload) throws IOException {
      if (payload.length > BackupProtocol.MAX_BODY_BYTES) {
        throw new IOException("a frame of " + payload.length + " bytes exceeds the limit");
      }
      stream.writeByte(type.code);
      stream.writeInt(payload.length);
      stream.write(payload);
      stream.writeInt(updateChecksum(checksum, type.code, payload));
    }
  }

  /** Returns only frames whose checksum is correct. */
  static final class Reader implements AutoCloseable, FrameSource {
    private final Path path;
    private final DataInputStream stream;
    private final CRC32C checksum = new CRC32C();
    private long offset = (long) MAGIC.length + Integer.BYTES;
    private int version;

    Reader(Path path, List<WrappingKey> keys) throws IOException {
      this(path, openFile(path, keys));
    }

    /** Error messages name {@code path}. */
    Reader(Path path, InputStream input) {
      this.path = path;
      stream = new DataInputStream(input);
    }

    @Override
    public void readFrames(FrameSink sink) throws IOException, InterruptedException {
      for (Frame frame = readFrame(); frame != null; frame = readFrame()) {
        TransferFrame decoded = frame.decodeFrame();
        if (decoded != null) {
          sink.acceptFrame(decoded);
        }
      }
    }

    private static InputStream openFile(Path path, List<WrappingKey> keys) throws IOException {
      if (!Files.isRegularFile(path)) {
        throw new IOException(path + " does not exist, or is not a regular file");
      }
      BufferedInputStream storedBytes = new BufferedInputStream(Files.newInputStream(path));
      try {
        return PortableFile.decryptFile(path, storedBytes, keys);
      } catch (IOException failure) {
        storedBytes.close();
        throw failure;
      }
    }

    /** Reads the header frame, which precedes every {@link #readFrame}. */
    Frame readHeader() throws IOException {
      byte[] prefix = stream.readNBytes((int) offset);
      if (prefix.length < offset
          || !Arrays.equals(prefix, 0, MAGIC.length, MAGIC, 0, MAGIC.length)) {
        throw new IOException(path + " is not a PurgeDB backup or registry export");
      }
      version = ByteBuffer.wrap(prefix).getInt(MAGIC.length);
      if (version < MIN_VERSION || version > HELD_LEAVES_VERSION) {
        throw new IOException(
            "%s has format version %d, expected %d to %d"
                .formatted(path, version, MIN_VERSION, HELD_LEAVES_VERSION));
      }
      Frame frame = readFrame();
      if (frame == null
          || (frame.type() != FrameType.BACKUP_HEADER
              && frame.type() != FrameType.REGISTRY_HEADER)) {
        throw createCorruptionError("the header is missing");
      }
      return frame;
    }

    /** Returns whether the file may lack the purges of a receipt. Needs {@link #readHeader}. */
    boolean mayHaveLateReceipts() {
      return version < ORDERED_RECEIPTS_VERSION;
    }

    /**
     * Returns whether the file has the leaf markers that its rules need. Needs {@link #readHeader}.
     */
    boolean hasLeafMarkers() {
      return version >= LEAF_MARKERS_VERSION;
    }

    /** Returns null at the {@link FrameType#END} frame. */
    @Nullable Frame readFrame() throws IOException {
      try {
        int code = stream.readUnsignedByte();
        int length = stream.readInt();
        FrameType type =
            Arrays.stream(FrameType.values())
                .filter(each -> each.code == code)
                .findAny()
                .orElse(null);
        if (type == null || length < 0 || length > BackupProtocol.MAX_BODY_BYTES) {
          throw createCorruptionError("the frame has type " + code + " and length " + length);
        }
        byte[] payload = stream.readNBytes(length);
        int expected = stream.readInt();
        int actual = updateChecksum(checksum, code, payload);
        if (actual != expected) {
          throw createCorruptionError(
              "the checksum is %08x, expected %08x".formatted(actual, expected));
        }
        offset += FRAME_OVERHEAD_BYTES + length;
        if (type == FrameType.END && stream.read() >= 0) {
          throw createCorruptionError("bytes follow the last frame");
        }
        return type == FrameType.END ? null : new Frame(type, payload);
      } catch (EOFException truncation) {
        throw new IOException(path + " is truncated in the frame at byte " + offset, truncation);
      }
    }

    @Override
    public void close() throws IOException {
      stream.close();
    }

    private IOException createCorruptionError(String cause) {
      return new IOException(path + " is corrupt at byte " + offset + ": " + cause);
    }
  }

  /** Checks every frame of {@code path}, and returns its header frame. */
  static Frame verifyFile(Path path, List<WrappingKey> keys) throws IOException {
    try (Reader reader = new Reader(path, keys)) {
      Frame header = reader.readHeader();
      while (reader.readFrame() != null) {
        // Reading a frame checks it.
      }
      return header;
    }
  }
}
