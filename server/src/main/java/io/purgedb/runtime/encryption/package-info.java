/**
 * Encryption at rest, and the only code of a node that knows ciphers. An operator's {@link
 * io.purgedb.runtime.encryption.WrappingKey} wraps the key of each directory, which wraps the key
 * of each file. Checksums, not message authentication codes, detect damage.
 */
@NullMarked
package io.purgedb.runtime.encryption;

import org.jspecify.annotations.NullMarked;
