package io.purgedb.storage.segment;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.purgedb.model.Content;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentCodec;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Edit;
import io.purgedb.model.EditRules;
import io.purgedb.model.Revision;
import io.purgedb.model.ShardId;
import io.purgedb.model.Verdict;
import io.purgedb.runtime.encryption.DirectoryEncryption;
import io.purgedb.storage.ColdEntry;
import io.purgedb.storage.ColdPage;
import io.purgedb.storage.ShardStore;
import io.purgedb.storage.Store;
import io.purgedb.storage.StoreConfig;
import io.purgedb.storage.log.Log;
import io.purgedb.storage.registry.RegistryFormat;
import io.purgedb.testing.Scheduler;
import io.purgedb.testing.SimulatedEncryption;
import io.purgedb.testing.SimulatedFileSystem;
import io.purgedb.testing.SimulatedProcess;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** A store on a simulated disk, with blocking helpers for edits. */
final class StoreFixture {
  static final Path DIRECTORY = Path.of("/store");
  static final ShardId SHARD = new ShardId(1, 0);
  static final Duration MAINTENANCE_PERIOD = Duration.ofMillis(20);
  static final int REVS_LIMIT = 6;
  static final int DESCRIPTOR_COUNT = 64;

  final Scheduler scheduler;
  final SimulatedFileSystem fileSystem;
  final SimulatedEncryption encryption;
  StoreConfig config;
  SimulatedProcess process;
  Store store;
  boolean hasIntactPeers;

  StoreFixture(long seed, StoreConfig config) {
    this(seed, config, new SimulatedEncryption(seed, 0));
  }

  StoreFixture(long seed, StoreConfig config, SimulatedEncryption encryption) {
    this.encryption = encryption;
    this.scheduler = new Scheduler(seed);
    this.fileSystem = new SimulatedFileSystem(scheduler.createRandom());
    this.config = config;
    open();
  }

  /** Returns a fixture that holds {@link #SHARD} and takes no periodic snapshots. */
  static StoreFixture createWithShard(long seed, int segmentBytes) {
    StoreFixture fixture = new StoreFixture(seed, createConfig(segmentBytes, Long.MAX_VALUE));
    fixture.store.createShard(SHARD);
    fixture.sync();
    return fixture;
  }

  static StoreConfig createConfig(int segmentBytes, long snapshotIntervalBytes) {
    return createConfig(segmentBytes, snapshotIntervalBytes, 64 << 20);
  }

  static StoreConfig createConfig(
      int segmentBytes, long snapshotIntervalBytes, long compactionBytesPerSecond) {
    return createConfig(
        segmentBytes,
        snapshotIntervalBytes,
        compactionBytesPerSecond,
        StoreConfig.DEFAULT.registryFlushCount());
  }

  static StoreConfig createConfig(
      int segmentBytes,
      long snapshotIntervalBytes,
      long compactionBytesPerSecond,
      int registryFlushCount) {
    return new StoreConfig(
            segmentBytes,
            segmentBytes * 4,
            1_000_000,
            MAINTENANCE_PERIOD.toNanos(),
            snapshotIntervalBytes,
            segmentBytes,
            1 << 20,
            compactionBytesPerSecond,
            registryFlushCount)
        .withDescriptorCount(DESCRIPTOR_COUNT);
  }

  static DocumentKey toKey(String id) {
    return DocumentKey.compute(new byte[16], id.getBytes(UTF_8));
  }

  static Content createContent(String text) {
    return new Content(false, ("{\"text\":\"" + text + "\"}").getBytes(UTF_8), new byte[0]);
  }

  static Edit createUpdate(Document document, String id, Content content) {
    Revision parent = document.getWinner() == null ? null : document.getWinner().revision();
    return new Edit.Update(id.getBytes(UTF_8), parent, content);
  }

  static Document applyEdit(Document document, Edit edit) {
    return applyEdit(document, edit, REVS_LIMIT);
  }

  static Document applyEdit(Document document, Edit edit, int revsLimit) {
    return EditRules.evaluate(document, edit, revsLimit) instanceof Verdict.Admitted admitted
        ? admitted.mutation().applyTo(document)
        : document;
  }

  static String encode(Document document) {
    ByteBuf buffer = Log.createBuffer();
    DocumentCodec.writeKey(buffer, document.key());
    DocumentCodec.writeDocument(buffer, document);
    return ByteBufUtil.hexDump(buffer);
  }

  void open() {
    process = scheduler.createProcess("store");
    try {
      DirectoryEncryption directory = encryption.openDirectory(fileSystem, DIRECTORY.getParent());
      directory.setPermit(() -> true);
      store =
          SegmentStore.open(
              process.createLoop(), fileSystem, directory, DIRECTORY, config, () -> hasIntactPeers);
      directory.storeKey();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  void kill() {
    process.crash();
    fileSystem.crashProcess();
  }

  void restart() {
    kill();
    open();
  }

  ShardStore getShard() {
    return store.findShard(SHARD);
  }

  void sync() {
    scheduler.await(store.awaitSync());
  }

  void runMaintenance() {
    scheduler.runFor(MAINTENANCE_PERIOD.multipliedBy(50));
  }

  Document load(String id) {
    return scheduler.await(getShard().load(toKey(id), true));
  }

  Document write(String id, String text) {
    Document previous = load(id);
    return put(previous, createUpdate(previous, id, createContent(text)));
  }

  Document purge(String id) {
    return put(load(id), new Edit.PurgeAll(id.getBytes(UTF_8)));
  }

  List<ColdEntry> readColdEntries(ShardStore copy) {
    List<ColdEntry> entries = new ArrayList<>();
    for (long sequence = 0; sequence != ColdPage.END; ) {
      ColdPage page = scheduler.await(copy.readColdEntries(sequence, 50));
      entries.addAll(page.entries());
      sequence = page.throughSequence();
    }
    return entries;
  }

  List<Path> listRegistryFiles() {
    return fileSystem.listAllFiles().stream().filter(RegistryFormat::isRegistryFile).toList();
  }

  List<Path> listSegments() {
    return fileSystem.listAllFiles().stream()
        .filter(path -> path.toString().endsWith(".segment"))
        .toList();
  }

  List<Path> listHeaderFiles() {
    return fileSystem.listAllFiles().stream()
        .filter(path -> path.toString().endsWith(".headers"))
        .toList();
  }

  /** Flips a bit {@code distance} bytes after the first occurrence of {@code pattern}. */
  void flipBitAt(byte[] pattern, int distance) {
    for (Path path : listSegments()) {
      int offset =
          fileSystem.readPlaintext(path).indexOf(new String(pattern, StandardCharsets.ISO_8859_1));
      if (offset >= 0) {
        fileSystem.flipBit(path, offset + distance);
        return;
      }
    }
    throw new AssertionError("no segment contains the pattern");
  }

  /** Damages the header of the record of {@code document}, in its digest. */
  void flipHeaderBit(Document document) {
    flipBitAt(ByteBuffer.allocate(Long.BYTES).putLong(document.computeDigest()).array(), 0);
  }

  private Document put(Document previous, Edit edit) {
    Document next = applyEdit(previous, edit);
    getShard().put(previous, next, edit.id());
    return next;
  }
}
