/**
 * The HTTP endpoints that involve many shards. They parse parameters and render the batches of
 * {@link io.purgedb.coordinator.query.QueryService}. Handlers are thread-safe; a response body is
 * rendered by whichever event loop completes its batch, one batch at a time.
 */
@NullMarked
package io.purgedb.http.query;

import org.jspecify.annotations.NullMarked;
