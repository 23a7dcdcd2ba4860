package io.purgedb.cli;

import io.purgedb.http.backup.BackupProtocol;
import io.purgedb.repository.Manifest;
import io.purgedb.repository.ObjectStore;
import io.purgedb.repository.Repository;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** The commands of a backup repository. */
@Command(
    name = "repository",
    description = "Keep incremental, encrypted backups that purges reach.",
    subcommands = {RepositoryBackupCommand.class, RepositoryRestoreCommand.class})
final class RepositoryCommand {
  @Command(name = "init", description = "Create a repository for one database.")
  void createRepository(@Mixin RepositoryOptions options) throws IOException {
    try (ObjectStore store = options.openStore()) {
      Repository.create(store, options.keyDirectories);
    }
    System.out.println("Created the repository " + options.formatAbsoluteLocation() + ".");
    System.out.println(
        """
        Each backup replaces its key, and without the current key every backup is lost.
        Use two key directories on different devices, and exclude them from other backups and snapshots.""");
  }

  @Command(name = "list", description = "List the backups.")
  void listBackups(@Mixin RepositoryOptions options) throws IOException {
    try (ObjectStore store = options.openStore();
        Repository repository = Repository.open(store, options.keyDirectories)) {
      for (Manifest.Backup backup : repository.getManifest().backups()) {
        BackupProtocol.Header header = decodeHeader(backup);
        System.out.printf(
            "Backup %d of %s at %s: %d documents, %d changes%s%n",
            backup.number(),
            header.name(),
            header.time(),
            backup.documentCount(),
            backup.changedCount(),
            backup.getLostCount() == 0 ? "" : ", " + backup.getLostCount() + " lost versions");
      }
    }
  }

  @Command(name = "verify", description = "Decrypt and check every backup, without a cluster.")
  void verifyBackups(@Mixin RepositoryOptions options) throws IOException, InterruptedException {
    Progress progress = new Progress("Versions verified");
    try (ObjectStore store = options.openStore();
        Repository repository = Repository.open(store, options.keyDirectories);
        TaskPool pool = new TaskPool()) {
      for (Path directory : repository.listDirectoriesWithoutKey()) {
        System.err.println(
            "purgedb: the current key is missing or wrong in "
                + directory
                + " until the next backup");
      }
      Manifest manifest = repository.getManifest();
      if (!manifest.backups().isEmpty()) {
        manifest.backups().forEach(RepositoryCommand::decodeHeader);
        RepositoryFrames frames = new RepositoryFrames(repository);
        frames.readRegistry(_ -> {});
        for (int index = 0; index < manifest.shards().size(); index++) {
          int shardIndex = index;
          pool.submitTask(
              () -> {
                frames
                    .openShard(
                        shardIndex,
                        _ -> true,
                        frame -> progress.addCount(frame.listStates().size()))
                    .readDocuments(null);
                return true;
              });
        }
        pool.awaitTasks();
      }
      for (Manifest.Backup backup : manifest.backups()) {
        if (backup.getLostCount() > 0) {
          throw new IOException(
              "backup %d has lost %d unreadable document versions"
                  .formatted(backup.number(), backup.getLostCount()));
        }
      }
      System.out.printf(
          "%d backups with %d document versions are intact.%n",
          repository.getManifest().backups().size(), progress.getCount());
    }
  }

  static BackupProtocol.Header decodeHeader(Manifest.Backup backup) {
    return BackupProtocol.decodeBody(BackupProtocol.HEADER, backup.header());
  }
}
