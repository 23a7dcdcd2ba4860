/**
 * The HTTP server and the framework for its routes.
 *
 * <p>Each connection belongs to one worker's event loop, and serves one request at a time. A {@link
 * io.purgedb.http.Handler} starts on that loop, or on a background thread if the request body is
 * large, and must not block. Its future may complete on any thread.
 */
@NullMarked
package io.purgedb.http;

import org.jspecify.annotations.NullMarked;
