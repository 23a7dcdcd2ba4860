/**
 * The transfer of stored records to a recovering copy, within an anti-entropy round. A record moves
 * undecoded only where a merge would store the same state; the round merges all other documents.
 * Everything runs on the event loop of the worker.
 */
@NullMarked
package io.purgedb.replication.bulk;

import org.jspecify.annotations.NullMarked;
