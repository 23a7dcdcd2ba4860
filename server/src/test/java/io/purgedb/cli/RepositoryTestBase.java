package io.purgedb.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.HiddenIds;
import io.purgedb.model.RestoreMerge;
import io.purgedb.repository.Manifest;
import io.purgedb.repository.ObjectStore;
import io.purgedb.repository.Repository;
import io.purgedb.shard.StateScan;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Runs the commands of a repository against a mock node, and merges states as a restore does. */
abstract class RepositoryTestBase {
  final RepositoryOptions options = new RepositoryOptions();
  @TempDir Path directory;
  Path location;
  MockBackupNode node;

  @BeforeEach
  void createRepository() throws IOException {
    node = new MockBackupNode();
    location = directory.resolve("repository");
    options.location = location.toString();
    options.keyDirectories = List.of(directory.resolve("keys"));
    new RepositoryCommand().createRepository(options);
  }

  @AfterEach
  void stopNode() {
    node.close();
  }

  int runBackup() throws Exception {
    return runBackup(_ -> {});
  }

  int runBackup(Consumer<RepositoryBackupCommand> configuration) throws Exception {
    RepositoryBackupCommand command = new RepositoryBackupCommand();
    command.connection = node.createConnection();
    command.options = options;
    command.database = node.name;
    configuration.accept(command);
    return command.call();
  }

  Repository openRepository() throws IOException {
    return Repository.open(ObjectStore.open(options.location), options.keyDirectories);
  }

  Manifest readManifest() throws IOException {
    try (Repository repository = openRepository()) {
      return repository.getManifest();
    }
  }

  /** Returns the decryptable versions of one backup, or of all if {@code number} is null. */
  List<Document> readVersions(Integer number) throws Exception {
    List<Document> states = new ArrayList<>();
    try (Repository repository = openRepository()) {
      new RepositoryFrames(repository)
          .openShard(0, _ -> true, frame -> states.addAll(frame.listStates()))
          .readDocuments(number);
    }
    return states;
  }

  Map<DocumentKey, Document> restoreBackup(int number) throws Exception {
    List<Document> registry = new ArrayList<>();
    try (Repository repository = openRepository()) {
      new RepositoryFrames(repository).readRegistry(frame -> registry.addAll(frame.listStates()));
    }
    return mergeStates(registry, readVersions(number));
  }

  Document restoreState(int number, String id) throws Exception {
    DocumentKey key = node.getState(id).key();
    return restoreBackup(number).getOrDefault(key, Document.createAbsent(key));
  }

  static Map<DocumentKey, Document> mergeStates(List<Document> registry, List<Document> documents) {
    Map<DocumentKey, Document> restored = new HashMap<>();
    Stream.concat(
            StateScan.projectStates(registry, StateScan.Scope.REGISTRY_AND_HIDDEN).stream(),
            documents.stream()
                .filter(state -> !state.leaves().isEmpty() && !HiddenIds.isHidden(state.id())))
        .forEach(
            state ->
                restored.merge(
                    state.key(),
                    state,
                    (stored, incoming) -> RestoreMerge.mergeStates(stored, incoming).state()));
    return restored;
  }

  static List<String> listTexts(Document state) {
    return state.leaves().stream()
        .map(leaf -> new String(leaf.content().body(), UTF_8).replaceAll("\\{\"text\":\"|\"}", ""))
        .toList();
  }

  List<Path> listObjects(String prefix) throws IOException {
    try (Stream<Path> files = Files.list(location)) {
      return files.filter(file -> file.getFileName().toString().startsWith(prefix)).toList();
    }
  }
}
