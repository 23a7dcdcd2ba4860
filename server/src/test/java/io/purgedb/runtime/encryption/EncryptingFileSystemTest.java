package io.purgedb.runtime.encryption;

import static io.purgedb.testing.SimulatedEncryption.WRAPPING_KEY;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.purgedb.runtime.io.FileEraser;
import io.purgedb.runtime.io.FileHandle;
import io.purgedb.runtime.io.FileSystem;
import io.purgedb.testing.SimulatedFileSystem;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import javax.crypto.Cipher;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class EncryptingFileSystemTest {
  private static final Path DIRECTORY = Path.of("/data");
  private static final Path PATH = DIRECTORY.resolve("file");
  private static final String TEXT = "qzpatient ".repeat(10_000);

  private final SplittableRandom random = new SplittableRandom(1);
  private final SimulatedFileSystem disk = new SimulatedFileSystem(random.split());
  private FileSystem fileSystem;

  @BeforeEach
  void createDirectory() throws IOException {
    disk.createDirectories(DIRECTORY);
    disk.setCacheMissRate(0);
    startProcess(/* isPermitted= */ true);
  }

  @Test
  void transformsEachRangeLikeOneCounterModeStream() throws Exception {
    byte[] key = new byte[StreamCipher.KEY_BYTES];
    random.nextBytes(key);
    Cipher reference = Cipher.getInstance("AES/CTR/NoPadding");
    byte[] counter = ByteBuffer.allocate(16).putLong(-7).array();
    reference.init(
        Cipher.ENCRYPT_MODE, new SecretKeySpec(key, "AES"), new IvParameterSpec(counter));
    byte[] keystream = reference.doFinal(new byte[50_000]);
    StreamCipher cipher = new StreamCipher(key);

    for (int count = 0; count < 500; count++) {
      int offset = random.nextInt(25_000);
      byte[] bytes = new byte[3 + random.nextInt(1 << random.nextInt(15))];
      cipher.transformInPlace(-7, offset, bytes, 3, bytes.length - 3);
      assertThat(Arrays.copyOfRange(bytes, 3, bytes.length))
          .isEqualTo(Arrays.copyOfRange(keystream, offset, offset + bytes.length - 3));
    }
  }

  @Test
  void laterProcessReadsEachRangeThatTheDiskHoldsOnlyEncrypted() throws IOException {
    writeFile(PATH);
    startProcess(/* isPermitted= */ true);

    assertThat(readStored(PATH)).doesNotContain("qzpatient");
    try (FileHandle file = fileSystem.openMapped(PATH, TEXT.length())) {
      assertThat(file.getSize()).isEqualTo(TEXT.length());
      for (int count = 0; count < 100; count++) {
        int offset = random.nextInt(TEXT.length() / 2);
        byte[] bytes = new byte[random.nextInt(TEXT.length() / 2)];
        if (count % 2 == 0) {
          file.read(ByteBuffer.wrap(bytes), offset);
        } else {
          assertThat(file.tryReadCached(bytes, bytes.length, offset)).isTrue();
        }
        assertThat(new String(bytes, ISO_8859_1))
            .isEqualTo(TEXT.substring(offset, offset + bytes.length));
      }
    }
  }

  @Test
  void eachUseOfAPathHasAnotherKeyAlsoInACopiedDirectory() throws IOException {
    SimulatedFileSystem.Snapshot emptyDirectory = disk.createSnapshot();
    String first = writeFile(PATH);
    FileEraser.eraseFile(fileSystem, PATH);
    String second = writeFile(PATH);
    disk.restore(emptyDirectory);
    startProcess(/* isPermitted= */ true);

    assertThat(List.of(first, second, writeFile(PATH)))
        .map(stored -> stored.substring(KeyHeader.SIZE_BYTES, KeyHeader.SIZE_BYTES + 16))
        .doesNotHaveDuplicates();
  }

  @Test
  void refusesEachWriteThatCouldRepeatANonce() throws IOException {
    try (FileHandle file = fileSystem.open(PATH)) {
      file.write(ByteBuffer.allocate(10), 20);
      file.write(ByteBuffer.allocate(5), 0);
      file.write(ByteBuffer.allocate(5), 5);
      assertWriteIsRefused(file, 9);
      assertWriteIsRefused(file, 19);
      assertWriteIsRefused(file, 29);
    }
    try (FileHandle file = fileSystem.open(PATH)) {
      assertWriteIsRefused(file, 29);
      file.write(ByteBuffer.allocate(10), 30);
    }

    // The file may have lost a tail, or may be one of two copies.
    startProcess(/* isPermitted= */ true);
    try (FileHandle file = fileSystem.open(PATH)) {
      assertWriteIsRefused(file, 40);
    }
  }

  @Test
  void erasureDurablyDestroysOnlyTheKeyAlsoOnAFullDisk() throws IOException {
    writeFile(PATH);
    assertThat(disk.hasSyncedText("qzpatient")).isTrue();
    disk.setCapacityBytes(disk.getUsedBytes());
    long writtenBytes = disk.getWrittenBytes();

    FileEraser.eraseFile(fileSystem, PATH);
    // Reverts the deletion, whose directory was not synced.
    disk.losePower(0);

    assertThat(disk.getWrittenBytes() - writtenBytes).isEqualTo(KeyHeader.SIZE_BYTES);
    assertThat(disk.exists(PATH)).isTrue();
    assertThat(disk.containsText("qzpatient")).isFalse();
  }

  @Test
  void erasureZeroesAFileWhoseKeyIsUnreadable() throws IOException {
    int sizeBytes = writeFile(PATH).length();
    disk.injectReadError(PATH, 0);

    FileEraser.eraseFile(fileSystem, PATH);
    disk.losePower(0);

    assertThat(disk.readAllBytes(PATH)).isEqualTo(new byte[sizeBytes]);
  }

  @Test
  void fileSurvivesDamageToOneEntryOfItsKey() throws IOException {
    writeFile(PATH);
    disk.flipBit(PATH, 20);

    try (FileHandle file = fileSystem.open(PATH)) {
      assertThat(file.getSize()).isEqualTo(TEXT.length());
    }
  }

  @Test
  void encryptsWithoutAPermitOnlyAfterItHasFoundAnEncryptedFile() throws IOException {
    writeFile(PATH);
    startProcess(/* isPermitted= */ false);
    Path plaintextPath = DIRECTORY.resolve("plaintext");

    assertThat(writeFile(plaintextPath)).isEqualTo(TEXT);
    fileSystem.open(PATH).close();

    assertThat(writeFile(DIRECTORY.resolve("later"))).doesNotContain("qzpatient");
    try (FileHandle file = fileSystem.open(plaintextPath)) {
      assertThat(file.isEncrypted()).isFalse();
    }
  }

  private void startProcess(boolean isPermitted) throws IOException {
    disk.crashProcess();
    DirectoryEncryption encryption =
        new DirectoryEncryption(disk, DIRECTORY, List.of(WRAPPING_KEY), random.split());
    encryption.setPermit(() -> isPermitted);
    encryption.storeKey();
    fileSystem = encryption.wrapFileSystem(disk);
  }

  /** Returns the stored bytes. */
  private String writeFile(Path path) throws IOException {
    try (FileHandle file = fileSystem.open(path)) {
      file.write(ByteBuffer.wrap(TEXT.getBytes(ISO_8859_1)), 0);
      file.sync();
    }
    disk.syncDirectory(DIRECTORY);
    return readStored(path);
  }

  private String readStored(Path path) {
    return new String(disk.readAllBytes(path), ISO_8859_1);
  }

  private static void assertWriteIsRefused(FileHandle file, long offset) {
    assertThatThrownBy(() -> file.write(ByteBuffer.allocate(2), offset))
        .hasMessageContaining("could repeat a nonce");
  }
}
