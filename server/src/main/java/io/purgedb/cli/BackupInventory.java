package io.purgedb.cli;

import io.purgedb.coordinator.suppression.ErasedIds;
import io.purgedb.model.Document;
import io.purgedb.model.HiddenIds;
import io.purgedb.model.RestoreMerge;
import io.purgedb.users.UserDocuments;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Gatherers;

/** Lists the loaded documents that the last steps of a restore visit again. Thread-safe. */
final class BackupInventory {
  private static final int BATCH_KEY_COUNT = 512;

  private final List<Document> recreatedEntries = new ArrayList<>();
  private final Set<String> designIds = new TreeSet<>();
  private final List<Document> branchedUsers = new ArrayList<>();
  private final boolean holdsUsers;
  private int endNumber;

  BackupInventory(String targetName) {
    holdsUsers = targetName.equals(UserDocuments.DATABASE_NAME);
  }

  synchronized void recordStates(List<Document> states) {
    for (Document state : states) {
      if (ErasedIds.isRecreated(state) && !HiddenIds.isHidden(state.id())) {
        recreatedEntries.add(RestoreMerge.createSubtreeEntry(state));
      }
      if (holdsUsers
          && state.leaves().size() > 1
          && new String(state.id(), StandardCharsets.UTF_8).startsWith(UserDocuments.ID_PREFIX)) {
        branchedUsers.add(state);
      }
      if (Document.isDesignId(state.id())) {
        designIds.add(new String(state.id(), StandardCharsets.UTF_8));
      }
    }
  }

  synchronized void setEndNumber(int number) {
    endNumber = number;
  }

  /** Returns 0 unless {@link #setEndNumber} was called. */
  synchronized int getEndNumber() {
    return endNumber;
  }

  /** Returns the registry entries that would purge the re-created documents. */
  synchronized List<List<Document>> listRecreatedBatches() {
    return recreatedEntries.stream().gather(Gatherers.windowFixed(BATCH_KEY_COUNT)).toList();
  }

  /** Returns the users that have several leaves. */
  synchronized List<Document> listBranchedUsers() {
    return List.copyOf(branchedUsers);
  }

  synchronized List<String> listDesignIds() {
    return List.copyOf(designIds);
  }
}
