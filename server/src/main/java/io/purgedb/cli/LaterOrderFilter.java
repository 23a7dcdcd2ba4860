package io.purgedb.cli;

import static io.purgedb.http.backup.BackupProtocol.decodeBody;
import static io.purgedb.http.backup.BackupProtocol.encodeBody;

import io.purgedb.cli.BackupFile.Frame;
import io.purgedb.cli.BackupUploader.Part;
import io.purgedb.http.backup.BackupProtocol;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.node.ConfigException;
import io.purgedb.rule.RuleSet;
import io.purgedb.shard.StateScan;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Tests the documents of a backup against the orders that were saved after its start. Thread-safe.
 */
final class LaterOrderFilter {
  private final RuleSet erasedRules;

  /** {@code erasedRules} have the selectors that the cluster lacks. */
  LaterOrderFilter(RuleSet erasedRules) {
    this.erasedRules = erasedRules;
  }

  /** Returns {@code part} without the documents of which a leaf matches an erased selector. */
  Part filterPart(Part part) {
    if (!erasedRules.hasSelector()) {
      return part;
    }
    Set<DocumentKey> omittedOwners = new HashSet<>();
    return new Part(
        part.shardCount(),
        consumer -> part.frames().readFrames(frame -> filterFrame(frame, omittedOwners, consumer)));
  }

  private void filterFrame(
      Frame frame, Set<DocumentKey> omittedOwners, FrameSource.FrameConsumer consumer)
      throws IOException, InterruptedException {
    List<Document> states = frame.decodeStates();
    List<Document> included = states.stream().filter(state -> !matchesErasedRule(state)).toList();
    if (frame.type() == BackupFile.FrameType.STATES) {
      consumer.acceptFrame(new Frame(frame.type(), encodeBody(StateScan.DOCUMENTS, included)));
    } else if (included.size() < states.size()) {
      omittedOwners.add(states.getFirst().key());
    } else if (!belongsToOwner(frame, omittedOwners)) {
      // A failed chunk read leaves an owner without its last frame, and a later state may follow.
      states.forEach(owner -> omittedOwners.remove(owner.key()));
      consumer.acceptFrame(frame);
    }
  }

  /** Removes an owner from {@code owners} at its last frame. */
  private static boolean belongsToOwner(Frame frame, Set<DocumentKey> owners) {
    return !owners.isEmpty()
        && switch (frame.type()) {
          case CHUNK -> owners.contains(decodeBody(BackupProtocol.CHUNK, frame.payload()).owner());
          case OWNER_END ->
              owners.remove(decodeBody(BackupProtocol.DOCUMENT, frame.payload()).key());
          default -> false;
        };
  }

  private boolean matchesErasedRule(Document state) {
    return state.leaves().stream()
        .anyMatch(
            leaf ->
                !erasedRules
                    .findViolatedRules(
                        state,
                        leaf,
                        (ruleId, failure) -> {
                          throw new ConfigException(
                              "the selector of the order %s fails on a document of the backup: %s"
                                  .formatted(ruleId, failure.getReason()));
                        })
                    .isEmpty());
  }
}
