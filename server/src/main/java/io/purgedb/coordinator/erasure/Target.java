package io.purgedb.coordinator.erasure;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.purgedb.model.Document;
import io.purgedb.model.Edit;

/**
 * One id of an order. Its purge covers {@code epoch} and no later one, so repeating the purge,
 * however late, changes nothing and spares a document that was created anew.
 */
record Target(String id, int epoch) {
  static Target createForDocument(String id, Document document) {
    return new Target(id, document.covers().getRootEpoch());
  }

  Edit createPurge() {
    return new Edit.PurgeAll(id.getBytes(UTF_8), epoch);
  }
}
