package io.purgedb.cli;

import io.purgedb.coordinator.suppression.ErasedIds;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Gatherers;

/** Lists the loaded documents that the last steps of a restore visit again. Thread-safe. */
final class BackupInventory {
  private static final int BATCH_KEY_COUNT = 512;

  private final List<DocumentKey> recreatedKeys = new ArrayList<>();
  private final Set<String> designIds = new TreeSet<>();

  synchronized void recordStates(List<Document> states) {
    for (Document state : states) {
      if (ErasedIds.isRecreated(state)) {
        recreatedKeys.add(state.key());
      }
      if (Document.isDesignId(state.id())) {
        designIds.add(new String(state.id(), StandardCharsets.UTF_8));
      }
    }
  }

  synchronized List<List<DocumentKey>> listRecreatedKeyBatches() {
    return recreatedKeys.stream().gather(Gatherers.windowFixed(BATCH_KEY_COUNT)).toList();
  }

  synchronized List<String> listDesignIds() {
    return List.copyOf(designIds);
  }
}
