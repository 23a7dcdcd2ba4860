/**
 * Accounts, the verification of passwords and cookies, and security objects. Thread-safe; password
 * hashes are computed on dedicated threads, never on an event loop.
 */
@NullMarked
package io.purgedb.http.auth;

import org.jspecify.annotations.NullMarked;
