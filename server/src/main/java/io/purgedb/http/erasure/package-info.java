/**
 * The routes of erasure orders and of the purge feed. Handlers keep no state, and run on any
 * connection's loop.
 */
@NullMarked
package io.purgedb.http.erasure;

import org.jspecify.annotations.NullMarked;
