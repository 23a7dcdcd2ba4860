package io.purgedb.transfer;

import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import java.util.List;

/**
 * One unit of the state that leaves a database. Every sink switches over all kinds without a
 * default, so a new kind fails to compile until each handles it.
 */
public sealed interface TransferFrame {
  record Rules(RuleBatch batch) implements TransferFrame {}

  /** States of {@link io.purgedb.shard.StateScan.Scope#LEAF_MARKERS}. */
  record LeafMarkers(List<Document> entries) implements TransferFrame {}

  /** States without chunks. */
  record States(List<Document> states) implements TransferFrame {}

  /** A state whose chunks follow. It is void without an {@link OwnerEnd}. */
  record OwnerStart(Document owner) implements TransferFrame {}

  record Chunk(DocumentKey owner, byte[] bytes) implements TransferFrame {}

  /** The state of an {@link OwnerStart} again, after its last chunk. */
  record OwnerEnd(Document owner) implements TransferFrame {}

  /** Returns the states that the frame introduces. */
  default List<Document> listStates() {
    return switch (this) {
      case States(List<Document> states) -> states;
      case OwnerStart(Document owner) -> List.of(owner);
      case Rules _, LeafMarkers _, Chunk _, OwnerEnd _ -> List.of();
    };
  }
}
