/**
 * Password hashes and the verification of credentials. Thread-safe; hashes are computed on a
 * dedicated thread, never on an event loop.
 */
@NullMarked
package io.purgedb.http.auth;

import org.jspecify.annotations.NullMarked;
