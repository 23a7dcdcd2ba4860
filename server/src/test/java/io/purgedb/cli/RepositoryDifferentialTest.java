package io.purgedb.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Leaf;
import io.purgedb.repository.Manifest;
import io.purgedb.transfer.ApiException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Backups under concurrent edits, purges, orders and failed requests alternate with quiet ones.
 * Each quiet one must restore what a backup file of its time does with the latest registry.
 */
final class RepositoryDifferentialTest extends RepositoryTestBase {
  private final Map<Integer, List<Document>> filesByNumber = new HashMap<>();
  private final Set<String> purgedTexts = new HashSet<>();
  private SplittableRandom random;
  private int textCount;

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("repository.seeds", 4));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void repositoryRestoresWhatFilesDo(int seed) throws Exception {
    random = new SplittableRandom(seed);
    for (int round = 0; round < 6; round++) {
      IntStream.range(0, 20).forEach(_ -> changeDatabase());
      runFaultyBackup();
      assertThat(runBackup(command -> command.keptCount = 7)).isZero();
      List<Manifest.Backup> backups = readManifest().backups();
      List<Document> latestFile = writeFile();
      filesByNumber.put(backups.getLast().number(), latestFile);

      for (Manifest.Backup backup : backups) {
        List<Document> file = filesByNumber.get(backup.number());
        if (file != null) {
          assertThat(describeStates(restoreBackup(backup.number())))
              .as("backup %d in round %d", backup.number(), round)
              .isEqualTo(describeStates(mergeStates(latestFile, file)));
        }
      }
      assertThat(readVersions(null))
          .flatMap(RepositoryTestBase::listTexts)
          .noneMatch(purgedTexts::contains);
    }
  }

  private void runFaultyBackup() throws Exception {
    boolean isFull = random.nextInt(4) == 0;
    node.requestListener =
        kind -> {
          if (random.nextInt(3) == 0) {
            changeDatabase();
          }
          int fault = random.nextInt(80);
          if (fault == 0) {
            throw DatabaseException.createDatabaseNotFound();
          } else if (fault < 10 && kind.matches("ALL|chunk")) {
            throw DatabaseException.createUnavailable("The copy is down.");
          }
        };
    try {
      assertThat(runBackup(command -> command.isFull = isFull)).isZero();
    } catch (ApiException failure) {
      assertThat(failure.getStatus()).isEqualTo(404);
    }
    node.requestListener = _ -> {};
  }

  private void changeDatabase() {
    String id = "record" + random.nextInt(12);
    Document state = node.getState(id);
    int action = random.nextInt(10);
    if (action < 5 || state.leaves().isEmpty()) {
      node.saveDocument(id, "text" + textCount++);
    } else if (action < 7) {
      node.addConflict(id, ++textCount);
    } else if (action == 7) {
      int index = random.nextInt(state.leaves().size());
      purgedTexts.add(listTexts(state).get(index));
      node.purgeRevision(id, state.leaves().get(index).revision());
    } else {
      purgedTexts.addAll(listTexts(state));
      if (action == 8) {
        node.purgeDocument(id);
      } else {
        node.eraseDocument(id);
      }
    }
  }

  private List<Document> writeFile() throws IOException, InterruptedException {
    BackupCommand command = new BackupCommand();
    command.connection = node.createConnection();
    command.options.database = node.name;
    command.options.path = directory.resolve("file" + filesByNumber.size());
    assertThat(command.call()).isZero();
    List<Document> states = new ArrayList<>();
    try (BackupFile.Reader reader = new BackupFile.Reader(command.options.path, List.of())) {
      reader.readHeader();
      reader.readFrames(frame -> states.addAll(frame.listStates()));
    }
    return states;
  }

  private static Map<DocumentKey, String> describeStates(Map<DocumentKey, Document> states) {
    Map<DocumentKey, String> descriptions = new TreeMap<>();
    states.forEach(
        (key, state) ->
            descriptions.put(
                key,
                "%s: %s %s, orders %s"
                    .formatted(
                        new String(state.id(), UTF_8),
                        state.leaves().stream().map(Leaf::revision).toList(),
                        listTexts(state),
                        state.covers().orderIds())));
    return descriptions;
  }
}
