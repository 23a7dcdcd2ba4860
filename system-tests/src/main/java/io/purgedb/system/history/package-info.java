/**
 * The requests and responses that clients recorded, and what they reveal about each document. It
 * uses no server code. Immutable once built.
 */
@NullMarked
package io.purgedb.system.history;

import org.jspecify.annotations.NullMarked;
