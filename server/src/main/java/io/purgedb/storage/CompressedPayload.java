package io.purgedb.storage;

/**
 * The payload of a document record before and after its compression, which one copy does for all.
 *
 * @param flags the bits of a record's flags that describe {@code frame}
 */
public record CompressedPayload(byte[] plainBytes, byte[] frame, int flags) {}
