/** The routes of sessions, of a user's own document, and of security objects. Thread-safe. */
@NullMarked
package io.purgedb.http.security;

import org.jspecify.annotations.NullMarked;
