package io.purgedb.transfer;

import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.RuleId;
import io.purgedb.rule.RuleSet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Omits the documents of a backup that match an order that was saved after its start, and whose
 * selector the cluster has erased. Not thread-safe.
 */
public final class LaterOrderFilter implements FrameSink {
  private final RuleSet erasedRules;
  private final FrameSink next;
  private final Set<DocumentKey> omittedOwners = new HashSet<>();

  /** {@code erasedRules} have the selectors that the cluster lacks. */
  public LaterOrderFilter(RuleSet erasedRules, FrameSink next) {
    this.erasedRules = erasedRules;
    this.next = next;
  }

  @Override
  public void acceptFrame(TransferFrame frame) throws IOException, InterruptedException {
    TransferFrame included = erasedRules.hasSelector() ? filterFrame(frame) : frame;
    if (included != null) {
      next.acceptFrame(included);
    }
  }

  private @Nullable TransferFrame filterFrame(TransferFrame frame) throws IOException {
    return switch (frame) {
      case TransferFrame.States(List<Document> states) -> {
        List<Document> included = new ArrayList<>();
        for (Document state : states) {
          if (!matchesErasedRule(state)) {
            included.add(state);
          }
        }
        yield new TransferFrame.States(included);
      }
      case TransferFrame.OwnerStart(Document owner) -> {
        if (matchesErasedRule(owner)) {
          omittedOwners.add(owner.key());
          yield null;
        }
        // A failed chunk read leaves an owner without its last frame, and a later state may follow.
        omittedOwners.remove(owner.key());
        yield frame;
      }
      case TransferFrame.Chunk(DocumentKey owner, byte[] _) ->
          omittedOwners.contains(owner) ? null : frame;
      case TransferFrame.OwnerEnd(Document owner) ->
          omittedOwners.remove(owner.key()) ? null : frame;
      case TransferFrame.Rules _, TransferFrame.LeafMarkers _ -> frame;
    };
  }

  private boolean matchesErasedRule(Document state) throws IOException {
    List<String> failures = new ArrayList<>();
    BiConsumer<RuleId, DatabaseException> listener =
        (ruleId, failure) ->
            failures.add(
                "the selector of the order %s fails on a document of the backup: %s"
                    .formatted(ruleId, failure.getReason()));
    boolean isMatch =
        state.leaves().stream()
            .anyMatch(leaf -> !erasedRules.findViolatedRules(state, leaf, listener).isEmpty());
    if (!failures.isEmpty()) {
      throw new IOException(failures.getFirst());
    }
    return isMatch;
  }
}
