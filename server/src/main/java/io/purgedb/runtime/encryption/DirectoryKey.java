package io.purgedb.runtime.encryption;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.random.RandomGenerator;

/**
 * The random secret of a directory: the key of its log, the key that wraps file keys, and an id.
 */
final class DirectoryKey {
  static final int SIZE_BYTES = StreamCipher.KEY_BYTES + WrappingKey.SIZE_BYTES + Long.BYTES;

  final byte[] secret;
  final StreamCipher logCipher;
  final WrappingKey fileKeyWrapper;
  final long id;

  DirectoryKey(byte[] secret) {
    this.secret = secret;
    int idIndex = SIZE_BYTES - Long.BYTES;
    logCipher = new StreamCipher(secret);
    fileKeyWrapper = new WrappingKey(Arrays.copyOfRange(secret, StreamCipher.KEY_BYTES, idIndex));
    id = ByteBuffer.wrap(secret).getLong(idIndex);
  }

  static DirectoryKey generateKey(RandomGenerator random) {
    byte[] secret = new byte[SIZE_BYTES];
    random.nextBytes(secret);
    return new DirectoryKey(secret);
  }
}
