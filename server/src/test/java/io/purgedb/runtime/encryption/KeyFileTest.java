package io.purgedb.runtime.encryption;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.purgedb.runtime.io.FileHandle;
import io.purgedb.testing.SimulatedCrashError;
import io.purgedb.testing.SimulatedFileSystem;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

final class KeyFileTest {
  private static final Path DIRECTORY = Path.of("/data");
  private static final WrappingKey OLD_KEY = createKey("01");
  private static final WrappingKey NEW_KEY = createKey("02");

  private final SplittableRandom random = new SplittableRandom(1);
  private SimulatedFileSystem disk;

  @Test
  void interruptedCreationNeverPreventsTheNextStart() throws IOException {
    for (int seed = 0; seed < 300; seed++) {
      createDisk();
      disk.crashAtOperation(1 + seed % 14, () -> {});
      storeKeyAndLosePower(OLD_KEY);

      openDirectory(OLD_KEY).storeKey();

      assertThat(disk.listAllFiles())
          .containsExactly(DIRECTORY.resolve("key.0"), DIRECTORY.resolve("key.1"));
    }
  }

  @Test
  void rotationKeepsTheKeyThroughRepeatedTornWritesAndFailedSyncs() throws IOException {
    for (int seed = 0; seed < 500; seed++) {
      byte[] secret = createStoredKey();
      disk.setCapacityBytes(disk.getUsedBytes());
      if (random.nextBoolean()) {
        disk.flipBit(DIRECTORY.resolve("key." + random.nextInt(2)), random.nextInt(100));
      }
      for (int attempt = 0; attempt < 3; attempt++) {
        if (random.nextBoolean()) {
          disk.failAtOperation(random.nextInt(1, 8));
          storeKey(NEW_KEY, OLD_KEY);
          disk.crashProcess();
        }
        disk.crashAtOperation(random.nextInt(1, 8), () -> {});
        storeKeyAndLosePower(NEW_KEY, OLD_KEY);
        assertThat(openDirectory(NEW_KEY, OLD_KEY).getKey().secret).isEqualTo(secret);
      }

      openDirectory(NEW_KEY, OLD_KEY).storeKey();
      disk.losePower(0);

      assertThatThrownBy(() -> openDirectory(OLD_KEY)).isInstanceOf(MissingKeyException.class);
      disk.delete(DIRECTORY.resolve("key." + random.nextInt(2)));
      assertThat(openDirectory(NEW_KEY).getKey().secret).isEqualTo(secret);
    }
  }

  @Test
  void startRepairsAnUnreadableOrMissingCopyAndToleratesAFullDisk() throws IOException {
    byte[] secret = createStoredKey();
    disk.injectReadError(DIRECTORY.resolve("key.0"), 0);
    openDirectory(OLD_KEY).storeKey();
    disk.delete(DIRECTORY.resolve("key.1"));
    disk.setCapacityBytes(disk.getUsedBytes());
    DirectoryEncryption encryption = openDirectory(OLD_KEY);
    encryption.storeKey();
    assertThat(encryption.isStoredUnder(OLD_KEY.computeId())).isFalse();

    disk.cancelFaults();
    encryption.storeKey();
    disk.delete(DIRECTORY.resolve("key.0"));

    assertThat(openDirectory(OLD_KEY).getKey().secret).isEqualTo(secret);
  }

  @Test
  void missingOrWrongKeyIsNamedAndChangesNoFile() throws IOException {
    createStoredKey();
    long operationCount = disk.getOperationCount();

    assertThatThrownBy(this::openDirectory)
        .hasMessageContainingAll(OLD_KEY.computeId(), "encryption.key_file");
    assertThatThrownBy(() -> openDirectory(NEW_KEY))
        .hasMessageContainingAll(OLD_KEY.computeId(), NEW_KEY.computeId());
    disk.flipBit(DIRECTORY.resolve("key.0"), 30);
    disk.flipBit(DIRECTORY.resolve("key.1"), 30);
    assertThatThrownBy(() -> openDirectory(OLD_KEY)).hasMessageContaining("both damaged");

    assertThat(disk.getOperationCount()).isEqualTo(operationCount);
  }

  private void createDisk() throws IOException {
    disk = new SimulatedFileSystem(random.split());
    disk.createDirectories(DIRECTORY);
  }

  private byte[] createStoredKey() throws IOException {
    createDisk();
    DirectoryEncryption encryption = openDirectory(OLD_KEY);
    encryption.storeKey();
    return encryption.getKey().secret;
  }

  private void storeKey(WrappingKey... keys) throws IOException {
    try {
      openDirectory(keys).storeKey();
    } catch (SimulatedCrashError | SimulatedFileSystem.InjectedIoException _) {
      // The caller has injected it.
    }
  }

  private void storeKeyAndLosePower(WrappingKey... keys) throws IOException {
    storeKey(keys);
    disk.tearUnsyncedBlocks(FileHandle.BLOCK_BYTES);
    disk.losePower();
  }

  private DirectoryEncryption openDirectory(WrappingKey... keys) throws IOException {
    return new DirectoryEncryption(disk, DIRECTORY, List.of(keys), random.split());
  }

  private static WrappingKey createKey(String hexByte) {
    return new WrappingKey(HexFormat.of().parseHex(hexByte.repeat(WrappingKey.SIZE_BYTES)));
  }
}
