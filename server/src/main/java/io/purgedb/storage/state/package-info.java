/**
 * The state of a store and its copies, and the log records that encode it. One event loop owns it.
 */
@NullMarked
package io.purgedb.storage.state;

import org.jspecify.annotations.NullMarked;
