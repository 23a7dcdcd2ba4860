/** Derives terms from documents and from the text of queries. No I/O. */
@NullMarked
package io.purgedb.index.analysis;

import org.jspecify.annotations.NullMarked;
