package io.purgedb.coordinator.document;

import io.purgedb.transport.LeaseFence;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * The latest check of the rights of a request. Any thread may call the members.
 *
 * @param getFenceVersion the {@link LeaseFence} that the node knew before that check
 * @param repeatCheck fails if the caller has lost its access, and otherwise updates that version
 */
public record AccessGrant(
    LongSupplier getFenceVersion, Supplier<CompletableFuture<Void>> repeatCheck) {
  /** For the server's own edits. */
  public static final AccessGrant INTERNAL =
      new AccessGrant(() -> LeaseFence.UNCHECKED, () -> CompletableFuture.completedFuture(null));
}
