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
 * the order, or a child of one. Once it is erased, no matching leaf comes from a write that ended
 * without an acknowledgement before the order. It tests the plain selectors, so it shares no code
 * with the hashes.
 */
public final class ErasedContentDoesNotReturn {
  /**
   * An order, and the superseded revisions and the bodies of the abandoned writes that preceded it.
   */
  public record Order(
      Selector selector, Set<Revision> supersededRevisions, Set<String> abandonedBodies) {}

  private final Set<Revision> supersededRevisions = new HashSet<>();
  private final List<Order> savedOrders = new ArrayList<>();
  private final Set<String> abandonedBodies = new HashSet<>();
  private final List<Order> erasedOrders = new ArrayList<>();

  /**
   * Records a write whose coordinator has died or answered 5xx. No other write may have {@code
   * body}.
   */
  public void recordAbandonedWrite(String body) {
    abandonedBodies.add(body);
  }

  public void recordErased(Order order) {
    erasedOrders.add(order);
  }

  public void recordSuperseded(Revision revision) {
    supersededRevisions.add(revision);
  }

  public Order startOrder(Selector selector) {
    return new Order(selector, Set.copyOf(supersededRevisions), Set.copyOf(abandonedBodies));
  }

  public void recordSaved(Order order) {
    savedOrders.add(order);
  }

  /** Checks the result of a read with full history that started after {@link #recordSaved}. */
  public void checkDocument(Document document) {
    for (Leaf leaf : document.leaves()) {
      for (Order order : savedOrders) {
        if (order.selector().matches(document, leaf)
            && (leaf.getPath(2).stream().anyMatch(order.supersededRevisions()::contains)
                || (erasedOrders.contains(order)
                    && order
                        .abandonedBodies()
                        .contains(new String(leaf.content().body(), UTF_8))))) {
          throw new InvariantViolation(
              "I18", new String(document.id(), UTF_8), leaf.revision() + " returns erased content");
        }
      }
    }
  }
}
