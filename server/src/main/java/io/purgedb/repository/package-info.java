/**
 * A backup repository in which a purge destroys the keys of earlier backups. Each version of a
 * document is in a pack, under a key of its own. Those keys are in a shard's {@link KeyTable}, the
 * tables' keys are in the {@link Manifest}, and its key is in the {@link KeyDirectories}. All
 * methods block; no event loop may call them.
 */
@NullMarked
package io.purgedb.repository;

import org.jspecify.annotations.NullMarked;
