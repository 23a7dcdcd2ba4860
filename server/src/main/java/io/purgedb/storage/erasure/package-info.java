/**
 * Overwrites purged records in place. Rounds run on the store's event loop, and their writes on
 * offload threads.
 */
@NullMarked
package io.purgedb.storage.erasure;

import org.jspecify.annotations.NullMarked;
