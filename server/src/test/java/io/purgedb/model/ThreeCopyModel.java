package io.purgedb.model;

import static io.purgedb.model.Documents.ID;
import static io.purgedb.model.Documents.getLeafRevisions;
import static io.purgedb.model.Documents.unloadArchives;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;

/**
 * Three copies of one document under the admission protocol, with lost and delayed messages. It
 * records the unstemmed revision tree, against which it checks every quorum.
 */
final class ThreeCopyModel {
  private final SplittableRandom random;
  private final int revsLimit;
  private final int purgePercent;
  private final Document[] copies = {Documents.ABSENT, Documents.ABSENT, Documents.ABSENT};
  private final List<Runnable> delayedMessages = new ArrayList<>();
  private final List<Document> states = new ArrayList<>(List.of(Documents.ABSENT));
  private final Map<Revision, Revision> parents = new HashMap<>();
  private final Map<Revision, Integer> epochs = new HashMap<>();
  private final Set<Revision> savedRevisions = new HashSet<>();

  /** The saved purged revisions, and the ancestors of these and of saved revisions. */
  private final Set<Revision> obsoleteRevisions = new HashSet<>();

  private int isolatedIndex = -1;
  private int nextValue;

  ThreeCopyModel(long seed) {
    random = new SplittableRandom(seed);
    revsLimit = random.nextInt(1, 7);
    purgePercent = random.nextInt(1, 12);
  }

  /** Returns every state that a copy has held. */
  List<Document> getStates() {
    return states;
  }

  void runSteps(int stepCount) {
    for (int step = 0; step < stepCount; step++) {
      int source = random.nextInt(3);
      int target = (source + 1 + random.nextInt(2)) % 3;
      int choice = random.nextInt(100);
      if (choice < 2) {
        isolatedIndex = random.nextInt(-1, 3);
      } else if (choice < 60) {
        admitEdit(source);
      } else if (choice < 75) {
        repairOnRead(source, target);
      } else if (choice < 92) {
        Document state = random.nextBoolean() ? copies[source] : copies[source].toRegistryEntry();
        sendMessage(source, target, () -> setState(target, copies[target].merge(state)));
      } else if (!delayedMessages.isEmpty()) {
        delayedMessages.remove(random.nextInt(delayedMessages.size())).run();
      }
    }
  }

  /** Exchanges states in {@code roundCount} rounds and returns the copies. */
  List<Document> exchangeStates(int roundCount) {
    for (int exchange = 0; exchange < 3 * roundCount; exchange++) {
      setState(exchange % 3, copies[exchange % 3].merge(copies[(exchange + 1) % 3]));
    }
    return List.of(copies);
  }

  /** Checks that no quorum lacks a saved revision or holds an obsolete one as a leaf. */
  void checkQuorums() {
    for (int index = 0; index < 3; index++) {
      Document merged = copies[index].merge(copies[(index + 1) % 3]);
      Set<Revision> retained = new HashSet<>();
      for (Revision leaf : getLeafRevisions(merged)) {
        assertThat(obsoleteRevisions.contains(leaf)).as("%s is obsolete", leaf).isFalse();
        addPath(leaf, retained);
      }
      for (Revision saved : savedRevisions) {
        boolean isAccountedFor =
            obsoleteRevisions.contains(saved)
                || retained.contains(saved)
                || merged.covers().covers(ID, epochs.get(saved), saved);
        assertThat(isAccountedFor).as("%s is retained or covered", saved).isTrue();
      }
    }
  }

  private void admitEdit(int source) {
    Document state = copies[source];
    Edit edit = createEdit(state);
    Document loaded = EditRules.needsFullHistory(edit) ? state : unloadArchives(state);
    if (!(EditRules.evaluate(loaded, edit, revsLimit) instanceof Verdict.Admitted admitted)) {
      return;
    }
    Mutation mutation = admitted.mutation();
    if (mutation instanceof Mutation.AddLeaf leaf) {
      Revision revision = leaf.path().getFirst();
      parents.putIfAbsent(revision, leaf.path().size() > 1 ? leaf.path().get(1) : null);
      epochs.put(revision, leaf.epoch());
    }
    List<Integer> holders = new ArrayList<>();
    for (int offset = 1; offset < 3; offset++) {
      int target = (source + offset) % 3;
      sendMessage(
          source,
          target,
          () -> {
            if (copies[target].computeDigest() == state.computeDigest()) {
              applyMutation(target, mutation);
              holders.add(target);
            }
          });
    }
    if (!holders.isEmpty() && random.nextInt(10) > 0) {
      applyMutation(source, mutation);
      holders.add(source);
    }
    if (holders.size() >= 2) {
      if (edit instanceof Edit.Purge purge) {
        sendSecondPhase(source, mutation.applyTo(state), purge);
      }
      for (Revision revision : admitted.result().revisions()) {
        if (mutation instanceof Mutation.AddLeaf) {
          markSaved(revision);
        } else {
          addPath(revision, obsoleteRevisions);
        }
      }
    }
  }

  private void sendSecondPhase(int source, Document confirmed, Edit.Purge purge) {
    Document entry =
        confirmed.applyCovers(PurgeRules.computeSecondPhase(confirmed, purge)).toRegistryEntry();
    for (int offset = 0; offset < 3; offset++) {
      int target = (source + offset) % 3;
      sendMessage(source, target, () -> setState(target, copies[target].merge(entry)));
    }
  }

  private Edit createEdit(Document state) {
    Document known = random.nextInt(8) > 0 ? state : states.get(random.nextInt(states.size()));
    List<Leaf> leaves = known.leaves();
    Leaf leaf = leaves.isEmpty() ? null : leaves.get(random.nextInt(2) * (leaves.size() - 1));
    int choice = random.nextInt(100);
    nextValue++;
    if (leaf == null) {
      return choice < 5 ? new Edit.PurgeAll(ID) : Documents.createUpdate(null, nextValue);
    }
    List<Revision> path = leaf.getPath(Integer.MAX_VALUE);
    if (choice < purgePercent) {
      return switch (random.nextInt(5)) {
        case 0 -> new Edit.PurgeAll(ID);
        case 1 -> new Edit.Purge(ID, getLeafRevisions(known));
        case 2 -> Documents.createPurge(path.get(random.nextInt(path.size())));
        default -> Documents.createPurge(leaf.revision());
      };
    }
    if (choice >= 94) {
      List<Revision> branch =
          new ArrayList<>(path.subList(random.nextInt(path.size()), path.size()));
      branch.addFirst(Documents.createRevision(branch.getFirst().generation() + 1, nextValue));
      return new Edit.Replicate(ID, branch, Documents.createContent(nextValue));
    }
    return choice >= 90
        ? new Edit.Update(ID, leaf.revision(), Content.TOMBSTONE)
        : Documents.createUpdate(leaf.revision(), nextValue);
  }

  private void applyMutation(int index, Mutation mutation) {
    Document next = mutation.applyTo(copies[index]);
    if (!mutation.needsFullHistory(copies[index])) {
      assertThat(mutation.applyTo(unloadArchives(copies[index])).computeDigest())
          .isEqualTo(next.computeDigest());
    }
    setState(index, next);
  }

  /** Merges the target's state into the source's, and stores the result after a delay. */
  private void repairOnRead(int source, int target) {
    if (source == isolatedIndex || target == isolatedIndex) {
      return;
    }
    setState(source, copies[source].merge(copies[target]));
    Document merged = copies[source];
    sendMessage(
        source,
        target,
        () -> {
          boolean isAcknowledged = copies[target].canAcknowledge(merged);
          setState(target, copies[target].merge(merged));
          if (isAcknowledged) {
            getLeafRevisions(merged).forEach(this::markSaved);
          }
        });
  }

  private void sendMessage(int source, int target, Runnable delivery) {
    int choice = random.nextInt(10);
    if (source == isolatedIndex || target == isolatedIndex || choice == 0) {
      return;
    }
    if (choice == 1) {
      delayedMessages.add(delivery);
    } else {
      delivery.run();
    }
  }

  private void setState(int index, Document state) {
    copies[index] = state;
    states.add(state);
  }

  private void markSaved(Revision revision) {
    savedRevisions.add(revision);
    addPath(parents.get(revision), obsoleteRevisions);
  }

  private void addPath(Revision newest, Set<Revision> revisions) {
    Revision revision = newest;
    while (revision != null && revisions.add(revision)) {
      revision = parents.get(revision);
    }
  }
}
