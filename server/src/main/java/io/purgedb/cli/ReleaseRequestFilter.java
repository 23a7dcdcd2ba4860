package io.purgedb.cli;

import io.purgedb.erasure.RestoredOrders;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Omits the purges of the release requests in one file. The file has read them after the receipts,
 * which may lack the release, so the restored database must finish it.
 */
final class ReleaseRequestFilter {
  private final Set<DocumentKey> requestKeys = new HashSet<>();

  /** Call it for each frame, in the order of the file. */
  List<Document> filterStates(List<Document> states) {
    states.stream()
        .filter(state -> RestoredOrders.findReleasedOrderId(state).isPresent())
        .forEach(request -> requestKeys.add(request.key()));
    return states.stream()
        .filter(state -> !state.leaves().isEmpty() || !requestKeys.contains(state.key()))
        .toList();
  }
}
