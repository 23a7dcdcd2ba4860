package io.purgedb.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.erasure.ErasureService;
import io.purgedb.erasure.Receipt;
import io.purgedb.model.Covers;
import io.purgedb.model.Document;
import io.purgedb.model.RegistryRecords;
import io.purgedb.model.RuleId;
import io.purgedb.model.RulePhase;
import io.purgedb.repository.Repository;
import io.purgedb.rule.Rule;
import io.purgedb.transfer.TransferFrame;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An order is saved or released between two scans or pages of a backup. */
final class OverlappingOrderTest extends RepositoryTestBase {
  private static final RuleId ORDER_ID = new RuleId(0, 1);
  private static final RuleId LATER_ID = new RuleId(0, 2);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void backupHoldsTheSavedReceiptWithItsRuleAndAllItsPurges(boolean isRepository) throws Exception {
    node.putReceipt(ORDER_ID, false);
    IntStream.range(0, 12).forEach(index -> node.addConflict("d" + index, index));
    AtomicInteger pageCount = new AtomicInteger();
    node.requestListener =
        request -> {
          if (request.equals("ALL") && pageCount.incrementAndGet() == 2) {
            for (String id : List.of("d0", "d11")) {
              node.putState(node.getState(id).applyCovers(Covers.createClosed(0, 1, ORDER_ID)));
            }
            node.addRule(ORDER_ID, "patient");
            node.putReceipt(ORDER_ID, true);
            node.putReceipt(LATER_ID, false);
          }
        };

    List<TransferFrame> frames = isRepository ? writeRepository() : writeFile();

    List<Document> states = frames.stream().flatMap(each -> each.listStates().stream()).toList();
    Map<?, Document> restored = mergeStates(states, states);
    assertThat(restored.values())
        .filteredOn(RegistryRecords::isReceipt)
        .map(state -> ErasureService.parseReceipt(state).state())
        .containsExactly(Receipt.State.SAVED);
    assertThat(restored.values())
        .filteredOn(state -> state.covers().orderIds().contains(ORDER_ID))
        .hasSize(2)
        .allMatch(state -> state.leaves().isEmpty());
    assertThat(frames)
        .filteredOn(frame -> frame instanceof TransferFrame.Rules)
        .flatMap(frame -> ((TransferFrame.Rules) frame).batch().rules())
        .map(Rule::id)
        .containsOnly(ORDER_ID);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void backupHoldsTheReleasedReceiptOfEachReleasedRule(boolean isRepository) throws Exception {
    node.putReceipt(ORDER_ID, true);
    node.addIdRule(ORDER_ID, RulePhase.RELEASED);
    AtomicInteger scanCount = new AtomicInteger();
    node.requestListener =
        request -> {
          if (request.equals("ERASURE_RECORDS") && scanCount.incrementAndGet() == 3) {
            node.putReleasedReceipt(ORDER_ID);
            // Only a later scan of the rules finds this state, as it would that of another shard.
            node.addRule(ORDER_ID, "patient");
          }
        };

    List<TransferFrame> frames = isRepository ? writeRepository() : writeFile();

    List<Document> states = frames.stream().flatMap(each -> each.listStates().stream()).toList();
    assertThat(mergeStates(states, states).values())
        .filteredOn(RegistryRecords::isReceipt)
        .map(state -> ErasureService.parseReceipt(state).releasedAt())
        .containsExactly("1970-01-01T00:00:00Z");
    assertThat(frames)
        .filteredOn(frame -> frame instanceof TransferFrame.Rules)
        .flatMap(frame -> ((TransferFrame.Rules) frame).batch().rules())
        .anyMatch(RestoreSource::needsLeafMarkers);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoreGetsTheRequestOfAReleaseThatOutlastsThePreamble(boolean isRepository)
      throws Exception {
    node.putReceipt(ORDER_ID, true);
    AtomicInteger ruleScanCount = new AtomicInteger();
    node.requestListener =
        request -> {
          if (request.equals("RULES") && ruleScanCount.incrementAndGet() == 1) {
            node.requestRelease(ORDER_ID);
            node.addIdRule(ORDER_ID, RulePhase.RELEASED);
          } else if (request.equals("ALL")) {
            node.finishRelease(ORDER_ID);
          }
        };

    List<TransferFrame> frames = isRepository ? writeRepository() : writeFile();

    ReleaseRequestFilter filter = new ReleaseRequestFilter();
    List<Document> states =
        frames.stream().flatMap(each -> filter.filterStates(each.listStates()).stream()).toList();
    assertThat(mergeStates(states, states).values())
        .map(Document::id)
        .contains(MockBackupNode.createReleaseId(ORDER_ID));
  }

  private List<TransferFrame> writeFile() throws Exception {
    BackupCommand command = new BackupCommand();
    command.connection = node.createConnection();
    command.options.database = node.name;
    command.options.path = directory.resolve("backup");
    assertThat(command.call()).isZero();
    List<TransferFrame> frames = new ArrayList<>();
    try (BackupFile.Reader reader = new BackupFile.Reader(command.options.path, List.of())) {
      reader.readHeader();
      reader.readFrames(frames::add);
    }
    return frames;
  }

  private List<TransferFrame> writeRepository() throws Exception {
    assertThat(runBackup()).isZero();
    List<TransferFrame> frames = new ArrayList<>();
    try (Repository repository = openRepository()) {
      RepositoryFrames source = new RepositoryFrames(repository);
      source.readRegistry(frames::add);
      source.openShard(0, _ -> true, frames::add).readDocuments(1);
    }
    return frames;
  }
}
