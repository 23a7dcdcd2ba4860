package io.purgedb.cli;

import static io.purgedb.http.backup.BackupProtocol.encodeBody;

import io.purgedb.cli.BackupFile.Frame;
import io.purgedb.cli.BackupFile.FrameType;
import io.purgedb.cli.BackupUploader.Part;
import io.purgedb.cli.FrameSource.FrameConsumer;
import io.purgedb.http.backup.BackupProtocol;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentSizes;
import io.purgedb.model.Partition;
import io.purgedb.model.Routing;
import io.purgedb.node.ConfigException;
import io.purgedb.repository.Manifest;
import io.purgedb.repository.ObjectStore;
import io.purgedb.repository.Repository;
import io.purgedb.repository.ShardReader;
import io.purgedb.shard.StateScan;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Restores one backup of a repository, with the purges of its latest one. */
@Command(
    name = "restore",
    description = "Restore a backup without the documents that were purged since.")
final class RepositoryRestoreCommand implements Callable<Integer> {
  private static final int MAX_BATCH_BYTES = 512 << 10;
  private static final int MAX_BATCH_COUNT = 256;

  @Mixin RepositoryOptions options = new RepositoryOptions();
  @Mixin RestoreUpload upload = new RestoreUpload();

  @Option(names = "--backup", paramLabel = "NUMBER", description = "Default: the latest.")
  @Nullable Integer number;

  @Option(
      names = "--partition",
      description =
          "Restore only this partition and the design documents, into a cluster without the database.")
  @Nullable String partitionName;

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (ObjectStore store = options.openStore();
        Repository repository = Repository.open(store, options.keyDirectories)) {
      List<Manifest.Backup> backups = repository.getManifest().backups();
      Manifest.Backup backup =
          backups.reversed().stream()
              .filter(each -> number == null || each.number() == number)
              .findFirst()
              .orElseThrow(
                  () ->
                      new ConfigException(
                          "the repository has no such backup; run repository list"));
      BackupProtocol.Header header = RepositoryCommand.decodeHeader(backup);
      BackupProtocol.Header latestHeader = RepositoryCommand.decodeHeader(backups.getLast());
      Predicate<byte[]> isSelectedId = createIdFilter(header);
      upload.checkConfirmedTime("the repository", latestHeader);
      upload.restoreDatabase(
          header.withRestrictionsOf(latestHeader),
          List.of(
              new Part(latestHeader.shardCount(), consumer -> readRegistry(repository, consumer))),
          // The tables have the latest shard count, and the packs keep the keys of their backup.
          IntStream.range(0, latestHeader.shardCount())
              .<FrameSource>mapToObj(
                  shardIndex ->
                      consumer -> {
                        FrameBuilder frames = new FrameBuilder(consumer, isSelectedId);
                        ShardReader.readStates(repository, shardIndex, backup.number(), frames);
                        frames.flushStates();
                      })
              .map(frames -> new Part(header.shardCount(), frames))
              .toList(),
          partitionName == null ? backup.documentCount() : 0);
      return 0;
    }
  }

  private Predicate<byte[]> createIdFilter(BackupProtocol.Header header) {
    if (partitionName == null) {
      return _ -> true;
    }
    if (upload.replacesDatabase) {
      throw new ConfigException(
          "--partition with --replace would remove all other partitions; restore it into another cluster");
    }
    if (!Routing.isPartitioned(header.hashKey()) || !Partition.isValidName(partitionName)) {
      throw new ConfigException(
          "--partition needs a partitioned database and a valid partition name");
    }
    Partition partition = new Partition(partitionName);
    return id -> Document.isDesignId(id) || partition.containsId(id);
  }

  private static void readRegistry(Repository repository, FrameConsumer consumer)
      throws IOException, InterruptedException {
    Manifest manifest = repository.getManifest();
    Manifest.StoredObject preamble = Objects.requireNonNull(manifest.preamble());
    try (BackupFile.Reader reader =
        new BackupFile.Reader(
            Path.of(preamble.name()), new ByteArrayInputStream(repository.readObject(preamble)))) {
      reader.readHeader();
      reader.readFrames(consumer);
    }
    FrameBuilder frames = new FrameBuilder(consumer, _ -> true);
    for (int shardIndex = 0; shardIndex < manifest.shards().size(); shardIndex++) {
      for (Document entry : repository.readTable(shardIndex).registry()) {
        frames.endState(entry, false);
      }
      frames.flushStates();
    }
  }

  /** Converts states to the frames of a backup file. */
  private static final class FrameBuilder implements ShardReader.Visitor {
    private final FrameConsumer consumer;
    private final Predicate<byte[]> isSelectedId;
    private final List<Document> states = new ArrayList<>();
    private long sizeBytes;

    FrameBuilder(FrameConsumer consumer, Predicate<byte[]> isSelectedId) {
      this.consumer = consumer;
      this.isSelectedId = isSelectedId;
    }

    @Override
    public boolean beginState(Document state, boolean hasChunks)
        throws IOException, InterruptedException {
      boolean isSelected = isSelectedId.test(state.id());
      if (isSelected && hasChunks) {
        consumer.acceptFrame(
            new Frame(FrameType.OWNER_START, encodeBody(BackupProtocol.DOCUMENT, state)));
      }
      return isSelected;
    }

    @Override
    public void visitChunk(Document owner, byte[] bytes) throws IOException, InterruptedException {
      consumer.acceptFrame(
          new Frame(
              FrameType.CHUNK,
              encodeBody(BackupProtocol.CHUNK, new BackupProtocol.Chunk(owner.key(), bytes))));
    }

    @Override
    public void endState(Document state, boolean hasChunks)
        throws IOException, InterruptedException {
      if (hasChunks) {
        consumer.acceptFrame(
            new Frame(FrameType.OWNER_END, encodeBody(BackupProtocol.DOCUMENT, state)));
        return;
      }
      states.add(state);
      sizeBytes += DocumentSizes.estimateEncodedBytes(state);
      if (sizeBytes >= MAX_BATCH_BYTES || states.size() >= MAX_BATCH_COUNT) {
        flushStates();
      }
    }

    void flushStates() throws IOException, InterruptedException {
      consumer.acceptFrame(new Frame(FrameType.STATES, encodeBody(StateScan.DOCUMENTS, states)));
      states.clear();
      sizeBytes = 0;
    }
  }
}
