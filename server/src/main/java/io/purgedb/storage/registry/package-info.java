/**
 * The immutable files that hold the cold purge registry of one copy, and the tasks that write them.
 * {@link io.purgedb.storage.registry.RegistryFormat} documents the layout. A file may be read by
 * several threads at once. Calls block on the disk unless they state otherwise.
 */
@NullMarked
package io.purgedb.storage.registry;

import org.jspecify.annotations.NullMarked;
