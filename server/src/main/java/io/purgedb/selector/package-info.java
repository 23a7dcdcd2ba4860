/**
 * Parses and evaluates CouchDB's Mango selectors, and orders JSON values as CouchDB does.
 * Everything here is immutable, free of I/O and safe to share between threads. No error message
 * holds a value of a selector or document.
 */
@NullMarked
package io.purgedb.selector;

import org.jspecify.annotations.NullMarked;
