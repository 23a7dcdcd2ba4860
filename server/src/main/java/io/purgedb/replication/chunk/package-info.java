/**
 * Stores, serves and erases the chunks of large attachments. Everything runs on the event loop of
 * the worker.
 */
@NullMarked
package io.purgedb.replication.chunk;

import org.jspecify.annotations.NullMarked;
