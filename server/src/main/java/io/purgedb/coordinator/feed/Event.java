package io.purgedb.coordinator.feed;

import io.purgedb.model.Document;
import org.jspecify.annotations.Nullable;

/**
 * The current state of one id, which replaces whatever the consumer has of it.
 *
 * @param document is null unless {@code type} is {@link Type#PUT}
 */
public record Event(Type type, byte[] id, @Nullable Document document) {
  /** What the consumer must do. */
  public enum Type {
    PUT,
    /** The document is deleted or purged. */
    REMOVE,
    /** A hold blocks its reads. The consumer keeps only the id, to compare it after a release. */
    BLOCK
  }
}
