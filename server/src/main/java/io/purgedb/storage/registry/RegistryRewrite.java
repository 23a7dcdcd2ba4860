package io.purgedb.storage.registry;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Writes a new registry file in short steps, one at a time, on any thread. */
@FunctionalInterface
public interface RegistryRewrite {
  /** The number of pages after which a step ends. */
  int STEP_PAGE_COUNT = 1024;

  /** Returns the synced file, or null if another step with the same writer must follow. */
  @Nullable RegistryFile runStep(RegistryWriter writer) throws IOException;
}
