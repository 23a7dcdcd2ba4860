package io.purgedb.runtime.encryption;

/** A random key: its cipher, and its stored form under the key of its directory. */
@SuppressWarnings("ArrayRecordComponent")
record FileKey(StreamCipher cipher, byte[] wrappedKey) {
  static final int WRAPPED_BYTES = StreamCipher.KEY_BYTES + WrappingKey.OVERHEAD_BYTES;
}
