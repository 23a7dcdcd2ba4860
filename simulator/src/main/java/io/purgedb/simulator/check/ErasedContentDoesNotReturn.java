package io.purgedb.simulator.check;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.purgedb.model.Document;
import io.purgedb.model.Leaf;
import io.purgedb.model.Revision;
import io.purgedb.selector.Selector;
import io.purgedb.simulator.history.InvariantViolation;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * I18: once a selector order is saved, no matching leaf is a revision that was superseded before
 * the order, or a child of one. It tests the plain selectors, so it shares no code with the hashes.
 */
public final class ErasedContentDoesNotReturn {
  /** An order, and the revisions that were superseded when it was sent. */
  public record Order(Selector selector, Set<Revision> supersededRevisions) {}

  private final Set<Revision> supersededRevisions = new HashSet<>();
  private final List<Order> savedOrders = new ArrayList<>();

  public void recordSuperseded(Revision revision) {
    supersededRevisions.add(revision);
  }

  public Order startOrder(Selector selector) {
    return new Order(selector, Set.copyOf(supersededRevisions));
  }

  public void recordSaved(Order order) {
    savedOrders.add(order);
  }

  /** Checks the result of a read with full history that started after {@link #recordSaved}. */
  public void checkDocument(Document document) {
    for (Leaf leaf : document.leaves()) {
      for (Order order : savedOrders) {
        if (order.selector().matches(document, leaf)
            && leaf.getPath(2).stream().anyMatch(order.supersededRevisions()::contains)) {
          throw new InvariantViolation(
              "I18", new String(document.id(), UTF_8), leaf.revision() + " returns erased content");
        }
      }
    }
  }
}
