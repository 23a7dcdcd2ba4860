/**
 * The command line behind {@code bin/purgedb}. Commands run on the main thread, and a shutdown hook
 * stops what they started.
 */
@NullMarked
package io.purgedb.cli;

import org.jspecify.annotations.NullMarked;
