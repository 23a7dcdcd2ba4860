/**
 * Keeps content that a selector order erased from returning through a backup or an external
 * revision. Covers cannot do that for a document that was deleted or changed before the order,
 * because the order never learns its id.
 *
 * <p>Each order therefore leaves a permanent <em>suppression entry</em>: its selector, with keyed
 * hashes in place of names and values. Entries are hidden documents, so they replicate, move and
 * recover like any write. Thread-safe.
 */
@NullMarked
package io.purgedb.coordinator.suppression;

import org.jspecify.annotations.NullMarked;
