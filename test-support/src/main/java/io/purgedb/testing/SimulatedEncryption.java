package io.purgedb.testing;

import io.purgedb.runtime.encryption.DirectoryEncryption;
import io.purgedb.runtime.encryption.WrappingKey;
import io.purgedb.runtime.io.FileSystem;
import it.unimi.dsi.fastutil.HashCommon;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;

/** The wrapping key of one simulated machine. It does not use the scheduler's random source. */
public final class SimulatedEncryption {
  /** The key with which {@link SimulatedFileSystem} decrypts its files for searches. */
  public static final WrappingKey WRAPPING_KEY = new WrappingKey(new byte[WrappingKey.SIZE_BYTES]);

  private final SplittableRandom random;
  private boolean hasKey;
  private boolean getsLateKey;

  /**
   * Depending on {@code seed}, the machine has a key always, never, or after {@link #addLateKey}.
   */
  public SimulatedEncryption(long seed, int machineId) {
    random = new SplittableRandom(HashCommon.murmurHash3(seed) + machineId);
    int mode = Math.floorMod(HashCommon.murmurHash3(seed), 4);
    hasKey = mode == 1 || mode == 2;
    getsLateKey = mode == 3;
  }

  /** Overrides the choice of the seed, from the next start on. */
  public SimulatedEncryption setHasKey(boolean hasKey) {
    this.hasKey = hasKey;
    getsLateKey = false;
    return this;
  }

  /** Gives the next start a key, if the seed chose that. The node then rewrites all its files. */
  public void addLateKey() {
    hasKey |= getsLateKey;
  }

  public DirectoryEncryption openDirectory(FileSystem disk, Path directory) throws IOException {
    return new DirectoryEncryption(
        disk, directory, hasKey ? List.of(WRAPPING_KEY) : List.of(), random.split());
  }
}
