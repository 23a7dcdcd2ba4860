/**
 * Evaluates the suppression entries of releases 0.3.0 and 0.4.0. Each selector order of theirs left
 * an entry in hidden documents: its selector, with keyed hashes in place of names and values. No
 * later release creates or changes one. An entry applies to replicated branches and to older
 * backups, and never to a merge between copies.
 *
 * <p>One sequence of <em>numbers</em> orders entries, backups and the edits of those releases. It
 * follows the clock, in seconds. Every edit of a later release has the highest number.
 */
@NullMarked
package io.purgedb.migration.suppression;

import org.jspecify.annotations.NullMarked;
