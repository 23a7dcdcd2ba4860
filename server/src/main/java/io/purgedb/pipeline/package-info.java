/** The stages through which every client's edit passes, independent of HTTP. Thread-safe. */
@NullMarked
package io.purgedb.pipeline;

import org.jspecify.annotations.NullMarked;
