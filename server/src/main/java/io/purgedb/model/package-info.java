/**
 * Revisions, purge covers and the rules that merge them. Everything here is immutable, free of I/O
 * and safe to share between threads. Byte arrays are never modified after construction.
 */
@NullMarked
package io.purgedb.model;

import org.jspecify.annotations.NullMarked;
