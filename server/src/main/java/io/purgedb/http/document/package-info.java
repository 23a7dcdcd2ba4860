/**
 * The routes that read, write and purge documents by id. A request is parsed completely before its
 * first edit starts, so invalid input stores nothing. Handlers are thread-safe, and build their
 * responses on the worker that completes the operation.
 */
@NullMarked
package io.purgedb.http.document;

import org.jspecify.annotations.NullMarked;
