package io.purgedb.runtime.encryption;

import java.util.random.RandomGenerator;

/** The random secret of a directory, which wraps the keys of its files. */
final class DirectoryKey {
  static final int SIZE_BYTES = WrappingKey.SIZE_BYTES;

  final byte[] secret;
  final WrappingKey fileKeyWrapper;

  DirectoryKey(byte[] secret) {
    this.secret = secret;
    fileKeyWrapper = new WrappingKey(secret);
  }

  static DirectoryKey generateKey(RandomGenerator random) {
    byte[] secret = new byte[SIZE_BYTES];
    random.nextBytes(secret);
    return new DirectoryKey(secret);
  }
}
